package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Polls a source task's reader and decodes the records. While the task has a backlog and other
 * tasks of its source have none (a hot partition, or fewer partitions than tasks), it uses their
 * share of the cores to decode several polls in parallel, as far as {@link DecodeDemand} finds that
 * useful.
 *
 * <p>Invariant: results are committed in poll order, and the {@link SplitState}s advance only then.
 * A barrier therefore never waits for a decode. After a failure in a parallel decode, its result
 * and all later ones are discarded, and the task reads their records again on its own thread.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SourcePoller<T> {
  /** A finished decode is committed only after the poll in progress. */
  private static final Duration TIMEOUT_WHILE_DECODING = Duration.ofMillis(2);

  private static final long SERIAL_NANOS_AFTER_FAILURE = 10_000_000_000L;

  private final SourceTask<T> task;
  private final SourceTask.Definition<T> definition;
  private final TaskEpoch epoch;
  private final List<SplitState> splits;
  private final TaskOutput<T> output;
  private final SourceRecordHandler<T> directHandler;
  private final DecodeDemand demand;
  private final Deque<DecodeJob<T>> runningJobs = new ArrayDeque<>();
  private final Deque<DecodeJob<T>> freeJobs = new ArrayDeque<>();
  private boolean hasDiscardedJobs;
  private boolean isInDirectPoll;
  private long serialUntilNanos = Long.MIN_VALUE;
  private long maxJobRecordCount = Long.MAX_VALUE;

  SourcePoller(
      SourceTask<T> task, TaskEpoch epoch, List<SplitState> splits, SourceCaller<T> caller) {
    this.task = task;
    this.definition = task.getDefinition();
    this.epoch = epoch;
    this.splits = splits;
    this.output = caller.getOutput();
    demand = new DecodeDemand(definition.clock());
    directHandler = new SourceRecordHandler<>(task, epoch, splits, caller, false, task::markBusy);
  }

  boolean hasRunningJobs() {
    return !runningJobs.isEmpty();
  }

  /** Returns whether the reader is past records that must be read again. */
  boolean needsSeek() {
    if (hasDiscardedJobs) {
      return true;
    }
    for (int index = 0; index < splits.size(); index++) {
      BlockedRecords blocked = splits.get(index).getBlockedRecords();
      if (blocked.isDropping() && !blocked.hasHead()) {
        return true;
      }
    }
    return false;
  }

  void onSeek() {
    hasDiscardedJobs = false;
  }

  /** Returns whether the abandoned call was part of a poll, whose reader is then unusable. */
  boolean recoverFromAbandonedCall(Throwable failure) {
    if (isInDirectPoll) {
      directHandler.recoverFromAbandonedPoll(failure);
    }
    return isInDirectPoll;
  }

  /** Returns false while the task must wait for a decode, whose end wakes it up. */
  boolean canPoll() {
    int threadCount = task.getDecodeThreadCount();
    return runningJobs.isEmpty() || (threadCount > 1 && runningJobs.size() < threadCount);
  }

  /** Polls once, and returns the record count. Requires {@link #canPoll}. */
  int pollRecords(SourceReader reader, Duration timeout) throws IOException {
    reader.limitPollSize(epoch.memoryQuota().getMaxQueueBytes() / definition.taskCount());
    int recordCount =
        runningJobs.isEmpty() && (task.getDecodeThreadCount() == 1 || needsSerialDecoding())
            ? pollAndDecode(reader, timeout)
            : pollIntoJob(reader, timeout);
    task.setBacklogged(demand.needsMoreThreads(task.getStatus().getLagRecords()));
    return recordCount;
  }

  /** Appends the results of finished decodes to the output, and returns whether there were any. */
  boolean commitFinishedJobs() {
    int previousJobCount = runningJobs.size();
    while (!runningJobs.isEmpty() && runningJobs.getFirst().isDone()) {
      DecodeJob<T> job = runningJobs.removeFirst();
      Throwable failure = job.getFailure();
      if (failure != null && !hasDiscardedJobs) {
        job.getHandler().markCallFailed(failure);
        hasDiscardedJobs = true;
        serialUntilNanos = definition.clock().getElapsedNanos() + SERIAL_NANOS_AFTER_FAILURE;
      }
      if (!hasDiscardedJobs) {
        output.appendStagedOutput(job.getHandler().getOutput());
        job.getHandler().advanceSplits();
        adaptJobSize(job.getHandler(), job.getRecordCount());
        freeJobs.addFirst(job);
      }
    }
    task.setOldestJob(runningJobs.peekFirst());
    return runningJobs.size() < previousJobCount;
  }

  /** A job's records count only at its end, for which a recovery may wait (R2). */
  private void adaptJobSize(SourceRecordHandler<T> handler, int recordCount) {
    maxJobRecordCount =
        recordCount > 0 && handler.isPollSlow()
            ? Math.ceilDiv(recordCount, handler.countPollSupervisions())
            : Math.max(maxJobRecordCount, 2L * recordCount);
  }

  private boolean needsSerialDecoding() {
    return definition.clock().getElapsedNanos() < serialUntilNanos
        || splits.stream().anyMatch(SplitState::isInterrupted);
  }

  private int pollAndDecode(SourceReader reader, Duration timeout) throws IOException {
    freeJobs.clear();
    isInDirectPoll = true;
    try {
      int recordCount = reader.poll(timeout, directHandler);
      adaptJobSize(directHandler, recordCount);
      return recordCount;
    } finally {
      // A poll that fails can still have delivered records.
      directHandler.endPoll(reader);
      directHandler.advanceSplits();
      isInDirectPoll = false;
    }
  }

  private int pollIntoJob(SourceReader reader, Duration timeout) throws IOException {
    DecodeJob<T> job = freeJobs.isEmpty() ? createJob() : freeJobs.removeFirst();
    job.startPoll(maxJobRecordCount);
    try {
      return reader.poll(runningJobs.isEmpty() ? timeout : TIMEOUT_WHILE_DECODING, job);
    } finally {
      job.getHandler().endPoll(reader);
      runningJobs.addLast(job);
      task.startDecoding(job);
    }
  }

  private DecodeJob<T> createJob() {
    var guard = new CallGuard();
    var caller = new SourceCaller<>(definition, output.createStagedOutput(), guard);
    return new DecodeJob<>(
        new SourceRecordHandler<>(task, epoch, splits, caller, true, _ -> {}), guard);
  }
}
