package io.keyflow.tests.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What operators see of the redundancy, and how the leader preserves it. All times are virtual. */
class RedundancyScenarioTest extends SimulationScenario {
  @Test
  void namesALostCoordinatorAndKeepsItsRecoveryHistory() {
    startProtected(3, 1);
    getWorker(1).getProcess().loseMachine();
    driver.waitUntilServing(2);
    waitForRedundancy();
    ClusterStatus before = driver.getStatus();
    assertThat(before.recoveries()).hasSize(2);
    assertThat(cluster.getEventCount("worker_evicted")).isOne();

    cluster.getLeader().getProcess().loseMachine();
    runForSeconds(4);

    ClusterStatus after = driver.getStatus();
    assertThat(after.recoveries()).isEqualTo(before.recoveries());
    assertThat(after.coordinators())
        .extracting(CoordinatorStatus::state)
        .containsExactlyInAnyOrder(
            CoordinatorStatus.State.LEADER,
            CoordinatorStatus.State.FOLLOWER,
            CoordinatorStatus.State.UNREACHABLE);
    assertThat(after.redundancyGaps())
        .singleElement()
        .asString()
        .startsWith(before.leader() + " is unreachable");
  }

  @Test
  void newWorkersPassTheReadinessProbeOnlyWithBackupsAndWithoutAHandoff() {
    createCluster(new ClusterSpec(3, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    assertRedundantOnceReady(0);

    cluster.startWorker(3);
    assertRedundantOnceReady(3);
  }

  @Test
  void namesAWorkerThatHasTheJobOfTheCoordinatorsButNotTheRunningOne() {
    startWorkerWithAnotherJar();

    assertThat(driver.getStatus().redundancyGaps())
        .singleElement()
        .asString()
        .contains("differ from the running job's: 1, including worker-3");
  }

  /** The bundled job's jar has other bytes in each release, also if its classes are the same. */
  @Test
  @ExpectedFailure(bug = "250", message = "the upgraded worker is ready")
  void admitsAWorkerWithTheBundledJobOfAnotherRelease() {
    startWorkerWithAnotherJar();

    assertThat(passesReadinessProbe(3)).as("the upgraded worker is ready").isTrue();
  }

  @Test
  void passesTheReadinessProbeIfBackupsAreDisabled() {
    startCluster(2, 1, NO_BACKUPS);

    assertThat(passesReadinessProbe(0)).isTrue();
    assertThat(driver.getStatus().redundancyGaps())
        .singleElement()
        .asString()
        .contains("checkpoint.backups is false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsAMachineInOneHandoff(boolean usesSignals) {
    startProtected(6, 2);

    if (usesSignals) {
      var _ = getWorker(0).getController().requestDrain();
      events.runFor(ofMillis(150));
      driver.waitUntil(() -> "the drain", getWorker(1).getController().requestDrain()::isDone);
    } else {
      String machine = driver.getStatus().workers().getFirst().machine();
      List<String> drained = driver.callLeader(leader -> leader.drainMachine(machine));
      assertThat(drained).containsExactly("worker-0", "worker-1");
    }

    assertThat(cluster.getMembers()).hasSize(4);
    assertThat(getAssignmentCount()).isEqualTo(2);
    assertNoRollback();
  }

  /** S3. */
  @Test
  void cancelsAJoinIfAMemberIsSuspectedDuringItsPreparation() {
    startProtected(3, 1);
    cluster.startWorker(3);
    runAtFirstHandoff(() -> getWorker(1).getProcess().pauseFor(ofMillis(800)));

    driver.waitUntil(() -> "the repeated join", () -> cluster.getMembers().size() == 4);

    assertThat(cluster.getEventCount("handoff_cancelled")).isOne();
    assertNoRollback();
  }

  @Test
  void continuesAJoinThroughABriefSuspicion() {
    startProtected(3, 1);
    cluster.startWorker(3);
    runAtFirstHandoff(() -> new FaultInjector(cluster).freezeMachine(1, ofMillis(240)));

    driver.waitUntil(() -> "the join", () -> cluster.getMembers().size() == 4);

    assertThat(cluster.getEventCount("worker_suspected")).isPositive();
    assertThat(cluster.getEventCount("handoff_cancelled")).isZero();
  }

  /** S3. */
  @Test
  void cancellationDoesNotDelayAnEviction() {
    startProtected(3, 1);
    cluster.startWorker(3);
    runAtFirstHandoff(() -> getWorker(1).getProcess().loseMachine());

    assertThat(driver.waitUntil(() -> "the eviction", () -> getAttempt() == 2))
        .isLessThan(ofMillis(370));
  }

  /** S3. */
  @ParameterizedTest
  @CsvSource({"3, 1", "4, 2", "8, 2", "12, 2"})
  void waitsThreeSecondsForAPausedOwnerAndItsPausedBackup(int pauseSeconds, int expectedAttempt) {
    startProtected(5, 1);

    listOwnerAndBackup().forEach(process -> process.pauseFor(ofSeconds(pauseSeconds)));
    events.runFor(ofSeconds(pauseSeconds).minusMillis(100));

    assertThat(getAttempt()).isEqualTo(expectedAttempt);
    driver.verifyFinalState();
  }

  /** S3. */
  @Test
  void stopsWaitingForAPausedOwnerWhenItsMachineIsLost() {
    startProtected(5, 1);
    List<SimulatedProcess> copies = listOwnerAndBackup();
    copies.forEach(process -> process.pauseFor(PERMANENT));
    runForSeconds(3);
    assertNoRollback();

    copies.getFirst().loseMachine();

    assertThat(driver.waitUntil(() -> "the eviction", () -> getAttempt() == 2))
        .isLessThan(ofSeconds(1));
  }

  private void runAtFirstHandoff(Runnable fault) {
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("handoff_started") && cluster.getEventCount(type) == 1) {
            fault.run();
          }
        });
    driver.waitUntil(() -> "a handoff", () -> cluster.getEventCount("handoff_started") > 0);
  }

  private List<SimulatedProcess> listOwnerAndBackup() {
    var owner = cluster.getMetadata().getReplicatedCheckpoint().getHoldings(0);
    Set<Long> incarnations =
        Set.of(owner.getIncarnation(), owner.getBackups(0).getHolderIncarnation());
    return cluster.getWorkers().stream()
        .filter(worker -> incarnations.contains(worker.getIncarnation()))
        .map(SimulatedWorker::getProcess)
        .toList();
  }

  private void assertRedundantOnceReady(int workerIndex) {
    driver.waitUntil(() -> "the readiness probe", () -> passesReadinessProbe(workerIndex));
    assertThat(cluster.getMetadata().hasHandoff()).isFalse();
    assertThat(driver.getStatus().unprotectedKeyGroupCount()).isZero();
  }

  private boolean passesReadinessProbe(int workerIndex) {
    return getWorker(workerIndex).getController().getQueryBackend().passesReadinessProbe();
  }

  private void startProtected(int workerCount, int workersPerMachine) {
    createCluster(
        new ClusterSpec(workerCount, workersPerMachine, 4, JobShape.ALL_FEATURES, Map.of()));
    driver.waitUntilServing(1);
    runForSeconds(2);
    waitForRedundancy();
  }

  private void startWorkerWithAnotherJar() {
    startProtected(3, 1);
    cluster.setJobFingerprint("version-2");
    for (var coordinator : List.copyOf(cluster.getCoordinators())) {
      coordinator.getProcess().killProcess();
      cluster.startCoordinator(coordinator.getProcess().getHost());
      runForSeconds(5);
    }
    cluster.startWorker(3);
    runForSeconds(15);
  }

  private void waitForRedundancy() {
    driver.waitUntil(() -> "full redundancy", () -> driver.getStatus().redundancyGaps().isEmpty());
  }
}
