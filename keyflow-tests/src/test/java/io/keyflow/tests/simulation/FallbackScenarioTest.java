package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.check.ReplicationCase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a recovery from the durable checkpoint waits for the input that it has lost (R2). */
class FallbackScenarioTest extends SimulationScenario {
  private static final Duration OUTAGE = Duration.ofSeconds(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  @ParameterizedTest
  @CsvSource({
    "source, true",
    "partition, true",
    "function, true",
    "source, false",
    "partition, false",
    "function, false"
  })
  void refusesQueriesWhileTheInputOfTheDiscardedCheckpointIsOutOfReach(
      String failingPart, boolean hasLog) {
    startAheadOfDurableCheckpoint(hasLog, Map.of("source.replay-buffer-size", "0B"));
    var outage =
        switch (failingPart) {
          case "source" -> cluster.getSource().getOutage();
          case "partition" -> cluster.getSource().getFirstSplitOutage();
          default -> cluster.getProducer().getSourceFaults().getOutage();
        };
    outage.activateFor(OUTAGE);

    long endNanos = events.getNowNanos() + OUTAGE.toNanos();
    long checkpointId = getLatestCheckpointId();
    killOwnerAndBackup();
    runForSeconds(2);
    long answerCount = cluster.getAnswerChecker().getAnswerCount();
    waitForReason(
        failingPart.equals("function")
            ? WaitReason.Code.SOURCE_RECORD_FAILING
            : WaitReason.Code.SOURCE_UNAVAILABLE);
    events.runFor(Duration.ofNanos(endNanos - events.getNowNanos()));

    assertThat(cluster.getAnswerChecker().getAnswerCount()).isEqualTo(answerCount);
    assertThat(getLatestCheckpointId()).isGreaterThan(checkpointId);
    assertThat(driver.waitUntilServing(2)).isLessThanOrEqualTo(Duration.ofMillis(1800));
    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.DURABLE);
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @CsvSource({"1KiB, 15", "8MiB, 15", "1KiB, 30", "8MiB, 30"})
  void waitsForASlowReplayThatAdvances(String bufferSize, long recordCostMillis) {
    startAheadOfDurableCheckpoint(false, Map.of("shuffle.buffer-size", bufferSize));
    cluster
        .getWorkers()
        .forEach(worker -> worker.setRecordCost(Duration.ofMillis(recordCostMillis)));

    assertThat(measureFallback()).isGreaterThan(TIMEOUT.multipliedBy(2));

    driver.verifyFinalState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesNothingOlderThanTheDiscardedCheckpointIfConfigured(boolean hasLog) {
    startAheadOfDurableCheckpoint(
        hasLog, Map.of("source.replay-buffer-size", "0B", "source.serve-while-behind", "false"));
    cluster.getSource().getOutage().activateFor(OUTAGE);

    assertThat(measureFallback()).isGreaterThanOrEqualTo(OUTAGE);

    driver.verifyFinalState();
  }

  /** M11. The delays cover the interval between two durable checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750})
  void readsOnlyTheKeyGroupsThatHaveLostBothCopiesFromTheStore(int delayMillis) {
    startCluster(5, 1, Map.of());
    cluster.getProducer().raiseRate();
    events.runFor(Duration.ofMillis(2000 + delayMillis));
    var replicas = new ReplicaIndex(cluster.getMetadata());
    Set<Long> lost = Set.of(getWorker(0).getIncarnation(), getWorker(1).getIncarnation());
    long survivingCount =
        IntStream.range(0, KeyGroups.COUNT)
            .filter(keyGroup -> lost.contains(replicas.getOwner(keyGroup)))
            .filter(keyGroup -> !lost.containsAll(replicas.listBackups(keyGroup)))
            .count();

    getWorker(0).getProcess().loseMachine();
    getWorker(1).getProcess().loseMachine();
    driver.waitUntilServing(2);

    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.DURABLE);
    assertThat(
            cluster.getReplicationChecker().getCaseCount(ReplicationCase.BACKUP_USED_IN_FALLBACK))
        .isPositive()
        .isEqualTo(survivingCount);
    driver.verifyFinalState();
  }

  /** S3. */
  @Test
  void doesNotRestartASlowRestoreForAJoiningWorker() {
    startCluster(3, 1, NO_BACKUPS);
    getWorker(1).getStore().setReadDuration(OUTAGE);
    events.schedule(TIMEOUT, () -> cluster.startWorker(3));
    events.schedule(OUTAGE, () -> getWorker(1).getStore().setReadDuration(Duration.ZERO));
    var servesDuringRestore = new AtomicBoolean(true);
    events.schedule(OUTAGE.minus(TIMEOUT), () -> servesDuringRestore.set(cluster.isServing()));

    getWorker(0).getProcess().killProcess();
    events.runFor(OUTAGE);

    assertThat(servesDuringRestore).isFalse();
    driver.waitUntil(() -> "the join", () -> cluster.getMembers().size() == 3);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(2);
  }

  @Test
  void keepsAnUnreachableWorkerUntilTheStoreCanReplaceIt() {
    startCluster(3, 1, NO_BACKUPS);
    cluster.getStore().getOutage().activateFor(PERMANENT);
    runForSeconds(5);
    cluster.getNetwork().isolateHost("worker-0", host -> host.startsWith("worker-"), PERMANENT);
    runForSeconds(20);

    assertThat(cluster.getEventCount("worker_unhealthy")).isPositive();
    assertThat(getWorker(1).isServing()).isTrue();
    assertNoRollback();

    cluster.getStore().getOutage().deactivate();
    driver.waitUntilServing(2);
    assertThat(cluster.getMembers()).doesNotContain(getWorker(0));
  }

  /** A worker that seems to have no state also limits its reads as in a cold start. */
  @Test
  void readsNothingForKeyGroupsThatArrivedInAHandoff() {
    startCluster(2, 1, NO_BACKUPS);
    cluster.startWorker(2);
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();
    List<String> readNames = new ArrayList<>();
    getWorker(2).getStore().setReadListener(readNames::add);

    getWorker(0).getProcess().resetConnections(1);
    driver.waitUntilServing(3);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).contains(getWorker(2));
    assertThat(readNames).noneMatch(name -> name.endsWith(".manifest") || name.endsWith(".data"));
    driver.verifyFinalState();
  }

  private void startAheadOfDurableCheckpoint(boolean hasLog, Map<String, String> settings) {
    startCluster(6, 1, configureLog(hasLog, settings));
    runForSeconds(6);
    waitUntilAheadOfDurableCheckpoint();
  }

  private void killOwnerAndBackup() {
    cluster.getBackups(getWorker(0)).getFirst().getProcess().killProcess();
    getWorker(0).getProcess().killProcess();
  }

  private Duration measureFallback() {
    killOwnerAndBackup();
    Duration duration = driver.waitUntilServing(2);
    assertThat(driver.getStatus().restoredCheckpointKind()).isEqualTo(CheckpointKind.DURABLE);
    return duration;
  }
}
