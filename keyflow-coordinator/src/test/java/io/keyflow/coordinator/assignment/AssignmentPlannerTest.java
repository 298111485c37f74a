package io.keyflow.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AssignmentUpdate;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssignmentPlannerTest {
  private static final Assignment EMPTY = Assignment.getDefaultInstance();
  private static final List<SplitId> SPLITS =
      IntStream.range(0, 25)
          .mapToObj(
              index -> SplitId.newBuilder().setSource("scans").setSplit("scans-" + index).build())
          .toList();

  @Test
  void startsWithOneBalancedRangePerWorkerAndSplitsOnDifferentMachines() {
    Assignment assignment = planAssignment(EMPTY, createWorkers(1_000));

    assertThat(countRanges(assignment)).isEqualTo(1_000);
    assertThat(assignment.getWorkersList())
        .extracting(worker -> getKeyGroups(worker).cardinality())
        .containsOnly(16, 17);
    assertThat(assignment.getWorkersList())
        .extracting(worker -> getKeyGroups(worker).nextSetBit(0))
        .isSorted();
    assertThat(assignment.getWorkersList())
        .filteredOn(worker -> worker.getSplitsCount() > 0)
        .extracting(worker -> worker.getWorker().getMachine())
        .hasSize(25)
        .doesNotHaveDuplicates();
  }

  /** This takes seconds, but a step that is quadratic in the splits would seem to hang. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void movesHalfOfVeryManySplitsToAJoiningWorker() {
    List<SplitId> splits =
        IntStream.range(0, 300_000)
            .mapToObj(
                index -> SplitId.newBuilder().setSource("scans").setSplit("file-" + index).build())
            .toList();
    BiFunction<Assignment, Integer, Assignment> planForWorkers =
        (current, workerCount) ->
            new AssignmentPlanner(
                    KeyGroups.COUNT, current, current, 0, Map.of(), Map.of(), LoadProfile.NONE)
                .planAssignment(createWorkers(workerCount), splits)
                .orElseThrow();
    Assignment before = planForWorkers.apply(EMPTY, 1);

    List<Move> moves = Move.listMoves(before, planForWorkers.apply(before, 2));

    assertThat(moves.stream().map(move -> move.splits().size())).containsExactly(splits.size() / 2);
  }

  @Test
  void spreadsLostRangeOverSeveralSurvivorsThatKeepTheirOwn() {
    List<WorkerDescriptor> workers = createWorkers(200);
    Assignment before = planAssignment(EMPTY, workers);
    workers.remove(77);

    Assignment after = planAssignment(before, workers);

    AssignmentUpdate update = AssignmentUpdates.createUpdate(1, before, after);
    assertThat(update.getChangedWorkersCount()).isBetween(8, 10);
    for (WorkerAssignment changed : update.getChangedWorkersList()) {
      BitSet previous =
          getKeyGroups(
              AssignmentUpdates.indexByIncarnation(before)
                  .get(changed.getWorker().getIncarnation()));
      assertThat(previous.stream()).allMatch(getKeyGroups(changed)::get);
    }
    assertThat(AssignmentUpdates.applyUpdate(1, before, update)).contains(after);
    assertThat(AssignmentUpdates.applyUpdate(2, before, update)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"200, 16, 16", "1000, 40, 40", "56, 16, 32"})
  void fallbackGivesEachLostShareToFewSuccessors(
      int workerCount, int lostCount, int expectedSuccessorCount) {
    List<WorkerDescriptor> workers = createWorkers(workerCount);
    Assignment before = planAssignment(EMPTY, workers);

    Assignment after = planRestore(before, workers.subList(lostCount, workerCount));

    assertThat(countReadChains(before, after)).isEqualTo(expectedSuccessorCount);
    assertThat(after.getWorkersList())
        .allMatch(
            worker ->
                getKeyGroups(worker).cardinality()
                    <= 2 * Math.ceilDiv(KeyGroups.COUNT, workerCount));
  }

  @ParameterizedTest
  @CsvSource({"192, 200", "200, 200", "208, 300"})
  void restartKeepsTheSharesThatTheStoreHas(int restartedCount, int maxChainCount) {
    List<WorkerDescriptor> workers = createWorkers(200 + restartedCount);
    Assignment before = planAssignment(EMPTY, workers.subList(0, 200));

    Assignment after = planRestore(before, workers.subList(200, workers.size()));

    assertThat(countReadChains(before, after)).isLessThanOrEqualTo(maxChainCount);
    assertThat(after.getWorkersList())
        .hasSize(restartedCount)
        .noneMatch(worker -> getKeyGroups(worker).isEmpty());
  }

  @Test
  void restartWithAnotherSizeDistributesEvenly() {
    List<WorkerDescriptor> workers = createWorkers(328);
    Assignment before = planAssignment(EMPTY, workers.subList(0, 200));

    assertThat(planRestore(before, workers.subList(200, 328)).getWorkersList())
        .allMatch(worker -> getKeyGroups(worker).cardinality() == 128);
  }

  @Test
  void staysBalancedAndInFewRangesUnderChurn() {
    Random random = new Random(1);
    for (int workerCount : new int[] {4, 200}) {
      List<WorkerDescriptor> workers = createWorkers(workerCount);
      Assignment assignment = planAssignment(EMPTY, workers);
      for (int round = 0; round < 300; round++) {
        workers.remove(random.nextInt(workerCount));
        assignment = planAssignment(assignment, workers);
        workers.add(createWorker(workerCount + round, 0));
        assignment = planAssignment(assignment, workers);
      }
      int fairShare = KeyGroups.COUNT / workerCount;
      assertThat(assignment.getWorkersList())
          .allSatisfy(
              worker ->
                  assertThat(getKeyGroups(worker).cardinality())
                      .isBetween(fairShare * 4 / 5, fairShare * 6 / 5));
      assertThat(countRanges(assignment)).isLessThanOrEqualTo(4 * workerCount);
    }
  }

  @Test
  void neverExceedsDeclaredCapacity() {
    AssignmentPlanner planner =
        new AssignmentPlanner(
            KeyGroups.COUNT,
            EMPTY,
            EMPTY,
            10L * KeyGroups.COUNT,
            Map.of(),
            Map.of(),
            LoadProfile.NONE);

    assertThat(
            planner.planAssignment(
                List.of(createWorker(0, 1_000), createWorker(1, 100_000)), SPLITS))
        .isEmpty();
    assertThat(
            planner
                .planAssignment(List.of(createWorker(0, 1_000), createWorker(1, 200_000)), SPLITS)
                .orElseThrow()
                .getWorkersList())
        .extracting(worker -> getKeyGroups(worker).cardinality())
        .as("the small worker keeps half of the free fraction, 18.5%")
        .containsExactly(90, KeyGroups.COUNT - 90);
    assertThat(
            planner
                .planAssignment(List.of(createWorker(0, 1_000), createWorker(1, 162_840)), SPLITS)
                .orElseThrow()
                .getWorkersList())
        .extracting(worker -> getKeyGroups(worker).cardinality())
        .containsExactly(100, KeyGroups.COUNT - 100);
  }

  @Test
  void usesThePresentCapacityAndNoticesThatAPlanNoLongerFits() {
    List<WorkerDescriptor> workers = List.of(createWorker(0, 0), createWorker(1, 0));
    Assignment current = planAssignment(EMPTY, workers);
    List<WorkerDescriptor> survivors = workers.subList(0, 1);
    Map<Long, Long> capacities = Map.of(survivors.getFirst().getIncarnation(), 1_000_000L);
    var early =
        new AssignmentPlanner(
            KeyGroups.COUNT, current, current, 900_000, Map.of(), capacities, LoadProfile.NONE);
    var late =
        new AssignmentPlanner(
            KeyGroups.COUNT, current, current, 3_000_000, Map.of(), capacities, LoadProfile.NONE);

    Assignment planned = early.planAssignment(survivors, SPLITS).orElseThrow();

    assertThat(early.fitsCapacity(planned)).isTrue();
    assertThat(late.fitsCapacity(planned)).isFalse();
    assertThat(late.planAssignment(survivors, SPLITS)).isEmpty();
    assertThat(late.fitsCapacity(current)).as("nobody gains state").isTrue();
  }

  /** Plans an assignment, and checks that every key group and split has exactly one owner. */
  private static Assignment planAssignment(Assignment current, List<WorkerDescriptor> workers) {
    Assignment planned =
        new AssignmentPlanner(
                KeyGroups.COUNT, current, current, 0, Map.of(), Map.of(), LoadProfile.NONE)
            .planAssignment(workers, SPLITS)
            .orElseThrow();
    assertSingleOwners(planned);
    assertThat(planned.getWorkersList())
        .allMatch(worker -> worker.getSplitsCount() <= Math.ceilDiv(SPLITS.size(), workers.size()));
    return planned;
  }

  private static Assignment planRestore(Assignment current, List<WorkerDescriptor> workers) {
    Assignment planned =
        new AssignmentPlanner(
                KeyGroups.COUNT, current, current, 0, Map.of(), Map.of(), LoadProfile.NONE)
            .planRestore(workers, SPLITS, Map.of())
            .orElseThrow();
    assertSingleOwners(planned);
    return planned;
  }

  /** Counts the pairs of a previous owner and another worker that reads its objects. */
  private static long countReadChains(Assignment before, Assignment after) {
    return after.getWorkersList().stream()
        .mapToLong(
            reader -> {
              BitSet keyGroups = getKeyGroups(reader);
              return before.getWorkersList().stream()
                  .filter(
                      writer ->
                          !writer.getWorker().equals(reader.getWorker())
                              && getKeyGroups(writer).intersects(keyGroups))
                  .count();
            })
        .sum();
  }

  private static void assertSingleOwners(Assignment planned) {
    assertThat(
            planned.getWorkersList().stream()
                .flatMapToInt(worker -> getKeyGroups(worker).stream())
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, KeyGroups.COUNT).toArray());
    assertThat(planned.getWorkersList().stream().flatMap(worker -> worker.getSplitsList().stream()))
        .containsExactlyInAnyOrderElementsOf(SPLITS);
  }

  private static BitSet getKeyGroups(WorkerAssignment worker) {
    return KeyGroupSets.decode(worker.getKeyGroups());
  }

  private static int countRanges(Assignment assignment) {
    return assignment.getWorkersList().stream()
        .mapToInt(worker -> worker.getKeyGroups().getRunsCount() / 2)
        .sum();
  }

  private static List<WorkerDescriptor> createWorkers(int count) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(index -> createWorker(index, 0)).toList());
  }

  private static WorkerDescriptor createWorker(int index, long capacityBytes) {
    return WorkerDescriptor.newBuilder()
        .setIncarnation(index + 1L)
        .setName("worker-" + index)
        .setMachine("machine-" + index / 8)
        .setStateCapacityBytes(capacityBytes)
        .build();
  }
}
