package io.keyflow.worker.lease;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sets {@link Clock#getClusterMillis} to the median of the coordinators' wall clocks. The local
 * wall clock breaks a tie.
 *
 * <p>Thread ownership: the liveness thread.
 */
final class ClockSynchronizer {
  /** A reading with a longer round trip replaces no earlier one. */
  private static final long MAX_ROUND_TRIP_NANOS = 250_000_000;

  private final Clock clock;
  private final Map<String, Long> offsetMillisByCoordinator = new HashMap<>();

  ClockSynchronizer(Clock clock) {
    this.clock = clock;
  }

  void retainCoordinators(List<String> names) {
    offsetMillisByCoordinator.keySet().retainAll(names);
  }

  void addReading(String coordinator, ClockStops.Reading reading) {
    if (reading.replyNanos() - reading.requestNanos() > MAX_ROUND_TRIP_NANOS
        && offsetMillisByCoordinator.containsKey(coordinator)) {
      return;
    }
    offsetMillisByCoordinator.put(
        coordinator, reading.wallMillis() - NANOSECONDS.toMillis(reading.requestNanos()));
    long elapsedMillis = NANOSECONDS.toMillis(clock.getElapsedNanos());
    List<Long> offsets = new ArrayList<>(offsetMillisByCoordinator.values());
    if (offsets.size() % 2 == 0) {
      offsets.add(clock.getWallMillis() - elapsedMillis);
    }
    Collections.sort(offsets);
    clock.setClusterMillis(elapsedMillis + offsets.get(offsets.size() / 2));
  }
}
