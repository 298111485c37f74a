package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.Incident;
import io.keyflow.coordinator.status.OperatorStatus;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status names the operator that limits the job, and its cause. */
class BottleneckScenarioTest extends SimulationScenario {
  /** Saturates three tasks at the producer's usual rate. */
  private static final Duration HIGH_COST = Duration.ofMillis(90);

  @Test
  void describesTheGraphAndNamesNothingUnderAnEvenLightLoad() {
    startJob();

    for (int second = 0; second < 10; second++) {
      runForSeconds(1);
      ClusterStatus status = driver.getStatus();
      assertThat(status.bottleneck()).isNull();
      assertThat(status.slowestWorker()).isNull();
      assertThat(status.health()).isEqualTo(ClusterStatus.Health.HEALTHY);
    }

    ClusterStatus status = driver.getStatus();
    assertThat(getOperator(status, "stage:keys").inputs()).containsExactly("source:input");
    assertThat(getOperator(status, "stage:groups").inputs()).containsExactly("stage:keys");
    assertThat(getOperator(status, "sink:output").inputs()).containsExactly("stage:keys");
    OperatorStatus.Load source = getOperator(status, "source:input").load();
    OperatorStatus.Load stage = getOperator(status, "stage:keys").load();
    OperatorStatus.Load sink = getOperator(status, "sink:output").load();
    assertThat(source.recordsInPerSecond()).isBetween(30.0, 90.0);
    assertThat(stage.recordsInPerSecond()).isCloseTo(source.recordsOutPerSecond(), within(3.0));
    assertThat(stage.recordsOutPerSecond()).isGreaterThan(1.9 * stage.recordsInPerSecond());
    assertThat(stage.busyRatio()).isBetween(0.001, 0.05);
    assertThat(sink.recordsOutPerSecond()).isBetween(30.0, 200.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"source:input", "stage:keys", "stage:groups"})
  void namesTheSlowOperator(String id) {
    startJob();

    if (id.startsWith("source:")) {
      getWorker(0).setSourceDelay(HIGH_COST);
    } else {
      cluster.getWorkers().forEach(worker -> worker.setRecordCost(id.split(":", 2)[1], HIGH_COST));
    }
    runForSeconds(20);

    ClusterStatus status = driver.getStatus();
    assertThat(status.bottleneck().operator()).isEqualTo(id);
    assertThat(getOperator(status, id).load().maxBusyRatio()).isGreaterThan(0.9);
    assertThat(status.operators())
        .filteredOn(operator -> !operator.id().equals(id))
        .allMatch(operator -> operator.load().maxBusyRatio() < 0.5);
    assertThat(status.health()).isEqualTo(ClusterStatus.Health.DEGRADED);
    assertThat(status.incidents())
        .extracting(Incident::kind, Incident::subject)
        .contains(tuple("OVERLOAD", id));
  }

  @Test
  void showsBackpressureBeforeTheSlowStageAndNoneAfterIt() {
    startJob();

    cluster.getWorkers().forEach(worker -> worker.setRecordCost("keys", HIGH_COST));
    cluster.getProducer().raiseRate();
    runForSeconds(10);

    ClusterStatus status = driver.getStatus();
    assertThat(getOperator(status, "source:input").load().backpressureRatio()).isGreaterThan(0.8);
    assertThat(getOperator(status, "stage:keys").load().backpressureRatio()).isLessThan(0.1);
    assertThat(getOperator(status, "stage:groups").load().maxBackpressureRatio()).isZero();
  }

  @Test
  void namesTheHotKeyThatSaturatesOneTask() {
    startJob();
    String hotKey = cluster.getProducer().getKeys().get(3);

    cluster.getProducer().setKeySupplier(() -> events.drawBoolean(0.8) ? hotKey : drawKey());
    cluster.getWorkers().forEach(worker -> worker.setRecordCost("keys", Duration.ofMillis(30)));
    runForSeconds(20);

    ClusterStatus status = driver.getStatus();
    assertThat(status.bottleneck().operator()).isEqualTo("stage:keys");
    assertThat(status.bottleneck().cause()).isEqualTo(Bottleneck.Cause.HOT_KEY);
    assertThat(status.bottleneck().hotKey()).isEqualTo(hotKey);
    assertThat(status.slowestWorker()).isNull();
  }

  @Test
  void namesTheOneSlowWorker() {
    startJob();

    getWorker(1).setRecordCost("keys", HIGH_COST);
    runForSeconds(4);
    assertThat(driver.getStatus().slowestWorker()).isNull();
    driver.waitUntil(() -> "a slowest worker", () -> driver.getStatus().slowestWorker() != null);

    ClusterStatus status = driver.getStatus();
    assertThat(status.bottleneck().cause()).isEqualTo(Bottleneck.Cause.SLOW_WORKER);
    assertThat(status.bottleneck().worker()).isEqualTo(getWorker(1).getName());
    assertThat(status.slowestWorker()).isEqualTo(getWorker(1).getName());
  }

  /** Its machine is healthy, and it keeps up with its input. */
  @Test
  void namesAWorkerWhoseProcessStallsBeforeItIsRemoved() {
    startCluster(3, 3, Map.of("recovery.unhealthy-timeout", "60s"));

    events.scheduleRepeatedly(
        () -> Duration.ofMillis(300),
        () -> getWorker(1).getProcess().pauseFor(Duration.ofMillis(200)));
    runForSeconds(12);

    assertThat(driver.getStatus().slowestWorker()).isEqualTo(getWorker(1).getName());
  }

  @Test
  void namesASinkThatDoesNotPublish() {
    startJob();

    cluster.getCoordinators().forEach(node -> node.getSinkOutage().activateFor(PERMANENT));
    runForSeconds(10);

    ClusterStatus status = driver.getStatus();
    assertThat(status.bottleneck().operator()).isEqualTo("sink:output");
    OperatorStatus.Load sink = getOperator(status, "sink:output").load();
    assertThat(sink.recordsInPerSecond()).isPositive();
    assertThat(sink.recordsOutPerSecond()).isZero();
    assertThat(sink.busyRatio()).isOne();
    assertThat(status.incidents()).extracting(Incident::kind).containsExactly("SINK_UNAVAILABLE");
  }

  private void startJob() {
    startCluster(3);
    cluster.getProducer().setKeySupplier(this::drawKey);
  }

  private String drawKey() {
    return events.drawElement(cluster.getProducer().getKeys());
  }

  private static OperatorStatus getOperator(ClusterStatus status, String id) {
    return status.operators().stream()
        .filter(operator -> operator.id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
