package io.keyflow.tests.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a silent worker is evicted, and when it is not (L7, L10). All times are virtual. */
class FailureDetectionScenarioTest extends SimulationScenario {
  /** A preempted thread on each of the leader's steps, the log write and the driver's interval. */
  private static final Duration SLACK = ofMillis(70);

  private static final Duration MACHINE_LOSS_TIMEOUT = ofMillis(300);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void evictsLostMachineAfter300MillisInOneAttempt(int workersPerMachine) {
    startServing(3 * workersPerMachine, workersPerMachine);

    new FaultInjector(cluster).loseMachine(1, PERMANENT);

    assertThat(waitForAttempt(2)).isBetween(ofMillis(230), MACHINE_LOSS_TIMEOUT.plus(SLACK));
    assertThat(cluster.getMembers()).hasSize(2 * workersPerMachine);
    assertThat(cluster.getAssignmentCause()).contains("its machine does not answer");
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(2);
    assertThat(driver.getStatus().needlessRollbackCount()).isZero();
    RecoveryTimeline timeline = driver.getStatus().recoveries().getLast();
    assertThat(timeline.detectionMs()).isBetween(150L, 150 + SLACK.toMillis());
  }

  @Test
  void evictsTwoMachinesThatAreLostTogetherInOneAttempt() {
    startServing(10, 2);

    new FaultInjector(cluster).loseMachine(1, PERMANENT);
    events.runFor(ofMillis(30));
    new FaultInjector(cluster).loseMachine(3, PERMANENT);

    assertThat(waitForAttempt(2)).isLessThan(MACHINE_LOSS_TIMEOUT.plus(SLACK));
    assertThat(cluster.getMembers()).hasSize(6);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(2);
  }

  @Test
  void startsTheAttemptWithoutWaitingForTheStore() {
    startServing(3, 1);
    cluster.getStore().getOutage().activateFor(PERMANENT);

    getWorker(1).getProcess().loseMachine();

    assertThat(waitForAttempt(2)).isLessThan(MACHINE_LOSS_TIMEOUT.plus(SLACK));
  }

  @Test
  void evictsPausedProcessAfter1100Millis() {
    startServing(3, 1);

    getWorker(1).getProcess().pauseFor(PERMANENT);

    assertThat(waitForAttempt(2)).isBetween(ofMillis(1030), ofMillis(1100).plus(SLACK));
    assertThat(cluster.getAssignmentCause()).doesNotContain("machine");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void evictsKilledWorkersAtOnceWithoutANeighbourOnTheirMachines(int killedCount) {
    startServing(4, 1);

    cluster
        .getWorkers()
        .subList(0, killedCount)
        .forEach(worker -> worker.getProcess().killProcess());

    assertThat(waitForAttempt(2)).isLessThan(SLACK.plusMillis(30));
    assertThat(cluster.getAssignmentCause()).contains("its port is closed");
  }

  @Test
  void reportsAWorkerWhoseSuccessorHasJoinedAsRestarted() {
    startServing(3, 1);

    getWorker(0).getProcess().loseMachine();
    cluster.startWorker(0);

    var _ = waitForAttempt(2);
    assertThat(cluster.getAssignmentCause()).contains("it has restarted");
  }

  @Test
  void doesNotTakeKilledWorkersForPartOfASilentMajority() {
    startServing(5, 1);
    getWorker(0).getProcess().loseMachine();
    events.runFor(ofMillis(220));

    getWorker(1).getProcess().killProcess();
    getWorker(2).getProcess().killProcess();

    assertThat(driver.waitUntil(() -> "two members", () -> cluster.getMembers().size() == 2))
        .isLessThan(MACHINE_LOSS_TIMEOUT);
  }

  @Test
  void keepsBrieflyPausedWorkerWhenAnotherMachineIsLost() {
    startServing(4, 1);

    getWorker(1).getProcess().loseMachine();
    getWorker(2).getProcess().pauseFor(ofMillis(900));
    driver.verifyFinalState();

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(cluster.getMembers()).containsExactly(getWorker(0), getWorker(2), getWorker(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderEvictsAtOnceWhatItFoundSilentAsAFollower(boolean isMachineLost) {
    startServing(4, 1);
    SimulatedProcess leader = cluster.getLeader().getProcess();
    // The followers can elect nobody until both timeouts have passed.
    cluster
        .getNetwork()
        .isolateHost(
            cluster.getFollowers().getFirst().getProcess().getHost(),
            host -> host.startsWith("coordinator"),
            ofMillis(1_300));

    leader.loseMachine();
    if (isMachineLost) {
      getWorker(1).getProcess().loseMachine();
    } else {
      getWorker(1).getProcess().pauseFor(PERMANENT);
    }
    driver.waitUntil(() -> "an election", () -> !cluster.getLeader().getProcess().equals(leader));

    assertThat(waitForAttempt(2)).isLessThan(SLACK.plusMillis(30));
    assertThat(cluster.getMembers()).hasSize(3);
  }

  @Test
  void doesNotRollBackForPausesBehindAFirewallThatDropsProbes() {
    createCluster(new ClusterSpec(3, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    cluster.getNetwork().getProbeLoss().activate();
    driver.waitUntilServing(1);
    runForSeconds(2);

    getWorker(1).getProcess().pauseFor(ofMillis(900));
    runForSeconds(3);

    assertNoRollback();
  }

  @Test
  void doesNotRollBackForAPauseWhileOnlyTheLeaderIsCutOffFromTheWorker() {
    startServing(3, 1);

    isolateLeader(getWorker(1).getName()::equals);
    getWorker(1).getProcess().pauseFor(ofMillis(400));
    runForSeconds(5);

    assertNoRollback();
  }

  @Test
  void doesNotRollBackWhenOnlyTheLeadersFirewallRejectsTheWorkers() {
    startServing(3, 1);
    SimulatedProcess leader = cluster.getLeader().getProcess();

    cluster.getNetwork().rejectProbesFrom(leader.getHost());
    for (int resetIndex = 0; resetIndex < 20; resetIndex++) {
      leader.resetConnections(1);
      events.runFor(ofMillis(100));
    }
    runForSeconds(3);

    assertNoRollback();
  }

  @Test
  void ignoresAFollowersVoteOnAnEarlierSilence() {
    startServing(3, 1);
    SimulatedProcess follower = cluster.getFollowers().getFirst().getProcess();
    getWorker(1).getProcess().pauseFor(ofMillis(800));
    events.runFor(ofMillis(750));

    // Its latest view, in which the worker is silent, stays the leader's latest.
    follower.loseMachine();
    events.runFor(ofMillis(200));
    isolateLeader(getWorker(1).getName()::equals);
    runForSeconds(2);
    assertNoRollback();

    // The one coordinator that the worker reaches is no majority.
    driver.waitUntilServing(2);
    assertThat(cluster.getAssignmentCause()).contains("worker-1 gets no lease");
  }

  @Test
  void doesNotRollBackWhenTheLeadersControlThreadStalls() {
    startServing(3, 1);
    SimulatedCoordinator leader = cluster.getLeader();

    for (long stallMillis : List.of(200, 400, 1_500, 12_000)) {
      Runnable stall = () -> leader.getProcess().getClock().addTaskCost(ofMillis(stallMillis));
      var _ = leader.getOperations().getStatus().thenRun(stall);
      events.runFor(ofMillis(stallMillis + 1_000));
    }

    assertNoRollback();
  }

  @Test
  void doesNotRollBackWhenTheWholeNetworkStalls() {
    startServing(4, 1);

    for (long stallMillis : List.of(400, 700, 2_000)) {
      cluster.getNetwork().delayPacketsFor(ofMillis(stallMillis));
      events.runFor(ofMillis(stallMillis + 2_000));
    }

    assertNoRollback();
  }

  @Test
  void countsNeedlessRollbackAndOutlastsTheSameGapAfterwards() {
    startServing(6, 2);
    var injector = new FaultInjector(cluster);

    injector.freezeMachine(1, ofMillis(400));
    driver.waitUntilServing(3);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(driver.getStatus().needlessRollbackCount()).isOne();
    assertThat(cluster.getEventCount("needless_rollback")).isOne();
    assertThat(driver.getStatus().machineLossTimeoutMs()).isGreaterThan(500);

    injector.freezeMachine(1, ofMillis(400));
    runForSeconds(5);
    assertThat(getAttempt()).isEqualTo(2);

    // L12.
    injector.loseMachine(2, PERMANENT);
    assertThat(waitForAttempt(3)).isLessThan(MACHINE_LOSS_TIMEOUT.plus(SLACK));
  }

  @Test
  void doesNotCountARollbackForAMachineThatWasGoneFor40Seconds() {
    startServing(3, 1);

    new FaultInjector(cluster).freezeMachine(1, Duration.ofSeconds(40));
    driver.waitUntilServing(3);

    assertThat(driver.getStatus().needlessRollbackCount()).isZero();
  }

  @Test
  void doesNotCountARollbackThatOneOfItsWorkersNeeded() {
    startServing(5, 1);

    new FaultInjector(cluster).freezeMachine(1, ofMillis(500));
    getWorker(2).getProcess().loseMachine();
    waitForAttempt(2);
    assertThat(cluster.getMembers()).hasSize(3);
    driver.waitUntilServing(3);

    assertThat(driver.getStatus().needlessRollbackCount()).isZero();
  }

  @Test
  void doesNotTakeDelayedHeartbeatsForAReturn() {
    startServing(3, 1);
    String worker = getWorker(1).getName();

    cluster.getNetwork().blockPaths((_, destination) -> destination.equals(worker), PERMANENT);
    cluster.getNetwork().blockPaths((source, _) -> source.equals(worker), ofMillis(500));
    waitForAttempt(2);
    runForSeconds(5);

    assertThat(driver.getStatus().needlessRollbackCount()).isZero();
  }

  private void startServing(int workerCount, int workersPerMachine) {
    createCluster(
        new ClusterSpec(workerCount, workersPerMachine, 4, JobShape.ALL_FEATURES, Map.of()));
    driver.waitUntilServing(1);
    runForSeconds(2);
  }

  private Duration waitForAttempt(long attempt) {
    return driver.waitUntil(() -> "attempt " + attempt, () -> getAttempt() >= attempt);
  }

  private void isolateLeader(Predicate<String> peers) {
    cluster.getNetwork().isolateHost(cluster.getLeader().getProcess().getHost(), peers, PERMANENT);
  }
}
