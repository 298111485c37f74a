package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The wait for paused workers ends within the limit on refused keys, unless many pause (S3, L6).
 */
@Tag("long")
class PausedWorkerScenarioTest extends SimulationScenario {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void replacesAPausedOwnerAndBackup(int workerCount) {
    startCluster(workerCount);

    pauseOwnerAndBackup();

    assertThat(driver.waitUntilServing(2)).isLessThan(LIMIT);
    driver.verifyFinalState();
  }

  @Test
  void replacesAPausedWorkerOfAStarvedMachine() {
    startCluster(6, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, Duration.ofSeconds(4));
    runForSeconds(4);

    getWorker(2).getProcess().pauseFor(PERMANENT);

    assertThat(driver.waitUntilServing(2)).isBetween(Duration.ofSeconds(3), LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doesNotReportRunningWhileAWorkerOfAStarvedMachineAnswersNothing(boolean isPaused) {
    startCluster(6, 2, Map.of());
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    runForSeconds(8);

    if (isPaused) {
      getWorker(2).getProcess().pauseFor(PERMANENT);
    } else {
      cluster
          .getFollowers()
          .forEach(
              follower ->
                  cluster
                      .getNetwork()
                      .isolateHost(
                          follower.getProcess().getHost(),
                          getWorker(2).getName()::equals,
                          PERMANENT));
    }
    runForSeconds(2);

    assertNoRollback();
    assertThat(driver.getStatus().state()).isNotEqualTo(ClusterStatus.State.RUNNING);
  }

  @Test
  void drainsAMachineWithLongStallsWithoutLosingABackup() {
    startCluster(9, 3, Map.of("shuffle.exchange", "gateway"));
    new FaultInjector(cluster).degradeMachine(1, PERMANENT);
    var stallCount = new AtomicInteger();
    events.scheduleRepeatedly(
        () -> Duration.ofMillis(5100),
        () ->
            getWorker(3 + stallCount.getAndIncrement() % 3)
                .getProcess()
                .pauseFor(Duration.ofMillis(3900)));
    List<Integer> unprotectedCounts = new ArrayList<>();
    pollStatus(
        Duration.ofMillis(100), status -> unprotectedCounts.add(status.unprotectedKeyGroupCount()));

    driver.waitUntil(() -> "the drain", () -> cluster.getEventCount("worker_quarantined") > 0);

    assertNoRollback();
    assertThat(cluster.getEventCount("handoff_cancelled")).isZero();
    assertThat(cluster.getEventCount("backup_interrupted")).isZero();
    assertThat(unprotectedCounts).containsOnly(0);
  }

  @Test
  void promotesABackupThatPausesForUnderASecondWhileItsOwnerIsLost() {
    startCluster(6);
    SimulatedWorker owner = cluster.getMembers().getFirst();

    cluster.getBackups(owner).getFirst().getProcess().pauseFor(Duration.ofMillis(950));
    events.runFor(Duration.ofMillis(300));
    owner.getProcess().loseMachine();

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.REPLICATED);
    assertThat(cluster.getMembers()).hasSize(5);
  }

  @Test
  void promotesABackupWhoseMachineFreezesBrieflyWhileItsOwnerIsLost() {
    startCluster(6);
    SimulatedWorker owner = cluster.getMembers().getFirst();
    int backupMachineIndex = cluster.getBackups(owner).getFirst().getMachineIndex();

    owner.getProcess().loseMachine();
    events.runFor(Duration.ofMillis(140));
    new FaultInjector(cluster).freezeMachine(backupMachineIndex, Duration.ofMillis(240));

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.REPLICATED);
  }

  @Test
  void namesThePausedWorkersForWhichItWaits() {
    startCluster(6);

    pauseOwnerAndBackup();
    runForSeconds(2);

    assertThat(driver.getStatus().waitReasons())
        .extracting(WaitReason::code)
        .contains(WaitReason.Code.UNHEALTHY_WORKER);
  }

  @Test
  void waitsForPausedCopiesWhileTheStoreCannotReplaceThem() {
    startCluster(6);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    runForSeconds(15);

    pauseOwnerAndBackup();
    runForSeconds(8);

    assertNoRollback();
  }

  @Test
  void waitsForPausedCopiesWhileTheSourceIsUnavailable() {
    startCluster(6);
    runForSeconds(6);
    cluster.getSource().getOutage().activateFor(PERMANENT);

    SimulatedWorker owner = cluster.getMembers().getFirst();
    cluster.getBackups(owner).getFirst().getProcess().pauseFor(LIMIT);
    owner.getProcess().pauseFor(LIMIT);
    events.runFor(LIMIT.minusMillis(100));
    assertNoRollback();

    // The first worker to resume permits a promotion, which needs no input.
    runForSeconds(3);
    assertThat(cluster.isServing()).isTrue();
  }

  /** The first member reads the first split. */
  @Test
  void waitsForPausedCopiesThatIncludeTheReaderOfAnOfflinePartition() {
    startCluster(6);
    runForSeconds(6);
    cluster.getSource().getFirstSplitOutage().activateFor(PERMANENT);

    pauseOwnerAndBackup();
    events.runFor(LIMIT);

    assertThat(getAttempt()).as("the attempt during the pause").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsForPausedCopiesThatIncludeTheReaderOfADeletedSplit(boolean hasLog) {
    startCluster(6, 1, configureLog(hasLog, Map.of()));
    runForSeconds(6);
    waitUntilAheadOfDurableCheckpoint();
    cluster.getSource().hideFirstSplit();

    pauseOwnerAndBackup();
    events.runFor(LIMIT);

    assertThat(getAttempt()).as("the attempt during the pause").isOne();
  }

  @Test
  void waitsForPausedCopiesIfAnOfflinePartitionWasReportedBeforeThePause() {
    startCluster(6);
    cluster.getSource().getFirstSplitOutage().activateFor(PERMANENT);
    runForSeconds(6);

    pauseOwnerAndBackup();
    events.runFor(LIMIT);

    assertNoRollback();
  }

  @Test
  void waitsForPausedCopiesWhileTheSourceHangs() {
    startCluster(6);
    runForSeconds(6);
    var attempt = new AtomicLong();
    // A hanging call also suspends the test's own calls.
    events.schedule(Duration.ofSeconds(8), () -> attempt.set(getAttempt()));
    cluster.getSource().getDiscoveryStall().activateFor(Duration.ofSeconds(9));
    pauseOwnerAndBackup();
    runForSeconds(9);
    assertThat(attempt).hasValue(1);
  }

  /** The delays cover the interval at which the leader renews its claim to the store. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500})
  void waitsForPausedCopiesIfTheStoreFailsAtTheSameTime(int delayMillis) {
    startCluster(6);
    events.runFor(Duration.ofMillis(delayMillis));
    cluster.getStore().getOutage().activateFor(PERMANENT);
    pauseOwnerAndBackup();
    runForSeconds(8);
    assertNoRollback();
  }

  @Test
  void waitsForTheLastWorkersAfterAPauseOfAll() {
    startCluster(6);

    for (int index = 0; index < 6; index++) {
      getWorker(index).getProcess().pauseFor(Duration.ofMillis(5000 + 100L * index));
    }
    runForSeconds(10);

    assertNoRollback();
  }

  @Test
  void waitsForAPausedPairOnceMostWorkersHaveBeenEvicted() {
    evictTwoPausedPairs();
    pauseOwnerAndBackup();
    driver.waitUntilServing(4);
    runForSeconds(5);

    pauseOwnerAndBackup();
    runForSeconds(8);

    assertThat(getAttempt()).isEqualTo(4);
  }

  @Test
  void replacesAThirdPausedPairInAShrinkingCluster() {
    evictTwoPausedPairs();

    pauseOwnerAndBackup();

    assertThat(driver.waitUntilServing(4)).as("the third recovery").isLessThan(LIMIT);
  }

  private void evictTwoPausedPairs() {
    startCluster(10);
    for (int assignmentCount = 2; assignmentCount <= 3; assignmentCount++) {
      pauseOwnerAndBackup();
      assertThat(driver.waitUntilServing(assignmentCount)).isLessThan(LIMIT);
      runForSeconds(5);
    }
  }

  @Test
  void doesNotCountEarlyEvictionsWhoseWorkersHaveReturned() {
    startCluster(4);
    long startNanos = events.getNowNanos();
    for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
      driver.waitUntil(
          () -> "four workers with backups",
          () ->
              cluster.getMembers().size() == 4
                  && !cluster.getMetadata().hasHandoff()
                  && cluster.getReplicationChecker().isProtected());
      SimulatedWorker owner = cluster.getMembers().getFirst();
      cluster.getBackups(owner).getFirst().getProcess().pauseFor(Duration.ofSeconds(7));
      owner.getProcess().pauseFor(Duration.ofSeconds(7));

      assertThat(driver.waitUntilServing(getAssignmentCount() + 1)).isLessThan(LIMIT);
    }
    assertThat(Duration.ofNanos(events.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMinutes(1));
  }

  private void pauseOwnerAndBackup() {
    SimulatedWorker owner = cluster.getMembers().getFirst();
    cluster.getBackups(owner).getFirst().getProcess().pauseFor(PERMANENT);
    owner.getProcess().pauseFor(PERMANENT);
  }
}
