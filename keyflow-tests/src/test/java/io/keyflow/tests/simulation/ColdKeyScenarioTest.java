package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SegmentChecker;
import io.keyflow.tests.simulation.fault.DiskFaultKind;
import io.keyflow.tests.simulation.fault.DiskFaults;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose workers offload every key that they can (K10 to K13). */
class ColdKeyScenarioTest extends SimulationScenario {
  private SegmentChecker segments;

  @Test
  void loadsKeysForEventsAndTimersAndBoundsTheGarbage() {
    startColdCluster(3);
    runForSeconds(5);

    assertThat(segments.sumMeter("cold.loaded.keys")).isGreaterThan(500);
    assertThat(segments.sumMeter("cold.compacted.bytes")).isPositive();
    driver.verifyFinalState();
    segments.waitUntilGarbageIsBounded(2);
    assertThat(driver.getStatus().workers())
        .allSatisfy(worker -> assertThat(worker.coldKeyCount()).isPositive());
    assertNoRollback();
  }

  @Test
  void storesFewColdKeysOfManyKeyGroupsInFewObjects() {
    startColdCluster(1);

    assertThat(segments.countReferencedObjects()).as("objects for the cold keys").isLessThan(16);
  }

  @Test
  void writesNoSegmentForAJobThatFits() {
    startCluster(3, 1, Map.of("worker.state-memory", "1MiB"));

    assertThat(new SegmentChecker(cluster).listStoredSegments()).isEmpty();
  }

  @Test
  void answersQueriesWithoutMakingKeysHot() {
    startColdCluster(2);
    driver.verifyFinalState();
    runForSeconds(3);
    long loadedCount = segments.sumMeter("cold.loaded.keys");

    assertThat(countAnswers()).isEqualTo(cluster.getProducer().getKeys().size());
    runForSeconds(2);
    assertThat(segments.sumMeter("cold.loaded.keys")).isEqualTo(loadedCount);
  }

  /** M8: the backups have the stubs, and their disks the segments. */
  @Test
  void recoversFromAMachineLossWhileTheStoreIsDown() {
    startColdCluster(3);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(8));
    events.runFor(Duration.ofMillis(500));

    new FaultInjector(cluster).loseMachine(0, PERMANENT);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(1));
    assertThat(countAnswers()).isEqualTo(cluster.getProducer().getKeys().size());
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"CORRUPT_FILES", "LOSE_ALL_FILES", "NO_SPACE", "SLOWDOWN", "STALL", "ERRORS"})
  void keepsAnsweringWithoutARollbackWhileADiskFails(DiskFaultKind kind) {
    startColdCluster(2);

    new DiskFaults(cluster).injectFault(kind, getWorker(0), Duration.ofSeconds(4));
    runForSeconds(1);

    assertThat(countAnswers()).isEqualTo(cluster.getProducer().getKeys().size());
    driver.verifyFinalState();
    assertNoRollback();
  }

  /** K11: a task that waits for a record still executes its commands. */
  @Test
  void reportsAnUnreadableKeyAndRollsBackWhileItWaits() {
    startColdCluster(3);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(10));
    new DiskFaults(cluster).injectFault(DiskFaultKind.STALL, getWorker(0), Duration.ofSeconds(10));
    driver.waitUntil(
        () -> "a wait reason that names the segment",
        () ->
            driver.getStatus().waitReasons().stream()
                .anyMatch(
                    reason ->
                        reason.code() == WaitReason.Code.STORE_UNAVAILABLE
                            && reason.message().contains("for a key in segment")));
    long restoredCount = cluster.getEventCount("attempt_restored");

    getWorker(1).getProcess().killProcess();

    assertThat(
            driver.waitUntil(
                () -> "both survivors to roll back",
                () -> cluster.getEventCount("attempt_restored") >= restoredCount + 2))
        .isLessThan(Duration.ofSeconds(1));
    driver.verifyFinalState();
  }

  /** K13: the segment that is being written is never referred to, and is deleted. */
  @Test
  void losesAWorkerAndThenItsSuccessorWhileTheyWriteSegments() {
    startColdCluster(4);
    cluster.getStore().setUploadDuration(".segment", Duration.ofMillis(200));
    runForSeconds(1);
    var successor = cluster.getBackups(getWorker(0)).getFirst();

    new FaultInjector(cluster).loseMachine(0, PERMANENT);
    driver.waitUntilServing(2);
    new FaultInjector(cluster).loseMachine(successor.getMachineIndex(), PERMANENT);

    driver.verifyFinalState();
    segments.waitUntilGarbageIsBounded(2);
  }

  @Test
  void handsColdKeysOverToANewWorker() {
    startColdCluster(2);

    cluster.startWorker(2);
    driver.waitUntilServing(2);

    driver.verifyFinalState();
    segments.waitUntilGarbageIsBounded(2);
    assertThat(cluster.getDisk(2).getFileNames()).anyMatch(name -> name.startsWith("segments/"));
    assertNoRollback();
  }

  /** M7: the previous owner's disk answers until the new owner's can. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void switchesOwnershipOnlyAfterTheNewOwnerHasItsSegments(boolean hasBackups) {
    startColdCluster(2, Map.of("checkpoint.backups", Boolean.toString(hasBackups)));
    driver.verifyFinalState();

    cluster.getDisk(2).stallFor(Duration.ofSeconds(12));
    cluster.startWorker(2);
    driver.waitUntilServing(2);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(5));
    events.runFor(Duration.ofMillis(100)); // The new owner has its release by then.

    assertThat(countAnswers()).isEqualTo(cluster.getProducer().getKeys().size());
    assertNoRollback();
  }

  /** M7, M8: an idle job saves no checkpoint that would make a holder apply its seeds. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsProtectionOnlyAfterTheNewBackupsHaveTheirSegments(boolean isIdle) {
    startColdCluster(3);
    if (isIdle) {
      driver.verifyFinalState();
    }
    cluster.getDisk(2).stallFor(Duration.ofSeconds(10));
    new FaultInjector(cluster).loseMachine(0, PERMANENT);
    driver.waitUntilServing(2);
    runForSeconds(5);
    assertThat(driver.getStatus().unprotectedKeyGroupCount()).isPositive();

    driver.waitUntil(() -> "no gap", () -> driver.getStatus().redundancyGaps().isEmpty());
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(8));
    runForSeconds(1);
    new FaultInjector(cluster).loseMachine(1, PERMANENT);
    driver.waitUntilServing(3);

    assertThat(countAnswers()).isEqualTo(cluster.getProducer().getKeys().size());
  }

  /** After a loss and a join, the backups are not where a first placement would put them. */
  @Test
  @ExpectedFailure(bug = "backups-move-in-restart", message = "downloads after the restart")
  void placesBackupsOnTheDisksThatHaveTheirSegmentsAfterARestart() {
    int workerCount = 4;
    startColdCluster(workerCount);
    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);
    cluster.startWorker(0);
    driver.waitUntilServing(3);
    driver.verifyFinalState();
    segments.waitUntilGarbageIsBounded(2);
    long assignmentCount = getAssignmentCount();

    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    for (int index = 0; index < workerCount; index++) {
      cluster.startWorker(index);
    }
    driver.waitUntilServing(assignmentCount + 1);
    driver.waitUntil(() -> "no gap", () -> driver.getStatus().redundancyGaps().isEmpty());
    runForSeconds(2);

    assertThat(segments.sumMeter("segment.downloaded")).as("downloads after the restart").isZero();
  }

  @Test
  @ExpectedFailure(bug = "216", message = "the replicated checkpoint")
  void takesCheckpointsWhileAColdKeyIsUnreadable() {
    startColdCluster(3);
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(20));
    new DiskFaults(cluster).injectFault(DiskFaultKind.STALL, getWorker(0), Duration.ofSeconds(20));
    runForSeconds(3);
    long checkpointId = cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId();

    runForSeconds(5);

    assertThat(cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId())
        .as("the replicated checkpoint")
        .isGreaterThan(checkpointId);
  }

  @Test
  @ExpectedFailure(bug = "232", message = "NoSuchFileException: segments/")
  void noticesThatTheStoreHasLostItsSegments() throws IOException {
    startColdCluster(2);
    driver.verifyFinalState();
    segments.waitUntilGarbageIsBounded(2);
    runForSeconds(10);
    var store = cluster.getStore().createFaultFreeView();
    for (String name : List.copyOf(cluster.getStore().getObjectNames())) {
      if (name.endsWith(".segment")) {
        store.deleteObject(name);
      }
    }

    runForSeconds(60);

    assertThat(segments.listStoredSegments().size() + driver.getStatus().waitReasons().size())
        .as("a repair or a wait reason")
        .isPositive();
  }

  @Test
  void movesKeyGroupsToAWorkerWhoseDiskIsFull() {
    startColdCluster(2);

    cluster.getDisk(2).getNoSpace().activateFor(PERMANENT);
    cluster.startWorker(2);
    driver.waitUntilServing(2);

    driver.waitUntil(() -> "no gap", () -> driver.getStatus().redundancyGaps().isEmpty());
    driver.verifyFinalState();
  }

  @Test
  void limitsTheHotStateOfALargeWorkerToWhatASmallOneCanBackUp() {
    startCluster(1, 1, Map.of("worker.state-capacity", "1000MiB"));

    cluster.getWorkerSettings(1).put("worker.state-capacity", "10MiB");
    cluster.startWorker(1);
    driver.waitUntilServing(2);
    runForSeconds(4);

    assertThat(new SegmentChecker(cluster).sumMeter("state.limit.bytes"))
        .isBetween(6L << 20, 7L << 20);
  }

  private void startColdCluster(int workerCount) {
    startColdCluster(workerCount, Map.of());
  }

  private void startColdCluster(int workerCount, Map<String, String> otherSettings) {
    var settings = new HashMap<>(ClusterSpec.COLD_KEYS);
    settings.putAll(otherSettings);
    settings.put("checkpoint.interval", "2s");
    startCluster(workerCount, 1, settings);
    segments = new SegmentChecker(cluster);
    runForSeconds(1);
    segments.waitUntilMostKeysAreCold();
  }

  /** Queries each key once, and returns the number of answers within a second. */
  private int countAnswers() {
    var answerCount = new AtomicInteger();
    for (String key : cluster.getProducer().getKeys()) {
      for (var worker : cluster.getMembers()) {
        worker.queryDirectly(CountingJob.KEY_STAGE, key, false, answerCount::incrementAndGet);
      }
    }
    runForSeconds(1);
    return answerCount.get();
  }
}
