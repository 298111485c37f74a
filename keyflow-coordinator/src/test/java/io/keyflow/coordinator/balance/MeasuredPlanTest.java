package io.keyflow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.assignment.LoadProfile;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MeasuredPlanTest {
  @Test
  void evensOutSplitsAndKeyGroupsTogether() {
    var cluster = new ModelCluster(4, 8);
    Arrays.fill(cluster.splitLoads, 30_000);
    cluster.splitLoads[0] = 190_000;
    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isGreaterThan(1.5);

    double movedBytes = cluster.rebalance();

    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.1);
    assertThat(cluster.computeGreatestRatio(cluster::getBytes)).isLessThan(1.4);
    assertThat(movedBytes).isLessThan(Arrays.stream(cluster.bytes).sum() / 4);
    assertThat(cluster.countRanges()).isLessThanOrEqualTo(8);
  }

  @Test
  void separatesHotKeyGroupsOfOneWorker() {
    var cluster = new ModelCluster(8, 8);
    Arrays.fill(cluster.loads, 10, 13, 100_000);
    Arrays.fill(cluster.bytes, 100);

    cluster.rebalance();

    assertThat(cluster.assignment.getWorkersList())
        .allMatch(worker -> ModelCluster.getKeyGroups(worker).get(10, 13).cardinality() <= 1);
    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesNothingFromSurvivorsOfARecovery(boolean hasMeasurements) {
    var cluster = new ModelCluster(20, 50);
    cluster.applySkew();
    cluster.rebalance();
    Map<Long, WorkerAssignment> before = AssignmentUpdates.indexByIncarnation(cluster.assignment);
    cluster.workers.remove(7);

    Assignment after =
        (hasMeasurements ? cluster.createPlanner() : cluster.createPlanner(LoadProfile.NONE))
            .planAssignment(cluster.workers, cluster.splits)
            .orElseThrow();

    for (WorkerAssignment survivor : after.getWorkersList()) {
      WorkerAssignment previous = before.get(survivor.getWorker().getIncarnation());
      assertThat(survivor.getSplitsList()).containsAll(previous.getSplitsList());
      assertThat(ModelCluster.getKeyGroups(previous).stream())
          .allMatch(ModelCluster.getKeyGroups(survivor)::get);
    }
  }

  @Test
  void givesLostKeyGroupsToSurvivorsWithoutAHotSplit() {
    var cluster = new ModelCluster(4, 4);
    Arrays.fill(cluster.splitLoads, 1_000);
    cluster.splitLoads[0] = 397_000;
    WorkerAssignment hotReader = cluster.assignment.getWorkers(0);
    cluster.workers.remove(3);
    Arrays.fill(cluster.bytes, 100);

    cluster.replan();

    assertThat(cluster.assignment.getWorkers(0)).isEqualTo(hotReader);
  }

  @Test
  void respectsCapacityWithKeyGroupsOfUnequalSize() {
    var cluster = new ModelCluster(3, 3);
    Arrays.fill(cluster.bytes, 1_000);
    Arrays.fill(cluster.bytes, 16_000, 16_010, 100_000_000);
    cluster.workers.remove(2);
    cluster.capacities.putAll(Map.of(1L, 550_000_000L, 2L, 550_000_000L));

    cluster.replan();

    assertThat(cluster.assignment.getWorkersList())
        .allMatch(worker -> cluster.getBytes(worker) <= 550_000_000);
  }

  @Test
  void findsNoPlanIfOneKeyGroupFitsNowhere() {
    var cluster = new ModelCluster(3, 3);
    Arrays.fill(cluster.bytes, 1_000);
    cluster.bytes[16_000] = 600_000_000;
    cluster.workers.remove(2);
    cluster.capacities.putAll(Map.of(1L, 550_000_000L, 2L, 550_000_000L));

    assertThat(cluster.createPlanner().planAssignment(cluster.workers, cluster.splits)).isEmpty();
  }

  @Test
  void givesDoubledWorkersAnEvenShare() {
    var cluster = new ModelCluster(4, 16);
    cluster.applySkew();
    IntStream.range(0, 4).forEach(_ -> cluster.addWorker());

    double movedBytes = cluster.replan();

    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.1);
    assertThat(movedBytes).isLessThan(0.6 * Arrays.stream(cluster.bytes).sum());
  }

  @Test
  void restoresTheSameSharesInARollingRestart() {
    var cluster = new ModelCluster(48, 200);
    cluster.applySkew();
    cluster.rebalance();
    List<WorkerAssignment> before = listShares(cluster.assignment);

    for (WorkerDescriptor worker : List.copyOf(cluster.workers)) {
      cluster.workers.remove(worker);
      cluster.replan();
      cluster.addWorker();
      cluster.replan();
    }

    assertThat(listShares(cluster.assignment)).containsExactlyInAnyOrderElementsOf(before);
  }

  /** S2. */
  @ParameterizedTest
  @ValueSource(strings = {"join", "drain", "rebalance"})
  void changesFewOfAThousandWorkers(String change) {
    var cluster = new ModelCluster(1000, 200);
    cluster.applySkew();
    Assignment before = cluster.assignment;

    switch (change) {
      case "join" -> cluster.addWorker();
      case "drain" -> cluster.workers.remove(500);
      default ->
          cluster.applyAssignment(
              cluster.createPlanner().planRebalancing(Set.of(1L), Map.of()).orElseThrow());
    }
    cluster.replan();

    assertThat(Move.listMoves(before, cluster.assignment)).hasSizeBetween(1, 12);
    assertThat(AssignmentUpdates.createUpdate(1, before, cluster.assignment).getSerializedSize())
        .isLessThan(1500);
  }

  /** As under a new leader, which does not know the shares of the workers that have left. */
  @ParameterizedTest
  @CsvSource({"4, 8", "48, 200", "200, 200"})
  void movesLittleAndEndsBalancedWithoutTheFormerShares(int workerCount, int splitCount) {
    var cluster = new ModelCluster(workerCount, splitCount);
    cluster.applySkew();
    cluster.rebalance();
    double movedBytes = 0;

    for (WorkerDescriptor worker : List.copyOf(cluster.workers)) {
      cluster.workers.remove(worker);
      movedBytes += cluster.replan();
      cluster.former = cluster.assignment;
      cluster.addWorker();
      movedBytes += cluster.replan();
    }

    // Each share moves twice.
    assertThat(movedBytes).isLessThan(2.3 * Arrays.stream(cluster.bytes).sum());
    assertThat(cluster.countRanges()).isLessThanOrEqualTo(5 * workerCount);
    var usages = cluster.createPlanner().measureUsage(cluster.assignment);
    assertThat(cluster.assignment.getWorkersList())
        .as("only a worker that has no key groups left to give is above its share")
        .filteredOn(worker -> usages.get(worker.getWorker().getIncarnation()).getUsage() > 1.25)
        .allMatch(worker -> ModelCluster.getKeyGroups(worker).cardinality() <= 2);
  }

  private static List<WorkerAssignment> listShares(Assignment assignment) {
    return assignment.getWorkersList().stream()
        .map(share -> share.toBuilder().clearWorker().clearGridSlotCount().build())
        .toList();
  }
}
