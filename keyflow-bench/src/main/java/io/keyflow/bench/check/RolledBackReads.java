package io.keyflow.bench.check;

import io.keyflow.bench.check.Violations.Promise;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a recovery serves no less than a completed checkpoint had (P4, R2). A checkpoint
 * contains all that its attempt had answered before it started. Until a recovery can have given up
 * waiting for its replay, it must not take back any answer (R4). Thread-safe.
 */
public final class RolledBackReads {
  /** A checkpoint's start is derived from a later event, which the leader can log this late. */
  private static final long MAX_EVENT_DELAY_MILLIS = 500;

  /** No worker gives up waiting for its replay sooner after the start of an attempt. */
  private static final long REPLAY_TIMEOUT_MILLIS = 1000;

  /**
   * An answer of {@code attempt}, received at {@code millis}, lacks scans that {@code
   * earlierAttempt} had shown by {@code earlierMillis}.
   */
  record Read(long earlierAttempt, long earlierMillis, long attempt, long millis, String key) {}

  /** For each pair of attempts, the read with the least {@code earlierMillis}. */
  private final Map<List<Long>, Read> reads = new HashMap<>();

  /** For each pair of attempts, the read with the least {@code millis}. */
  private final Map<List<Long>, Read> firstReads = new HashMap<>();

  private Duration clockTolerance = Duration.ZERO;

  /** Sets how far the clocks of the load and of the coordinators may differ. */
  public synchronized void setClockTolerance(Duration tolerance) {
    clockTolerance = tolerance;
  }

  synchronized void addRead(Read read) {
    reads.merge(
        List.of(read.earlierAttempt(), read.attempt()),
        read,
        (first, second) -> first.earlierMillis() <= second.earlierMillis() ? first : second);
    firstReads.merge(
        List.of(read.earlierAttempt(), read.attempt()),
        read,
        (first, second) -> first.millis() <= second.millis() ? first : second);
  }

  synchronized void checkReads(List<Event> events, Violations violations) {
    for (Read read : reads.values()) {
      if (events.stream().noneMatch(event -> isRestoreBefore(event, read))) {
        events.stream()
            .filter(event -> containsEarlierAnswer(event, read))
            .findFirst()
            .ifPresent(
                event ->
                    violations.addViolation(
                        Promise.P4,
                        "Attempt %d answered %s without scans that were answered at %d, before completed checkpoint %d started"
                            .formatted(
                                read.attempt(),
                                read.key(),
                                read.earlierMillis(),
                                event.checkpointId())));
      }
    }
    for (Read read : firstReads.values()) {
      if (events.stream().noneMatch(event -> isRestoreBefore(event, read))
          && events.stream().anyMatch(event -> isStartJustBefore(event, read))) {
        violations.addViolation(
            Promise.P4,
            "Attempt %d answered %s at %d, before its replay could time out, without scans that attempt %d had answered at %d"
                .formatted(
                    read.attempt(),
                    read.key(),
                    read.millis(),
                    read.earlierAttempt(),
                    read.earlierMillis()));
      }
    }
    reads.clear();
    firstReads.clear();
  }

  /** After that start, an evicted worker may still read input that a replay has found absent. */
  private boolean isStartJustBefore(Event event, Read read) {
    long toleranceMillis = clockTolerance.toMillis();
    return event.type().equals("attempt_started")
        && event.attempt() == read.attempt()
        && read.earlierMillis() + toleranceMillis < event.timeMs()
        && read.millis() + toleranceMillis >= event.timeMs()
        && read.millis() + toleranceMillis < event.timeMs() + REPLAY_TIMEOUT_MILLIS;
  }

  /** An operator's restore may give up completed checkpoints. */
  private static boolean isRestoreBefore(Event event, Read read) {
    return event.type().equals("checkpoint_imported")
        && event.attempt() >= read.earlierAttempt()
        && event.attempt() < read.attempt();
  }

  private boolean containsEarlierAnswer(Event event, Read read) {
    return (event.type().equals("checkpoint_replicated")
            || event.type().equals("checkpoint_completed"))
        && event.attempt() == read.earlierAttempt()
        && event.timeMs() - event.durationMs()
            > read.earlierMillis() + MAX_EVENT_DELAY_MILLIS + clockTolerance.toMillis();
  }
}
