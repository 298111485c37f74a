package io.keyflow.query.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.query.backend.LeaseTerm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessClockTest {
  private static final long MILLISECOND = 1_000_000;

  /** A client's clock has any origin, and may overflow. */
  private static final long ORIGIN_NANOS = Long.MAX_VALUE - 5 * MILLISECOND;

  private final WitnessClock clock = new WitnessClock();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "clocks agree,                        60,    60,    50,  true",
    "pause within the lease,             390,    60,    50,  true",
    "pause beyond the lease,             400,    60,    50, false",
    "base is not before the heartbeat,    60,    60,     0, false",
    "idle for 30 s,                    30000, 30000, 29990,  true",
    "drift allowance exceeds the lease, 35000, 35000, 34990, false",
    "witness's clock has stopped,       4800,  5000,  4990, false",
    "witness's clock has gone back,       -1,    60,    50, false"
  })
  void decidesFromTwoReadings(
      String description,
      long readingMillis,
      long localMillis,
      long requestMillis,
      boolean expected) {
    assertThat(applyReading(0, 0, -10)).as("the first reading").isFalse();

    assertThat(applyReading(readingMillis, localMillis, requestMillis))
        .as(description)
        .isEqualTo(expected);
  }

  @Test
  void confirmsEveryReadingOfASteadyClientAfterTheNextHeartbeat() {
    for (long millis = 0; millis < 100_000; millis++) {
      assertThat(applyReading(millis, millis, millis / 50 * 50)).isEqualTo(millis >= 50);
    }
  }

  @Test
  void confirmsNothingAfterALongStopWithinALongerLease() {
    var term = new LeaseTerm(50 * MILLISECOND, 2050 * MILLISECOND);
    var _ = clock.applyReading(0, 0, LeaseTerm.NONE);

    assertThat(clock.applyReading(60 * MILLISECOND, 60 * MILLISECOND, term)).isTrue();
    assertThat(clock.applyReading(1500 * MILLISECOND, 61 * MILLISECOND, term)).isFalse();
  }

  private boolean applyReading(long readingMillis, long localMillis, long requestMillis) {
    return clock.applyReading(
        ORIGIN_NANOS + readingMillis * MILLISECOND,
        localMillis * MILLISECOND,
        new LeaseTerm(requestMillis * MILLISECOND, (requestMillis + 350) * MILLISECOND));
  }
}
