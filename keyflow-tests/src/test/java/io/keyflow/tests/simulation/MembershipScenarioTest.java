package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.MemberChange.Phase;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedAvailabilityProbe;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedMemberOperator;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five coordinators, and changes of the members (C6, C10, L8). The checkers assert L3 and P4. */
class MembershipScenarioTest extends SimulationScenario {
  private static final Map<String, String> FIVE_COORDINATORS =
      Map.of("cluster.coordinators", ClusterSpec.FIVE_COORDINATORS);

  enum Victim {
    LEADER,
    FOLLOWER,
    CHANGING_MEMBER
  }

  enum Fault {
    RESTART_WITH_OLD_DISK,
    PAUSE,
    ISOLATE,
    ISOLATE_WITH_WORKER
  }

  private SimulatedMemberOperator operator;

  @Test
  void goesFromThreeCoordinatorsToFiveToOneAndBackWithoutAnInterruption() {
    startProbedCluster(Map.of());

    operator.addCoordinator();
    operator.addCoordinator();
    assertThat(driver.getStatus().coordinators()).hasSize(5);
    while (cluster.getCoordinators().size() > 1) {
      removeAndStop(getLeaderHost());
    }
    operator.addCoordinator();
    operator.addCoordinator();

    runForSeconds(2);
    assertThat(driver.getStatus().coordinators())
        .extracting(CoordinatorStatus::state)
        .containsExactlyInAnyOrder(
            CoordinatorStatus.State.LEADER,
            CoordinatorStatus.State.FOLLOWER,
            CoordinatorStatus.State.FOLLOWER);
    assertNoInterruption();
  }

  @Test
  void recoversFromALostMachineOnceEveryOriginalCoordinatorIsGone() {
    startProbedCluster(Map.of());
    replaceAllCoordinators();
    assertNoInterruptionSoFar();

    getWorker(1).getProcess().loseMachine();

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
    driver.verifyFinalState();
  }

  @Test
  void workersWithOutdatedSeedsFindTheCoordinatorsInTheStore() {
    startProbedCluster(Map.of());
    replaceAllCoordinators();
    runForSeconds(6);

    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    for (int index = 4; index < 8; index++) {
      cluster.startWorker(index);
    }

    // The client knows none of these workers, and none of its seeds runs.
    driver.verifyFinalState();
    assertThat(cluster.getMembers()).hasSameElementsAs(cluster.getWorkers().subList(4, 8));
  }

  @Test
  void workerThatHasMissedEveryChangeRejoins() {
    startProbedCluster(Map.of());
    cluster.getNetwork().isolateHost("worker-1", _ -> true, Duration.ofSeconds(60));
    driver.waitUntilServing(2);

    replaceAllCoordinators();

    driver.waitUntil(() -> "worker-1 to rejoin", () -> cluster.getMembers().size() == 4);
    driver.verifyFinalState();
  }

  @Test
  void oneOfFiveRestartsWithAnOldDiskWhileAnotherIsLost() {
    startProbedCluster(FIVE_COORDINATORS);
    cluster.getLeader().getProcess().loseMachine();

    for (SimulatedCoordinator coordinator : cluster.getFollowers()) {
      restartCoordinator(coordinator.getProcess());
      runForSeconds(3);
    }

    assertNoInterruption();
  }

  @Test
  void evictsAWorkerThatReachesTwoOfFiveCoordinators() {
    startProbedCluster(FIVE_COORDINATORS);

    cluster
        .getNetwork()
        .isolateHost("worker-1", listFollowerHosts().subList(0, 3)::contains, PERMANENT);
    driver.waitUntilServing(2);

    assertThat(cluster.getAssignmentCause()).contains("worker-1 gets no lease");
    driver.verifyFinalState();
  }

  @Test
  void newMemberGetsNoVoteWhileAWorkerDoesNotReachIt() {
    startProbedCluster(Map.of());
    String host = cluster.startNewCoordinator();
    cluster.getNetwork().isolateHost("worker-1", host::equals, Duration.ofSeconds(10));

    waitForResult(operator.requestAddition(host));
    runForSeconds(5);

    assertThat(getConfiguration().getId()).isZero();
    assertThat(waitForReason(WaitReason.Code.COORDINATOR_CHANGE).message())
        .contains("1 of 4 workers do not reach it");
    operator.waitUntilChangeEnds();
    assertNoInterruption();
  }

  @Test
  void singleCoordinatorKeepsItsLeasesWhileTheSecondWaitsForTheLongestLease() {
    startProbedCluster(Map.of("cluster.coordinators", "coordinator-0:7000", "lease.timeout", "2s"));
    restartCoordinator(cluster.getLeader().getProcess(), Map.of("lease.timeout", "350ms"));
    runForSeconds(10);
    long lapseCount = cluster.getEventCount("lease_lapsed");

    operator.addCoordinator();

    assertThat(cluster.getEventCount("lease_lapsed")).isEqualTo(lapseCount);
    driver.verifyFinalState();
  }

  @Test
  void refusesARemovalThatWouldEndAWorkersLease() {
    startProbedCluster(Map.of());
    List<String> followers = listFollowerHosts();
    cluster.getNetwork().isolateHost("worker-1", followers.getFirst()::equals, PERMANENT);
    runForSeconds(3);

    assertThatThrownBy(() -> waitForResult(operator.requestRemoval(followers.getLast())))
        .hasMessageContaining("1 of 4 workers would reach no majority");

    operator.removeCoordinator(followers.getFirst());
    assertNoInterruption();
  }

  /** Otherwise three of five would grant for a new attempt, and two of three for the old one. */
  @Test
  void changeDoesNotEndWhileAMajorityStillGrantsForThePreviousVoters() {
    startProbedCluster(Map.of());
    List<String> followers = listFollowerHosts();
    String host = cluster.startNewCoordinator();
    waitForResult(operator.requestAddition(host));
    followers.forEach(follower -> cluster.getConsensus().delayApplying(follower, PERMANENT));

    runForSeconds(10);

    assertThat(getConfiguration().getChange().getPhase()).isEqualTo(Phase.PHASE_PROMOTED);
    assertThatThrownBy(() -> waitForResult(operator.requestAddition(cluster.startNewCoordinator())))
        .hasMessageContaining("only one member changes at a time");
    assertNoInterruption();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedMembersGiveAnEvictedWorkerNoLease(boolean areRestarted) {
    startProbedCluster(Map.of());
    List<String> removed = listFollowerHosts();
    operator.addCoordinator();
    operator.addCoordinator();
    removed.forEach(operator::removeCoordinator);
    if (areRestarted) {
      removed.forEach(host -> restartCoordinator(cluster.getCoordinator(host).getProcess()));
    }

    // Two of the original three are on the worker's side.
    isolateNodes(Set.of("worker-1", removed.getFirst(), removed.getLast()), PERMANENT);
    driver.waitUntilServing(2);
    runForSeconds(10);

    assertThat(getWorker(1).isServing()).isFalse();
    driver.verifyFinalState();
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listFaultsDuringChanges")
  void replacementEndsDespiteAFault(int initialCount, Phase phase, Victim victim, Fault fault) {
    startProbedCluster(initialCount == 5 ? FIVE_COORDINATORS : Map.of());
    String replaced = listFollowerHosts().getLast();
    var injected = new CompletableFuture<Void>();
    cluster
        .getConsensus()
        .getCommittedState()
        .addListener(
            metadata -> {
              if (metadata.getCoordinators().getChange().getPhase() == phase
                  && injected.complete(null)) {
                events.schedule(events.drawMillis(0, 20), () -> injectFault(victim, fault));
              }
            });

    if (initialCount == 5) {
      operator.removeCoordinator(replaced);
      operator.addCoordinator();
    } else {
      operator.addCoordinator();
      operator.removeCoordinator(replaced);
    }
    runForSeconds(5);

    assertThat(injected).isDone();
    assertThat(getConfiguration().getId()).isEqualTo(2);
    if (fault == Fault.ISOLATE_WITH_WORKER) {
      driver.verifyFinalState();
    } else {
      assertNoInterruption();
    }
  }

  static Stream<Arguments> listFaultsDuringChanges() {
    Stream.Builder<Arguments> cases = Stream.builder();
    for (int initialCount : List.of(3, 5)) {
      for (Phase phase :
          List.of(
              Phase.PHASE_ADDING,
              Phase.PHASE_PROMOTED,
              Phase.PHASE_DEMOTED,
              Phase.PHASE_REMOVING)) {
        for (Victim victim : Victim.values()) {
          for (Fault fault : Fault.values()) {
            cases.add(Arguments.of(initialCount, phase, victim, fault));
          }
        }
      }
    }
    return cases.build();
  }

  private void injectFault(Victim victim, Fault fault) {
    String host =
        switch (victim) {
          case LEADER -> getLeaderHost();
          case FOLLOWER -> listFollowerHosts().getFirst();
          case CHANGING_MEMBER -> getConfiguration().getChange().getMemberName();
        };
    SimulatedProcess process = cluster.getCoordinator(host).getProcess();
    Duration duration = Duration.ofSeconds(3);
    switch (fault) {
      case RESTART_WITH_OLD_DISK -> {
        process.killProcess();
        events.schedule(duration, () -> cluster.startCoordinator(host));
      }
      case PAUSE -> process.pauseFor(duration);
      case ISOLATE -> isolateNodes(Set.of(host), duration);
      case ISOLATE_WITH_WORKER -> isolateNodes(Set.of(host, "worker-1"), duration);
    }
  }

  private void startProbedCluster(Map<String, String> settings) {
    startCluster(4, 1, settings);
    operator = new SimulatedMemberOperator(cluster);
    var _ = new SimulatedAvailabilityProbe(cluster, cluster.getProducer().getKeys());
    runForSeconds(6);
    var _ = cluster.getClient().takeMaxLatency();
  }

  private void replaceAllCoordinators() {
    for (SimulatedCoordinator original : cluster.getCoordinators()) {
      operator.addCoordinator();
      removeAndStop(original.getProcess().getHost());
    }
  }

  private void removeAndStop(String host) {
    operator.removeCoordinator(host);
    cluster.getCoordinator(host).getProcess().loseMachine();
  }

  private void restartCoordinator(SimulatedProcess process) {
    restartCoordinator(process, Map.of());
  }

  private void restartCoordinator(SimulatedProcess process, Map<String, String> settings) {
    process.killProcess();
    cluster.startCoordinator(process.getHost(), settings);
  }

  private void isolateNodes(Set<String> hosts, Duration duration) {
    new FaultInjector(cluster).isolateNodes(hosts, duration);
  }

  private void waitForResult(CompletableFuture<?> command) {
    driver.waitUntil(() -> "a command to finish", command::isDone);
    command.join();
  }

  private void assertNoInterruptionSoFar() {
    assertNoRollback();
    assertThat(cluster.getEventCount("lease_lapsed")).as("lapsed leases").isZero();
    assertThat(cluster.getClient().takeMaxLatency()).isLessThan(Duration.ofSeconds(1));
  }

  private void assertNoInterruption() {
    driver.verifyFinalState();
    assertNoInterruptionSoFar();
  }

  private CoordinatorConfiguration getConfiguration() {
    return cluster.getMetadata().getCoordinators();
  }

  private String getLeaderHost() {
    return cluster.getLeader().getProcess().getHost();
  }

  private List<String> listFollowerHosts() {
    return cluster.getFollowers().stream()
        .map(follower -> follower.getProcess().getHost())
        .toList();
  }
}
