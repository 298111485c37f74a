package io.keyflow.protocol.assignment;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AssignmentUpdate;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Computes and applies the difference between two assignments. */
public final class AssignmentUpdates {
  /** The order of {@code Assignment.workers}. */
  public static final Comparator<WorkerDescriptor> WORKER_ORDER =
      Comparator.comparing(WorkerDescriptor::getMachine)
          .thenComparing(WorkerDescriptor::getName)
          .thenComparingLong(WorkerDescriptor::getIncarnation);

  private AssignmentUpdates() {}

  /** Returns an update that any receiver can apply. */
  public static AssignmentUpdate createFullUpdate(Assignment target) {
    return AssignmentUpdate.newBuilder().addAllChangedWorkers(target.getWorkersList()).build();
  }

  /**
   * Returns the update from {@code base}, the assignment of {@code baseEpoch}, to {@code target}.
   */
  public static AssignmentUpdate createUpdate(long baseEpoch, Assignment base, Assignment target) {
    Map<Long, WorkerAssignment> removed = indexByIncarnation(base);
    AssignmentUpdate.Builder update = AssignmentUpdate.newBuilder().setBaseEpoch(baseEpoch);
    for (WorkerAssignment worker : target.getWorkersList()) {
      if (!Objects.equals(worker, removed.remove(worker.getWorker().getIncarnation()))) {
        update.addChangedWorkers(worker);
      }
    }
    return update.addAllRemovedIncarnations(removed.keySet()).build();
  }

  /**
   * Returns the updated assignment, or empty if the update needs a base other than {@code
   * currentEpoch}.
   */
  public static Optional<Assignment> applyUpdate(
      long currentEpoch, Assignment current, AssignmentUpdate update) {
    boolean isFull = update.getBaseEpoch() == 0;
    if (!isFull && update.getBaseEpoch() != currentEpoch) {
      return Optional.empty();
    }
    Map<Long, WorkerAssignment> workers =
        indexByIncarnation(isFull ? Assignment.getDefaultInstance() : current);
    update.getRemovedIncarnationsList().forEach(workers::remove);
    update
        .getChangedWorkersList()
        .forEach(worker -> workers.put(worker.getWorker().getIncarnation(), worker));
    List<WorkerAssignment> ordered = new ArrayList<>(workers.values());
    ordered.sort(Comparator.comparing(WorkerAssignment::getWorker, WORKER_ORDER));
    return Optional.of(Assignment.newBuilder().addAllWorkers(ordered).build());
  }

  /** Returns a new map that iterates in the order of the assignment. */
  public static Map<Long, WorkerAssignment> indexByIncarnation(Assignment assignment) {
    Map<Long, WorkerAssignment> workers =
        LinkedHashMap.newLinkedHashMap(assignment.getWorkersCount());
    assignment
        .getWorkersList()
        .forEach(worker -> workers.put(worker.getWorker().getIncarnation(), worker));
    return workers;
  }

  /** Returns the worker's index in the assignment, or -1 if it is no member. */
  public static int findWorkerIndex(Assignment assignment, long incarnation) {
    for (int index = 0; index < assignment.getWorkersCount(); index++) {
      if (assignment.getWorkers(index).getWorker().getIncarnation() == incarnation) {
        return index;
      }
    }
    return -1;
  }
}
