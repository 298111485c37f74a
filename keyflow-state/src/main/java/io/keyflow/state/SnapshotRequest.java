package io.keyflow.state;

import java.util.BitSet;
import java.util.Map;

/**
 * What a store must produce at one barrier.
 *
 * @param baseCheckpointId the latest durable checkpoint; ignored unless {@link #isUploaded}
 * @param isLogged whether to produce {@link BarrierSnapshot#logged}
 * @param snapshotBaseId the latest snapshot, to which stored deltas are relative (K3); ignored with
 *     {@link SnapshotMode#NONE}
 * @param needsChanges whether to produce {@link BarrierSnapshot#changes}
 * @param seedKeyGroups those whose block in the changes is self-contained. Read only while the
 *     snapshot is being started; may list key groups that the store does not hold
 * @param keptKeyGroupsById disjoint sets of key groups whose logged deltas apply to the aborted
 *     entry with that ID, instead of the durable checkpoint (D5)
 */
public record SnapshotRequest(
    long checkpointId,
    long baseCheckpointId,
    boolean isLogged,
    long snapshotBaseId,
    SnapshotMode mode,
    boolean needsChanges,
    BitSet seedKeyGroups,
    Map<Long, BitSet> keptKeyGroupsById) {
  /** Creates a request whose logged deltas all apply to the durable checkpoint. */
  public SnapshotRequest(
      long checkpointId,
      long baseCheckpointId,
      boolean isLogged,
      long snapshotBaseId,
      SnapshotMode mode,
      boolean needsChanges,
      BitSet seedKeyGroups) {
    this(
        checkpointId,
        baseCheckpointId,
        isLogged,
        snapshotBaseId,
        mode,
        needsChanges,
        seedKeyGroups,
        Map.of());
  }

  /** Creates a request of a job without a checkpoint log, whose base is therefore a snapshot. */
  public SnapshotRequest(
      long checkpointId,
      long baseCheckpointId,
      SnapshotMode mode,
      boolean needsChanges,
      BitSet seedKeyGroups) {
    this(
        checkpointId, baseCheckpointId, false, baseCheckpointId, mode, needsChanges, seedKeyGroups);
  }

  /** Returns a request that has nothing for backups or the checkpoint log. */
  public static SnapshotRequest withoutChanges(
      long checkpointId, long baseCheckpointId, SnapshotMode mode) {
    return new SnapshotRequest(checkpointId, baseCheckpointId, mode, false, new BitSet());
  }

  /** Returns the checkpoint to which a logged delta of {@code keyGroup} applies. */
  public long getLoggedBaseId(int keyGroup) {
    for (Map.Entry<Long, BitSet> kept : keptKeyGroupsById.entrySet()) {
      if (kept.getValue().get(keyGroup)) {
        return kept.getKey();
      }
    }
    return baseCheckpointId;
  }

  /** Returns whether to produce {@link BarrierSnapshot#stored}. */
  public boolean isStored() {
    return mode != SnapshotMode.NONE;
  }

  /** Returns whether the checkpoint is to become durable. */
  public boolean isUploaded() {
    return isLogged || isStored();
  }
}
