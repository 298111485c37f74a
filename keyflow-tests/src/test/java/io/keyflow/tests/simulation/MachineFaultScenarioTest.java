package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S4. */
@Tag("long")
class MachineFaultScenarioTest extends SimulationScenario {
  @Test
  void drainsDegradedMachineInOneHandoffAndDoublesItsQuarantine() {
    startCluster(6, 2, Map.of("shuffle.exchange", "gateway"));

    new FaultInjector(cluster).degradeMachine(1, PERMANENT);

    assertThat(driver.waitUntilServing(2))
        .isBetween(Duration.ofSeconds(15), Duration.ofSeconds(20));
    assertThat(listMemberMachines()).containsExactly(0, 0, 2, 2);
    assertThat(waitForReason(WaitReason.Code.DEGRADED_MACHINE).message())
        .startsWith("machine machine-1 is degraded: ");
    assertThat(driver.waitUntilServing(3))
        .isBetween(Duration.ofSeconds(55), Duration.ofSeconds(70));
    assertThat(driver.waitUntilServing(4)).isLessThan(Duration.ofSeconds(20));
    runForSeconds(110);
    assertThat(listMemberMachines()).containsExactly(0, 0, 2, 2);
    assertThat(cluster.getMembers())
        .flatMap(cluster::getBackups)
        .isNotEmpty()
        .doesNotContain(getWorker(2), getWorker(3));
    assertNoRollback();
  }

  @Test
  void addsWorkersOfOneMachineTogetherAlthoughOneIsLateAfterTheQuarantine() {
    drainMachineThatRecovers();
    runForSeconds(58);

    getWorker(3).getProcess().pauseFor(Duration.ofSeconds(1));
    driver.waitUntilServing(3);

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

    assertThat(cluster.getEventCount("handoff_started")).isEqualTo(2);
    assertThat(driver.waitUntilServing(3)).isLessThan(Duration.ofSeconds(15));
    assertThat(listMemberMachines()).containsExactly(0, 0, 1, 1, 2, 2);
    assertNoRollback();
  }

  private void drainMachineThatRecovers() {
    startCluster(6, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, Duration.ofSeconds(25));
    driver.waitUntil(() -> "the quarantine", () -> cluster.getEventCount("worker_quarantined") > 0);
  }

  @Test
  void keepsMachineThatIsDegradedForTenSeconds() {
    startCluster(6, 2, Map.of());

    new FaultInjector(cluster).degradeMachine(1, Duration.ofSeconds(10));
    runForSeconds(30);

    assertThat(getAssignmentCount()).isOne();
  }

  @Test
  void keepsSecondDegradedMachineAndSaysWhy() {
    startCluster(8, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    driver.waitUntilServing(2);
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

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(30));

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

  private List<Integer> listMemberMachines() {
    return cluster.getMembers().stream().map(SimulatedWorker::getMachineIndex).sorted().toList();
  }
}
