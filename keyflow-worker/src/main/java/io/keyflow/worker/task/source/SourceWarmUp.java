package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.operators.CallGuard;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Tasklet;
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
 * Reads and decodes some records of another worker's split, and discards the results. A worker
 * without splits is the first to get one in a recovery, which must not wait for it to load and
 * compile the connector and the decoder.
 *
 * <p>Thread ownership: the source task's thread, while its epoch has no splits.
 */
final class SourceWarmUp<T> {
  /** Above the invocation counts at which the JVM optimizes a method. */
  private static final int RECORD_COUNT = 20_000;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long EMPTY_POLL_INTERVAL_NANOS = 100_000_000;

  private final SourceTask<T> task;
  private final SourceTask.Definition<T> definition;
  private final TaskEpoch epoch;
  private final Map<Integer, ChannelWriter> channelsByStage;
  private final SplitPosition start;
  private final Duration duration;
  private @Nullable DecodeJob<T> job;
  private boolean isPositioned;
  private int recordCount;
  private long deadlineNanos = Long.MAX_VALUE;

  /** The warm-up ends at the latest {@code duration} after its first record. */
  SourceWarmUp(
      SourceTask<T> task,
      TaskEpoch epoch,
      Map<Integer, ChannelWriter> channelsByStage,
      SplitPosition start,
      Duration duration) {
    this.task = task;
    this.definition = task.getDefinition();
    this.epoch = epoch;
    this.channelsByStage = channelsByStage;
    this.start = start;
    this.duration = duration;
  }

  boolean isFinished() {
    return recordCount >= RECORD_COUNT
        || definition.clock().getElapsedNanos() >= deadlineNanos
        || (job != null && job.isDone() && job.getFailure() != null);
  }

  /** Polls once, and returns the result of {@link Tasklet#runStep}. */
  long readRecords(SourceReader reader) throws IOException {
    if (job != null && !job.isDone()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    if (!isPositioned) {
      reader.resumeSplits(List.of(SplitState.toResumePosition(start)));
      isPositioned = true;
    }
    DecodeJob<T> next = createJob();
    int polledCount = reader.poll(POLL_TIMEOUT, next);
    if (polledCount == 0) {
      return EMPTY_POLL_INTERVAL_NANOS;
    }
    next.getHandler().endPoll(reader);
    recordCount += polledCount;
    deadlineNanos =
        Math.min(deadlineNanos, definition.clock().getElapsedNanos() + duration.toNanos());
    job = next;
    task.startDecoding(next);
    return Tasklet.WAIT_FOR_WAKE_UP;
  }

  /** The job's channels lead nowhere, and its sink records and rejections have their own quota. */
  private DecodeJob<T> createJob() {
    Map<Integer, ChannelWriter> channels = new TreeMap<>();
    channelsByStage.forEach(
        (stageIndex, channel) -> channels.put(stageIndex, channel.createStagedWriter()));
    var output =
        new TaskOutput<>(definition.node().outputs(), channels, new OutputQuota(Long.MAX_VALUE));
    var guard = new CallGuard();
    var split =
        new SplitState(
            start,
            epoch.splits().getNumber(start.getId()),
            null,
            new SplitRetrySchedule(definition.clock(), definition.jobFingerprint(), true));
    return new DecodeJob<>(
        new SourceRecordHandler<>(
            definition,
            epoch,
            List.of(split),
            new SourceCaller<>(definition, output, guard),
            /* isParallel= */ true,
            _ -> {}),
        guard);
  }
}
