package io.keyflow.tests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.bench.chaos.AvailabilityLimit;
import io.keyflow.bench.chaos.AvailabilityRecord;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.cluster.SimulatedAvailabilityProbe;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.serving.WarmUpServing;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Applies the limits of docs/guarantees.md to nodes that lack CPU time or read slowly. The delays
 * and costs approximate runs on real processes. The controls omit the workers' costs.
 */
class OverloadScenarioTest extends SimulationScenario {
  private static final int WORKER_COUNT = 4;
  private static final int COLD_READ_COUNT = 500;
  private static final Duration RESTART_LIMIT = Duration.ofSeconds(30);

  @Test
  void servesSoonAfterALateElectionIfWorkersHaveSpareCapacity() {
    assertThat(measureRestart(Duration.ofSeconds(25), _ -> {})).isLessThan(RESTART_LIMIT);
  }

  /** The catch-up marker does not wait for the input that arrived during the start. */
  @Test
  void servesWithinTheLimitAfterARestartOnSaturatedCores() {
    Duration restartTime =
        measureRestart(
            Duration.ofSeconds(25), worker -> worker.setRecordCost(Duration.ofMillis(10)));

    assertThat(restartTime).as("time until the restarted job serves").isLessThan(RESTART_LIMIT);
  }

  /** The store's bandwidth makes each read of blocks take longer than the limit leaves. */
  @Test
  void servesWithinTheLimitAfterARestartFromASaturatedStore() {
    Duration restartTime =
        measureRestart(
            Duration.ofMillis(12_500),
            worker -> {
              worker
                  .getStore()
                  .setReadListener(
                      name ->
                          events.runFor(
                              name.endsWith(".data") || name.endsWith(".log")
                                  ? Duration.ofSeconds(18)
                                  : Duration.ofMillis(500)));
              worker.setRecordCost(Duration.ofMillis(12));
            });

    assertThat(restartTime).as("time until the restarted job serves").isLessThan(RESTART_LIMIT);
  }

  @Test
  void refusesNoKeyAtTheJoinOfAWorkerWithSpareCapacity() {
    assertThat(observeJoin(Duration.ZERO, true).violation()).isEmpty();
  }

  /** The handoff starts after a bounded warm-up, even if the new owner's reads are still slow. */
  @Test
  @ExpectedFailure(
      bug = "join-on-saturated-cores",
      message = "violation of the limit during the join")
  void refusesNoKeyAtTheJoinOfAWorkerThatStaysSlow() {
    assertThat(observeJoin(Duration.ofMillis(20), false).violation())
        .as("violation of the limit during the join")
        .isEmpty();
  }

  /** The worker's reads are slow for twice as long as its warm-up would take on idle cores. */
  @Test
  void refusesNoKeyAtTheJoinOfAColdWorkerOnSaturatedCores() {
    assertThat(observeJoin(Duration.ofMillis(20), true).violation())
        .as("violation of the limit during the join")
        .isEmpty();
  }

  /** The workers start at once, and the coordinators after {@code coordinatorDelay}. */
  private Duration measureRestart(Duration coordinatorDelay, Consumer<SimulatedWorker> slowdown) {
    startCluster(WORKER_COUNT);
    long attempt = getAttempt();
    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    long startNanos = events.getNowNanos();

    IntStream.range(0, WORKER_COUNT).forEach(cluster::startWorker);
    cluster.getWorkers().forEach(slowdown);
    events.runFor(coordinatorDelay);
    cluster
        .getCoordinators()
        .forEach(coordinator -> cluster.startCoordinator(coordinator.getProcess().getHost()));
    driver.waitUntil(() -> "the restart", () -> getAttempt() > attempt && cluster.isServing());
    return Duration.ofNanos(events.getNowNanos() - startNanos);
  }

  /** The worker's query cost ends with the compilation of that path, after enough reads. */
  private static void queryWarmUp(
      SimulatedWorker worker, WarmUpServing warmUp, Duration queryCost) {
    byte[] key = "absent".getBytes(UTF_8);
    BackendReader reader = warmUp.getBackend().createReader();
    worker
        .getProcess()
        .createScheduler("query-warm-up")
        .scheduleRepeatedly(
            Duration.ofMillis(1),
            () -> {
              for (int index = 0; index < 4; index++) {
                var _ =
                    reader.read(0, KeyGroups.getKeyGroup(key), key, key.length, new ReadResult());
                if (warmUp.getQueryCount() < COLD_READ_COUNT) {
                  worker.getProcess().getClock().addTaskCost(queryCost);
                } else {
                  worker.setQueryCost(Duration.ZERO);
                }
              }
            });
  }

  private AvailabilityRecord.Result observeJoin(Duration queryCost, boolean warmUpEndsCost) {
    startCluster(1);
    var probe = new SimulatedAvailabilityProbe(cluster, cluster.getProducer().getKeys());
    cluster.startWorker(1);
    getWorker(1).setQueryCost(queryCost);
    if (warmUpEndsCost) {
      getWorker(1)
          .getController()
          .setWarmUpQueryStarter(warmUp -> queryWarmUp(getWorker(1), warmUp, queryCost));
    }
    driver.waitUntilServing(2);
    runForSeconds(5);
    getWorker(1).setQueryCost(Duration.ZERO);
    long endMillis = probe.getNowMillis();
    driver.waitUntil(
        () -> "an answer for every key", () -> probe.getRecord().isAnsweredUpTo(endMillis));
    assertNoRollback();
    return probe
        .getRecord()
        .finishPeriod(AvailabilityLimit.NO_KEY, Duration.ZERO, endMillis, probe.getNowMillis());
  }
}
