package io.keyflow.coordinator.assignment;

import static io.keyflow.coordinator.assignment.BackupFixtures.STATE_BYTES;
import static io.keyflow.coordinator.assignment.BackupFixtures.assignEvenly;
import static io.keyflow.coordinator.assignment.BackupFixtures.configureCapacities;
import static io.keyflow.coordinator.assignment.BackupFixtures.countHeldKeyGroups;
import static io.keyflow.coordinator.assignment.BackupFixtures.createPlanner;
import static io.keyflow.coordinator.assignment.BackupFixtures.createWorkers;
import static io.keyflow.coordinator.assignment.BackupFixtures.place;
import static io.keyflow.coordinator.assignment.BackupFixtures.planBackups;
import static io.keyflow.coordinator.assignment.BackupFixtures.replicate;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.assignment.BackupConstraints.OptionalMoves;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupPlannerTest {
  @ParameterizedTest
  @ValueSource(ints = {200, 1000})
  void spreadsEachWorkerAndEachMachineEvenlyOverOtherMachines(int workerCount) {
    Assignment assignment = assignEvenly(createWorkers(workerCount, 8));

    BackupPlacement placement = place(assignment, BackupPlacement.NONE);

    assertComplete(assignment, placement);
    double shareCount = (double) KeyGroups.COUNT / workerCount;
    Map<List<Object>, Integer> promotedCounts = new HashMap<>();
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      List<BackupTarget> targets = placement.getTargets(owner.getWorker().getIncarnation());
      assertThat(targets.stream().map(target -> target.getHolder().getMachine()))
          .hasSize(4)
          .doesNotHaveDuplicates()
          .doesNotContain(owner.getWorker().getMachine());
      for (BackupTarget target : targets) {
        promotedCounts.merge(
            List.of(owner.getWorker().getMachine(), target.getHolder()),
            KeyGroupSets.countKeyGroups(target.getKeyGroups()),
            Integer::sum);
      }
    }
    assertThat(Collections.max(promotedCounts.values()))
        .isLessThanOrEqualTo((int) Math.ceil(shareCount / 4) + 1);
    assertThat(countHeldKeyGroups(assignment, placement).values())
        .hasSize(workerCount)
        .allMatch(count -> Math.abs(count - shareCount) <= shareCount / 4 + 1);
  }

  @Test
  void usesTheOtherWorkersOfTheOnlyMachine() {
    Assignment assignment = assignEvenly(createWorkers(4, 4));

    BackupPlacement placement = place(assignment, BackupPlacement.NONE);

    assertComplete(assignment, placement);
    for (long owner = 1; owner <= 4; owner++) {
      assertThat(placement.getTargets(owner))
          .hasSize(3)
          .allMatch(target -> KeyGroupSets.countKeyGroups(target.getKeyGroups()) >= 4096 / 3);
    }
  }

  @Test
  void givesASingleWorkerNoBackup() {
    assertThat(place(assignEvenly(createWorkers(1, 1)), BackupPlacement.NONE).getTargets(1))
        .isEmpty();
  }

  @Test
  void usesAnotherZone() {
    Assignment assignment =
        assignEvenly(
            createWorkers(12, 2).stream()
                .map(
                    worker ->
                        worker.toBuilder()
                            .setZone("zone-" + (worker.getIncarnation() - 1) / 4)
                            .build())
                .toList());

    BackupPlacement placement = place(assignment, BackupPlacement.NONE);

    assertComplete(assignment, placement);
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      assertThat(placement.getTargets(owner.getWorker().getIncarnation()))
          .noneMatch(target -> target.getHolder().getZone().equals(owner.getWorker().getZone()));
    }
  }

  @Test
  void avoidsTheOwnMachineIfOnlyOneOfItsWorkersHasAZone() {
    List<WorkerDescriptor> workers = new ArrayList<>(createWorkers(4, 2));
    workers.set(0, workers.getFirst().toBuilder().setZone("a").build());

    BackupPlacement placement = place(assignEvenly(workers), BackupPlacement.NONE);

    for (WorkerDescriptor owner : workers) {
      assertThat(placement.getTargets(owner.getIncarnation()))
          .isNotEmpty()
          .noneMatch(target -> target.getHolder().getMachine().equals(owner.getMachine()));
    }
  }

  @Test
  void usesTheOwnZoneOnceTheOnlyHolderInAnotherIsFull() {
    List<WorkerDescriptor> workers = new ArrayList<>(configureCapacities(createWorkers(7, 2)));
    workers.set(6, workers.get(6).toBuilder().setZone("new").build());
    Assignment assignment = assignEvenly(workers);
    AssignmentPlanner planner = createPlanner(assignment, Map.of(7L, STATE_BYTES / 2));

    BackupPlacement placement =
        planBackups(planner, List.of(), Set.of(), BackupPlacement.NONE, false);
    BackupPlacement next = planBackups(planner, List.of(), Set.of(), placement, false);
    BackupPlacement last = planBackups(planner, List.of(), Set.of(), next, false);

    assertComplete(assignment, placement);
    assertThat(countHeldKeyGroups(assignment, placement).get(7L))
        .isBetween(KeyGroups.COUNT / 5, KeyGroups.COUNT / 4);
    for (WorkerDescriptor owner : workers) {
      assertThat(placement.getTargets(owner.getIncarnation()))
          .noneMatch(target -> target.getHolder().getMachine().equals(owner.getMachine()))
          .isEqualTo(last.getTargets(owner.getIncarnation()));
    }
  }

  @Test
  void usesTheOwnMachineOnlyIfNoOtherHasRoom() {
    Assignment assignment = assignEvenly(configureCapacities(createWorkers(3, 2)));

    BackupPlacement placement =
        planBackups(
            createPlanner(assignment, Map.of(3L, STATE_BYTES / 3)),
            List.of(),
            Set.of(),
            BackupPlacement.NONE,
            false);

    assertComplete(assignment, placement);
    assertThat(countHeldKeyGroups(assignment, placement).get(3L)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void replacesAFailedHolderUnlessItIsTheOnlyOne(int workerCount) {
    Assignment assignment = assignEvenly(createWorkers(workerCount, 1));
    BackupPlacement before = place(assignment, BackupPlacement.NONE);

    BackupPlacement after =
        createPlanner(assignment)
            .planBackups(
                new BackupConstraints(
                    assignment, 1, List.of(), Set.of(), Map.of(1L, Set.of(2L)), OptionalMoves.NONE),
                before);

    assertComplete(assignment, after);
    assertThat(
            after.getTargets(1).stream()
                .anyMatch(target -> target.getHolder().getIncarnation() == 2))
        .isEqualTo(workerCount == 2);
    assertThat(after.getTargets(workerCount)).isEqualTo(before.getTargets(workerCount));
  }

  @Test
  void movesBackupsOffTheOwnersMachineOnceThereIsAnother() {
    BackupPlacement before = place(assignEvenly(createWorkers(2, 2)), BackupPlacement.NONE);

    BackupPlacement after = place(assignEvenly(createWorkers(3, 2)), before);

    assertThat(after.getTargets(1))
        .extracting(target -> target.getHolder().getIncarnation())
        .containsExactly(3L);
  }

  @Test
  void movesOnlyTheBackupsOfADrainingHolder() {
    Assignment assignment = assignEvenly(createWorkers(24, 4));
    BackupPlacement before = place(assignment, BackupPlacement.NONE);

    BackupPlacement after =
        planBackups(createPlanner(assignment), List.of(), Set.of(5L), before, false);

    assertComplete(assignment, after);
    assertThat(countHeldKeyGroups(assignment, after)).doesNotContainKey(5L);
    assertThat(
            IntStream.range(0, KeyGroups.COUNT)
                .filter(index -> !before.getHolders(index).contains(5L)))
        .allMatch(index -> after.getHolders(index).equals(before.getHolders(index)));
  }

  @Test
  void promotesTheBackupsOfALostMachineEvenlyAndMovesNoOtherBackup() {
    List<WorkerDescriptor> workers = createWorkers(200, 8);
    Assignment assignment = assignEvenly(workers);
    BackupPlacement before = place(assignment, BackupPlacement.NONE);
    ClusterMetadata metadata = replicate(assignment, before);

    Assignment promoted =
        createPlanner(assignment)
            .planPromotions(
                new ReplicaIndex(metadata), workers.subList(8, 200), List.of(), Map.of())
            .orElseThrow();
    BackupPlacement after =
        place(promoted, BackupPlacement.fromCheckpoint(metadata.getReplicatedCheckpoint()));

    assertThat(new ReplicaIndex(metadata).canRestore(promoted)).isTrue();
    assertThat(promoted.getWorkersList())
        .hasSize(192)
        .allMatch(
            share ->
                KeyGroupSets.countKeyGroups(share.getKeyGroups()) <= 1.275 * KeyGroups.COUNT / 200);
    assertComplete(promoted, after);
    var replicas = new ReplicaIndex(metadata);
    assertThat(
            IntStream.range(0, KeyGroups.COUNT)
                .filter(
                    index ->
                        replicas.getOwner(index) > 8 && replicas.listBackups(index).getFirst() > 8))
        .allMatch(index -> after.getHolders(index).equals(before.getHolders(index)));
  }

  @Test
  void plansNoPromotionsWithoutBothCopiesOrBeyondTheCapacity() {
    List<WorkerDescriptor> workers = createWorkers(4, 1);
    Assignment assignment = assignEvenly(workers);
    var replicas = new ReplicaIndex(replicate(assignment, place(assignment, BackupPlacement.NONE)));

    assertThat(
            createPlanner(assignment)
                .planPromotions(replicas, workers.subList(2, 4), List.of(), Map.of()))
        .isEmpty();
    assertThat(
            createPlanner(assignment, Map.of(2L, STATE_BYTES / 4))
                .planPromotions(replicas, workers.subList(1, 4), List.of(), Map.of()))
        .isEmpty();
  }

  @Test
  void staysWithinEachHoldersCapacity() {
    Assignment assignment = assignEvenly(configureCapacities(createWorkers(4, 1)));
    BackupPlacement unlimited = place(assignment, BackupPlacement.NONE);
    long capacityBytes = STATE_BYTES * 2 / 5;

    BackupPlacement placement =
        planBackups(
            createPlanner(assignment, Map.of(1L, capacityBytes)),
            List.of(),
            Set.of(),
            unlimited,
            false);

    assertComplete(assignment, placement);
    long heldCount = countHeldKeyGroups(assignment, placement).getOrDefault(1L, 0);
    assertThat(STATE_BYTES / 4 + heldCount * STATE_BYTES / KeyGroups.COUNT)
        .isLessThan(capacityBytes * 9 / 10);
  }

  @Test
  void placesOnlyOutputIfEveryHolderIsFull() {
    Assignment assignment = assignEvenly(configureCapacities(createWorkers(2, 1)));

    BackupPlacement placement =
        planBackups(
            createPlanner(assignment, Map.of(1L, STATE_BYTES / 2, 2L, STATE_BYTES / 2)),
            List.of(),
            Set.of(),
            BackupPlacement.NONE,
            false);

    assertThat(countHeldKeyGroups(assignment, placement).values()).containsOnly(0);
    assertThat(placement.getTargets(1)).singleElement().matches(BackupTarget::getHoldsOutput);
  }

  @Test
  void usesTheSnapshotRoomOfADerivedCapacity() {
    Assignment assignment = assignEvenly(createWorkers(2, 1));

    assertComplete(
        assignment,
        planBackups(
            createPlanner(assignment, Map.of(1L, STATE_BYTES, 2L, STATE_BYTES)),
            List.of(),
            Set.of(),
            BackupPlacement.NONE,
            false));
  }

  @Test
  void keepsTheOutputHolderOfALeavingWorker() {
    List<WorkerDescriptor> workers = createWorkers(4, 1);
    BackupPlacement before = place(assignEvenly(workers), BackupPlacement.NONE);
    Assignment remaining = assignEvenly(workers.subList(0, 3));

    BackupPlacement after =
        planBackups(createPlanner(remaining), workers.subList(3, 4), Set.of(), before, false);

    assertComplete(remaining, after);
    assertThat(countHeldKeyGroups(remaining, after)).doesNotContainKey(4L);
    assertThat(after.getTargets(4)).singleElement().matches(BackupTarget::getHoldsOutput);
    assertThat(after.getOutputHolders(4)).isEqualTo(before.getOutputHolders(4));
  }

  /** S2, M7. */
  @Test
  void seedsOnlyTheBackupsThatTheDrainOfAMachineInvalidates() {
    List<WorkerDescriptor> workers = createWorkers(1000, 20);
    Assignment current = assignEvenly(workers);
    AssignmentPlanner planner = createPlanner(current);
    Assignment target = planner.planAssignment(workers.subList(20, 1000), List.of()).orElseThrow();
    BackupPlacement present = place(current, BackupPlacement.NONE);
    ClusterMetadata metadata =
        replicate(current, present).toBuilder()
            .mergeAttempt(Attempt.newBuilder().setAssignment(current).build())
            .setHandoff(Handoff.newBuilder().setTarget(target))
            .build();

    BackupTransition transition =
        BackupTransition.planTransition(metadata, present, place(target, present));

    int seedCount = 0;
    for (Holding holding : metadata.getReplicatedCheckpoint().getHoldingsList()) {
      seedCount +=
          transition
              .copyRequiredBackups(holding.getIncarnation())
              .subtract(BackupSet.fromBackups(holding.getBackupsList()))
              .collectKeyGroups()
              .cardinality();
    }
    int invalidCount = 0;
    for (WorkerAssignment owner : target.getWorkersList()) {
      for (int keyGroup : KeyGroupSets.decode(owner.getKeyGroups()).stream().toArray()) {
        List<String> unsuitable = List.of("machine-0", owner.getWorker().getMachine());
        invalidCount +=
            unsuitable.contains(
                    workers
                        .get(present.getHolders(keyGroup).getFirst().intValue() - 1)
                        .getMachine())
                ? 1
                : 0;
        assertThat(
                workers
                    .get(transition.getPlacement().getHolders(keyGroup).getFirst().intValue() - 1)
                    .getMachine())
            .isNotIn(unsuitable);
      }
    }
    assertThat(seedCount).isPositive().isEqualTo(invalidCount);
  }

  @Test
  void spreadsBackupsOverWorkersThatJoin() {
    List<WorkerDescriptor> workers = createWorkers(10, 1);
    Assignment small = assignEvenly(workers.subList(0, 2));
    Assignment large = createPlanner(small).planAssignment(workers, List.of()).orElseThrow();

    BackupPlacement placement =
        planBackups(
            createPlanner(large), List.of(), Set.of(), place(small, BackupPlacement.NONE), true);

    assertComplete(large, placement);
    assertThat(countHeldKeyGroups(large, placement).values())
        .hasSize(10)
        .allMatch(count -> count <= 1.3 * KeyGroups.COUNT / 10);
    assertThat(placement.getTargets(1)).hasSizeGreaterThanOrEqualTo(6);
  }

  /** Each key group has one backup on another worker, and each owner one holder of its output. */
  private static void assertComplete(Assignment assignment, BackupPlacement placement) {
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      List<BackupTarget> targets = placement.getTargets(owner.getWorker().getIncarnation());
      assertThat(targets.stream().map(BackupTarget::getHolder))
          .doesNotHaveDuplicates()
          .doesNotContain(owner.getWorker());
      assertThat(targets.stream().filter(BackupTarget::getHoldsOutput)).hasSize(1);
      assertThat(
              targets.stream()
                  .flatMapToInt(target -> KeyGroupSets.decode(target.getKeyGroups()).stream())
                  .sorted()
                  .toArray())
          .isEqualTo(KeyGroupSets.decode(owner.getKeyGroups()).stream().toArray());
    }
  }
}
