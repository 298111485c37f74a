package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Polls splits that the task does not own, and decodes each poll in a {@link DecodeJob}. The job's
 * channels lead nowhere, and its sink records and rejections have their own quota.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class DetachedPoller<T> {
  private final SourceTask<T> task;
  private final TaskEpoch epoch;
  private final Map<Integer, ChannelWriter> channelsByStage;
  private final List<SplitState> splits;
  private final Map<Integer, ChannelWriter> jobChannels = new TreeMap<>();
  private @Nullable DecodeJob<T> job;
  private boolean isPositioned;

  DetachedPoller(
      SourceTask<T> task,
      TaskEpoch epoch,
      Map<Integer, ChannelWriter> channelsByStage,
      List<SplitState> splits) {
    this.task = task;
    this.epoch = epoch;
    this.channelsByStage = channelsByStage;
    this.splits = splits;
  }

  /** The end of a decode wakes up the task. */
  boolean isDecoding() {
    return job != null && !job.isDone();
  }

  /** Returns whether the latest poll has delivered anything, valid or not. */
  boolean hasResult() {
    return job != null;
  }

  boolean hasDecodeFailed() {
    return job != null && job.isDone() && job.getFailure() != null;
  }

  /**
   * Discards the previous poll's result, and returns the record count. No decode may be running.
   */
  int pollRecords(SourceReader reader, Duration timeout) throws IOException {
    if (!isPositioned) {
      reader.resumeSplits(
          splits.stream()
              .map(split -> SplitState.toResumePosition(split.getStartPosition()))
              .toList());
      isPositioned = true;
    }
    job = null;
    DecodeJob<T> next = createJob();
    int recordCount = reader.poll(timeout, next);
    if (next.hasRecords()) {
      next.getHandler().endPoll(reader);
      job = next;
      task.startDecoding(next);
    }
    return recordCount;
  }

  /**
   * Records the latest poll's batches and advances the splits past it. Returns false instead if a
   * record has failed or has another kind of output. No decode may be running.
   */
  boolean moveKeyedRecordsTo(RetainedBatches batches) {
    if (job == null) {
      return true;
    }
    if (job.getFailure() != null || job.getHandler().getOutput().hasSinkRecords()) {
      return false;
    }
    job.getHandler().advanceSplits();
    job = null;
    jobChannels.forEach(
        (stageIndex, channel) -> {
          ChannelWriter recorder = channel.createStagedWriter();
          recorder.setBatchObserver(batch -> batches.recordBatch(stageIndex, batch));
          recorder.appendStagedRecords(channel);
        });
    return true;
  }

  private DecodeJob<T> createJob() {
    SourceTask.Definition<T> definition = task.getDefinition();
    channelsByStage.forEach(
        (stageIndex, channel) -> jobChannels.put(stageIndex, channel.createStagedWriter()));
    var output =
        new TaskOutput<>(definition.node().outputs(), jobChannels, new OutputQuota(Long.MAX_VALUE));
    var guard = new CallGuard();
    return new DecodeJob<>(
        new SourceRecordHandler<>(
            task,
            epoch,
            splits,
            new SourceCaller<>(definition, output, guard),
            /* isParallel= */ true,
            _ -> {}),
        guard);
  }
}
