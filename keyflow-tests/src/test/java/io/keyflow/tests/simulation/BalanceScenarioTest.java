package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.BalanceStatus;
import io.keyflow.coordinator.status.BalanceStatus.State;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class BalanceScenarioTest extends SimulationScenario {
  @Test
  void relievesTheOwnerOfAHotKeyOnceAndWithoutARollback() {
    startCluster(3);
    cluster.getProducer().setHotKeyFraction(0.2);
    cluster.getProducer().raiseRate();
    runForSeconds(50);
    assertThat(getBalance().loadRatio()).isGreaterThan(1.25);
    assertThat(getAssignmentCount()).as("S3: the owner has CPU time to spare").isOne();

    cluster.getWorkers().forEach(worker -> worker.setRecordCost(Duration.ofMillis(1)));

    driver.waitUntil(() -> "an imbalance", () -> getBalance().state() == State.OBSERVING);
    runForSeconds(10);
    assertThat(getAssignmentCount()).isOne();
    assertThat(getBalance().loadRatio()).isGreaterThan(1.25);
    driver.waitUntilServing(2);
    assertThat(cluster.getAssignmentCause()).startsWith("rebalance: ");
    driver.waitUntil(() -> "a balance", () -> getBalance().state() == State.BALANCED);

    assertThat(getBalance().loadRatio()).isLessThan(1.25);
    driver.verifyFinalState();
    assertThat(getAssignmentCount()).isEqualTo(2);
    assertThat(getAttempt()).isOne();
  }

  @Test
  void ignoresSkewAtALowLoad() {
    startCluster(3);
    cluster.getProducer().setHotKeyFraction(0.2);

    runForSeconds(60);

    assertThat(getBalance().state()).isEqualTo(State.LOW_LOAD);
    assertThat(getBalance().sizeRatio()).isGreaterThanOrEqualTo(1);
    assertThat(getAssignmentCount()).isOne();
  }

  /** S2. */
  @Test
  void measuresLoadsAlthoughEveryEpochIsShorterThanTheReportInterval() {
    startCluster(12);
    cluster.getProducer().setHotKeyFraction(0.5);
    cluster.getProducer().raiseRate();
    var ratios = new DoubleSummaryStatistics();
    pollStatus(Duration.ofMillis(100), status -> ratios.accept(status.balance().loadRatio()));

    for (int index = 0; index < 9; index++) {
      var _ = getWorker(index).getController().requestDrain();
      runForSeconds(3);
    }

    assertThat(getAssignmentCount()).isEqualTo(10);
    assertThat(ratios.getMax()).isGreaterThan(1.25);
    assertNoRollback();
  }

  private BalanceStatus getBalance() {
    return driver.getStatus().balance();
  }
}
