package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;

/** Simulates 20 s of a loop that has 200,000 iterations if it never pauses. */
class CatchUpPacerTest {
  private static final Duration INTERVAL = Duration.ofMillis(2);
  private static final long ITERATION_NANOS = 100_000;

  @Test
  void batchesQueriesThatArriveAtFixedRate() {
    assertThat(countIterations(INTERVAL, ITERATION_NANOS, nanos -> (int) (nanos / ITERATION_NANOS)))
        .isLessThan(25_000);
  }

  @Test
  void barelyThrottlesClientsThatWaitForAnswers() {
    assertThat(countIterations(INTERVAL, ITERATION_NANOS, _ -> 50)).isGreaterThan(190_000);
  }

  @Test
  void neverPausesForFreshAnswersOrLowRateOrZeroInterval() {
    assertThat(countIterations(INTERVAL, ITERATION_NANOS, _ -> 0)).isEqualTo(200_000);
    assertThat(countIterations(INTERVAL, 10 * ITERATION_NANOS, _ -> 1)).isEqualTo(20_000);
    assertThat(countIterations(Duration.ZERO, ITERATION_NANOS, _ -> 50)).isEqualTo(200_000);
  }

  /** {@code staleAnswerCounts} receives the time since the previous iteration. */
  private static int countIterations(
      Duration interval, long iterationNanos, LongToIntFunction staleAnswerCounts) {
    var pacer = new CatchUpPacer(interval, 0);
    int iterationCount = 0;
    long stepNanos = iterationNanos;
    for (long nowNanos = 0; nowNanos < 20_000_000_000L; nowNanos += stepNanos) {
      stepNanos =
          iterationNanos
              + pacer.recordIteration(staleAnswerCounts.applyAsInt(stepNanos), nowNanos, nowNanos);
      iterationCount++;
    }
    return iterationCount;
  }
}
