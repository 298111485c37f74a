package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R4. The cluster's {@code RollbackChecker} compares each answer with all earlier ones. */
class UnchangedKeyScenarioTest extends SimulationScenario {
  @Test
  void answersOnlyUnchangedKeysWhileASplitCannotBeReplayed() {
    startCluster(4);
    probeKeysContinually();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("attempt_previewed")) {
            listSplits().forEach(cluster.getSource()::stallSplit);
          }
        });

    new FaultInjector(cluster).loseMachine(0, PERMANENT);
    driver.waitUntil(() -> "an early answer", () -> getEarlyAnswerCount() > 0);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).noneMatch(worker -> worker.isServing());
    assertThat(cluster.probeAllKeys()).as("promoted and changed keys").isFalse();
    listSplits().forEach(cluster.getSource()::resumeSplit);
    driver.verifyFinalState();
  }

  /** A new confirmation of the watermark by a listing of the splits would take 200 ms. */
  @Test
  void firesTheTimersOfTheEarlierWatermarkRightAfterTheReplay() {
    startCluster(6);
    probeKeysContinually();
    new FaultInjector(cluster).loseMachine(0, PERMANENT);
    driver.waitUntil(() -> "the second attempt", () -> getAttempt() == 2);

    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofMillis(120));
  }

  /** Q3. The earlier lag of an unchanged key says nothing about that split's backlog. */
  @Test
  void reportsNoEarlierLagInAnAttemptThatAddsASplit() {
    startCluster(4, 4, Map.of());
    probeKeysContinually();
    cluster.getSource().getDiscoveryStall().activateFor(Duration.ofSeconds(3));
    cluster.getSource().addSplit();
    cluster.getSource().stallSplit(cluster.getSource().getSplitCount() - 1);
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started") && getAttempt() == 1) {
            getWorker(0).getProcess().killProcess();
          }
        });

    driver.waitUntil(() -> "the second attempt", () -> getAttempt() == 2);
    events.runFor(Duration.ofMillis(500));

    assertThat(cluster.probeAllKeys()).isFalse();
    listSplits().forEach(cluster.getSource()::resumeSplit);
    driver.verifyFinalState();
  }

  /** With one backup, an immediate second loss needs the store, and so allows no early answer. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "30, 1, 1", "300, 1, 1", "1, 2, 1", "30, 2, 1"})
  void keepsChangedKeysWaitingAcrossAFurtherAttempt(
      int delayMillis, String backupCount, long minEarlyAnswerCount) {
    startCluster(5, 5, Map.of("checkpoint.backup-count", backupCount));
    probeKeysContinually();
    cluster.getProducer().raiseRate();
    events.runFor(Duration.ofMillis(730));
    cluster.getProducer().finishInput();
    listSplits().forEach(cluster.getSource()::stallSplit);

    getWorker(0).getProcess().killProcess();
    driver.waitUntil(() -> "the second attempt", () -> getAttempt() == 2);
    events.runFor(Duration.ofMillis(delayMillis));
    getWorker(1).getProcess().killProcess();
    runForSeconds(2);

    assertThat(getAttempt()).isEqualTo(3);
    assertThat(getEarlyAnswerCount()).isGreaterThanOrEqualTo(minEarlyAnswerCount);
    listSplits().forEach(cluster.getSource()::resumeSplit);
    driver.verifyFinalState();
  }

  private void probeKeysContinually() {
    events.scheduleRepeatedly(() -> Duration.ofMillis(10), cluster::probeAllKeys);
  }

  private IntStream listSplits() {
    return IntStream.range(0, cluster.getSource().getSplitCount());
  }

  private long getEarlyAnswerCount() {
    return cluster.getAnswerChecker().getEarlyAnswerCount();
  }
}
