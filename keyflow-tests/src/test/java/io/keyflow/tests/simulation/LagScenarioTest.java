package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R2, Q3 and the age of the status. The answer checker compares every answer with its lag. */
@Tag("long")
class LagScenarioTest extends SimulationScenario {
  /** The eviction, the lease and the one second of R2. */
  private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(3);

  private static final Duration OUTAGE = Duration.ofSeconds(60);

  @Test
  void servesAfterWorkerLossWhileSourceIsUnavailable() {
    startCluster(3);
    cluster.getSource().getOutage().activateFor(OUTAGE);
    runForSeconds(15);
    getWorker(0).getProcess().loseMachine();

    assertThat(driver.waitUntilServing(2)).isLessThan(MAX_RECOVERY_TIME);
    runForSeconds(5);
    ClusterStatus status = driver.getStatus();
    assertThat(status.lagMs()).isBetween(20_000L, 25_000L);
    assertThat(status.sourceLagOutdated()).isTrue();
    driver.verifyFinalState();
    assertThat(driver.getStatus().lagMs()).isLessThan(1000);
    assertThat(driver.getStatus().sourceLagOutdated()).isFalse();
  }

  @Test
  void servesAfterWorkerLossUnderBacklog() {
    startCluster(3, 1, Map.of("shuffle.buffer-size", "1KiB"));
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(OUTAGE));
    runForSeconds(30);
    assertThat(driver.getStatus().lagMs()).isGreaterThan(10_000);
    long attempt = getAssignmentCount();
    getWorker(0).getProcess().loseMachine();

    assertThat(driver.waitUntilServing(attempt + 1)).isLessThan(MAX_RECOVERY_TIME);
    assertThat(driver.getStatus().lagMs()).isGreaterThan(10_000);
    assertThat(driver.getStatus().waitReasons())
        .noneMatch(reason -> reason.code() == WaitReason.Code.SOURCE_LAG);
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void countsEachUnreadRecordOnceDuringAJoin(int delayMillis) {
    startCluster(2, 1, Map.of("shuffle.buffer-size", "1KiB"));
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(PERMANENT));
    runForSeconds(60);
    cluster.getProducer().finishInput();
    events.runFor(Duration.ofMillis(2000 + delayMillis));

    cluster.startWorker(2);
    getWorker(2).getSlowdown().activateFor(PERMANENT);

    List<Long> totals = new ArrayList<>();
    pollStatus(Duration.ofMillis(20), status -> totals.add(status.sourceLagRecords()));
    driver.waitUntil(() -> "the handoff", () -> getAssignmentCount() == 2);
    runForSeconds(3);

    assertThat(totals).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(totals.getLast()).isPositive().isLessThan(totals.getFirst());
    assertThat(driver.getStatus().workers()).allMatch(worker -> worker.sourceLagRecords() > 0);
    assertNoRollback();
  }

  @Test
  void waitsForSourceWithoutLimitIfConfigured() {
    startCluster(3, 1, Map.of("source.serve-while-behind", "false"));
    cluster.getSource().getOutage().activateFor(OUTAGE);
    getWorker(0).getProcess().loseMachine();

    assertThat(driver.waitUntilServing(2)).isGreaterThanOrEqualTo(OUTAGE);
    driver.verifyFinalState();
  }

  @Test
  void refusesRolledBackStateWhileAnotherWorkerCannotRestore() {
    startCluster(3, 1, Map.of("shuffle.buffer-size", "1KiB", "checkpoint.backups", "false"));
    runForSeconds(5);
    getWorker(1).getStore().getOutage().activateFor(Duration.ofSeconds(8));
    getWorker(0).getProcess().loseMachine();
    runForSeconds(5);

    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(cluster.getMembers()).noneMatch(SimulatedWorker::isServing);
    driver.verifyFinalState();
  }

  @Test
  void reportsLagOfBacklogThatHasLeftTheSourceButIsNotApplied() {
    startCluster(3);
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(10));
    runForSeconds(9);
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(Duration.ofSeconds(5)));
    runForSeconds(4);

    assertThat(driver.getStatus().lagMs()).isGreaterThan(5000);
    driver.verifyFinalState();
  }

  @Test
  void reportsNoRatesAndRisingLagAfterAllWorkersDie() {
    startCluster(3);
    assertThat(driver.getStatus().recordsPerSecond()).isPositive();
    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());

    for (int elapsedSeconds = 2; elapsedSeconds <= 80; elapsedSeconds += 2) {
      runForSeconds(2);
      ClusterStatus status = driver.getStatus();
      assertThat(status.recordsPerSecond()).isZero();
      assertThat(status.queriesPerSecond()).isZero();
      assertThat(status.sourceLagOutdated()).isTrue();
      assertThat(status.lagMs()).isGreaterThan(950L * elapsedSeconds);
      assertThat(status.workers())
          .allMatch(worker -> worker.recordsPerSecond() == 0 && worker.hotKeys().isEmpty());
    }
  }
}
