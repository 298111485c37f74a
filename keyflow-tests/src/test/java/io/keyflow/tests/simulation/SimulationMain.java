package io.keyflow.tests.simulation;

import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores: {@code SimulationMain FIRST_SEED SEED_COUNT [WORKER_COUNT]}.
 * A single seed also prints its trace. The exit code is 1 if any seed fails.
 */
public final class SimulationMain {
  private SimulationMain() {}

  public static void main(String[] arguments) {
    if (arguments.length < 2 || arguments.length > 3) {
      System.err.println("Usage: SimulationMain FIRST_SEED SEED_COUNT [WORKER_COUNT]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    int workerCount = arguments.length == 3 ? Integer.parseInt(arguments[2]) : 0;
    if (seedCount == 1) {
      System.out.println(
          new RandomSimulation(firstSeed, workerCount).runSimulation(System.out::println));
      return;
    }
    System.setProperty("org.slf4j.simpleLogger.log.io.keyflow", "off");
    RandomSimulation.Coverage passed =
        runSeeds(
            firstSeed, seedCount, workerCount, failure -> System.out.println(failure.getMessage()));
    System.out.printf("%d of %d seeds passed: %s%n", passed.runCount(), seedCount, passed);
    System.exit(passed.runCount() == seedCount ? 0 : 1);
  }

  /** Returns the coverage of the seeds that passed. {@code onFailure} must be thread-safe. */
  static RandomSimulation.Coverage runSeeds(
      long firstSeed, long seedCount, int workerCount, Consumer<AssertionError> onFailure) {
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(
            seed -> {
              try {
                return new RandomSimulation(seed, workerCount).runSimulation(_ -> {});
              } catch (AssertionError failure) {
                onFailure.accept(failure);
                return RandomSimulation.Coverage.NONE;
              }
            })
        .reduce(RandomSimulation.Coverage.NONE, RandomSimulation.Coverage::add);
  }
}
