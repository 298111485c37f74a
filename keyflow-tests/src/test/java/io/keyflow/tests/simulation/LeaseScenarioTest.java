package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Quorum leases. The cluster's own checkers assert L3 and P4. */
class LeaseScenarioTest extends SimulationScenario {
  @Test
  void grantsTheNextAttemptWhenTheLeaseOfALostMachineEnds() {
    startCluster(4);
    long grantCount = cluster.getEventCount("lease_acquired");
    long faultNanos = events.getNowNanos();
    long[] lastGrantNanos = new long[1];
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("lease_acquired")) {
            lastGrantNanos[0] = events.getNowNanos();
          }
        });

    getWorker(1).getProcess().loseMachine();
    driver.waitUntilServing(2);

    assertThat(cluster.getEventCount("lease_acquired")).isEqualTo(grantCount + 3);
    assertThat(Duration.ofNanos(lastGrantNanos[0] - faultNanos)).isLessThan(Duration.ofMillis(390));
  }

  @Test
  void servesWithoutALeaderWhileTheWorkersReachAMajority() {
    startCluster(3);

    cluster
        .getNetwork()
        .blockPaths(
            (source, destination) -> isCoordinator(source) && isCoordinator(destination),
            PERMANENT);
    runForSeconds(20);

    assertThat(cluster.isServing()).isTrue();
    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
  }

  @Test
  void keepsTheLeaseOfAWorkerThatDoesNotHearTheLeader() {
    startCluster(3);
    String leader = cluster.getLeader().getProcess().getHost();

    cluster
        .getNetwork()
        .blockPaths(
            (source, destination) -> source.equals(leader) && destination.equals("worker-1"),
            PERMANENT);
    waitForSnapshot();

    assertThat(cluster.isServing()).isTrue();
    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
    assertNoRollback();
  }

  @Test
  void evictsAWorkerThatReachesOnlyTheLeader() {
    startCluster(3);

    cluster.getNetwork().isolateHost("worker-1", getFollowerHosts()::contains, PERMANENT);
    driver.waitUntilServing(2);

    assertThat(cluster.getAssignmentCause()).contains("worker-1 gets no lease");
    assertThat(cluster.getMembers()).containsExactly(getWorker(0), getWorker(2));
  }

  @Test
  void evictsAMachineThatReachesOnlyTheLeaderInOneAttempt() {
    startCluster(9, 3, Map.of());

    for (int index = 0; index < 3; index++) {
      cluster
          .getNetwork()
          .isolateHost(getWorker(index).getName(), getFollowerHosts()::contains, PERMANENT);
    }

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(5));
    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).isEqualTo(cluster.getWorkers().subList(3, 9));
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @CsvSource({"3, 6", "8, 1"})
  void evictsAllWorkersThatReachOnlyTheLeaderInOneAttempt(
      int isolatedCount, int expectedMemberCount) {
    startCluster(9);

    for (int index = 0; index < isolatedCount; index++) {
      cluster
          .getNetwork()
          .isolateHost(getWorker(index).getName(), getFollowerHosts()::contains, PERMANENT);
    }

    assertThat(driver.waitUntil(() -> "the eviction", () -> getAttempt() == 2))
        .isLessThan(Duration.ofSeconds(3));
    assertThat(cluster.getMembers())
        .hasSize(expectedMemberCount)
        .containsAll(cluster.getWorkers().subList(isolatedCount, 9));
    driver.verifyFinalState();
  }

  @Test
  void servesWithinFiveSecondsIfMostWorkersReachOnlyTheLeader() {
    startCluster(9);

    for (int index = 0; index < 8; index++) {
      cluster
          .getNetwork()
          .isolateHost(getWorker(index).getName(), getFollowerHosts()::contains, PERMANENT);
    }

    assertThat(driver.waitUntilServing(2))
        .as("time until all keys are served")
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void evictsMachinesThatReachOnlyTheLeaderInTurnWhileTheStoreIsDown() {
    startCluster(5);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    runForSeconds(15);

    for (int index = 0; index < 3; index++) {
      cluster
          .getNetwork()
          .isolateHost(getWorker(index).getName(), getFollowerHosts()::contains, PERMANENT);
    }

    assertThat(
            driver.waitUntil(
                () -> "two members that serve",
                () -> cluster.getMembers().size() == 2 && cluster.isServing()))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void keepsTheWorkersOfAMachineThatHaveALease() {
    startCluster(9, 3, Map.of());

    cluster.getNetwork().isolateHost("worker-1", getFollowerHosts()::contains, PERMANENT);
    driver.waitUntilServing(2);

    assertThat(cluster.getMembers()).hasSize(8).doesNotContain(getWorker(1));
  }

  /** L6. */
  @Test
  void evictsNobodyAndNamesTheCauseIfNoWorkerReachesAMajority() {
    startCluster(3);

    for (String follower : getFollowerHosts()) {
      cluster
          .getNetwork()
          .isolateHost(follower, host -> host.startsWith("worker"), Duration.ofSeconds(10));
    }
    runForSeconds(5);

    assertThat(driver.getStatus().waitReasons())
        .filteredOn(reason -> reason.code() == WaitReason.Code.UNHEALTHY_COORDINATOR)
        .anyMatch(reason -> reason.message().startsWith("No worker has held a lease"));
    driver.waitUntilServing(1);
    assertNoRollback();
  }

  /** L6. */
  @Test
  void renewsAfterAPauseAndLengthensTheLeaseOnlyWhilePausesRecur() {
    startCluster(3);

    for (int pauseIndex = 0; pauseIndex < 5; pauseIndex++) {
      pauseFirstWorker();
    }
    assertThat(cluster.getEventCount("lease_lapsed")).isEqualTo(3);

    runForSeconds(15);
    pauseFirstWorker();
    assertThat(cluster.getEventCount("lease_lapsed")).isEqualTo(4);
    assertNoRollback();
  }

  /** L3. */
  @Test
  void coordinatorsThatRestartWithAShorterLeaseWaitForTheLongerOne() {
    startCluster(3, 1, LONG_LEASE);
    cluster.getNetwork().isolateHost("worker-0", _ -> true, PERMANENT);
    driver.waitUntil(() -> "the eviction", () -> getAttempt() == 2);

    for (String follower : getFollowerHosts()) {
      restartCoordinator(follower, Map.of("lease.timeout", "200ms"));
    }
    runForSeconds(1);

    assertThat(getWorker(0).isServing()).isTrue();
    driver.waitUntilServing(2);
    assertThat(getWorker(0).isServing()).isFalse();
  }

  /** C6 and L3. */
  @Test
  void staleCoordinatorAndOneWithAnOldDiskGiveADeposedWorkerNoLease() {
    startCluster(3);
    List<String> followers = getFollowerHosts();
    Set<String> staleSide = new HashSet<>(Set.of("worker-0", followers.getFirst()));
    cluster
        .getNetwork()
        .blockPaths(
            (source, destination) -> staleSide.contains(source) != staleSide.contains(destination),
            PERMANENT);
    driver.waitUntilServing(2);

    // Each start draws the age of the disk, and most of the log is of the first attempt.
    staleSide.add(followers.getLast());
    for (int restartIndex = 0; restartIndex < 10; restartIndex++) {
      restartCoordinator(followers.getLast(), Map.of());
      runForSeconds(3);
      assertThat(getWorker(0).isServing()).isFalse();
    }
  }

  @Test
  void resumesWithoutARollbackAfterAllCoordinatorsHaveRestarted() {
    startCluster(3);

    new FaultInjector(cluster).injectFault(FaultKind.RESTART_COORDINATORS, Duration.ZERO);
    runForSeconds(5);

    assertThat(cluster.getWorkers()).allMatch(SimulatedWorker::isServing);
    assertNoRollback();
  }

  private void pauseFirstWorker() {
    getWorker(0).getProcess().pauseFor(Duration.ofMillis(450));
    runForSeconds(3);
    assertThat(cluster.isServing()).isTrue();
  }

  private void restartCoordinator(String host, Map<String, String> settings) {
    cluster.getCoordinators().stream()
        .map(SimulatedCoordinator::getProcess)
        .filter(process -> process.getHost().equals(host))
        .forEach(process -> process.killProcess());
    cluster.startCoordinator(host, settings);
  }

  private List<String> getFollowerHosts() {
    return cluster.getFollowers().stream()
        .map(follower -> follower.getProcess().getHost())
        .toList();
  }

  private static boolean isCoordinator(String host) {
    return host.startsWith("coordinator");
  }
}
