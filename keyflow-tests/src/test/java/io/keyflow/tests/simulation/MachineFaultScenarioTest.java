package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S4. */
@Tag("long")
class MachineFaultScenarioTest extends SimulationScenario {
  @Test
  void takesTheSplitsOfADegradedMachineThenDrainsItAndKeepsItOut() {
    startCluster(6, 2, Map.of("shuffle.exchange", "gateway"));
    List<?> keyGroups = listKeyGroups();
    assertThat(countSplits(1)).isPositive();

    new FaultInjector(cluster).degradeMachine(1, PERMANENT);

    Duration splitMoveTime = driver.waitUntilServing(2);
    assertThat(splitMoveTime).isBetween(Duration.ofSeconds(5), Duration.ofSeconds(10));
    assertThat(countSplits(1)).isZero();
    assertThat(listKeyGroups()).isEqualTo(keyGroups);
    assertThat(splitMoveTime.plus(driver.waitUntilServing(3)))
        .isBetween(Duration.ofSeconds(15), Duration.ofSeconds(20));
    assertThat(listMemberMachines()).containsExactly(0, 0, 2, 2);
    assertThat(waitForReason(WaitReason.Code.DEGRADED_MACHINE).message())
        .startsWith("machine machine-1 is degraded: ");
    runForSeconds(100);
    cluster.getLeader().getProcess().loseMachine();
    runForSeconds(100);
    assertThat(getAssignmentCount()).isEqualTo(3);
    assertThat(cluster.getMembers())
        .flatMap(cluster::getBackups)
        .isNotEmpty()
        .doesNotContain(getWorker(2), getWorker(3));
    assertNoRollback();
  }

  /** The second machine has inherited key groups of the first, which cannot explain steal time. */
  @Test
  void drainsEachMachineThatLosesMostOfItsCpuTimeInOneEarlyHandoff() {
    startCluster(10, 2, Map.of());

    for (int machineIndex = 0; machineIndex < 2; machineIndex++) {
      getWorker(2 * machineIndex).getProcess().setStealFraction(0.6);
      getWorker(2 * machineIndex + 1).getProcess().setStealFraction(0.6);
      new FaultInjector(cluster).degradeMachine(machineIndex, PERMANENT);

      assertThat(driver.waitUntilServing(2 + machineIndex)).isLessThan(Duration.ofSeconds(8));
      assertThat(listMemberMachines()).doesNotContain(machineIndex);
      runForSeconds(2);
    }
    assertNoRollback();
  }

  @Test
  void drainsAFifthOfTheMachinesThatAreDegradedFromTheStart() {
    createCluster(new ClusterSpec(20, 2, 4, JobShape.ALL_FEATURES, Map.of()));
    List.of(3, 7).forEach(index -> new FaultInjector(cluster).degradeMachine(index, PERMANENT));
    driver.waitUntilServing(1);

    assertThat(driver.waitUntil(() -> "the drains", () -> cluster.getMembers().size() == 16))
        .isLessThan(Duration.ofSeconds(25));

    assertThat(listMemberMachines()).doesNotContain(3, 7);
    assertNoRollback();
  }

  /** A new leader has seen no input rate of a job without lag. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainsADegradedMachineWhileAHeldKeyOrAnOfflinePartitionRaisesTheLag(boolean isHeld) {
    startCluster(6, 2, Map.of());
    if (isHeld) {
      cluster.getProducer().poisonKey(cluster.getProducer().getKeys().getFirst(), PERMANENT);
    } else {
      cluster.getSource().getFirstSplitOutage().activateFor(PERMANENT);
    }
    runForSeconds(10);
    cluster.getLeader().getProcess().loseMachine();
    runForSeconds(10);
    assertThat(driver.getStatus().lagMs()).isGreaterThan(5_000);

    new FaultInjector(cluster).degradeMachine(1, PERMANENT);

    assertThat(driver.waitUntil(() -> "the drain", () -> cluster.getMembers().size() == 4))
        .isLessThan(Duration.ofSeconds(20));
    assertNoRollback();
  }

  @Test
  void keepsOutAMachineThatStallsOnlyUnderLoad() {
    startCluster(6, 2, Map.of());
    var injector = new FaultInjector(cluster);
    var isRepaired = new AtomicBoolean();
    events.scheduleRepeatedly(
        () -> Duration.ofSeconds(1),
        () -> {
          boolean hasLoad =
              cluster.getMembers().contains(getWorker(2))
                  || getWorker(2).getProcess().isGeneratingCpuLoad();
          if (hasLoad && !isRepaired.get()) {
            injector.degradeMachine(1, Duration.ofSeconds(1));
          }
        });
    driver.waitUntil(() -> "the drain", () -> cluster.getMembers().size() == 4);
    long assignmentCount = getAssignmentCount();

    BooleanSupplier isProbing = getWorker(2).getProcess()::isGeneratingCpuLoad;
    assertThat(driver.waitUntil(() -> "the first probing load", isProbing))
        .isBetween(Duration.ofSeconds(29), Duration.ofSeconds(35));

    // Its failure doubles the 60 s, of which the last 30 s have the load.
    runForSeconds(10);
    isRepaired.set(true);
    runForSeconds(75);
    assertThat(isProbing.getAsBoolean()).isFalse();
    assertThat(driver.waitUntil(() -> "the second probing load", isProbing))
        .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(15));
    assertThat(getAssignmentCount()).isEqualTo(assignmentCount);
    assertThat(driver.waitUntilServing(assignmentCount + 1))
        .isBetween(Duration.ofSeconds(28), Duration.ofSeconds(35));
    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1, 2, 2);
    assertNoRollback();
  }

  @Test
  void readmitsADegradedMachineWithoutSplitsIfTheOthersLackCpuTime() {
    startCluster(6, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    driver.waitUntil(() -> "the drain", () -> cluster.getMembers().size() == 4);

    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(PERMANENT));
    cluster.getProducer().raiseRate();

    assertThat(driver.waitUntil(() -> "the return", () -> cluster.getMembers().size() == 6))
        .isLessThan(Duration.ofSeconds(45));
    assertThat(countSplits(1)).isZero();
  }

  @Test
  void readmitsADegradedMachineIfOnlyOneOtherRemains() {
    startCluster(6, 2, Map.of());
    var injector = new FaultInjector(cluster);
    injector.degradeMachine(1, PERMANENT);
    driver.waitUntil(() -> "the drain", () -> cluster.getMembers().size() == 4);
    runForSeconds(60);

    injector.loseMachine(2, PERMANENT);
    runForSeconds(15);

    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1);
  }

  @Test
  void addsWorkersOfOneMachineTogetherAlthoughOneIsLateAfterTheQuarantine() {
    drainMachineThatRecovers();
    driver.waitUntil(() -> "the probing load", getWorker(3).getProcess()::isGeneratingCpuLoad);
    runForSeconds(29);

    getWorker(3).getProcess().pauseFor(Duration.ofSeconds(1));
    driver.waitUntilServing(4);

    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1, 2, 2);
  }

  @Test
  void doublesQuarantineOfWholeMachineThatFailsItsFirstJoinAfterAQuarantine() {
    drainMachineThatRecovers();
    runForSeconds(30);
    cluster.getNetwork().blockServer(getWorker(3).getTransferEndpoint(), Duration.ofSeconds(60));

    driver.waitUntil(
        () -> "the join to fail", () -> cluster.getEventCount("handoff_cancelled") > 0);
    runForSeconds(115);

    assertThat(cluster.getEventCount("handoff_started")).isEqualTo(3);
    assertThat(driver.waitUntilServing(4)).isLessThan(Duration.ofSeconds(15));
    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1, 2, 2);
    assertNoRollback();
  }

  private void drainMachineThatRecovers() {
    startCluster(6, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, Duration.ofSeconds(25));
    driver.waitUntil(() -> "the quarantine", () -> cluster.getEventCount("worker_quarantined") > 0);
  }

  @Test
  void keepsKeyGroupsOfMachineThatIsDegradedForTenSeconds() {
    startCluster(6, 2, Map.of());
    List<?> keyGroups = listKeyGroups();

    new FaultInjector(cluster).degradeMachine(1, Duration.ofSeconds(10));
    runForSeconds(30);

    assertThat(listKeyGroups()).isEqualTo(keyGroups);
    assertThat(getAssignmentCount()).isEqualTo(2);
    runForSeconds(45);
    assertThat(driver.getStatus().waitReasons()).isEmpty();
    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1, 2, 2);
    assertNoRollback();
  }

  @Test
  void keepsSecondDegradedMachineAndSaysWhy() {
    startCluster(8, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    driver.waitUntilServing(3);
    runForSeconds(15);

    new FaultInjector(cluster).degradeMachine(2, PERMANENT);
    runForSeconds(35);

    assertThat(listMemberMachines()).containsExactly(0, 0, 2, 2, 3, 3);
    assertThat(driver.getStatus().waitReasons())
        .anySatisfy(
            reason ->
                assertThat(reason.message()).contains("machine-2 is degraded", "1 of 4 machines"));
  }

  @Test
  void drainsMachineThatIsStarvedFromTheStartInsteadOfEvictingItsSilentWorkers() {
    createCluster(
        new ClusterSpec(9, 3, 4, JobShape.ALL_FEATURES, Map.of("shuffle.exchange", "gateway")));
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    events.scheduleRepeatedly(
        () -> Duration.ofSeconds(4),
        () ->
            getWorker(events.getRandom().nextInt(3, 6))
                .getProcess()
                .pauseFor(Duration.ofMillis(2500)));

    assertThat(driver.waitUntilServing(3)).isLessThan(Duration.ofSeconds(30));

    assertThat(listMemberMachines()).containsExactly(0, 0, 0, 2, 2, 2);
    runForSeconds(20);
    assertNoRollback();
  }

  @Test
  void evictsStarvedMachinePromptlyOnceItIsLost() {
    startCluster(6, 2, Map.of());
    var injector = new FaultInjector(cluster);
    injector.degradeMachine(1, PERMANENT);
    runForSeconds(4);
    List.of(2, 3).forEach(index -> getWorker(index).getProcess().pauseFor(PERMANENT));
    runForSeconds(3);
    assertNoRollback();

    injector.loseMachine(1, PERMANENT);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void evictsPausedWorkerPromptlyIfOnlyItsOwnProcessHasStalled() {
    startCluster(6, 2, Map.of());
    for (int stallCount = 0; stallCount < 3; stallCount++) {
      getWorker(2).getProcess().pauseFor(Duration.ofMillis(200));
      runForSeconds(2);
    }

    getWorker(2).getProcess().pauseFor(PERMANENT);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void promotesBackupsInOneAttemptAfterTheLossOfAZone() {
    createCluster(new ClusterSpec(12, 2, 4, JobShape.ALL_FEATURES, Map.of(), true));
    driver.waitUntilServing(1);
    runForSeconds(4);

    new FaultInjector(cluster)
        .loseZone(cluster.getCoordinators().indexOf(cluster.getFollowers().getFirst()), PERMANENT);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofMillis(700));
    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.REPLICATED);
    assertThat(cluster.getMembers()).hasSize(8);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "mesh", "two-hop"})
  void evictsOneMachineInOneAttemptAfterACutBetweenTwo(String exchange) {
    startCluster(9, 3, Map.of("shuffle.exchange", exchange));

    new FaultInjector(cluster).partitionMachines(0, 1, PERMANENT);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(10));
    assertThat(cluster.getAssignmentCause()).contains("cannot exchange data with machine");
    // The machine's return after its quarantine fails without a rollback.
    runForSeconds(130);
    assertThat(listMemberMachines()).isIn(List.of(0, 0, 0, 2, 2, 2), List.of(1, 1, 1, 2, 2, 2));
    assertThat(getAttempt()).isEqualTo(2);
    driver.verifyFinalState();
  }

  private int countSplits(int machineIndex) {
    return cluster.getMetadata().getAttempt().getAssignment().getWorkersList().stream()
        .filter(owner -> owner.getWorker().getMachine().equals("machine-" + machineIndex))
        .mapToInt(WorkerAssignment::getSplitsCount)
        .sum();
  }

  private List<?> listKeyGroups() {
    return cluster.getMetadata().getAttempt().getAssignment().getWorkersList().stream()
        .map(WorkerAssignment::getKeyGroups)
        .toList();
  }

  private List<Integer> listMemberMachines() {
    return cluster.getMembers().stream().map(SimulatedWorker::getMachineIndex).sorted().toList();
  }
}
