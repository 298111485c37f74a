package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class HealthScenarioTest extends SimulationScenario {
  private static final Duration MAX_CHECKPOINT_GAP = Duration.ofSeconds(25);

  /** The default {@code checkpoint.interval} and an upload to the simulated store. */
  private static final Duration MAX_HEALTHY_CHECKPOINT_GAP = Duration.ofSeconds(12);

  /** A worker with up to this multiple of an even share of the load is not relieved. */
  private static final double MAX_BALANCED_RATIO = 1.25;

  @Test
  void drainsSlowWorkerAndReturnsKeyGroupsAfterQuarantine() {
    startCluster(3);

    getWorker(1).getSlowdown().activateFor(Duration.ofSeconds(30));
    Duration removalTime = waitForRemoval(getWorker(1), "is slow");
    long barrierId = cluster.getMetadata().getHandoff().getCheckpointId();
    long allocatedId = cluster.getMetadata().getLastCheckpointId();
    assertThat(barrierId).isGreaterThan(getLatestCheckpointId());
    Duration uploadTime =
        driver.waitUntil(() -> "a durable barrier", () -> getLatestCheckpointId() >= barrierId);
    assertThat(removalTime.plus(uploadTime)).isLessThan(MAX_CHECKPOINT_GAP);
    Duration nextCheckpointTime =
        driver.waitUntil(
            () -> "a checkpoint of the new owners", () -> getLatestCheckpointId() > allocatedId);
    assertThat(nextCheckpointTime).isLessThan(MAX_HEALTHY_CHECKPOINT_GAP);
    assertThat(removalTime.plus(uploadTime).plus(nextCheckpointTime))
        .isLessThan(MAX_CHECKPOINT_GAP);
    assertThat(cluster.getEventCount("checkpoint_aborted")).isZero();
    assertOneWorkerIsQuarantined();
    runForSeconds(30);
    assertThat(getAssignmentCount()).isEqualTo(2);
    driver.waitUntilServing(3);

    assertThat(cluster.getMembers()).contains(getWorker(1));
    assertNoRollback();
  }

  @Test
  void removesNoWorkerThatIsSlowOnlyWhileItWarmsUp() {
    createCluster(new ClusterSpec(3, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    getWorker(1).getSlowdown().activateFor(Duration.ofSeconds(25));

    runForSeconds(90);

    assertThat(getAssignmentCount()).isEqualTo(1);
  }

  @Test
  void removesWorkerThatHasBeenSlowSinceItsStart() {
    createCluster(new ClusterSpec(3, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    getWorker(1).getSlowdown().activateFor(PERMANENT);

    driver.waitUntilServing(2);

    assertThat(cluster.getAssignmentCause()).contains("worker-1 is slow");
    assertNoRollback();
  }

  @Test
  void drainsMostlyIdleWorkerWhoseProcessKeepsStalling() {
    startCluster(3);

    events.scheduleRepeatedly(
        () -> Duration.ofMillis(150),
        () -> getWorker(1).getProcess().pauseFor(Duration.ofMillis(135)));

    assertRemovedAsUnhealthy(getWorker(1), "is slow: its process stalls");
    assertNoRollback();
  }

  @Test
  void evictsWorkerWhoseTaskHangsWhileItHeartbeats() {
    // The calls of timers would not hang, and only two hung calls in a row blame the worker.
    createCluster(new ClusterSpec(3, 1, 4, new JobShape(true, false, true), Map.of()));
    driver.waitUntilServing(1);
    driver.waitForCheckpoint();
    long checkpointId = getLatestCheckpointId();

    // The hang suspends this method too, so an event makes the assertions.
    events.schedule(
        MAX_CHECKPOINT_GAP,
        () -> {
          assertThat(cluster.getAssignmentCause())
              .contains("worker-1 has a task that has been hung");
          assertThat(cluster.getMembers()).containsExactly(getWorker(0), getWorker(2));
          assertThat(getLatestCheckpointId()).isGreaterThan(checkpointId);
        });
    long endNanos = events.getNowNanos() + Duration.ofSeconds(60).toNanos();
    getWorker(1).hangEveryCallUntil(endNanos);
    runForSeconds(60);

    assertThat(getAssignmentCount()).isEqualTo(2);
  }

  @Test
  void evictsWorkerThatOnlyItsPeersCannotReach() {
    startCluster(4);

    cluster
        .getNetwork()
        .isolateHost(getWorker(2).getName(), host -> host.startsWith("worker"), PERMANENT);

    assertRemovedAsUnhealthy(getWorker(2), "cannot exchange data");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void evictsOnlyTheGatewayOrItsWorkerThatPeersCannotReach(int workerIndex) {
    startCluster(7, 3, Map.of("shuffle.exchange", "gateway"));

    cluster
        .getNetwork()
        .isolateHost(
            getWorker(workerIndex).getName(), host -> host.startsWith("worker"), PERMANENT);

    assertRemovedAsUnhealthy(getWorker(workerIndex), "cannot exchange data");
  }

  @Test
  void evictsWorkerThatAloneCannotWriteCheckpoints() {
    startCluster(3);

    getWorker(0).getStore().getOutage().activateFor(PERMANENT);

    assertRemovedAsUnhealthy(getWorker(0), "is the only worker that does not acknowledge");
  }

  @Test
  void drainsWorkerAlthoughJoiningWorkerCannotReadStore() {
    startCluster(3);
    cluster.startWorker(3);
    getWorker(3).getStore().getOutage().activateFor(PERMANENT);
    runForSeconds(1);

    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    assertThat(cluster.getMembers()).containsExactly(getWorker(1), getWorker(2));
    assertNoRollback();
  }

  @Test
  void doesNotBlameTheStoreForAJoiningWorkerThatIsBusy() {
    startCluster(3);
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("handoff_started")) {
            var process = getWorker(3).getProcess();
            process.setHoldsBlockingCalls(true);
            events.schedule(Duration.ofSeconds(5), () -> process.setHoldsBlockingCalls(false));
          }
        });

    cluster.startWorker(3);
    driver.waitUntilServing(2);

    assertThat(cluster.getEventCount("handoff_started")).isOne();
  }

  @Test
  void removesNoWorkerWhenHotKeySaturatesOneWorker() {
    startCluster(3);

    cluster.getProducer().setHotKeyFraction(0.9);
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(PERMANENT));
    runForSeconds(60);

    assertThat(getAssignmentCount()).isEqualTo(1);
    assertThat(driver.getStatus().sourceLagRecords())
        .as("the backlog stays in the source")
        .isGreaterThan(1_000);
    assertThat(driver.getStatus().workers()).allMatch(worker -> worker.bufferedBytes() < 100_000);
  }

  @Test
  void stopsRemovingWorkersWhenSlownessFollowsKeyGroups() {
    startCluster(4);
    int keyGroup = getKeyGroups(getWorker(0)).nextSetBit(0);

    getWorker(0).getSlowdown().activateFor(PERMANENT);
    driver.waitUntilServing(2);
    SimulatedWorker newOwner =
        cluster.getMembers().stream()
            .filter(member -> getKeyGroups(member).get(keyGroup))
            .findFirst()
            .orElseThrow();
    newOwner.getSlowdown().activateFor(PERMANENT);
    runForSeconds(40);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(waitForReason(WaitReason.Code.UNHEALTHY_WORKER).message())
        .contains(newOwner.getName(), "followed");
    assertNoRollback();
  }

  private BitSet getKeyGroups(SimulatedWorker worker) {
    return KeyGroupSets.decode(
        AssignmentUpdates.indexByIncarnation(cluster.getMetadata().getAttempt().getAssignment())
            .get(worker.getIncarnation())
            .getKeyGroups());
  }

  @Test
  void movesNoKeyGroupWhenWholeClusterIsSlowAndEvenlyLoaded() {
    startCluster(3);
    List<List<String>> keysByWorker = cluster.getWorkers().stream().map(this::listKeys).toList();
    cluster
        .getProducer()
        .setKeySupplier(() -> events.drawElement(events.drawElement(keysByWorker)));

    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(PERMANENT));
    runForSeconds(60);

    assertThat(getAssignmentCount()).isEqualTo(1);
  }

  /**
   * The producer's keys are skewed, so a seed can overload one worker, which must then be relieved.
   */
  @Test
  void removesNoWorkerWhenWholeClusterIsSlow() {
    startCluster(3);
    List<List<String>> initialKeys = cluster.getWorkers().stream().map(this::listKeys).toList();

    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(PERMANENT));
    runForSeconds(60);

    assertThat(cluster.getEventCount("worker_unhealthy")).isZero();
    assertThat(cluster.getMembers()).hasSize(3);
    assertNoRollback();
    if (computeInputRatio(initialKeys) <= MAX_BALANCED_RATIO) {
      assertThat(getAssignmentCount()).isEqualTo(1);
    } else if (getAssignmentCount() > 1) {
      assertThat(getAssignmentCount()).isEqualTo(2);
      assertThat(cluster.getAssignmentCause()).startsWith("rebalance: ");
      assertThat(computeInputRatio(cluster.getWorkers().stream().map(this::listKeys).toList()))
          .isLessThan(computeInputRatio(initialKeys));
    }
  }

  private List<String> listKeys(SimulatedWorker worker) {
    BitSet keyGroups = getKeyGroups(worker);
    return cluster.getProducer().getKeys().stream()
        .filter(key -> keyGroups.get(KeyGroups.getKeyGroup(key)))
        .toList();
  }

  /**
   * Returns the greatest number of records that the producer has caused on one worker, over the
   * mean.
   */
  private double computeInputRatio(List<List<String>> keysByWorker) {
    LongSummaryStatistics counts =
        keysByWorker.stream()
            .mapToLong(keys -> keys.stream().mapToLong(this::countRecords).sum())
            .summaryStatistics();
    return (double) counts.getMax() / counts.getAverage();
  }

  private long countRecords(String key) {
    InputProducer producer = cluster.getProducer();
    return producer.computeTotals(CountingJob.KEY_STAGE, key, _ -> true).count()
        + producer.computeTotals(CountingJob.GROUP_STAGE, key, _ -> true).count();
  }

  @Test
  void removesNoWorkerDuringSourceOrStoreOutage() {
    startCluster(3);

    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(30));
    waitForReason(WaitReason.Code.SOURCE_UNAVAILABLE);
    runForSeconds(30);
    cluster.getStore().getFullDisk().activateFor(Duration.ofSeconds(40));
    assertThat(waitForReason(WaitReason.Code.CHECKPOINT_FAILING).message())
        .contains("no space left");
    assertThat(cluster.isServing()).isTrue();
    driver.verifyFinalState();

    assertThat(getAssignmentCount()).isEqualTo(1);
  }

  private void assertRemovedAsUnhealthy(SimulatedWorker worker, String expectedCause) {
    Duration gap = waitForRemoval(worker, expectedCause);
    assertThat(gap.plus(waitForSnapshot())).isLessThan(MAX_CHECKPOINT_GAP);
    assertOneWorkerIsQuarantined();
  }

  private Duration waitForRemoval(SimulatedWorker worker, String expectedCause) {
    Duration removalTime =
        driver.waitUntil(() -> "the removal", () -> !cluster.getMembers().contains(worker));
    assertThat(cluster.getAssignmentCause()).contains(worker.getName() + " " + expectedCause);
    return removalTime;
  }

  private void assertOneWorkerIsQuarantined() {
    assertThat(cluster.getMembers()).hasSize(cluster.getWorkers().size() - 1);
    assertThat(driver.getStatus().workers().getLast().state())
        .isEqualTo(WorkerStatus.State.QUARANTINED);
  }
}
