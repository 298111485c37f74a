package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs whose job has every kind of window and join. */
@Tag("long")
class WindowSimulationTest {
  @Test
  void keepsResultsExactUnderFaultsHandoffsAndDeployments() {
    // Four of these seeds have deployments, and two have cold keys.
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_WINDOW_SEED + 4,
            6,
            0,
            failure -> failures.add(failure.getMessage()));

    assertThat(failures).isEmpty();
    assertThat(coverage.attemptCount()).isGreaterThan(coverage.runCount());
    assertThat(coverage.switchedHandoffCount()).isPositive();
  }
}
