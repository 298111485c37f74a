package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import io.keyflow.worker.task.TaskEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads and decodes the backlog of splits that a previewed attempt would give to this task, so that
 * the attempt replays them from memory like the task's own. Nothing is sent. See
 * journal/attempt-preview.md.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitPrefetch<T> {
  /** The task's own splits wait meanwhile, because they share its reader. */
  private static final long TIMEOUT_NANOS = 150_000_000;

  /** A task without splits follows their end until the attempt starts, or for this long. */
  private static final long IDLE_TASK_TIMEOUT_NANOS = 1_000_000_000;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final long EMPTY_POLL_INTERVAL_NANOS = 1_000_000;

  private final Clock clock;
  private final TaskEpoch epoch;
  private final List<SplitState> splits;
  private final DetachedPoller<T> poller;
  private final RetainedBatches batches;
  private final boolean delaysOwnSplits;
  private final long deadlineNanos;
  private boolean hasReadToEnd;
  private boolean isFinished;

  /**
   * {@code poller} reads {@code splits}, and the results replace the content of {@code batches}.
   */
  SplitPrefetch(
      Clock clock,
      TaskEpoch epoch,
      List<SplitState> splits,
      DetachedPoller<T> poller,
      RetainedBatches batches,
      boolean delaysOwnSplits) {
    this.delaysOwnSplits = delaysOwnSplits;
    this.clock = clock;
    this.epoch = epoch;
    this.splits = splits;
    this.poller = poller;
    this.batches = batches;
    deadlineNanos =
        clock.getElapsedNanos() + (delaysOwnSplits ? TIMEOUT_NANOS : IDLE_TASK_TIMEOUT_NANOS);
    batches.clear();
    batches.startAttempt(
        splits.stream().map(SplitState::getStartPosition).toList(), epoch.splits());
  }

  boolean isFinished() {
    return isFinished || clock.getElapsedNanos() >= deadlineNanos;
  }

  /**
   * Keeps the previous poll's result and polls again. Returns the result of {@link
   * Tasklet#runStep}.
   */
  long readRecords(SourceReader reader) throws IOException {
    if (poller.isDecoding()) {
      return Math.max(0, deadlineNanos - clock.getElapsedNanos());
    }
    // The attempt itself deals with a record that fails, is rejected or goes to a sink.
    isFinished = (poller.hasResult() && !retainResult()) || hasReadToEnd;
    if (isFinished) {
      return Tasklet.RUN_AGAIN;
    }
    int recordCount = poller.pollRecords(reader, POLL_TIMEOUT);
    hasReadToEnd = delaysOwnSplits;
    for (int index = 0; index < splits.size(); index++) {
      hasReadToEnd &= reader.estimateLagRecords(index) == 0;
    }
    return recordCount > 0 || hasReadToEnd ? Tasklet.RUN_AGAIN : EMPTY_POLL_INTERVAL_NANOS;
  }

  private boolean retainResult() {
    batches.limitSize(epoch.memoryQuota().getMaxReplayBytes());
    if (!poller.moveKeyedRecordsTo(batches)) {
      return false;
    }
    List<SplitPosition> positions = new ArrayList<>();
    for (SplitState split : splits) {
      positions.add(split.createPosition());
    }
    batches.endSegment(positions);
    return batches.isRecording();
  }
}
