package io.keyflow.state.log;

import io.keyflow.state.ChangeSignal;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.table.KeyGroup;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers which checkpoint must be saved before it contains what they have read (Q6).
 *
 * <p>No entry records its checkpoint. Instead this class keeps the least timestamp that the unsaved
 * changes have written, so a key with an earlier timestamp is unchanged, whatever the clocks do. A
 * removal leaves no entry, and is recorded in its key group. Every error is on the side of waiting.
 *
 * <p>Thread ownership: the store's writer, which records a change before its write section ends.
 * Any thread may call the {@code find} methods after it has read a key.
 */
public final class SaveTracker {
  /** A barrier that may be saved, and the timestamp up to which keys had expired before it. */
  private record Barrier(long checkpointId, long expiryBound) {}

  /**
   * The changes since the saved checkpoint, which the latest barrier divides.
   *
   * @param minTimestampBefore the least timestamp of those before {@code latest}
   */
  private record Changes(
      Barrier saved, Barrier latest, long minTimestampBefore, long minTimestampAfter) {}

  private static final long NO_CHANGE = Long.MAX_VALUE;
  private static final Barrier START = new Barrier(0, Long.MIN_VALUE);

  private final ChangeSignal saveSignal = new ChangeSignal();
  private volatile Changes changes = new Changes(START, START, NO_CHANGE, NO_CHANGE);

  /** Equals that of {@code changes}, so that a write loads only this field. */
  private long minTimestampAfter = NO_CHANGE;

  /** The least saved checkpoint with which any key may be read. */
  private volatile long minReadableCheckpointId;

  public void recordChange(long timestamp) {
    if (timestamp < minTimestampAfter) {
      Changes previous = changes;
      setChanges(
          new Changes(previous.saved, previous.latest, previous.minTimestampBefore, timestamp));
    }
  }

  /**
   * Records that a key of {@code group} has become absent other than by the store's source time.
   */
  public void recordRemoval(KeyGroup group) {
    group.setRemovalCheckpointId(changes.latest.checkpointId + 1);
  }

  /** Records that no earlier checkpoint tells what any key is, whether or not it has changed. */
  public void recordChangeOfAllKeys() {
    minReadableCheckpointId = changes.latest.checkpointId + 1;
  }

  public boolean isChangeOfAllKeysSaved() {
    return changes.saved.checkpointId >= minReadableCheckpointId;
  }

  /** Records a barrier that may be saved. No earlier one will be, unless it is already. */
  public void recordBarrier(long checkpointId, long expiryBound) {
    Changes previous = changes;
    setChanges(
        new Changes(
            previous.saved,
            new Barrier(checkpointId, expiryBound),
            Math.min(previous.minTimestampBefore, previous.minTimestampAfter),
            NO_CHANGE));
  }

  /** Ignores a checkpoint whose barrier this store has not passed: it may be of a later attempt. */
  public void recordSave(long checkpointId) {
    Changes previous = changes;
    if (checkpointId == previous.latest.checkpointId) {
      setChanges(
          new Changes(previous.latest, previous.latest, NO_CHANGE, previous.minTimestampAfter));
      saveSignal.signalChange();
    }
  }

  /** Records that the store has returned to {@code checkpointId}, and has no later change. */
  public void recordRollback(long checkpointId, long durableCheckpointId) {
    recordSave(durableCheckpointId);
    recordBarrier(checkpointId, Long.MIN_VALUE);
    recordSave(durableCheckpointId);
  }

  /** Returns null if the saved checkpoint has the entry of {@code group} with {@code timestamp}. */
  public @Nullable UnsavedChange findUnsavedEntry(KeyGroup group, long timestamp) {
    Changes present = changes;
    return findUnsavedChange(group, getEntryCheckpointId(present, timestamp));
  }

  /** Like {@link #findUnsavedEntry}, for an entry that has expired but is not yet removed. */
  public @Nullable UnsavedChange findUnsavedExpiry(KeyGroup group, long timestamp) {
    Changes present = changes;
    long expiryCheckpointId =
        timestamp <= present.saved.expiryBound
            ? present.saved.checkpointId
            : present.latest.checkpointId + (timestamp <= present.latest.expiryBound ? 0 : 1);
    return findUnsavedChange(
        group,
        Math.max(
            Math.max(expiryCheckpointId, getEntryCheckpointId(present, timestamp)),
            group.getRemovalCheckpointId()));
  }

  /** Like {@link #findUnsavedEntry}, for a key without an entry. */
  public @Nullable UnsavedChange findUnsavedRemoval(KeyGroup group) {
    return findUnsavedChange(group, group.getRemovalCheckpointId());
  }

  private static long getEntryCheckpointId(Changes present, long timestamp) {
    if (timestamp >= present.minTimestampAfter) {
      return present.latest.checkpointId + 1;
    }
    return timestamp >= present.minTimestampBefore ? present.latest.checkpointId : 0;
  }

  private @Nullable UnsavedChange findUnsavedChange(KeyGroup group, long changeCheckpointId) {
    long minCheckpointId =
        Math.max(
            Math.max(changeCheckpointId, minReadableCheckpointId), group.getAdoptionCheckpointId());
    if (changes.saved.checkpointId >= minCheckpointId) {
      return null;
    }
    return () -> {
      CompletableFuture<?> nextSave = saveSignal.getNextChange();
      return changes.saved.checkpointId >= minCheckpointId ? null : nextSave;
    };
  }

  private void setChanges(Changes newChanges) {
    changes = newChanges;
    minTimestampAfter = newChanges.minTimestampAfter;
  }
}
