package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Which worker holds each part of the latest replicated checkpoint, according to the log (M4).
 * Workers are incarnations, and 0 stands for none. Immutable.
 */
public final class ReplicaIndex {
  private final ClusterMetadata metadata;
  private final ReplicatedCheckpoint checkpoint;
  private final long[] ownerByKeyGroup = new long[KeyGroups.COUNT];

  /** Entry {@code n} has the nth backup of each key group, of which a move has several (M7). */
  private final List<long[]> backupTables = new ArrayList<>();

  /** The workers that have passed the checkpoint's barrier, and have been members ever since. */
  private final Set<Long> participants = new HashSet<>();

  public ReplicaIndex(ClusterMetadata metadata) {
    this.metadata = metadata;
    this.checkpoint = metadata.getReplicatedCheckpoint();
    for (Holding holding : checkpoint.getHoldingsList()) {
      if (!holding.getDeparted()) {
        participants.add(holding.getIncarnation());
      }
      KeyGroupSets.fillEntries(ownerByKeyGroup, holding.getKeyGroups(), holding.getIncarnation());
      for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
        for (KeyGroupRange range : KeyGroupSets.listRanges(backup.getKeyGroups())) {
          for (int keyGroup = range.start(); keyGroup < range.end(); keyGroup++) {
            addBackup(keyGroup, backup.getHolderIncarnation());
          }
        }
      }
    }
  }

  /** Returns whether an attempt can restore the replicated checkpoint, given enough survivors. */
  public static boolean isCurrent(ClusterMetadata metadata) {
    ReplicatedCheckpoint checkpoint = metadata.getReplicatedCheckpoint();
    // Former owners keep the key groups that they handed over until the handoff ends (H4).
    return MetadataQueries.isReplicatedCheckpointLatest(metadata)
        && (checkpoint.getEpoch() == MetadataQueries.getEpoch(metadata).value()
            || checkpoint.getEpoch() == metadata.getHandoff().getPreviousEpoch());
  }

  /** Returns whether a checkpoint after the barrier of a switched handoff is replicated (H4). */
  public static boolean isHandoffReplicated(ClusterMetadata metadata) {
    return metadata.getReplicatedCheckpoint().getCheckpointId()
        > metadata.getHandoff().getCheckpointId();
  }

  /**
   * Returns whether the worker has output at the replicated checkpoint that the durable one lacks.
   */
  public static boolean hasUnsavedOutput(ClusterMetadata metadata, WorkerDescriptor worker) {
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    return metadata.getReplicatedCheckpoint().getHoldingsList().stream()
        .anyMatch(
            holding ->
                holding.getIncarnation() == worker.getIncarnation()
                    && holding.getLastOutputCheckpointId() > durableId);
  }

  /**
   * Returns the number of key groups that have a backup from which they can be restored. One on the
   * owner's machine counts only if the job has no other machine.
   */
  public static int countProtectedKeyGroups(ClusterMetadata metadata) {
    return isCurrent(metadata) ? countBackups(metadata) : 0;
  }

  /** Like {@link #countProtectedKeyGroups}, but on any machine. */
  public static int countPromotableKeyGroups(ClusterMetadata metadata) {
    return isCurrent(metadata)
        ? collectProtectedKeyGroups(metadata.getReplicatedCheckpoint()).cardinality()
        : 0;
  }

  /** Like {@link #countProtectedKeyGroups}, even if the checkpoint is not current. */
  public static int countBackups(ClusterMetadata metadata) {
    Map<Long, String> machines = new HashMap<>();
    for (WorkerAssignment share : metadata.getAttempt().getAssignment().getWorkersList()) {
      machines.put(share.getWorker().getIncarnation(), share.getWorker().getMachine());
    }
    boolean hasOneMachine = Set.copyOf(machines.values()).size() == 1;
    return collectProtectedKeyGroups(
            metadata.getReplicatedCheckpoint(),
            (owner, holder) ->
                hasOneMachine
                    || !machines.containsKey(owner)
                    || !Objects.equals(machines.get(owner), machines.get(holder)))
        .cardinality();
  }

  /** A copy on the owner itself, or on a worker that is still joining, cannot be promoted. */
  public static BitSet collectProtectedKeyGroups(ReplicatedCheckpoint checkpoint) {
    return collectProtectedKeyGroups(checkpoint, (_, _) -> true);
  }

  private static BitSet collectProtectedKeyGroups(
      ReplicatedCheckpoint checkpoint, BiPredicate<Long, Long> acceptsOwnerAndHolder) {
    Set<Long> participants =
        checkpoint.getHoldingsList().stream()
            .map(Holding::getIncarnation)
            .collect(Collectors.toSet());
    var keyGroups = new BitSet();
    for (Holding holding : checkpoint.getHoldingsList()) {
      for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
        long holder = backup.getHolderIncarnation();
        if (holder != holding.getIncarnation()
            && participants.contains(holder)
            && acceptsOwnerAndHolder.test(holding.getIncarnation(), holder)) {
          KeyGroupSets.listRanges(backup.getKeyGroups())
              .forEach(range -> keyGroups.set(range.start(), range.end()));
        }
      }
    }
    return keyGroups;
  }

  public long getOwner(int keyGroup) {
    return ownerByKeyGroup[keyGroup];
  }

  /**
   * Returns the first participant that holds the key group and is available: the owner, or else a
   * backup.
   */
  public long findHolder(int keyGroup, LongPredicate isAvailable) {
    long holder = getOwner(keyGroup);
    for (int index = 0; !(isAvailable.test(holder) && isParticipant(holder)); index++) {
      if (index == backupTables.size()) {
        return 0;
      }
      holder = backupTables.get(index)[keyGroup];
    }
    return holder;
  }

  /** Returns the backup that would be promoted if only the owner were lost. */
  public long getBackup(int keyGroup) {
    return findHolder(keyGroup, holder -> holder != getOwner(keyGroup));
  }

  /** Returns whether two key groups have the same owner and the same backups. */
  public boolean haveSameHolders(int first, int second) {
    for (long[] table : backupTables) {
      if (table[first] != table[second]) {
        return false;
      }
    }
    return getOwner(first) == getOwner(second);
  }

  /** Returns whether the worker can be a member of an attempt that restores the checkpoint. */
  public boolean isParticipant(long incarnation) {
    return participants.contains(incarnation);
  }

  /** Returns whether these members hold all output that no durable checkpoint has (M3). */
  public boolean holdOutput(Set<Long> members) {
    for (Holding holding : checkpoint.getHoldingsList()) {
      if (hasNonDurableOutput(holding)
          && !members.contains(holding.getIncarnation())
          && findAdopter(holding, members) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each member of {@code assignment} holds all that it would have to restore. */
  public boolean canRestore(Assignment assignment) {
    if (!isCurrent(metadata) || assignment.getWorkersCount() == 0) {
      return false;
    }
    long[] members = new long[KeyGroups.COUNT];
    for (WorkerAssignment share : assignment.getWorkersList()) {
      KeyGroupSets.fillEntries(members, share.getKeyGroups(), share.getWorker().getIncarnation());
    }
    for (int keyGroup = 0; keyGroup < members.length; keyGroup++) {
      long member = members[keyGroup];
      if (member != 0
          && member != getOwner(keyGroup)
          && findHolder(keyGroup, holder -> holder == member) == 0) {
        return false;
      }
    }
    Set<Long> incarnations = AssignmentUpdates.indexByIncarnation(assignment).keySet();
    return participants.containsAll(incarnations) && holdOutput(incarnations);
  }

  /** Returns the checkpoint with what the members still hold after they have restored it. */
  ReplicatedCheckpoint applyRestore(Assignment assignment, long epoch) {
    Map<Long, WorkerAssignment> members = AssignmentUpdates.indexByIncarnation(assignment);
    ReplicatedCheckpoint.Builder restored = checkpoint.toBuilder().setEpoch(epoch).clearHoldings();
    for (Holding holding : checkpoint.getHoldingsList()) {
      WorkerAssignment share = members.get(holding.getIncarnation());
      if (share != null) {
        restored.addHoldings(retainBackups(holding, share.getKeyGroups(), members.keySet()));
      } else if (hasNonDurableOutput(holding)) {
        restored.addHoldings(
            Holding.newBuilder()
                .setIncarnation(holding.getIncarnation())
                .setDeparted(true)
                .setLastOutputCheckpointId(holding.getLastOutputCheckpointId())
                .addBackups(
                    ReplicationAcknowledgement.Backup.newBuilder()
                        .setHolderIncarnation(findAdopter(holding, members.keySet()))
                        .setHoldsOutput(true)));
      }
    }
    return restored.build();
  }

  private void addBackup(int keyGroup, long holder) {
    int index = 0;
    while (index < backupTables.size() && backupTables.get(index)[keyGroup] != 0) {
      index++;
    }
    if (index == backupTables.size()) {
      backupTables.add(new long[KeyGroups.COUNT]);
    }
    backupTables.get(index)[keyGroup] = holder;
  }

  private static Holding retainBackups(Holding holding, KeyGroupSet owned, Set<Long> members) {
    boolean isUnchanged = owned.equals(holding.getKeyGroups());
    Holding.Builder retained = holding.toBuilder().setKeyGroups(owned).clearBackups();
    for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
      KeyGroupSet keyGroups =
          isUnchanged ? backup.getKeyGroups() : intersect(backup.getKeyGroups(), owned);
      if (members.contains(backup.getHolderIncarnation())
          && (keyGroups.getRunsCount() > 0 || backup.getHoldsOutput())) {
        retained.addBackups(
            isUnchanged ? backup : backup.toBuilder().setKeyGroups(keyGroups).build());
      }
    }
    return retained.build();
  }

  private static KeyGroupSet intersect(KeyGroupSet first, KeyGroupSet second) {
    BitSet keyGroups = KeyGroupSets.decode(first);
    keyGroups.and(KeyGroupSets.decode(second));
    return KeyGroupSets.encode(keyGroups);
  }

  private boolean hasNonDurableOutput(Holding holding) {
    return holding.getLastOutputCheckpointId()
        > MetadataQueries.getDurableCheckpointId(metadata).value();
  }

  private static long findAdopter(Holding holding, Set<Long> members) {
    for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
      if (backup.getHoldsOutput() && members.contains(backup.getHolderIncarnation())) {
        return backup.getHolderIncarnation();
      }
    }
    return 0;
  }
}
