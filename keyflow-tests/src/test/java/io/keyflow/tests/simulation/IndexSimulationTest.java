package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.check.IndexChecker;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs whose job has indexes (Q7). */
class IndexSimulationTest {
  @Test
  void keepsIndexesExactWithTheFirstSeeds() {
    assertThat(verifySeeds(2).get(IndexChecker.Case.FILLED_CHECKPOINT)).isPositive();
  }

  @Test
  @Tag("long")
  void keepsIndexesExactUnderFaultsExpiriesAndDeployments() {
    int seedCount = 24;

    Map<IndexChecker.Case, Long> counts = verifySeeds(seedCount);

    for (IndexChecker.Case reached : IndexChecker.Case.values()) {
      assertThat(counts.getOrDefault(reached, 0L)).as(reached.name()).isGreaterThan(seedCount / 4);
    }
  }

  @Test
  @Tag("long")
  void reproducesRunFromItsSeed() {
    LongStream.range(0, 4)
        .map(index -> RandomSimulation.FIRST_INDEX_SEED + index)
        .parallel()
        .forEach(RandomSimulationTest::assertReproducible);
  }

  private static Map<IndexChecker.Case, Long> verifySeeds(int seedCount) {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_INDEX_SEED,
            seedCount,
            0,
            failure -> failures.add(failure.getMessage()));
    assertThat(failures).isEmpty();
    return coverage.indexCounts();
  }
}
