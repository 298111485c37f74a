package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.check.DeploymentChecker;
import io.keyflow.tests.simulation.check.ReplicationCase;
import io.keyflow.tests.simulation.check.TimeChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomSimulationTest {
  private static final int SEED_COUNT = 2_000;

  private static final int SHORT_SEED_COUNT = 50;

  @Test
  void keepsEveryInvariantWithTheFirstSeeds() {
    verifySeeds(SHORT_SEED_COUNT);
  }

  @Test
  @Tag("long")
  void keepsEveryInvariantUnderRandomFaults() {
    RandomSimulation.Coverage coverage = verifySeeds(SEED_COUNT);

    assertThat(coverage.attemptCount()).isGreaterThan(5L * SEED_COUNT / 2);
    assertThat(coverage.switchedHandoffCount()).isGreaterThan(5L * SEED_COUNT / 2);
    assertThat(coverage.startedHandoffCount() - coverage.switchedHandoffCount())
        .as("interrupted handoffs")
        .isGreaterThan(SEED_COUNT / 5);
    assertThat(coverage.voterChangeCount()).isGreaterThan(SEED_COUNT / 4);
    assertSavepointsComplete(coverage);
    assertThat(coverage.earlyAnswerCount()).isGreaterThan(SEED_COUNT);
    assertReplicationCoverage(coverage.replicationCounts());
    for (TimeChecker.Case timeCase : TimeChecker.Case.values()) {
      assertThat(coverage.timeCounts().getOrDefault(timeCase, 0L))
          .as(timeCase.name())
          .isGreaterThan(SEED_COUNT / 2);
    }
  }

  @Test
  @Tag("long")
  void keepsEveryInvariantAcrossSavepoints() {
    Queue<String> failures = new ConcurrentLinkedQueue<>();

    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_SAVEPOINT_SEED,
            150,
            0,
            failure -> failures.add(failure.getMessage()));

    assertThat(failures).isEmpty();
    assertThat(coverage.savepointCount()).isGreaterThan(200);
    assertSavepointsComplete(coverage);
  }

  /** A failover or a recovery interrupts the others. */
  private static void assertSavepointsComplete(RandomSimulation.Coverage coverage) {
    assertThat(coverage.savepointCount()).isGreaterThan(coverage.requestedSavepointCount() * 3 / 4);
  }

  @Test
  @Tag("long")
  void keepsEveryInvariantAcrossDeployments() {
    int seedCount = 300;
    Queue<String> failures = new ConcurrentLinkedQueue<>();

    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(
            RandomSimulation.FIRST_DEPLOYMENT_SEED,
            seedCount,
            0,
            failure -> failures.add(failure.getMessage()));

    assertThat(failures).isEmpty();
    assertThat(coverage.deploymentCounts().get(DeploymentChecker.Case.DEPLOYMENT))
        .isGreaterThan(2L * seedCount);
    for (DeploymentChecker.Case reached : DeploymentChecker.Case.values()) {
      assertThat(coverage.deploymentCounts().getOrDefault(reached, 0L))
          .as(reached.name())
          .isGreaterThan(seedCount / 30);
    }
  }

  @Test
  void givesNoAnswerThatIsStalerThanItsLag() {
    assertThat(listFailures(4_220_499)).isEmpty();
  }

  @Test
  void includesRestoredHeldKeysInTheLagWhileASourceFunctionHangs() {
    assertThat(listFailures(5_023_459)).isEmpty();
  }

  @Test
  void givesNoAnswerThatIsStalerThanItsLagAfterAResume() {
    assertThat(listFailures(5_028_456)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {728_517, 1_000_711_059})
  void includesAnEarlierStagesHeldKeysInTheLagAtAHandoff(int seed) {
    assertThat(listFailures(seed)).isEmpty();
  }

  @Test
  void savesNoExpiryFromTheSourceTimeThatAnotherTaskHasRegained() {
    assertThat(listFailures(712_896)).isEmpty();
  }

  @Test
  void savesNoExpiryFromTheSourceTimeOfALeavingWorker() {
    assertThat(listFailures(531)).isEmpty();
  }

  @Test
  void lowersNoProtectionWithACheckpoint() {
    assertThat(listFailures(4_213_902)).isEmpty();
  }

  private static Queue<String> listFailures(int seed) {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    var _ = SimulationMain.runSeeds(seed, 1, 0, failure -> failures.add(failure.getMessage()));
    return failures;
  }

  private static RandomSimulation.Coverage verifySeeds(int seedCount) {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    RandomSimulation.Coverage coverage =
        SimulationMain.runSeeds(0, seedCount, 0, failure -> failures.add(failure.getMessage()));
    assertThat(failures).isEmpty();
    assertThat(coverage.answerCount()).isGreaterThan(100L * seedCount);
    return coverage;
  }

  private static void assertReplicationCoverage(Map<ReplicationCase, Long> counts) {
    for (ReplicationCase replicationCase : ReplicationCase.values()) {
      // No fault destroys a copy, so only ReplicationScenarioTest reaches that case.
      if (replicationCase != ReplicationCase.FALLBACK_FOR_MISSING_COPY) {
        assertThat(counts.getOrDefault(replicationCase, 0L))
            .as(replicationCase.name())
            .isGreaterThan(SEED_COUNT / 250);
      }
    }
    assertThat(counts.get(ReplicationCase.PROMOTION_WITHOUT_STORE_READ))
        .isGreaterThan(SEED_COUNT / 4);
    assertThat(counts.get(ReplicationCase.FALLBACK)).isGreaterThan(SEED_COUNT / 10);
  }

  /** The runs are concurrent, so that state which the process shares differs between them. */
  @Test
  @Tag("long")
  void reproducesRunFromItsSeed() {
    LongStream.range(0, 30).parallel().forEach(RandomSimulationTest::assertReproducible);
  }

  /** Names the first different line, since a trace has thousands. */
  static void assertReproducible(long seed) {
    List<String> expected = recordTrace(seed);
    List<String> actual = recordTrace(seed);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index))
          .as("line %d of the trace of seed %d", index, seed)
          .isEqualTo(expected.get(index));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }

  private static List<String> recordTrace(long seed) {
    List<String> trace = new ArrayList<>();
    trace.add(new RandomSimulation(seed, 0).runSimulation(trace::add).toString());
    return trace;
  }
}
