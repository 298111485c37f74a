package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The workers that should back up each key group, and each member's output. Workers are
 * incarnations. Immutable.
 */
public final class BackupPlacement {
  public static final BackupPlacement NONE = new BackupPlacement(Map.of(), Map.of(), Map.of());

  private final Map<Integer, List<Long>> holdersByKeyGroup;
  private final Map<Long, List<Long>> outputHoldersByOwner;
  private final Map<Long, List<BackupTarget>> targetsByOwner;

  BackupPlacement(
      Map<Integer, List<Long>> holdersByKeyGroup,
      Map<Long, List<Long>> outputHoldersByOwner,
      Map<Long, List<BackupTarget>> targetsByOwner) {
    this.holdersByKeyGroup = holdersByKeyGroup;
    this.outputHoldersByOwner = outputHoldersByOwner;
    this.targetsByOwner = targetsByOwner;
  }

  /** Returns the backups that {@code checkpoint} has, as the predecessor of a new placement. */
  public static BackupPlacement fromCheckpoint(ReplicatedCheckpoint checkpoint) {
    Map<Integer, List<Long>> holdersByKeyGroup = new HashMap<>();
    Map<Long, List<Long>> outputHoldersByOwner = new HashMap<>();
    for (Holding holding : checkpoint.getHoldingsList()) {
      for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
        long holder = backup.getHolderIncarnation();
        for (int keyGroup : KeyGroupSets.decode(backup.getKeyGroups()).stream().toArray()) {
          holdersByKeyGroup.computeIfAbsent(keyGroup, _ -> new ArrayList<>()).add(holder);
        }
        if (backup.getHoldsOutput()) {
          outputHoldersByOwner
              .computeIfAbsent(holding.getIncarnation(), _ -> new ArrayList<>())
              .add(holder);
        }
      }
    }
    return new BackupPlacement(holdersByKeyGroup, outputHoldersByOwner, Map.of());
  }

  public List<BackupTarget> getTargets(long owner) {
    return targetsByOwner.getOrDefault(owner, List.of());
  }

  List<Long> getHolders(int keyGroup) {
    return holdersByKeyGroup.getOrDefault(keyGroup, List.of());
  }

  List<Long> getOutputHolders(long owner) {
    return outputHoldersByOwner.getOrDefault(owner, List.of());
  }
}
