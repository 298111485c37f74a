package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.check.ReplicationCase;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs in which most keys are cold, and disks fail beside everything else. */
@Tag("long")
class ColdKeySimulationTest {
  private static final int SEED_COUNT = 100;
  private static final int LIST_SEED_COUNT = 20;

  @Test
  void keepsEveryInvariantWithColdKeys() {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_COLD_SEED,
            SEED_COUNT,
            0,
            failure -> failures.add(failure.getMessage()));

    assertThat(failures).isEmpty();
    assertThat(coverage.answerCount()).isGreaterThan(100L * SEED_COUNT);
    assertThat(coverage.switchedHandoffCount()).isGreaterThan(SEED_COUNT);
    assertThat(coverage.savepointCount()).isGreaterThan(SEED_COUNT / 10);
    assertThat(coverage.replicationCounts().get(ReplicationCase.PROMOTION))
        .isGreaterThan(SEED_COUNT / 2);
    assertThat(coverage.replicationCounts().get(ReplicationCase.FALLBACK))
        .isGreaterThan(SEED_COUNT / 10);
  }

  @Test
  void keepsEveryInvariantWithLongLists() {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_LIST_SEED,
            LIST_SEED_COUNT,
            0,
            failure -> failures.add(failure.getMessage()));

    assertThat(failures).isEmpty();
    assertThat(coverage.answerCount()).isGreaterThan(100L * LIST_SEED_COUNT);
  }

  @Test
  void reproducesRunFromItsSeed() {
    LongStream.range(0, 6)
        .parallel()
        .forEach(
            index ->
                RandomSimulationTest.assertReproducible(RandomSimulation.FIRST_COLD_SEED + index));
  }
}
