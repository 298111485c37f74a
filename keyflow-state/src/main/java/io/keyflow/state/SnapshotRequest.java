package io.keyflow.state;

import java.util.BitSet;

/**
 * What a store must produce at one barrier.
 *
 * @param baseCheckpointId the durable checkpoint to which stored deltas are relative (K3); ignored
 *     with {@link SnapshotMode#NONE}
 * @param needsChanges whether to produce {@link BarrierSnapshot#changes}
 * @param seedKeyGroups those whose block in the changes is self-contained. Read only while the
 *     snapshot is being started; may list key groups that the store does not hold
 */
public record SnapshotRequest(
    long checkpointId,
    long baseCheckpointId,
    SnapshotMode mode,
    boolean needsChanges,
    BitSet seedKeyGroups) {
  /** Returns a request that has nothing for backups. */
  public static SnapshotRequest withoutChanges(
      long checkpointId, long baseCheckpointId, SnapshotMode mode) {
    return new SnapshotRequest(checkpointId, baseCheckpointId, mode, false, new BitSet());
  }

  public boolean isUploaded() {
    return mode != SnapshotMode.NONE;
  }
}
