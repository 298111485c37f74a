package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.task.SplitCatalog;
import org.jspecify.annotations.Nullable;

/**
 * Follows whether one keyed task has repeated what its rollbacks have undone, and what the previous
 * owners of its key groups have done (R4). Until then only its other keys may be answered.
 *
 * <p>Thread ownership: the task's thread. Any thread may call the public methods.
 */
public final class ReplayTracker {
  private final KeyedOperator operator;

  private volatile long rolledBackAttempt = AttemptId.NONE.value();
  private volatile long unchangedReadUpToNanos = Progress.UNKNOWN_TIME;
  private volatile boolean isFinished;
  private volatile boolean isAwaitingWatermark;

  private @Nullable SplitCatalog splits;

  /** Whether a split has been added whose backlog the task's earlier lag does not cover (Q3). */
  private boolean hasNewSplit;

  private boolean hasMarker;
  private long maxSourceTimeMillis = Long.MIN_VALUE;

  // Timers up to these times may have fired in an earlier epoch.
  private long maxProcessingMillis;
  private long maxWatermarkMillis = Long.MIN_VALUE;

  /** The input's watermark at a recovery's marker. Another owner may have admitted it already. */
  private long markerWatermarkMillis = Long.MIN_VALUE;

  private boolean hasLateInput;

  ReplayTracker(KeyedOperator operator) {
    this.operator = operator;
  }

  /**
   * Returns the tracker of the next job's task, whose replay must also repeat this task's timers.
   */
  ReplayTracker createSuccessor(KeyedOperator nextOperator, long watermarkMillis) {
    var successor = new ReplayTracker(nextOperator);
    successor.includeWatermark(Math.max(maxWatermarkMillis, watermarkMillis));
    return successor;
  }

  /** Returns whether the task's store knows which keys the start of {@code attempt} has changed. */
  public boolean hasRolledBack(long attempt) {
    return rolledBackAttempt == attempt;
  }

  /**
   * Returns the {@link Progress#readUpToNanos} that the keys had before the rollbacks. It holds for
   * a key that was found not to be rolled back before this call.
   */
  public long getUnchangedReadUpToNanos() {
    return unchangedReadUpToNanos;
  }

  /** Returns whether the replay of the task's latest epoch has ended. */
  public boolean isFinished() {
    return isFinished;
  }

  /** Returns whether the replay waits for a timer that the {@link WatermarkGate} delays. */
  public boolean isAwaitingWatermark() {
    return isAwaitingWatermark;
  }

  /** Records how far the task has got in the attempt that it is about to roll back. */
  void recordUndoneProgress(long readUpToNanos, long watermarkMillis) {
    if (!hasNewSplit) {
      unchangedReadUpToNanos = Math.max(unchangedReadUpToNanos, readUpToNanos);
    }
    includeWatermark(watermarkMillis);
  }

  /**
   * Lets readers use the keys that the rollback has not changed.
   *
   * @param previous the task's previous attempt. In an attempt between the two, another worker may
   *     have answered for its key groups
   */
  void finishRollback(AttemptId previous, AttemptId attempt) {
    if (attempt.value() != previous.value() + 1) {
      operator.markAllKeysRolledBack();
    }
    rolledBackAttempt = attempt.value();
  }

  /**
   * Begins an epoch, at its rollback or its handoff's adoption. A later {@code processingMillis}
   * than the sources' first confirmations would make the replay wait for their next, paced
   * progress.
   */
  void startReplay(SplitCatalog newSplits, long processingMillis) {
    if (splits == null || !splits.hasSameNumbers(newSplits)) {
      hasNewSplit = true;
      unchangedReadUpToNanos = Progress.UNKNOWN_TIME;
    }
    splits = newSplits;
    isFinished = false;
    hasMarker = false;
    isAwaitingWatermark = false;
    markerWatermarkMillis = Long.MIN_VALUE;
    maxProcessingMillis = processingMillis;
  }

  /**
   * Records the input's replay marker, at which the stage's event time is {@code watermarkMillis}.
   */
  void recordMarker(long watermarkMillis) {
    hasMarker = true;
    includeWatermark(watermarkMillis);
  }

  /** Records that other tasks can have admitted watermarks that this one has not. */
  void recordLateInput() {
    hasLateInput = true;
  }

  /** After late input, makes the replay wait for the timers up to the watermark at its marker. */
  void awaitWatermark(long inputMillis) {
    if (hasLateInput) {
      markerWatermarkMillis = Math.min(inputMillis, Long.MAX_VALUE - 1);
    }
  }

  /** Follows a split that has become active again, and so lowers the input's watermark. */
  void limitWatermark(long inputMillis) {
    markerWatermarkMillis = Math.min(markerWatermarkMillis, inputMillis);
  }

  /** Records the source time of a barrier, which a rollback may undo. */
  void recordSourceTime(long sourceTimeMillis) {
    maxSourceTimeMillis = Math.max(maxSourceTimeMillis, sourceTimeMillis);
  }

  /** Ends the replay if it has its marker and no due timer remains. Returns true only that once. */
  boolean tryFinishReplay(StageClocks clocks) {
    if (isFinished) {
      return false;
    }
    isAwaitingWatermark =
        markerWatermarkMillis > clocks.getDueEventMillis()
            && operator.getNextEventTimerMillis() <= markerWatermarkMillis;
    if (!hasMarker
        || isAwaitingWatermark
        || operator.getNextProcessingTimerMillis() <= maxProcessingMillis
        || operator.getNextEventTimerMillis() <= maxWatermarkMillis) {
      return false;
    }
    clocks.regainSourceTime(maxSourceTimeMillis);
    clear();
    isFinished = true;
    return true;
  }

  /** Returns the watermark that the replay must reach, or {@code Long.MIN_VALUE} after its end. */
  long getMaxWatermarkMillis() {
    return maxWatermarkMillis;
  }

  /** Forgets the rollbacks so far. */
  void clear() {
    unchangedReadUpToNanos = Progress.UNKNOWN_TIME; // First: it does not hold for the other keys.
    maxWatermarkMillis = Long.MIN_VALUE;
    maxSourceTimeMillis = Long.MIN_VALUE;
    hasNewSplit = false;
    hasLateInput = false;
    operator.finishReplay();
  }

  /** {@code Long.MAX_VALUE} stands for no timer. */
  private void includeWatermark(long watermarkMillis) {
    maxWatermarkMillis = Math.clamp(watermarkMillis, maxWatermarkMillis, Long.MAX_VALUE - 1);
  }
}
