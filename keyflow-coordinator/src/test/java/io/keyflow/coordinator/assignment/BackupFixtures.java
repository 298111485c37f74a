package io.keyflow.coordinator.assignment;

import io.keyflow.coordinator.assignment.BackupConstraints.OptionalMoves;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.routing.KeyGroups;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Clusters and placements for the tests of backups. */
final class BackupFixtures {
  static final long STATE_BYTES = 1L << 30;

  private BackupFixtures() {}

  static Map<Long, Integer> countHeldKeyGroups(Assignment assignment, BackupPlacement placement) {
    Map<Long, Integer> counts = new HashMap<>();
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      for (BackupTarget target : placement.getTargets(owner.getWorker().getIncarnation())) {
        counts.merge(
            target.getHolder().getIncarnation(),
            KeyGroupSets.countKeyGroups(target.getKeyGroups()),
            Integer::sum);
      }
    }
    return counts;
  }

  static ClusterMetadata replicate(Assignment assignment, BackupPlacement placement) {
    ReplicatedCheckpoint.Builder checkpoint = ReplicatedCheckpoint.newBuilder().setCheckpointId(1);
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      Holding.Builder holding =
          checkpoint
              .addHoldingsBuilder()
              .setIncarnation(owner.getWorker().getIncarnation())
              .setKeyGroups(owner.getKeyGroups());
      for (BackupTarget target : placement.getTargets(holding.getIncarnation())) {
        holding
            .addBackupsBuilder()
            .setHolderIncarnation(target.getHolder().getIncarnation())
            .setKeyGroups(target.getKeyGroups())
            .setHoldsOutput(target.getHoldsOutput());
      }
    }
    return ClusterMetadata.newBuilder()
        .setAttempt(Attempt.newBuilder().setEpoch(1))
        .setReplicatedCheckpoint(checkpoint.setEpoch(1))
        .build();
  }

  static BackupPlacement place(Assignment assignment, BackupPlacement previous) {
    return planBackups(createPlanner(assignment), List.of(), Set.of(), previous, false);
  }

  static BackupPlacement planBackups(
      AssignmentPlanner planner,
      List<WorkerDescriptor> leavingWorkers,
      Set<Long> drainingHolders,
      BackupPlacement previous,
      boolean rebalancesHolders) {
    return planner.planBackups(
        new BackupConstraints(
            planner.current(),
            1,
            leavingWorkers,
            drainingHolders,
            Map.of(),
            rebalancesHolders ? OptionalMoves.EXCESS_SHARES : OptionalMoves.NONE),
        previous);
  }

  static Assignment assignEvenly(List<WorkerDescriptor> workers) {
    return createPlanner(Assignment.getDefaultInstance())
        .planAssignment(workers, List.of())
        .orElseThrow();
  }

  static AssignmentPlanner createPlanner(Assignment current) {
    return createPlanner(current, Map.of());
  }

  static AssignmentPlanner createPlanner(Assignment current, Map<Long, Long> capacities) {
    return new AssignmentPlanner(
        KeyGroups.COUNT, current, current, STATE_BYTES, Map.of(), capacities, LoadProfile.NONE);
  }

  static List<WorkerDescriptor> configureCapacities(List<WorkerDescriptor> workers) {
    return workers.stream()
        .map(worker -> worker.toBuilder().setStateCapacityBytes(2 * STATE_BYTES).build())
        .toList();
  }

  static List<WorkerDescriptor> createWorkers(int count, int countPerMachine) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                WorkerDescriptor.newBuilder()
                    .setIncarnation(index + 1L)
                    .setName("worker-" + index)
                    .setMachine("machine-" + index / countPerMachine)
                    .build())
        .toList();
  }
}
