package io.keyflow.tests.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import io.keyflow.tests.simulation.workload.CountingJob;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invariant L11. The cluster's own checker asserts P4 for each answer. */
class WitnessScenarioTest extends SimulationScenario {
  @ParameterizedTest
  @CsvSource({"600, false", "600, true", "8000, false", "8000, true"})
  void deposedOwnerWhoseClocksStoppedAnswersNoNewQuery(long pauseMillis, boolean isClientWitness) {
    startCluster(6, 2, Map.of());
    LongSummaryStatistics latencies = startQueries(getWorker(0), isClientWitness);
    runForSeconds(1);
    assertThat(latencies.getCount()).isPositive();

    pauseFirstMachine(ofMillis(pauseMillis));

    assertThat(getAttempt()).isGreaterThan(1);
    driver.verifyFinalState();
  }

  @Test
  void deposedOwnerAnswersIfItTrustsItsOwnClock() {
    startCluster(6, 2, Map.of("lease.trust-local-clock", "true"));
    var _ = startQueries(getWorker(0), false);

    assertThatThrownBy(() -> pauseFirstMachine(ofMillis(600))).hasMessageContaining("P4");
  }

  @Test
  void queriesAreTimelyWhileNoWitnessReplies() {
    startCluster(4);
    LongSummaryStatistics latencies = startQueries(getWorker(0), false);
    runForSeconds(1);
    long answersPerSecond = latencies.getCount();

    for (int index = 1; index < 4; index++) {
      getWorker(index).getClockRequestLoss().activate();
      runForSeconds(1);
    }

    assertThat(latencies.getCount()).isGreaterThan(answersPerSecond * 38 / 10);
    assertThat(Duration.ofNanos(latencies.getMax())).isLessThan(ofMillis(100));
    assertNoRollback();
  }

  /** Q3. The slow function keeps the input of the pause unapplied after the lease has returned. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void lagIncludesAPauseThatNoWorkerWasReplacedFor(int workerCount, boolean isClientWitness) {
    startCluster(workerCount, workerCount, Map.of());
    LongSummaryStatistics latencies = startQueries(getWorker(0), isClientWitness);
    new FaultInjector(cluster).pauseVirtualMachine(0, ofSeconds(8));
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(ofSeconds(10)));
    runForSeconds(8);
    long answerCount = latencies.getCount();

    runForSeconds(1);

    assertThat(latencies.getCount()).isGreaterThan(answerCount);
    assertNoRollback();
    driver.verifyFinalState();
  }

  /** Q3. The stop is shorter than the lease, or no coordinator's uptime spans it. */
  @ParameterizedTest
  @CsvSource({"2s, false", "350ms, true"})
  void lagIncludesAPauseThatTheUptimesDoNotShowInTime(
      String leaseTimeout, boolean restartsCoordinators) {
    startCluster(1, 1, Map.of("lease.timeout", leaseTimeout));
    LongSummaryStatistics latencies = startQueries(getWorker(0), true);
    runForSeconds(1);
    var injector = new FaultInjector(cluster);

    injector.pauseVirtualMachine(0, ofMillis(1800));
    getWorker(0).getSlowdown().activateFor(ofSeconds(5));
    if (restartsCoordinators) {
      injector.injectFault(FaultKind.RESTART_COORDINATORS, Duration.ZERO);
    }
    long answerCount = latencies.getCount();
    runForSeconds(5);

    assertThat(latencies.getCount()).isGreaterThan(answerCount);
    assertNoRollback();
  }

  /** Q3. Most workers are paused, so none is replaced, and their first stage has a backlog. */
  @Test
  void lagOnARunningMachineIncludesThePauseOfAnother() {
    startCluster(4, 3, Map.of());
    events.scheduleRepeatedly(() -> ofMillis(50), cluster::probeAllKeys);

    cluster
        .getWorkers()
        .subList(0, 3)
        .forEach(worker -> worker.getSlowdown().activateFor(ofSeconds(9)));
    runForSeconds(3);
    new FaultInjector(cluster).pauseVirtualMachine(0, ofSeconds(3));
    runForSeconds(6);

    assertNoRollback();
    driver.verifyFinalState();
  }

  /** Q3. The checkpoint after the pause says since when its splits have been unread. */
  @Test
  void lagAfterARecoveryIncludesAnEarlierPause() {
    startCluster(2, 2, Map.of());
    cluster.getSource().getOutage().activateFor(PERMANENT);
    long outageMillis = events.getWallMillis();
    new FaultInjector(cluster).pauseVirtualMachine(0, ofSeconds(8));
    runForSeconds(10);
    waitForSnapshot();

    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);

    assertThat(driver.getStatus().lagMs())
        .isGreaterThan(events.getWallMillis() - outageMillis - 2000);
  }

  /** The resumed workers reach other workers, but no coordinator tells them of the new attempt. */
  private void pauseFirstMachine(Duration duration) {
    Duration totalDuration = duration.plus(ofSeconds(1));
    new FaultInjector(cluster).pauseVirtualMachine(0, duration);
    cluster
        .getNetwork()
        .isolateHost(getWorker(0).getName(), host -> host.startsWith("coordinator"), totalDuration);
    events.runFor(totalDuration);
  }

  /** Asks {@code worker} for every key repeatedly, and returns the latencies of its answers. */
  private LongSummaryStatistics startQueries(SimulatedWorker worker, boolean isClientWitness) {
    var latencies = new LongSummaryStatistics();
    events.scheduleRepeatedly(
        () -> ofMillis(20),
        () -> {
          long startNanos = events.getNowNanos();
          for (String key : cluster.getProducer().getKeys()) {
            worker.queryDirectly(
                CountingJob.KEY_STAGE,
                key,
                isClientWitness,
                () -> latencies.accept(events.getNowNanos() - startNanos));
          }
        });
    return latencies;
  }
}
