package io.keyflow.coordinator.assignment;

import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each key group to a worker that holds it at the replicated checkpoint (M4). */
final class Promotions {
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
    for (int start = 0, end = 1; start < keyGroupCount; start = end++) {
      while (end < keyGroupCount && replicas.haveSameHolders(start, end)) {
        end++;
      }
      BitSet keyGroups =
          keyGroupsByWorker.get(replicas.findHolder(start, keyGroupsByWorker::containsKey));
      if (keyGroups == null) {
        return Optional.empty();
      }
      keyGroups.set(start, end);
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
}
