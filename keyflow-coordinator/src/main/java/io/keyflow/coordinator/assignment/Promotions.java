package io.keyflow.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.routing.KeyGroupRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each key group to a worker that holds it at the replicated checkpoint (M4). */
final class Promotions {
  private static final Comparator<BitSet> LARGEST_FIRST =
      Comparator.comparingInt(BitSet::cardinality).reversed();

  private Promotions() {}

  /**
   * Returns an assignment with the splits of {@code current}, or empty if {@code workers} hold no
   * copy of some key group. A worker without key groups is kept only for its output.
   */
  static Optional<Assignment> promoteBackups(
      ReplicaIndex replicas,
      int keyGroupCount,
      Assignment current,
      List<WorkerDescriptor> workers) {
    Map<Long, BitSet> keyGroupsByWorker = new HashMap<>();
    for (WorkerDescriptor worker : workers) {
      if (replicas.isParticipant(worker.getIncarnation())) {
        keyGroupsByWorker.put(worker.getIncarnation(), new BitSet());
      }
    }
    List<KeyGroupRange> lostRanges = new ArrayList<>();
    for (KeyGroupRange range : replicas.splitByHolders(new KeyGroupRange(0, keyGroupCount))) {
      BitSet owned = keyGroupsByWorker.get(replicas.getOwner(range.start()));
      if (owned == null) {
        lostRanges.add(range);
      } else {
        owned.set(range.start(), range.end());
      }
    }
    for (KeyGroupRange range : lostRanges) {
      if (!divideRange(range, replicas.listBackups(range.start()), keyGroupsByWorker)) {
        return Optional.empty();
      }
    }
    Map<Long, BitSet> owners = new HashMap<>(keyGroupsByWorker);
    owners.values().removeIf(BitSet::isEmpty);
    Map<Long, BitSet> members = replicas.holdOutput(owners.keySet()) ? owners : keyGroupsByWorker;
    Map<Long, WorkerAssignment> shares = AssignmentUpdates.indexByIncarnation(current);
    Assignment.Builder promoted = Assignment.newBuilder();
    for (WorkerDescriptor worker : workers) {
      BitSet keyGroups = members.get(worker.getIncarnation());
      if (keyGroups != null) {
        promoted.addWorkers(
            shares
                .getOrDefault(worker.getIncarnation(), WorkerAssignment.getDefaultInstance())
                .toBuilder()
                .setWorker(worker)
                .setKeyGroups(KeyGroupSets.encode(keyGroups)));
      }
    }
    return Optional.of(promoted.build()).filter(replicas::canRestore);
  }

  /**
   * Returns {@code current}, in which the workers outside {@code survivors} keep only the key
   * groups that have lost all backups too. Empty if a survivor is new, or none has such a backup.
   */
  static Optional<Assignment> promoteSurvivingBackups(
      ReplicaIndex replicas, Assignment current, List<WorkerDescriptor> survivors) {
    Map<Long, WorkerAssignment> shares = AssignmentUpdates.indexByIncarnation(current);
    Map<Long, BitSet> keyGroupsBySurvivor = new HashMap<>();
    for (WorkerDescriptor survivor : survivors) {
      WorkerAssignment share = shares.get(survivor.getIncarnation());
      if (share == null) {
        return Optional.empty();
      }
      keyGroupsBySurvivor.put(survivor.getIncarnation(), KeyGroupSets.decode(share.getKeyGroups()));
    }
    Map<Long, BitSet> keyGroupsByWorker = new HashMap<>(keyGroupsBySurvivor);
    boolean hasPromotion = false;
    for (WorkerAssignment share : current.getWorkersList()) {
      if (keyGroupsBySurvivor.containsKey(share.getWorker().getIncarnation())) {
        continue;
      }
      BitSet remaining = KeyGroupSets.decode(share.getKeyGroups());
      keyGroupsByWorker.put(share.getWorker().getIncarnation(), remaining);
      for (KeyGroupRange owned : KeyGroupSets.listRanges(share.getKeyGroups())) {
        for (KeyGroupRange range : replicas.splitByHolders(owned)) {
          if (divideRange(range, replicas.listBackups(range.start()), keyGroupsBySurvivor)) {
            remaining.clear(range.start(), range.end());
            hasPromotion = true;
          }
        }
      }
    }
    Assignment.Builder promoted = current.toBuilder();
    for (WorkerAssignment.Builder share : promoted.getWorkersBuilderList()) {
      share.setKeyGroups(
          KeyGroupSets.encode(
              requireNonNull(keyGroupsByWorker.get(share.getWorker().getIncarnation()))));
    }
    return hasPromotion ? Optional.of(promoted.build()) : Optional.empty();
  }

  /**
   * Gives each surviving backup an equal part, so that a second backup does not double the load of
   * a holder. Returns false if none survives.
   */
  private static boolean divideRange(
      KeyGroupRange range, List<Long> backups, Map<Long, BitSet> keyGroupsByWorker) {
    List<BitSet> heirs = new ArrayList<>();
    for (long backup : backups) {
      BitSet keyGroups = keyGroupsByWorker.get(backup);
      if (keyGroups != null) {
        heirs.add(keyGroups);
      }
    }
    // The last part has the remainder.
    heirs.sort(LARGEST_FIRST);
    int size = range.end() - range.start();
    for (int index = 0; index < heirs.size(); index++) {
      heirs
          .get(index)
          .set(
              range.start() + size * index / heirs.size(),
              range.start() + size * (index + 1) / heirs.size());
    }
    return !heirs.isEmpty();
  }
}
