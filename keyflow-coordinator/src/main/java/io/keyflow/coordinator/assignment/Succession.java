package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Who continues the shares of lost workers in an attempt that reads the store.
 *
 * @param inherited the survivors' shares, and a lost worker's share for each joining worker
 * @param remainingShares the key groups of each other lost worker
 * @param successorCount the number of workers among which each remaining share is divided
 */
record Succession(Assignment inherited, List<BitSet> remainingShares, int successorCount) {
  /**
   * A share is not divided into parts that are smaller than the share of one of this many workers.
   */
  private static final int MAX_PART_COUNT = 128;

  /**
   * If the numbers of lost and joining workers differ by more, an even distribution matters more.
   */
  private static final double MAX_COUNT_DIFFERENCE_FRACTION = 0.1;

  /** Returns empty if the cluster is small, or if it restarts with another size. */
  static Optional<Succession> planSuccession(
      Assignment current, List<WorkerDescriptor> workers, List<SplitId> splits) {
    if (workers.isEmpty()
        || current.getWorkersCount() * KeyGroupBalancer.TRANSFER_PARALLELISM <= MAX_PART_COUNT) {
      return Optional.empty();
    }
    Map<Long, WorkerAssignment> unclaimed = AssignmentUpdates.indexByIncarnation(current);
    List<WorkerDescriptor> joining =
        workers.stream()
            .filter(worker -> !unclaimed.containsKey(worker.getIncarnation()))
            .sorted(AssignmentUpdates.WORKER_ORDER)
            .toList();
    workers.forEach(worker -> unclaimed.remove(worker.getIncarnation()));
    if (!joining.isEmpty()
        && Math.abs(joining.size() - unclaimed.size())
            > MAX_COUNT_DIFFERENCE_FRACTION * unclaimed.size()) {
      return Optional.empty();
    }
    Set<SplitId> knownSplits = new HashSet<>(splits);
    Assignment.Builder inherited = Assignment.newBuilder();
    List<BitSet> remainingShares = new ArrayList<>();
    int joiningIndex = 0;
    for (WorkerAssignment share : current.getWorkersList()) {
      if (!unclaimed.containsKey(share.getWorker().getIncarnation())) {
        inherited.addWorkers(share);
      } else if (joiningIndex < joining.size()) {
        inherited.addWorkers(
            WorkerAssignment.newBuilder()
                .setWorker(joining.get(joiningIndex++))
                .setKeyGroups(share.getKeyGroups())
                .addAllSplits(
                    share.getSplitsList().stream().filter(knownSplits::contains).toList()));
      } else if (share.getKeyGroups().getRunsCount() > 0) {
        remainingShares.add(KeyGroupSets.decode(share.getKeyGroups()));
      }
    }
    return Optional.of(
        new Succession(
            inherited.build(),
            remainingShares,
            Math.max(1, MAX_PART_COUNT / current.getWorkersCount())));
  }
}
