package io.keyflow.worker.shuffle;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.KeptKeyGroups;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.id.CheckpointId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the workers write to the checkpoint store at one barrier.
 *
 * @param baseCheckpointId the latest durable checkpoint, or NONE if this one is only replicated
 * @param isLogged whether the checkpoint is an entry of the checkpoint log
 * @param snapshotBaseId the snapshot on which this barrier's snapshot builds, or NONE if it has
 *     none
 * @param keptKeyGroups those whose logged deltas apply to an aborted entry instead (D5)
 */
public record SavePlan(
    CheckpointId baseCheckpointId,
    boolean isLogged,
    CheckpointId snapshotBaseId,
    List<KeptKeyGroups> keptKeyGroups) {
  public static final SavePlan NONE = ofSnapshot(CheckpointId.NONE);

  /** Returns the plan of a snapshot that directly follows another. */
  public static SavePlan ofSnapshot(CheckpointId baseCheckpointId) {
    return new SavePlan(baseCheckpointId, false, baseCheckpointId, List.of());
  }

  public static SavePlan fromTrigger(TriggerCheckpoint trigger) {
    return trigger.hasBaseCheckpointId()
        ? new SavePlan(
            new CheckpointId(trigger.getBaseCheckpointId()),
            trigger.getLogged(),
            trigger.hasSnapshotBaseId()
                ? new CheckpointId(trigger.getSnapshotBaseId())
                : CheckpointId.NONE,
            trigger.getKeptKeyGroupsList())
        : NONE;
  }

  /** Returns whether the checkpoint is uploaded, and not only replicated. */
  public boolean isUploaded() {
    return !baseCheckpointId.equals(CheckpointId.NONE);
  }

  /** Returns {@link #keptKeyGroups} by the ID of their entry. */
  public Map<Long, BitSet> decodeKeptKeyGroups() {
    Map<Long, BitSet> keyGroupsById = new TreeMap<>();
    keptKeyGroups.forEach(
        kept ->
            keyGroupsById.put(kept.getCheckpointId(), KeyGroupSets.decode(kept.getKeyGroups())));
    return keyGroupsById;
  }

  public boolean hasSnapshot() {
    return !snapshotBaseId.equals(CheckpointId.NONE);
  }
}
