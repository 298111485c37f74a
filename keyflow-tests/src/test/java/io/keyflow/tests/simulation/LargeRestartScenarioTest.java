package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The simulation has a restart's waits and requests, but not the CPU time of starting JVMs. */
@Tag("long")
class LargeRestartScenarioTest extends SimulationScenario {
  private static final int CONFIGURED_WORKER_COUNT = 200;
  private static final int REMAINING_WORKER_COUNT = 168;

  @Test
  void restartsAllNodesOfAClusterThatHasLostFourMachines() {
    startCluster(CONFIGURED_WORKER_COUNT, 8, Map.of());
    cluster.getWorkers().stream()
        .skip(REMAINING_WORKER_COUNT)
        .forEach(worker -> worker.getProcess().loseMachine());
    driver.waitUntil(
        () -> "the recovery",
        () -> cluster.getMembers().size() == REMAINING_WORKER_COUNT && cluster.isServing());
    waitForSnapshot();
    long attempt = getAttempt();

    cluster.getMembers().forEach(worker -> worker.getProcess().killProcess());
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    runForSeconds(10);
    cluster
        .getCoordinators()
        .forEach(coordinator -> cluster.startCoordinator(coordinator.getProcess().getHost()));
    IntStream.range(0, REMAINING_WORKER_COUNT).forEach(cluster::startWorker);
    Duration restartTime =
        driver.waitUntil(() -> "the restart", () -> getAttempt() > attempt && cluster.isServing());

    assertThat(restartTime).isLessThan(Duration.ofSeconds(6));
    assertThat(getAttempt()).isEqualTo(attempt + 1);
    assertThat(cluster.getMembers()).hasSize(REMAINING_WORKER_COUNT);
    assertThat(cluster.probeAllKeys()).isTrue();
  }
}
