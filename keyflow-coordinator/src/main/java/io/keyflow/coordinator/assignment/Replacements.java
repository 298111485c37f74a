package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives new workers exactly the shares of those that have left, so that a rolling restart moves
 * nothing else and splits no range.
 */
final class Replacements {
  private Replacements() {}

  /** Returns empty unless one worker joins for each that has left, and the splits are the same. */
  static Optional<Assignment> replaceWorkers(
      Assignment former, Assignment current, List<WorkerDescriptor> workers, List<SplitId> splits) {
    if (workers.size() != former.getWorkersCount()) {
      return Optional.empty();
    }
    Set<Long> owners = AssignmentUpdates.indexByIncarnation(current).keySet();
    Map<Long, WorkerAssignment> vacated = AssignmentUpdates.indexByIncarnation(former);
    List<WorkerAssignment> shares = new ArrayList<>();
    List<WorkerDescriptor> joining = new ArrayList<>();
    for (WorkerDescriptor worker : workers) {
      WorkerAssignment share = vacated.remove(worker.getIncarnation());
      if (share != null) {
        shares.add(share);
      } else {
        joining.add(worker);
      }
    }
    Set<SplitId> formerSplits =
        former.getWorkersList().stream()
            .flatMap(share -> share.getSplitsList().stream())
            .collect(Collectors.toSet());
    if (workers.stream().allMatch(worker -> owners.contains(worker.getIncarnation()))
        || !formerSplits.equals(new HashSet<>(splits))) {
      return Optional.empty();
    }
    joining.sort(AssignmentUpdates.WORKER_ORDER);
    for (WorkerAssignment share : former.getWorkersList()) {
      if (vacated.containsKey(share.getWorker().getIncarnation())) {
        shares.add(share.toBuilder().setWorker(joining.removeFirst()).build());
      }
    }
    shares.sort(Comparator.comparing(WorkerAssignment::getWorker, AssignmentUpdates.WORKER_ORDER));
    return Optional.of(Assignment.newBuilder().addAllWorkers(shares).build());
  }
}
