package io.keyflow.coordinator.assignment;

import static io.keyflow.coordinator.assignment.BackupFixtures.STATE_BYTES;
import static io.keyflow.coordinator.assignment.BackupFixtures.assignEvenly;
import static io.keyflow.coordinator.assignment.BackupFixtures.configureCapacities;
import static io.keyflow.coordinator.assignment.BackupFixtures.countHeldKeyGroups;
import static io.keyflow.coordinator.assignment.BackupFixtures.createPlanner;
import static io.keyflow.coordinator.assignment.BackupFixtures.createWorkers;
import static io.keyflow.coordinator.assignment.BackupFixtures.place;
import static io.keyflow.coordinator.assignment.BackupFixtures.replicate;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.assignment.BackupConstraints.OptionalMoves;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** M10. */
class DoubleLossPlacementTest {
  @ParameterizedTest
  @CsvSource({"25, 8", "50, 20", "200, 5", "200, 1"})
  void sharesTheBackupsOfAMachineWithFourOthers(int machineCount, int countPerMachine) {
    Assignment assignment =
        assignEvenly(createWorkers(machineCount * countPerMachine, countPerMachine));

    BackupPlacement placement = settle(assignment, 1, BackupPlacement.NONE);

    assertThat(countFatalPairs(assignment, placement))
        .isBetween(2 * machineCount - 2, 2 * machineCount + 4);
  }

  @Test
  void findsPartnersInOtherZones() {
    Assignment assignment =
        assignEvenly(
            createWorkers(240, 8).stream()
                .map(
                    worker ->
                        worker.toBuilder()
                            .setZone("zone-" + (worker.getIncarnation() - 1) / 80)
                            .build())
                .toList());

    BackupPlacement placement = settle(assignment, 1, BackupPlacement.NONE);

    assertThat(countFatalPairs(assignment, placement)).isLessThanOrEqualTo(66);
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      assertThat(placement.getTargets(owner.getWorker().getIncarnation()))
          .noneMatch(target -> target.getHolder().getZone().equals(owner.getWorker().getZone()));
    }
  }

  @Test
  void returnsToFewPartnersAfterLossesAndJoins() {
    List<WorkerDescriptor> all = createWorkers(400, 8);
    Assignment assignment = assignEvenly(all.subList(0, 200));
    BackupPlacement placement = place(assignment, BackupPlacement.NONE);

    for (int lostCount = 8; lostCount <= 80; lostCount += 8) {
      assignment = promote(assignment, placement, all.subList(lostCount, 192 + lostCount));
      placement = settle(assignment, 1, place(assignment, placement));
      assertThat(countFatalPairs(assignment, placement)).isLessThanOrEqualTo(56);
      assignment =
          createPlanner(assignment)
              .planAssignment(all.subList(lostCount, 200 + lostCount), List.of())
              .orElseThrow();
      placement =
          settle(assignment, 1, placeCopies(assignment, 1, placement, OptionalMoves.EXCESS_SHARES));

      assertThat(countFatalPairs(assignment, placement)).isLessThanOrEqualTo(58);
      assertThat(countHeldKeyGroups(assignment, placement).values())
          .allMatch(count -> count <= 1.6 * KeyGroups.COUNT / 200);
    }
  }

  @Test
  void overloadsNoSmallMachineWithTheBackupsOfALargeOne() {
    List<WorkerDescriptor> workers =
        createWorkers(120, 2).stream()
            .map(
                worker ->
                    worker.getIncarnation() <= 16
                        ? worker.toBuilder().setMachine("large").build()
                        : worker)
            .toList();
    Assignment assignment = assignEvenly(workers);
    BackupPlacement placement = settle(assignment, 1, BackupPlacement.NONE);

    Assignment promoted = promote(assignment, placement, workers.subList(16, 120));

    assertThat(findLargestShare(promoted)).isLessThan(1.55 * KeyGroups.COUNT / 120);
    assertThat(countHeldKeyGroups(assignment, placement).values())
        .allMatch(count -> count <= 1.55 * KeyGroups.COUNT / 120);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 4", "4, 1", "25, 8"})
  void survivesTheLossOfAnyTwoMachinesWithTwoBackups(int machineCount, int countPerMachine) {
    List<WorkerDescriptor> workers = createWorkers(machineCount * countPerMachine, countPerMachine);
    Assignment assignment = assignEvenly(workers);

    BackupPlacement placement = settle(assignment, 2, BackupPlacement.NONE);

    for (WorkerAssignment owner : assignment.getWorkersList()) {
      long incarnation = owner.getWorker().getIncarnation();
      List<List<Long>> holderLists =
          new ArrayList<>(List.of(placement.getOutputHolders(incarnation)));
      KeyGroupSets.decode(owner.getKeyGroups()).stream()
          .forEach(keyGroup -> holderLists.add(placement.getHolders(keyGroup)));
      for (List<Long> holders : new HashSet<>(holderLists)) {
        assertThat(holders.stream().map(holder -> workers.get(holder.intValue() - 1).getMachine()))
            .hasSize(2)
            .doesNotHaveDuplicates()
            .doesNotContain(owner.getWorker().getMachine());
      }
    }
  }

  @Test
  void survivesTheLossOfAnyTwoWorkersOfTheOnlyMachine() {
    BackupPlacement placement = settle(assignEvenly(createWorkers(4, 4)), 2, BackupPlacement.NONE);

    assertThat(IntStream.range(0, KeyGroups.COUNT).mapToObj(placement::getHolders))
        .allMatch(holders -> Set.copyOf(holders).size() == 2);
    assertThat(Set.copyOf(placement.getOutputHolders(1))).hasSize(2);
  }

  @Test
  void dividesALostRangeBetweenBothBackups() {
    List<WorkerDescriptor> workers = createWorkers(200, 8);
    Assignment assignment = assignEvenly(workers);

    Assignment promoted =
        promote(assignment, settle(assignment, 2, BackupPlacement.NONE), workers.subList(8, 200));

    assertThat(findLargestShare(promoted)).isLessThanOrEqualTo(1.4 * KeyGroups.COUNT / 200);
  }

  @Test
  void givesEveryKeyGroupOneBackupBeforeAnyGetsASecond() {
    Assignment assignment = assignEvenly(configureCapacities(createWorkers(4, 1)));
    long capacityBytes = STATE_BYTES * 3 / 4;
    AssignmentPlanner planner =
        createPlanner(
            assignment,
            Map.of(1L, capacityBytes, 2L, capacityBytes, 3L, capacityBytes, 4L, capacityBytes));

    BackupPlacement placement =
        planner.planBackups(
            new BackupConstraints(assignment, 2, List.of(), Set.of(), Map.of(), OptionalMoves.NONE),
            settle(assignment, 2, BackupPlacement.NONE));

    assertThat(
            IntStream.range(0, KeyGroups.COUNT)
                .map(index -> placement.getHolders(index).size())
                .distinct())
        .containsExactlyInAnyOrder(1, 2);
  }

  /** Repeats the periodic plan until it moves nothing, which must take only a few rounds. */
  private static BackupPlacement settle(
      Assignment assignment, int backupCount, BackupPlacement previous) {
    BackupPlacement placement = previous;
    for (int round = 0; round < 8; round++) {
      BackupPlacement before = placement;
      BackupPlacement after =
          placeCopies(assignment, backupCount, before, OptionalMoves.TO_PARTNERS);
      if (assignment.getWorkersList().stream()
          .map(owner -> owner.getWorker().getIncarnation())
          .allMatch(owner -> after.getTargets(owner).equals(before.getTargets(owner)))) {
        return after;
      }
      placement = after;
    }
    throw new AssertionError("Backups still move after 8 plans");
  }

  private static BackupPlacement placeCopies(
      Assignment assignment, int backupCount, BackupPlacement previous, OptionalMoves moves) {
    return createPlanner(assignment)
        .planBackups(
            new BackupConstraints(assignment, backupCount, List.of(), Set.of(), Map.of(), moves),
            previous);
  }

  private static Assignment promote(
      Assignment assignment, BackupPlacement placement, List<WorkerDescriptor> survivors) {
    return createPlanner(assignment)
        .planPromotions(
            new ReplicaIndex(replicate(assignment, placement)), survivors, List.of(), Map.of())
        .orElseThrow();
  }

  private static double findLargestShare(Assignment assignment) {
    return assignment.getWorkersList().stream()
        .mapToInt(share -> KeyGroupSets.countKeyGroups(share.getKeyGroups()))
        .max()
        .orElseThrow();
  }

  /** Counts the pairs of machines that have both copies of a key group or of some output. */
  private static int countFatalPairs(Assignment assignment, BackupPlacement placement) {
    Set<Set<String>> pairs = new HashSet<>();
    for (WorkerAssignment owner : assignment.getWorkersList()) {
      for (BackupTarget target : placement.getTargets(owner.getWorker().getIncarnation())) {
        pairs.add(Set.of(owner.getWorker().getMachine(), target.getHolder().getMachine()));
      }
    }
    return pairs.size();
  }
}
