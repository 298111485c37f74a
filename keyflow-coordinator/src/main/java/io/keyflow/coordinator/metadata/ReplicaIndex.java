package io.keyflow.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicationAcknowledgement.Backup;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Which worker holds each part of the latest replicated checkpoint, according to the log (M4).
 * Workers are incarnations, and 0 stands for none. Immutable.
 */
public final class ReplicaIndex {
  private final ClusterMetadata metadata;
  private final ReplicatedCheckpoint checkpoint;
  private final long[] ownerByKeyGroup = new long[KeyGroups.COUNT];

  /** Entry {@code n} has the nth backup of each key group, of which a move adds some (M7). */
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
      for (Backup backup : holding.getBackupsList()) {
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

  /** Returns the participants that hold a backup of the key group, without its owner. */
  public List<Long> listBackups(int keyGroup) {
    List<Long> backups = new ArrayList<>();
    for (long[] table : backupTables) {
      if (table[keyGroup] != getOwner(keyGroup) && isParticipant(table[keyGroup])) {
        backups.add(table[keyGroup]);
      }
    }
    return backups;
  }

  /** Returns the parts of {@code range} whose key groups have the same owner and backups. */
  public List<KeyGroupRange> splitByHolders(KeyGroupRange range) {
    List<KeyGroupRange> parts = new ArrayList<>();
    for (int start = range.start(), end = start + 1; start < range.end(); start = end++) {
      while (end < range.end() && haveSameHolders(start, end)) {
        end++;
      }
      parts.add(new KeyGroupRange(start, end));
    }
    return parts;
  }

  private boolean haveSameHolders(int first, int second) {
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
          && listOutputBackups(holding, members).isEmpty()) {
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
        restored.addHoldings(restoreHolding(holding, share.getKeyGroups(), members.keySet()));
      } else if (hasNonDurableOutput(holding)) {
        restored.addHoldings(
            Holding.newBuilder()
                .setIncarnation(holding.getIncarnation())
                .setDeparted(true)
                .setLastOutputCheckpointId(holding.getLastOutputCheckpointId())
                .addAllBackups(listOutputBackups(holding, members.keySet())));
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

  /** A promoted key group keeps its other backups, so that it survives a second loss (M10). */
  private Holding restoreHolding(Holding holding, KeyGroupSet owned, Set<Long> members) {
    Holding.Builder restored = holding.toBuilder().setKeyGroups(owned).clearBackups();
    if (owned.equals(holding.getKeyGroups())) {
      for (Backup backup : holding.getBackupsList()) {
        if (members.contains(backup.getHolderIncarnation())
            && (backup.getKeyGroups().getRunsCount() > 0 || backup.getHoldsOutput())) {
          restored.addBackups(backup);
        }
      }
      return restored.build();
    }
    Map<Long, BitSet> keyGroupsByHolder = new LinkedHashMap<>();
    Set<Long> outputHolders = new HashSet<>();
    for (Backup backup : listOutputBackups(holding, members)) {
      outputHolders.add(backup.getHolderIncarnation());
      keyGroupsByHolder.put(backup.getHolderIncarnation(), new BitSet());
    }
    for (KeyGroupRange range : KeyGroupSets.listRanges(owned)) {
      for (int keyGroup = range.start(); keyGroup < range.end(); keyGroup++) {
        for (long holder : listBackups(keyGroup)) {
          if (holder != holding.getIncarnation() && members.contains(holder)) {
            keyGroupsByHolder.putIfAbsent(holder, new BitSet());
            requireNonNull(keyGroupsByHolder.get(holder)).set(keyGroup);
          }
        }
      }
    }
    for (Map.Entry<Long, BitSet> entry : keyGroupsByHolder.entrySet()) {
      restored.addBackups(
          Backup.newBuilder()
              .setHolderIncarnation(entry.getKey())
              .setKeyGroups(KeyGroupSets.encode(entry.getValue()))
              .setHoldsOutput(outputHolders.contains(entry.getKey())));
    }
    return restored.build();
  }

  private boolean hasNonDurableOutput(Holding holding) {
    return holding.getLastOutputCheckpointId()
        > MetadataQueries.getDurableCheckpointId(metadata).value();
  }

  /** The first of them adopts the output of a worker that has departed. */
  private static List<Backup> listOutputBackups(Holding holding, Set<Long> members) {
    List<Backup> backups = new ArrayList<>();
    for (Backup backup : holding.getBackupsList()) {
      if (backup.getHoldsOutput() && members.contains(backup.getHolderIncarnation())) {
        backups.add(backup.toBuilder().clearKeyGroups().build());
      }
    }
    return backups;
  }
}
