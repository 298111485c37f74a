package io.keyflow.worker.task;

import io.keyflow.operators.RecordLayout;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Spares a surviving keyed task from undoing records that the replay would apply again. The task
 * keeps its state, and skips each split's replayed records until it has seen as many as it had
 * applied since the restore checkpoint. If their digest is equal too, the state is what a rollback
 * and a replay of those records give. If not, the attempt fails and the next one rolls back.
 *
 * <p>Thread ownership: the keyed task's thread. An instance covers the input since one barrier or
 * the start of one attempt.
 *
 * <p>Invariant (R1): until {@link #isVerified}, the task takes no snapshot and is not caught up, so
 * unverified state is neither saved nor served.
 */
final class RollbackElision {
  /** The replay cannot be shown to repeat the input that the kept state reflects. */
  static final class VerificationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    VerificationException(String reason) {
      super("The state must roll back, because " + reason);
    }
  }

  private final long checkpointId;
  private final SplitCatalog splits;
  private final BitSet keptKeyGroups;
  private final InputDigest expected;
  private final InputDigest skipped;
  private final InputDigest received;
  private long unverifiedSplitCount;
  private boolean hasDiverged;
  private boolean isRollbackRequired;

  /** Starts with state that is exactly that of {@code checkpointId}. */
  RollbackElision(long checkpointId, SplitCatalog splits) {
    this(checkpointId, splits, new BitSet(), new InputDigest(splits.getSplitCount()));
  }

  private RollbackElision(
      long checkpointId, SplitCatalog splits, BitSet keptKeyGroups, InputDigest expected) {
    this.checkpointId = checkpointId;
    this.splits = splits;
    this.keptKeyGroups = keptKeyGroups;
    this.expected = expected;
    skipped = new InputDigest(splits.getSplitCount());
    received = new InputDigest(splits.getSplitCount());
    unverifiedSplitCount =
        IntStream.range(0, splits.getSplitCount())
            .filter(split -> expected.getCount(split) > 0)
            .count();
  }

  /**
   * Returns whether a task that holds {@code heldKeyGroups} can enter {@code plan} without a
   * rollback.
   */
  boolean canKeepState(KeyedTaskPlan plan, BitSet heldKeyGroups) {
    return isVerified()
        && !isRollbackRequired
        && plan.restoreCheckpointId() == checkpointId
        && splits.hasSameNumbers(plan.attempt().splits())
        && heldKeyGroups.stream().allMatch(plan.keyGroups()::get);
  }

  /**
   * Returns the instance for the next attempt, which expects again all that this one has received.
   */
  RollbackElision keepState(BitSet heldKeyGroups) {
    return new RollbackElision(checkpointId, splits, heldKeyGroups, received);
  }

  /**
   * Records that a received record was rejected or not applied, so that a replay may not skip it.
   */
  void requireRollback() {
    isRollbackRequired = true;
  }

  boolean isVerified() {
    return unverifiedSplitCount == 0;
  }

  /**
   * Returns whether a split was replayed with other events, as a nondeterministic function does.
   */
  boolean hasDiverged() {
    return hasDiverged;
  }

  void checkVerified(String event) {
    if (!isVerified()) {
      throw new VerificationException(
          event + " arrived before the replay had repeated the earlier input");
    }
  }

  /**
   * Removes from {@code records[start, end)} those that the state already reflects, and returns the
   * end of the others, which the caller must all apply.
   */
  int filterRecords(byte[] records, int start, int end) {
    int keptEnd = start;
    for (int position = start; position < end; ) {
      int sizeBytes = RecordLayout.getRecordSize(records, position);
      received.addRecord(records, position);
      if (isVerified() || !trySkipRecord(records, position)) {
        if (keptEnd != position) {
          System.arraycopy(records, position, records, keptEnd, sizeBytes);
        }
        keptEnd += sizeBytes;
      }
      position += sizeBytes;
    }
    return keptEnd;
  }

  private boolean trySkipRecord(byte[] records, int start) {
    int split = RecordLayout.getSplit(records, start);
    if (!keptKeyGroups.get(RecordLayout.getKeyGroup(records, start))
        || skipped.getCount(split) == expected.getCount(split)) {
      return false;
    }
    skipped.addRecord(records, start);
    if (skipped.getCount(split) == expected.getCount(split)) {
      if (skipped.getHash(split) != expected.getHash(split)) {
        hasDiverged = true;
        throw new VerificationException(
            "the job's stateless functions gave different events for the same source records");
      }
      unverifiedSplitCount--;
    }
    return true;
  }
}
