package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node loses a peer or an external system that the other nodes still reach. */
@Tag("long")
class PartialConnectivityScenarioTest extends SimulationScenario {
  enum Dependency {
    SOURCE("source '", SimulatedCoordinator::getSourceOutage),
    SINK("sink '", SimulatedCoordinator::getSinkOutage),
    STORE("the checkpoint store", coordinator -> coordinator.getStore().getOutage());

    final String phrase;

    @SuppressWarnings("ImmutableEnumChecker") // Each function is stateless.
    final Function<SimulatedCoordinator, FaultPeriod> outage;

    Dependency(String phrase, Function<SimulatedCoordinator, FaultPeriod> outage) {
      this.phrase = phrase;
      this.outage = outage;
    }
  }

  @Test
  void movesSplitsFromWorkerWithoutSourceAndReturnsThemAfterItsRecovery() {
    startCluster(3);
    SimulatedWorker worker = getWorker(1);
    WorkerAssignment before = getAssignment(worker);

    worker.getSourceOutage().activateFor(PERMANENT);
    driver.waitUntilServing(2);
    runForSeconds(60);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(getAssignment(worker)).isEqualTo(before.toBuilder().clearSplits().build());
    assertThat(driver.getStatus().lagMs()).isLessThan(1_000);
    assertThat(driver.getStatus().waitReasons())
        .singleElement()
        .satisfies(
            reason -> {
              assertThat(reason.code()).isEqualTo(WaitReason.Code.UNHEALTHY_WORKER);
              assertThat(reason.worker()).isEqualTo("worker-1");
              assertThat(reason.message()).contains("cannot reach source", "no route");
            });

    worker.getSourceOutage().deactivate();
    driver.waitUntilServing(3);

    assertThat(getAssignment(worker).getSplitsCount()).isEqualTo(1);
    driver.verifyFinalState();
    assertThat(driver.getStatus().waitReasons()).isEmpty();
    assertThat(getAssignmentCount()).isEqualTo(3);
    assertNoRollback();
  }

  @Test
  void newLeaderReturnsSplitsOnlyAfterTheWorkerHasRecovered() {
    startCluster(3);
    getWorker(1).getSourceOutage().activateFor(PERMANENT);
    driver.waitUntilServing(2);

    cluster.getLeader().getProcess().killProcess();
    runForSeconds(30);
    assertThat(getAssignmentCount()).isEqualTo(2);

    getWorker(1).getSourceOutage().deactivate();
    driver.waitUntilServing(3);
    assertThat(getAssignment(getWorker(1)).getSplitsCount()).isEqualTo(1);
    assertNoRollback();
  }

  @Test
  void givesNoSplitsToWorkersThatShareTheFault() {
    startCluster(6);
    List<SimulatedWorker> unaffected = List.of(getWorker(1), getWorker(2));

    cluster.getWorkers().stream()
        .filter(worker -> !unaffected.contains(worker))
        .forEach(worker -> worker.getSourceOutage().activateFor(PERMANENT));
    runForSeconds(40);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(unaffected).allMatch(worker -> getAssignment(worker).getSplitsCount() == 2);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void workerThatNeverReachedTheSourceJoinsWithoutSplits() {
    startCluster(3);

    cluster.startWorker(3);
    getWorker(3).getSourceOutage().activateFor(PERMANENT);
    driver.waitUntilServing(2);

    assertThat(getAssignment(getWorker(3)).getSplitsList()).isEmpty();
    driver.verifyFinalState();
    assertThat(getAssignmentCount()).isEqualTo(2);
    assertNoRollback();
  }

  @Test
  void waitsLongerBeforeEachReturnOfSplitsToAWorkerThatKeepsFailing() {
    startCluster(3);

    for (int cycleIndex = 0; cycleIndex < 8; cycleIndex++) {
      getWorker(1).getSourceOutage().activateFor(Duration.ofSeconds(15));
      runForSeconds(30);
    }

    assertThat(getAssignmentCount()).as("two returns, and three removals").isEqualTo(6);
    assertNoRollback();
  }

  @Test
  void movesNothingForACommonOutageOrAnOfflineSplit() {
    startCluster(3);
    long term = getTerm();

    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(30));
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(30));
    runForSeconds(40);
    cluster.getSource().getFirstSplitOutage().activateFor(Duration.ofSeconds(30));
    runForSeconds(25);

    assertThat(driver.getStatus().waitReasons())
        .extracting(WaitReason::code)
        .contains(WaitReason.Code.SOURCE_UNAVAILABLE)
        .doesNotContain(WaitReason.Code.UNHEALTHY_WORKER, WaitReason.Code.UNHEALTHY_COORDINATOR);
    driver.verifyFinalState();
    assertThat(getAssignmentCount()).isEqualTo(1);
    assertThat(getTerm()).isEqualTo(term);
  }

  /** L7. */
  @ParameterizedTest
  @ValueSource(strings = {"worker-", "worker-1"})
  void leaderThatAloneMissesWorkersTransfersLeadershipBeforeALeaseExpires(String hostPrefix) {
    startCluster(3);
    String leader = getLeaderName();
    long term = getTerm();

    isolateCoordinator(leader, host -> host.startsWith(hostPrefix));
    for (int checkIndex = 0; checkIndex < 3_000; checkIndex++) {
      events.runFor(Duration.ofMillis(10));
      assertThat(cluster.isServing()).isTrue();
    }

    assertThat(getAssignmentCount()).isEqualTo(1);
    assertThat(getTerm()).isEqualTo(term + 1);
    assertThat(waitForReason(WaitReason.Code.UNHEALTHY_COORDINATOR).message())
        .startsWith(leader + " cannot reach");
    driver.verifyFinalState();
  }

  /** L7. */
  @ParameterizedTest
  @EnumSource
  void leadershipMovesOnceToTheOnlyCoordinatorThatReachesADependency(Dependency dependency) {
    startCluster(3);
    long term = getTerm();
    SimulatedCoordinator healthy = cluster.getFollowers().getLast();

    cluster.getCoordinators().stream()
        .filter(coordinator -> !coordinator.equals(healthy))
        .forEach(coordinator -> dependency.outage.apply(coordinator).activateFor(PERMANENT));
    runForSeconds(60);

    assertThat(cluster.getLeader()).isEqualTo(healthy);
    assertThat(getTerm()).isEqualTo(term + 1);
    assertThat(driver.getStatus().waitReasons())
        .hasSize(2)
        .allMatch(reason -> reason.code() == WaitReason.Code.UNHEALTHY_COORDINATOR)
        .allMatch(reason -> reason.message().contains(dependency.phrase));
    driver.verifyFinalState();
    assertThat(getAssignmentCount()).isEqualTo(1);
  }

  @Test
  void keepsLeadershipWhenAStallingLeaderReceivesHeartbeatsLate() {
    startCluster(3);
    long term = getTerm();

    cluster
        .getNetwork()
        .isolateHost(getLeaderName(), host -> host.startsWith("worker"), Duration.ofMillis(1_200));
    for (int stallIndex = 0; stallIndex < 4; stallIndex++) {
      // The callback runs on the control thread. A pause of the process would cause an election.
      SimulatedCoordinator leader = cluster.getLeader();
      Runnable stall = () -> leader.getProcess().getClock().addTaskCost(Duration.ofMillis(250));
      var _ = leader.getOperations().getStatus().thenRun(stall);
      events.runFor(Duration.ofMillis(400));
    }
    runForSeconds(10);

    assertThat(getTerm()).isEqualTo(term);
    assertThat(getAssignmentCount()).isEqualTo(1);
  }

  @Test
  void keepsLeadershipWhenEachCoordinatorMissesAnotherDependency() {
    startCluster(3);
    long term = getTerm();

    cluster.getLeader().getSourceOutage().activateFor(PERMANENT);
    cluster
        .getFollowers()
        .forEach(follower -> follower.getStore().getOutage().activateFor(PERMANENT));
    runForSeconds(60);

    assertThat(getTerm()).isEqualTo(term);
  }

  /** L7. */
  @Test
  void evictsWorkerOnlyAfterTheLongTimeoutWhenNoCoordinatorReachesAllWorkers() {
    startCluster(3);
    long term = getTerm();

    for (int index = 0; index < 3; index++) {
      isolateCoordinator("coordinator-" + index, getWorker(index).getName()::equals);
    }
    runForSeconds(8);
    assertThat(getAssignmentCount()).as("no majority finds a worker silent").isEqualTo(1);

    driver.waitUntilServing(2);
    runForSeconds(60);
    assertThat(cluster.getMembers()).hasSize(2);
    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(getTerm()).isEqualTo(term);
  }

  @Test
  void evictsLostWorkerAtTheEvictionTimeoutAlthoughAFollowerIsDown() {
    startCluster(3);
    cluster.getFollowers().getFirst().getProcess().loseMachine();
    runForSeconds(5);

    getWorker(1).getProcess().loseMachine();
    Duration delay = driver.waitUntil(() -> "the eviction", () -> getAssignmentCount() == 2);

    assertThat(delay).as("in virtual time").isLessThan(Duration.ofMillis(1_360));
  }

  private void isolateCoordinator(String name, Predicate<String> peers) {
    cluster.getNetwork().isolateHost(name, peers, PERMANENT);
  }

  private String getLeaderName() {
    return cluster.getLeader().getProcess().getHost();
  }

  private long getTerm() {
    return cluster.getMetadata().getTerm();
  }

  private WorkerAssignment getAssignment(SimulatedWorker worker) {
    return cluster
        .getMetadata()
        .getAttempt()
        .getAssignment()
        .getWorkers(cluster.getMembers().indexOf(worker));
  }
}
