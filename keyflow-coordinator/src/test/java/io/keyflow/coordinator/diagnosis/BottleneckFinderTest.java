package io.keyflow.coordinator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.protocol.control.WorkerStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job is a source, two stages and a sink in a row, on two workers with one task of each. */
class BottleneckFinderTest {
  private final WorkerStatistics.Builder left = WorkerStatistics.newBuilder();
  private final WorkerStatistics.Builder right = WorkerStatistics.newBuilder();
  private long sinkDelayMillis;

  @Test
  void namesNothingWhileNoTaskIsSaturated() {
    addEvenLoad("source:in", 0.2f, 0);
    addEvenLoad("stage:first", 0.7f, 0);

    assertThat(findBottleneck()).isEmpty();
  }

  @Test
  void blamesNoIdleStageForPausedSources() {
    addEvenLoad("source:in", 0, 1);
    addEvenLoad("stage:first", 0.01f, 0);

    assertThat(findBottleneck()).isEmpty();
  }

  @Test
  void namesTheStageThatCausesBackpressureAndNotOneThatPassesItOn() {
    addEvenLoad("source:in", 0.1f, 0.8f);
    addEvenLoad("stage:first", 0.7f, 0.3f);
    addEvenLoad("stage:second", 0.6f, 0);

    assertThat(findBottleneck()).map(Bottleneck::operator).contains("stage:second");
  }

  @Test
  void namesASlowSinkOnlyIfNothingDelaysTheInput() {
    sinkDelayMillis = 10_000;
    assertThat(findBottleneck()).map(Bottleneck::operator).contains("sink:out");

    addEvenLoad("stage:first", 1, 0);
    assertThat(findBottleneck()).map(Bottleneck::operator).contains("stage:first");
  }

  @ParameterizedTest
  @CsvSource({
    "0.9, 1000, 100, BUSY",
    "0.2,  200, 100, SKEW",
    "0.2,  200, 400, HOT_KEY",
    "0.9, 1000, 400, BUSY",
    "0.2, 1000, 900, HOT_KEY",
    "0.2, 1000, 400, SLOW_WORKER",
    "0.2, 1000, 100, SLOW_WORKER"
  })
  void tellsTheCausesApart(
      float otherBusyRatio, float otherRate, float keyRate, Bottleneck.Cause cause) {
    addTask(left, "stage:first", 1000, 1, 0);
    addTask(right, "stage:first", otherRate, otherBusyRatio, 0);
    left.addHotKeysBuilder()
        .setStage("first")
        .setKey("a\nb")
        .setRecordsPerSecond(keyRate)
        .setTaskFraction(keyRate / 1000);

    Bottleneck bottleneck = findBottleneck().orElseThrow();

    assertThat(bottleneck.cause()).isEqualTo(cause);
    assertThat(bottleneck.worker()).isEqualTo("left");
    assertThat(bottleneck.message()).doesNotContain("\n");
    assertThat(BottleneckFinder.findSlowWorker(listOperators(), listWorkers()).isPresent())
        .isEqualTo(cause == Bottleneck.Cause.SLOW_WORKER);
  }

  @Test
  void blamesNeitherAKeyNorAWorkerForATaskThatCompletesNothing() {
    addTask(left, "stage:first", 0, 1, 0);
    addTask(right, "stage:first", 1000, 0.2f, 0);
    left.addHotKeysBuilder()
        .setStage("first")
        .setKey("a")
        .setRecordsPerSecond(9)
        .setTaskFraction(1);

    assertThat(findBottleneck()).map(Bottleneck::cause).contains(Bottleneck.Cause.STALLED);
    assertThat(findBottleneck()).map(Bottleneck::hotKey).isEmpty();
    assertThat(BottleneckFinder.findSlowWorker(listOperators(), listWorkers())).isEmpty();
  }

  @Test
  void findsNoSlowWorkerAmongMostlyIdleOnes() {
    addTask(left, "stage:first", 100, 0.05f, 0);
    addTask(right, "stage:first", 100, 0.005f, 0);

    assertThat(BottleneckFinder.findSlowWorker(listOperators(), listWorkers())).isEmpty();
  }

  private Optional<Bottleneck> findBottleneck() {
    return BottleneckFinder.findBottleneck(listOperators(), listWorkers());
  }

  private List<WorkerLoad> listWorkers() {
    return List.of(new WorkerLoad("left", left.build()), new WorkerLoad("right", right.build()));
  }

  private List<OperatorStatus> listOperators() {
    KeyedFunction<String, String> function = (event, context) -> context.emit(event);
    JobGraph graph =
        JobBuilder.buildGraph(
            job ->
                job.readJson("in", String.class)
                    .keyBy(String.class, event -> event)
                    .process("first", function)
                    .keyBy(String.class, event -> event)
                    .process("second", function)
                    .writeJson("out", String.class, event -> event));
    var sinkLoad = new OperatorStatus.Load(10, 0, 1, 1, 1, null, 0, 0, sinkDelayMillis);
    return OperatorGraph.listOperators(graph, listWorkers(), Map.of("out", sinkLoad));
  }

  private void addEvenLoad(String id, float busyRatio, float backpressureRatio) {
    addTask(left, id, 1000, busyRatio, backpressureRatio);
    addTask(right, id, 1000, busyRatio, backpressureRatio);
  }

  private static void addTask(
      WorkerStatistics.Builder worker,
      String id,
      float rate,
      float busyRatio,
      float backpressureRatio) {
    worker
        .addOperatorsBuilder()
        .setId(id)
        .setTaskCount(1)
        .setRecordsInPerSecond(rate)
        .setBusiestTaskRecordsPerSecond(rate)
        .setBusyRatioSum(busyRatio)
        .setMaxBusyRatio(busyRatio)
        .setBackpressureRatioSum(backpressureRatio)
        .setMaxBackpressureRatio(backpressureRatio);
  }
}
