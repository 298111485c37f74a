package io.keyflow.worker.lease;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockStopsTest {
  /** Q3. The local clock stops at 10 s for 3 s, which a running peer converts to 10 to 13 s. */
  @ParameterizedTest
  @CsvSource({"9, 3", "12, 3", "14, 0"})
  void countsAStopForTimesThatAPeerConvertedDuringIt(long timeSeconds, long expectedSeconds) {
    var stops = new ClockStops();
    long localNanos = SECONDS.toNanos(10);
    stops.addReading(
        "a", new ClockStops.Reading(1, localNanos, 1, SECONDS.toNanos(50), 0, localNanos));
    stops.addReading(
        "a", new ClockStops.Reading(2, localNanos, 1, SECONDS.toNanos(53), 0, localNanos));

    assertThat(stops.sumStopsSince(SECONDS.toNanos(timeSeconds)))
        .isEqualTo(SECONDS.toNanos(expectedSeconds));
  }

  @ParameterizedTest
  @CsvSource({"1, 50, 0", "2, 1, 7"})
  void usesTheWallClockOnlyAcrossARestartOfTheCoordinator(
      long processId, long uptimeSeconds, long expectedSeconds) {
    var stops = new ClockStops();
    stops.addReading("a", new ClockStops.Reading(1, 0, 1, SECONDS.toNanos(50), 1000, 0));
    stops.addReading(
        "a", new ClockStops.Reading(2, 0, processId, SECONDS.toNanos(uptimeSeconds), 8000, 0));

    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(expectedSeconds));
  }
}
