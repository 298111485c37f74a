package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.cluster.ConditionalReader;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random runs in which the sink, the groups and the timeouts follow a {@code mapAsync} stage (K16).
 */
class AsyncCallSimulationTest {
  @Test
  void keepsThePromisesWithTheFirstSeeds() {
    verifySeeds(RandomSimulation.FIRST_ASYNC_SEED, 2);
  }

  @Test
  @Tag("long")
  void keepsThePromisesUnderFaultsOfNodesAndOfTheService() {
    verifySeeds(
        Long.getLong("seed.first", RandomSimulation.FIRST_ASYNC_SEED + 2),
        Integer.getInteger("seed.count", 32));
  }

  /** The job restarts from checkpoint 0, and reads its backlog before it reports a time (Q3). */
  @Test
  @Tag("long")
  void reportsTheLagOfAFirstBacklogThatAwaitsItsCalls() {
    var _ =
        new RandomSimulation(RandomSimulation.FIRST_ASYNC_SEED + 2277, 0).runSimulation(_ -> {});
  }

  @Test
  @Tag("long")
  void reproducesRunFromItsSeed() {
    LongStream.range(0, 2)
        .map(index -> RandomSimulation.FIRST_ASYNC_SEED + 2 * index)
        .parallel()
        .forEach(RandomSimulationTest::assertReproducible);
  }

  private static void verifySeeds(long firstSeed, int seedCount) {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              try {
                runSeed(seed);
              } catch (AssertionError e) {
                failures.add(e.getMessage());
              }
            });
    assertThat(failures).isEmpty();
  }

  private static void runSeed(long seed) {
    var _ =
        new RandomSimulation(seed, 0)
            .runSimulation(
                Boolean.getBoolean("scenario.trace") ? System.out::println : _ -> {},
                cluster -> {
                  var reader = new ConditionalReader(cluster);
                  reader.startRandomReads();
                  return reader::verifyFinalReads;
                });
  }
}
