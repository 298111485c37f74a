package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class RecoveryScenarioTest extends SimulationScenario {
  @Test
  void evictsAllWorkersOfLostMachineInOneAttempt() {
    startCluster(
        12,
        4,
        Map.of(
            "lease.timeout",
            "2s",
            "recovery.probe-timeout",
            "900ms",
            "checkpoint.backups",
            "false"));

    new FaultInjector(cluster).loseMachine(1, PERMANENT);
    driver.waitUntilServing(2);
    runForSeconds(10);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).hasSize(8);
    RecoveryTimeline timeline = driver.getStatus().recoveries().getLast();
    assertThat(
            List.of(
                timeline.detectionMs(),
                timeline.commitMs(),
                timeline.replayMs(),
                timeline.activationMs(),
                timeline.servingMs()))
        .isSorted();
  }

  @Test
  void recoversThousandWorkersFromMachineLossInOneAttempt() {
    createCluster(new ClusterSpec(1_000, 8, 100, new JobShape(false, false, false), Map.of()));
    driver.waitUntilServing(1);
    driver.callLeader(CoordinatorOperations::takeCheckpoint).close();

    new FaultInjector(cluster).loseMachine(3, PERMANENT);
    driver.waitUntilServing(2);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).hasSize(992);
  }

  @Test
  void doesNotRollBackForPausesUnderOneSecond() {
    startCluster(3);

    for (int pauseIndex = 0; pauseIndex < 30; pauseIndex++) {
      (pauseIndex % 4 == 3
              ? cluster.getLeader().getProcess()
              : getWorker(pauseIndex % 4).getProcess())
          .pauseFor(Duration.ofMillis(999));
      events.runFor(events.drawMillis(2000, 3000));
    }

    assertThat(getAttempt()).isEqualTo(1);
  }

  @Test
  void servesThroughoutLeaderFailoversDuringCheckpoints() {
    startCluster(3);
    events.scheduleRepeatedly(
        () -> Duration.ofMillis(1), () -> assertThat(cluster.isServing()).isTrue());

    for (int failoverIndex = 0; failoverIndex < 20; failoverIndex++) {
      SimulatedCoordinator leader = cluster.getLeader();
      var _ = leader.getOperations().takeCheckpoint();
      events.runFor(Duration.ofMillis(3L * failoverIndex));
      leader.getProcess().loseMachine();
      runForSeconds(3);
      cluster.startCoordinator(leader.getProcess().getHost());
      runForSeconds(3);
    }
    driver.waitForCheckpoint();

    assertThat(getAttempt()).isEqualTo(1);
  }

  @Test
  void recoversInOneAttemptWhenWorkerAndLeaderAreLostTogether() {
    startCluster(4);

    new FaultInjector(cluster).injectFault(FaultKind.LOSE_MACHINE_AND_LEADER, PERMANENT);
    driver.verifyFinalState();

    assertThat(getAttempt()).isEqualTo(2);
  }

  @Test
  void resumesInOneAttemptWhenAllNodesRestartOneByOne() {
    startCluster(20);

    new FaultInjector(cluster).injectFault(FaultKind.RESTART_ALL_NODES, Duration.ofSeconds(3));
    driver.waitUntilServing(2);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).hasSize(20);
  }

  @ParameterizedTest(name = "first worker index {0}")
  @ValueSource(ints = {0, 20})
  void restartWaitsOnlyBrieflyForWorkersThatDoNotReturn(int firstIndex) {
    startCluster(20);
    cluster.getWorkers().forEach(worker -> worker.getProcess().loseMachine());
    cluster.getConsensus().electLeader();

    for (int index = 0; index < 19; index++) {
      cluster.startWorker(firstIndex + index);
    }

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(6));
    assertThat(cluster.getMembers()).hasSize(19);
    assertThat(getAttempt()).isEqualTo(2);
    driver.waitForCheckpoint();
  }

  @ParameterizedTest(name = "{0} of 20 workers return")
  @CsvSource({"16, 3", "15, 6"})
  void restartDoesNotWaitForWorkersLostBeforeLastSnapshot(int workerCount, int maxSeconds) {
    startCluster(20);
    cluster.getWorkers().stream().skip(16).forEach(worker -> worker.getProcess().loseMachine());
    driver.waitUntilServing(2);
    waitForSnapshot();
    waitForSnapshot();
    // Workers do not stop at the same time, so the last attempt has only some of them.
    cluster.getMembers().stream().limit(6).forEach(worker -> worker.getProcess().loseMachine());
    driver.waitUntilServing(3);
    cluster.getMembers().forEach(worker -> worker.getProcess().loseMachine());
    cluster.getConsensus().electLeader();

    for (int index = 0; index < workerCount; index++) {
      cluster.startWorker(index);
    }

    assertThat(driver.waitUntilServing(4)).isLessThan(Duration.ofSeconds(maxSeconds));
    assertThat(cluster.getMembers()).hasSize(workerCount);
    assertThat(getAttempt()).isEqualTo(4);
  }

  @Test
  void waitsForWorkerThatStallsWhileJobStarts() {
    createCluster(new ClusterSpec(3, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("attempt_started")) {
            getWorker(0).getProcess().pauseFor(Duration.ofSeconds(5));
          }
        });

    driver.waitUntilServing(1);

    assertThat(getAttempt()).isEqualTo(1);
  }

  @Test
  void skipsLeaseWaitOnProofOfDeath() {
    startCluster(3, 3, LONG_LEASE);

    getWorker(1).getProcess().killProcess();

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void waitsForLeaseWhenSocketsCloseWithoutProofOfDeath() {
    startCluster(3, 1, LONG_LEASE);

    getWorker(1).getProcess().killProcess();

    assertThat(driver.waitUntilServing(2)).isGreaterThan(Duration.ofMillis(1800));
    assertThat(getAttempt()).isEqualTo(2);
  }

  @Test
  void waitsWhileMostWorkersAreSilentAndTheyReturnOneByOne() {
    startCluster(4);

    for (int index = 0; index < 3; index++) {
      getWorker(index).getProcess().pauseFor(Duration.ofMillis(5000 + 300 * index));
    }
    assertThat(waitForReason(WaitReason.Code.MOST_WORKERS_SILENT).message()).contains("3 of 4");
    runForSeconds(10);

    assertThat(getAttempt()).isEqualTo(1);
    assertThat(cluster.isServing()).isTrue();
  }

  @Test
  void waitsInsteadOfExceedingDeclaredMemory() {
    startCluster(2, 1, Map.of("worker.state-capacity", "100B"));

    getWorker(0).getProcess().killProcess();
    waitForReason(WaitReason.Code.INSUFFICIENT_MEMORY);
    runForSeconds(10);
    assertThat(getAttempt()).isEqualTo(1);
    assertThat(driver.getStatus().state()).isEqualTo(ClusterStatus.State.WAITING);
  }

  @Test
  void holdsEventsWithoutARollbackWhileUserCodeKeepsFailing() {
    startCluster(2);
    long checkpointId = getLatestCheckpointId();

    getWorker(0).getUserCodeFailure().activateFor(Duration.ofSeconds(30));
    runForSeconds(29);

    assertThat(getLatestCheckpointId()).isGreaterThanOrEqualTo(checkpointId + 2);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(1);
  }

  @Test
  void restoresLatestCheckpointAfterStoreOutageDuringRecovery() {
    startCluster(3, 1, NO_BACKUPS);
    long checkpointId = getLatestCheckpointId();

    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(30));
    getWorker(0).getProcess().killProcess();
    assertThat(waitForReason(WaitReason.Code.STORE_UNAVAILABLE).message())
        .doesNotContain("keyflow restore");
    runForSeconds(10);
    assertThat(driver.getStatus().waitReasons())
        .map(WaitReason::code)
        .contains(WaitReason.Code.STORE_UNAVAILABLE)
        .doesNotContain(WaitReason.Code.CHECKPOINT_UNREADABLE);
    driver.verifyFinalState();

    assertThat(driver.getStatus().restoredCheckpointId()).isEqualTo(checkpointId);
  }
}
