package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Drains that cannot end at once. */
class DrainScenarioTest extends SimulationScenario {
  @Test
  void refusesTheSecondOfTwoConcurrentDrainsOfTheLastWorkers() {
    startCluster(2);

    var first = cluster.getLeader().getOperations().drainWorker(getWorker(0).getName());
    var second = cluster.getLeader().getOperations().drainWorker(getWorker(1).getName());
    runForSeconds(20);

    assertThat(first).isCompleted();
    assertThat(second).isCompletedExceptionally();
  }
}
