package io.keyflow.tests.simulation.check;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The workers that hold each part of one replicated checkpoint. It starts from the acknowledgements
 * and follows later attempts without the coordinator's code. Each list starts with the owner.
 */
final class SurvivingCopies {
  private record Output(long lastCheckpointId, List<Long> holders) {}

  private final long checkpointId;
  private final Map<Integer, List<Long>> holdersByKeyGroup = new TreeMap<>();
  private final List<Output> outputs = new ArrayList<>();

  SurvivingCopies(ReplicatedCheckpoint checkpoint) {
    checkpointId = checkpoint.getCheckpointId();
    List<Long> participants =
        checkpoint.getHoldingsList().stream().map(Holding::getIncarnation).toList();
    for (Holding holding : checkpoint.getHoldingsList()) {
      List<Long> owner = List.of(holding.getIncarnation());
      KeyGroupSets.decode(holding.getKeyGroups()).stream()
          .forEach(keyGroup -> holdersByKeyGroup.put(keyGroup, new ArrayList<>(owner)));
      outputs.add(new Output(holding.getLastOutputCheckpointId(), new ArrayList<>(owner)));
      for (ReplicationAcknowledgement.Backup backup : holding.getBackupsList()) {
        if (!participants.contains(backup.getHolderIncarnation())) {
          continue; // A joining worker has not passed the barrier, so its copy cannot be promoted.
        }
        KeyGroupSets.decode(backup.getKeyGroups()).stream()
            .forEach(
                keyGroup -> holdersByKeyGroup.get(keyGroup).add(backup.getHolderIncarnation()));
        if (backup.getHoldsOutput()) {
          outputs.getLast().holders().add(backup.getHolderIncarnation());
        }
      }
    }
  }

  long getCheckpointId() {
    return checkpointId;
  }

  long countBackups() {
    return holdersByKeyGroup.values().stream().filter(holders -> holders.size() > 1).count();
  }

  /**
   * Returns whether {@code workers} hold every key group, and all output above {@code durableId}.
   */
  boolean canRestore(Set<Long> workers, long durableId) {
    return holdersByKeyGroup.values().stream()
            .noneMatch(holders -> Collections.disjoint(holders, workers))
        && outputs.stream()
            .noneMatch(
                output ->
                    output.lastCheckpointId() > durableId
                        && Collections.disjoint(output.holders(), workers));
  }

  boolean isHeldByOwners(Assignment assignment) {
    return OwnershipChecker.indexOwners(assignment).entrySet().stream()
        .allMatch(owner -> holdersByKeyGroup.get(owner.getKey()).contains(owner.getValue()));
  }

  boolean hasLostOwner(Set<Long> workers) {
    return holdersByKeyGroup.values().stream()
        .anyMatch(holders -> !workers.contains(holders.getFirst()));
  }

  boolean hasLostOwnerAndBackup(Set<Long> workers) {
    return holdersByKeyGroup.values().stream()
        .filter(holders -> !workers.contains(holders.getFirst()))
        .anyMatch(holders -> !workers.containsAll(holders.subList(1, holders.size())));
  }

  boolean hasLostAllCopies(Set<Long> workers, int copyCount) {
    return holdersByKeyGroup.values().stream()
        .anyMatch(holders -> holders.size() == copyCount && Collections.disjoint(holders, workers));
  }

  boolean hasOutputToAdopt(Set<Long> workers, long durableId) {
    return outputs.stream()
        .anyMatch(
            output ->
                output.lastCheckpointId() > durableId
                    && !workers.containsAll(output.holders().stream().limit(1).toList()));
  }

  /**
   * Workers outside the attempt drop everything, and so does an owner whose backup is promoted. The
   * other backups stay (M10).
   */
  void applyRestore(Assignment assignment) {
    Set<Long> members = AssignmentUpdates.indexByIncarnation(assignment).keySet();
    OwnershipChecker.indexOwners(assignment)
        .forEach(
            (keyGroup, owner) -> {
              List<Long> holders = holdersByKeyGroup.get(keyGroup);
              if (!holders.getFirst().equals(owner)) {
                holders.removeFirst();
                holders.removeIf(owner::equals);
                holders.addFirst(owner);
              }
              holders.retainAll(members);
            });
    outputs.forEach(output -> output.holders().retainAll(members));
  }

  /** Of a key group that has another owner, only that owner's copy remains, if it has one. */
  void retainOwnedKeyGroups(Assignment assignment) {
    OwnershipChecker.indexOwners(assignment)
        .forEach(
            (keyGroup, owner) -> {
              List<Long> holders = holdersByKeyGroup.getOrDefault(keyGroup, List.of());
              if (!holders.isEmpty() && !holders.getFirst().equals(owner)) {
                holders.retainAll(Set.of(owner));
              }
            });
  }

  @Override
  public String toString() {
    return "checkpoint %d: key groups %s, output %s"
        .formatted(checkpointId, holdersByKeyGroup, outputs);
  }
}
