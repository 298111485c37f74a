package io.keyflow.worker.lease;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Coordinator "c" keeps running. Each of the others returns with a wall clock 1 h ahead. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "a b"})
  void ignoresTheWallClockOfARestartThatAnotherUptimeCovers(String restartedNames) {
    ClockStops stops = createStopsOfThreeCoordinators();
    long sequence = 2;
    for (String name : restartedNames.split(" ", -1)) {
      for (long uptimeSeconds = 0; uptimeSeconds < 2; uptimeSeconds++, sequence++) {
        stops.addReading(name, createReading(sequence, 2, uptimeSeconds, 3600 + sequence));
        assertThat(stops.sumStopsSince(0)).isZero();
        stops.addReading("c", createReading(sequence, 1, sequence, sequence));
      }
    }

    assertThat(stops.sumStopsSince(0)).isZero();
  }

  /**
   * Q3. The local clock stops for 7 s, and "a" restarts with a wall clock 1 h behind. Any second
   * reply, which a lease needs, shows the stop.
   */
  @ParameterizedTest
  @CsvSource({"1, 9", "2, 0"})
  void countsAStopDuringARestartOnceAMajorityHasReplied(long processId, long uptimeSeconds) {
    ClockStops stops = createStopsOfThreeCoordinators();
    stops.addReading("a", createReading(2, 2, 0, 9 - 3600));
    stops.addReading("b", createReading(2, processId, uptimeSeconds, 9));

    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(7));
  }

  /** Q3. Coordinator "b" has a wall clock 1 h behind, and "d" has never replied before. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "d"})
  void usesTheFirstRestartIfTheSecondShowsNoStop(String secondName) {
    ClockStops stops = createStopsOfThreeCoordinators();
    stops.addReading("a", createReading(2, 2, 0, 9));
    stops.addReading("a", createReading(3, 2, 1, 10));
    stops.addReading(secondName, createReading(3, 2, 0, 10 - 3600));

    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(7));
  }

  /** Q3. All voters are replaced during a stop of 7 s, by ones that have run for long. */
  @ParameterizedTest
  @ValueSource(strings = {"d", "d e"})
  void countsAStopDuringWhichAllVotersAreReplaced(String names) {
    ClockStops stops = createStopsOfThreeCoordinators();
    List<String> voters = List.of(names.split(" ", -1));

    stops.retainCoordinators(voters);
    voters.forEach(name -> stops.addReading(name, createReading(2, 5, 1000, 9)));

    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(7));
  }

  /** Both restarts answer the same heartbeat, as after a pause of this process. */
  @Test
  void withdrawsTheWallClocksOfTwoRestartsOnceAnUptimeCoversThem() {
    ClockStops stops = createStopsOfThreeCoordinators();
    stops.addReading("a", createReading(2, 2, 0, 3602));
    stops.addReading("b", createReading(2, 2, 0, 2));
    stops.addReading("b", createReading(3, 2, 1, 3));
    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(3600));

    stops.addReading("c", createReading(3, 1, 3, 3));

    assertThat(stops.sumStopsSince(0)).isZero();
  }

  /** Q3. The delayed reply of "c" precedes a stop of 5 s that the uptime of "a" has shown. */
  @Test
  void withdrawsNoStopThatAnUptimeHasShown() {
    ClockStops stops = createStopsOfThreeCoordinators();
    stops.addReading("a", createReading(2, 2, 0, 2));
    stops.addReading("b", createReading(2, 2, 0, 2));
    stops.addReading("a", createReading(4, 2, 7, 9));
    stops.addReading("c", createReading(3, 1, 3, 3));

    assertThat(stops.sumStopsSince(0)).isEqualTo(SECONDS.toNanos(5));
  }

  private static ClockStops createStopsOfThreeCoordinators() {
    var stops = new ClockStops();
    for (long sequence = 0; sequence < 2; sequence++) {
      for (String name : List.of("a", "b", "c")) {
        stops.addReading(name, createReading(sequence, 1, sequence, sequence));
      }
    }
    return stops;
  }

  /** The heartbeat {@code sequence} is sent and answered at that second of the local clock. */
  private static ClockStops.Reading createReading(
      long sequence, long processId, long uptimeSeconds, long wallSeconds) {
    long localNanos = SECONDS.toNanos(sequence);
    return new ClockStops.Reading(
        sequence,
        localNanos,
        processId,
        SECONDS.toNanos(uptimeSeconds),
        SECONDS.toMillis(wallSeconds),
        localNanos);
  }
}
