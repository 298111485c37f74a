package io.keyflow.worker.lease;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the periods in which this machine's clock was stopped, from the coordinators' uptimes in
 * their replies. After a stop of over 350 ms, no answer precedes the next grant (L11), so {@code
 * lag_ms} can include the stop (Q3).
 *
 * <p>Thread ownership: the liveness thread. Any thread may call {@link #sumStopsSince}.
 */
public final class ClockStops {
  /** Two clocks may diverge by one part in this many, and by the constant below. */
  public static final int DRIFT_DIVISOR = 20;

  public static final long MIN_STOP_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MAX_STOP_COUNT = 16;

  /** Running peers replace a worker whose clock stops for longer. */
  private static final long MAX_PEER_ERROR_NANOS = Duration.ofSeconds(30).toNanos();

  /** A coordinator read {@code uptimeNanos} and {@code wallMillis} between the two local times. */
  record Reading(
      long sequence,
      long requestNanos,
      long processId,
      long uptimeNanos,
      long wallMillis,
      long replyNanos) {
    long computeNanosSince(Reading earlier) {
      return processId == earlier.processId
          ? uptimeNanos - earlier.uptimeNanos
          : Math.max(uptimeNanos, TimeUnit.MILLISECONDS.toNanos(wallMillis - earlier.wallMillis));
    }

    /** Estimates, by the wall clocks, what the coordinator of {@code later} would have read. */
    Reading convertToCoordinatorOf(Reading later) {
      long elapsedNanos = TimeUnit.MILLISECONDS.toNanos(later.wallMillis - wallMillis);
      return new Reading(
          sequence,
          requestNanos,
          later.processId,
          later.uptimeNanos - elapsedNanos,
          wallMillis,
          replyNanos);
    }
  }

  /**
   * A peer that kept running converts its times with the clock offset from before the stop. So a
   * time within the stop appears up to {@code durationNanos} after it, and is affected too.
   */
  private record Stop(long affectedUntilNanos, long durationNanos) {}

  /** The last reading before a coordinator's current process, and the first of that process. */
  private record Restart(Reading previous, Reading first) {}

  private final Map<String, Reading> readingsByCoordinator = new HashMap<>();

  /** The restarts that no other coordinator's uptime covers yet. */
  private final Map<String, Restart> restartsByCoordinator = new HashMap<>();

  /** A coordinator's stops before its wall clock counted, while that can still be withdrawn. */
  private final Map<String, List<Stop>> confirmedStopsByCoordinator = new HashMap<>();

  private final Map<String, List<Stop>> stopsByCoordinator = new ConcurrentHashMap<>();
  private volatile long lastAffectedNanos = Long.MIN_VALUE;
  private @Nullable Reading latestReading;

  /** Expects no further reading from any other coordinator. The stops that it has shown remain. */
  void retainCoordinators(List<String> names) {
    readingsByCoordinator.keySet().retainAll(names);
    restartsByCoordinator.keySet().retainAll(names);
    confirmedStopsByCoordinator.keySet().retainAll(names);
  }

  void addReading(String coordinator, Reading reading) {
    Reading previous = findPreviousReading(coordinator, reading);
    if (reading.sequence() < previous.sequence()) {
      return;
    }
    if (latestReading == null || reading.sequence() > latestReading.sequence()) {
      latestReading = reading;
    }
    boolean isFirstReading = readingsByCoordinator.put(coordinator, reading) == null;
    if (isFirstReading || reading.processId() != previous.processId()) {
      addRestart(coordinator, new Restart(previous, reading));
      return;
    }

    if (detectStop(coordinator, previous, reading, reading.replyNanos())) {
      confirmedStopsByCoordinator.remove(coordinator);
    }
    if (!restartsByCoordinator.isEmpty() && !restartsByCoordinator.containsKey(coordinator)) {
      withdrawRestartsBefore(reading.sequence());
    }
  }

  /** A new voter counts as a restart, because it may have replaced all others during a stop. */
  private Reading findPreviousReading(String coordinator, Reading reading) {
    Reading previous = readingsByCoordinator.get(coordinator);
    if (previous != null) {
      return previous;
    }
    return latestReading != null && latestReading.sequence() < reading.sequence()
        ? latestReading.convertToCoordinatorOf(reading)
        : reading;
  }

  /**
   * A wall clock can jump during a restart, so it counts only while no uptime covers that period. A
   * lease needs two of several voters, so one restart can wait for the next reply of another.
   */
  private void addRestart(String coordinator, Restart restart) {
    restartsByCoordinator.merge(
        coordinator, restart, (earlier, later) -> new Restart(earlier.previous(), later.first()));
    if (restartsByCoordinator.size() > 1 || readingsByCoordinator.size() == 1) {
      long nowNanos = restart.first().replyNanos();
      restartsByCoordinator.replaceAll(
          (name, uncovered) -> {
            confirmedStopsByCoordinator.putIfAbsent(
                name, stopsByCoordinator.getOrDefault(name, List.of()));
            detectStop(name, uncovered.previous(), uncovered.first(), nowNanos);
            return new Restart(uncovered.first(), uncovered.first()); // It counts only once.
          });
    }
    if (restartsByCoordinator.size() == readingsByCoordinator.size()) {
      restartsByCoordinator.clear(); // No uptime is left that could cover them.
      confirmedStopsByCoordinator.clear();
    }
  }

  private void withdrawRestartsBefore(long sequence) {
    for (var iterator = restartsByCoordinator.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<String, Restart> restart = iterator.next();
      if (restart.getValue().first().sequence() < sequence) {
        List<Stop> confirmedStops = confirmedStopsByCoordinator.remove(restart.getKey());
        if (confirmedStops != null) {
          stopsByCoordinator.put(restart.getKey(), confirmedStops);
        }
        iterator.remove();
      }
    }
  }

  /** Records the stop between the two readings, and returns whether there was one. */
  private boolean detectStop(String coordinator, Reading previous, Reading reading, long nowNanos) {
    long elapsedNanos = reading.computeNanosSince(previous);
    long maxLocalNanos = reading.replyNanos() - previous.requestNanos();
    if (elapsedNanos <= maxLocalNanos + maxLocalNanos / DRIFT_DIVISOR + MIN_STOP_NANOS) {
      return false;
    }
    long minLocalNanos = reading.requestNanos() - previous.replyNanos();
    addStop(coordinator, nowNanos, elapsedNanos - minLocalNanos);
    return true;
  }

  /** Returns an upper bound on the time that the local clock has missed since {@code timeNanos}. */
  public long sumStopsSince(long timeNanos) {
    if (timeNanos > lastAffectedNanos) {
      return 0;
    }
    return stopsByCoordinator.values().stream()
        .mapToLong(
            stops ->
                stops.stream()
                    .filter(stop -> stop.affectedUntilNanos() >= timeNanos)
                    .mapToLong(Stop::durationNanos)
                    .sum())
        .max()
        .orElse(0);
  }

  /**
   * Records a stop that the clock of {@code node} has shown. One stop can show in several parts.
   */
  public void addStop(String node, long nowNanos, long durationNanos) {
    List<Stop> stops = new ArrayList<>(stopsByCoordinator.getOrDefault(node, List.of()));
    boolean isContinued = !stops.isEmpty() && stops.getLast().affectedUntilNanos() >= nowNanos;
    long totalNanos = durationNanos + (isContinued ? stops.removeLast().durationNanos() : 0);
    var stop = new Stop(nowNanos + Math.min(totalNanos, MAX_PEER_ERROR_NANOS), totalNanos);
    stops.add(stop);
    if (stops.size() > MAX_STOP_COUNT) {
      long oldestNanos = stops.removeFirst().durationNanos();
      Stop next = stops.getFirst();
      stops.set(0, new Stop(next.affectedUntilNanos(), oldestNanos + next.durationNanos()));
    }
    stopsByCoordinator.put(node, List.copyOf(stops));
    lastAffectedNanos = Math.max(lastAffectedNanos, stop.affectedUntilNanos());
  }
}
