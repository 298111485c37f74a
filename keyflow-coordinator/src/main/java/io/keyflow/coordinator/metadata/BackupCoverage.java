package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.ReplicationAcknowledgement.Backup;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * On how many machines besides its owner's the replicated checkpoint lists a backup of each key
 * group (M10). If the job has one machine, each worker counts as one. A copy on a worker that is
 * still joining cannot be promoted, and does not count. Immutable.
 */
public final class BackupCoverage {
  private final byte[] machineCounts = new byte[KeyGroups.COUNT];
  private final BitSet promotableKeyGroups = new BitSet();
  private final int machineCount;

  public BackupCoverage(ClusterMetadata metadata) {
    this(metadata, Holding::getBackupsList);
  }

  /** Counts only the backups that {@code selector} returns for each owner. */
  public BackupCoverage(ClusterMetadata metadata, Function<Holding, List<Backup>> selector) {
    Map<Long, Integer> machineByMember = new HashMap<>();
    Map<String, Integer> machineIndexes = new HashMap<>();
    for (WorkerAssignment share : metadata.getAttempt().getAssignment().getWorkersList()) {
      machineByMember.put(
          share.getWorker().getIncarnation(),
          machineIndexes.computeIfAbsent(
              share.getWorker().getMachine(), _ -> machineIndexes.size() + 1));
    }
    boolean hasOneMachine = machineIndexes.size() == 1;
    machineCount = hasOneMachine ? machineByMember.size() : machineIndexes.size();
    List<Holding> holdings = metadata.getReplicatedCheckpoint().getHoldingsList();
    Map<Long, Integer> machineByParticipant = new HashMap<>();
    for (Holding holding : holdings) {
      // The log does not have the machine of a worker that has left.
      int ownIndex = machineCount + machineByParticipant.size() + 1;
      machineByParticipant.put(
          holding.getIncarnation(),
          hasOneMachine
              ? ownIndex
              : machineByMember.getOrDefault(holding.getIncarnation(), ownIndex));
    }
    int[] lastMachineByKeyGroup = new int[KeyGroups.COUNT];
    for (Holding holding : holdings) {
      addBackups(
          holding.getIncarnation(),
          selector.apply(holding),
          machineByParticipant,
          lastMachineByKeyGroup);
    }
  }

  /** Returns how many of {@code backupCount} backups the job's machines allow, at least 1. */
  public int limitBackupCount(int backupCount) {
    return Math.max(1, Math.min(backupCount, machineCount - 1));
  }

  /** Returns a new set of the key groups that have at least {@code backupCount} backups. */
  public BitSet collectKeyGroups(int backupCount) {
    var keyGroups = new BitSet();
    for (int keyGroup = 0; keyGroup < machineCounts.length; keyGroup++) {
      if (machineCounts[keyGroup] >= backupCount) {
        keyGroups.set(keyGroup);
      }
    }
    return keyGroups;
  }

  public int countKeyGroups(int backupCount) {
    return collectKeyGroups(backupCount).cardinality();
  }

  /** Returns a new set of the key groups that have a backup, even on their owner's machine. */
  public BitSet collectPromotableKeyGroups() {
    return (BitSet) promotableKeyGroups.clone();
  }

  private void addBackups(
      long owner,
      List<Backup> listed,
      Map<Long, Integer> machineByParticipant,
      int[] lastMachineByKeyGroup) {
    int ownerMachine = machineByParticipant.getOrDefault(owner, 0);
    Set<Long> participants = machineByParticipant.keySet();
    List<Backup> backups =
        listed.stream()
            .filter(backup -> backup.getHolderIncarnation() != owner)
            .filter(backup -> participants.contains(backup.getHolderIncarnation()))
            .sorted(
                Comparator.comparingInt(
                    backup -> machineByParticipant.getOrDefault(backup.getHolderIncarnation(), 0)))
            .toList();
    for (Backup backup : backups) {
      int machine = machineByParticipant.getOrDefault(backup.getHolderIncarnation(), 0);
      for (KeyGroupRange range : KeyGroupSets.listRanges(backup.getKeyGroups())) {
        promotableKeyGroups.set(range.start(), range.end());
        for (int keyGroup = range.start(); keyGroup < range.end(); keyGroup++) {
          if (machine != ownerMachine && machine != lastMachineByKeyGroup[keyGroup]) {
            lastMachineByKeyGroup[keyGroup] = machine;
            machineCounts[keyGroup]++;
          }
        }
      }
    }
  }
}
