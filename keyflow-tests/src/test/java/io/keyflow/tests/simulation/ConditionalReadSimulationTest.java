package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.cluster.ConditionalReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Reads after a position (Q5) and saved reads (Q6) under random faults. */
class ConditionalReadSimulationTest {
  private static final long FIRST_SEED = 500_000_000;

  /** The seeds of the plain job, of deployments and of cold keys, which take turns. */
  private static final long[] RANGE_STARTS = {
    0, 0, RandomSimulation.FIRST_DEPLOYMENT_SEED, RandomSimulation.FIRST_COLD_SEED
  };

  private static final int SEED_COUNT = Integer.getInteger("seed.count", 120);

  private final Map<ConditionalReader.Case, Long> caseCounts = new ConcurrentHashMap<>();

  @Test
  @Tag("long")
  void keepsBothPromisesUnderRandomFaults() {
    Queue<String> failures = new ConcurrentLinkedQueue<>();

    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            index -> {
              try {
                runSeed(
                    RANGE_STARTS[(int) (index % RANGE_STARTS.length)] + FIRST_SEED + index,
                    _ -> {});
              } catch (AssertionError e) {
                failures.add(e.getMessage());
              }
            });

    assertThat(failures).isEmpty();
    for (ConditionalReader.Case kind : ConditionalReader.Case.values()) {
      assertThat(caseCounts.get(kind)).as(kind.name()).isGreaterThan(SEED_COUNT);
    }
  }

  @Test
  void reproducesRunFromItsSeed() {
    LongStream.range(FIRST_SEED, FIRST_SEED + 4)
        .parallel()
        .forEach(seed -> assertThat(hashTrace(seed)).as("seed " + seed).isEqualTo(hashTrace(seed)));
  }

  private int hashTrace(long seed) {
    List<String> trace = new ArrayList<>();
    runSeed(seed, trace::add);
    return trace.hashCode();
  }

  private void runSeed(long seed, Consumer<String> trace) {
    var _ =
        new RandomSimulation(seed, 0)
            .runSimulation(
                trace,
                cluster -> {
                  var reader = new ConditionalReader(cluster);
                  reader.startRandomReads();
                  return () -> {
                    reader.verifyFinalReads();
                    trace.accept(reader.getCaseCounts().toString());
                    reader
                        .getCaseCounts()
                        .forEach((kind, count) -> caseCounts.merge(kind, count, Long::sum));
                  };
                });
  }
}
