package io.keyflow.tests.simulation.check;

import static io.keyflow.tests.simulation.workload.TimeoutStages.TIMEOUT_MILLIS;
import static io.keyflow.tests.simulation.workload.TimeoutStages.TIMEOUT_STAGE;
import static io.keyflow.tests.simulation.workload.TimeoutStages.TIME_TO_LIVE;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.ExpiryLimit;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.TimeoutStages;
import io.keyflow.tests.simulation.workload.TimeoutStages.Call;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * Checks the calls that each durable checkpoint has of the {@link TimeoutStages} (T1 to T3, K6).
 *
 * <p>A call that a checkpoint has belongs to the latest attempt before it, because an attempt
 * restores nothing that has followed its start.
 */
public final class TimeChecker {
  /** What the calls have exercised. */
  public enum Case {
    FIRED_TIMER,
    DELETED_TIMER,
    /** An event that was in time has deleted a timer after its timestamp, in a later attempt. */
    TIMER_DELETED_IN_RECOVERY,
    EXPIRED_KEY,
    SAVED_EXPIRY
  }

  /** Covers the simulated clocks' rate errors. */
  private static final double MIN_CLOCK_RATE_RATIO = 0.95;

  /** The error of the cluster time, and the resolution of the time up to which input is read. */
  private static final long TOLERANCE_MILLIS = 500;

  /** The lag at which timers begin to wait, with its resolution and the clocks' errors. */
  private static final long MAX_OVERTAKEN_MILLIS = 2000;

  /** What the checked calls of one key imply. */
  private static final class KeyHistory {
    final List<Call> calls = new ArrayList<>();
    final Map<Integer, InputEvent> timerEventsBySplit = new HashMap<>();
    long lastWriteMillis = Long.MIN_VALUE;
    boolean isExpirySaved;
  }

  private final EventQueue events;
  private final InputProducer producer;
  private final Duration maxTimerDelay;
  private final Map<String, KeyHistory> histories = new TreeMap<>();
  private final NavigableSet<Long> attemptStartMillis = new TreeSet<>();
  private final Map<String, Long> firstFailureMillisByKey = new HashMap<>();
  private final Set<String> coordinatorsWithClockJump = new HashSet<>();
  private final Map<Case, Long> caseCounts = new EnumMap<>(Case.class);

  private boolean hasClockStopped;

  public TimeChecker(EventQueue events, InputProducer producer, Duration maxTimerDelay) {
    this.events = events;
    this.producer = producer;
    this.maxTimerDelay = maxTimerDelay;
  }

  public Map<Case, Long> getCaseCounts() {
    return caseCounts;
  }

  /** Returns the true time of the latest call that is saved. */
  public long getLatestCallMillis() {
    return histories.values().stream()
        .mapToLong(history -> history.calls.getLast().callMillis())
        .max()
        .orElse(0);
  }

  /** Returns whether the latest durable checkpoint has a timeout that has not fired. */
  public boolean hasPendingTimers() {
    return histories.values().stream().anyMatch(history -> !history.timerEventsBySplit.isEmpty());
  }

  /** The event's key may be held from now on, which starts the maximum delay of timers. */
  public void recordFailedCall(InputEvent event) {
    firstFailureMillisByKey.putIfAbsent(event.key(), events.getWallMillis());
  }

  public void recordCoordinatorClockJump(String host) {
    coordinatorsWithClockJump.add(host);
  }

  /** A worker whose clock has stopped cannot tell that it is behind. */
  public void recordClockStop() {
    hasClockStopped = true;
  }

  void recordAttemptStart() {
    attemptStartMillis.add(events.getWallMillis());
  }

  void checkCheckpoint(Manifest manifest, List<JsonNode> entries) {
    Map<String, List<Call>> callsByKey = new TreeMap<>();
    Map<String, Set<Long>> timersByKey = new HashMap<>();
    Set<String> liveKeys = new HashSet<>();
    for (JsonNode entry : entries) {
      String key = entry.get("key").asString();
      if (!entry.get("stage").asString().equals(TIMEOUT_STAGE)) {
        callsByKey.put(
            key,
            entry.get("states").get("calls").valueStream().map(TimeChecker::parseCall).toList());
      } else if (entry.has("timer")) {
        timersByKey
            .computeIfAbsent(key, _ -> new TreeSet<>())
            .add(entry.get("timer").get("timestamp").asLong() - TIMEOUT_MILLIS);
      } else if (entry.get("updated_at").asLong() > findMaxExpiredMillis(manifest, key)) {
        liveKeys.add(key);
      }
    }
    callsByKey.keySet().forEach(key -> histories.computeIfAbsent(key, _ -> new KeyHistory()));
    histories.forEach(
        (key, history) ->
            checkKey(
                key,
                history,
                callsByKey.getOrDefault(key, List.of()),
                timersByKey.getOrDefault(key, Set.of()),
                liveKeys.contains(key)));
  }

  private void checkKey(
      String key, KeyHistory history, List<Call> calls, Set<Long> timers, boolean isLive) {
    int savedCount = history.calls.size();
    events.checkInvariant(
        calls.size() >= savedCount && calls.subList(0, savedCount).equals(history.calls),
        () ->
            "T3: the calls %s of %s do not continue the saved %s"
                .formatted(calls, key, history.calls));
    for (Call call : calls.subList(savedCount, calls.size())) {
      events.checkInvariant(
          !history.isExpirySaved || !call.hadState(),
          () -> "T3: %s follows the saved expiry of its key".formatted(call));
      InputEvent event =
          producer.listEvents(key).stream()
              .filter(input -> input.timeMillis() == call.eventMillis())
              .findFirst()
              .orElseThrow();
      if (call.isTimer()) {
        checkTimer(history, call, event);
      } else {
        checkEvent(history, call, event);
      }
      history.calls.add(call);
    }
    events.checkInvariant(
        !history.isExpirySaved || !isLive,
        () -> "T3: %s has returned after its saved expiry".formatted(key));
    if (!isLive && !history.isExpirySaved) {
      history.isExpirySaved = true;
      countCase(Case.SAVED_EXPIRY);
    }
    Set<Long> expectedTimers = new TreeSet<>();
    history.timerEventsBySplit.values().forEach(event -> expectedTimers.add(event.timeMillis()));
    events.checkInvariant(
        timers.equals(expectedTimers) || !isClusterTimeTrue(),
        () ->
            "T3: %s has the timers of the events %s, expected %s"
                .formatted(key, timers, expectedTimers));
  }

  private void checkEvent(KeyHistory history, Call call, InputEvent event) {
    if (!call.hadState() && history.lastWriteMillis != Long.MIN_VALUE) {
      countCase(Case.EXPIRED_KEY);
      long minExpiryMillis =
          history.lastWriteMillis
              + (long) (TIME_TO_LIVE.toMillis() * MIN_CLOCK_RATE_RATIO)
              - TOLERANCE_MILLIS;
      events.checkInvariant(
          event.timeMillis() >= minExpiryMillis,
          () ->
              "K6: the key of %s has expired, although it was written at %d"
                  .formatted(call, history.lastWriteMillis));
    }
    InputEvent previous = history.timerEventsBySplit.put(event.split(), event);
    if (previous != null) {
      countCase(Case.DELETED_TIMER);
      long deadline = previous.timeMillis() + TIMEOUT_MILLIS;
      if (call.callMillis() > deadline
          && event.timeMillis() < Math.min(deadline, findAttemptStartMillis(call))) {
        countCase(Case.TIMER_DELETED_IN_RECOVERY);
      }
    }
    history.lastWriteMillis = call.callMillis();
    history.isExpirySaved = false;
  }

  private void checkTimer(KeyHistory history, Call call, InputEvent event) {
    countCase(Case.FIRED_TIMER);
    boolean wasPending = history.timerEventsBySplit.remove(event.split(), event);
    long deadline = event.timeMillis() + TIMEOUT_MILLIS;
    if (isClusterTimeTrue()) {
      events.checkInvariant(
          wasPending, () -> "T3: the timer of %s had fired or was deleted".formatted(call));
      events.checkInvariant(
          call.hadState(), () -> "T1: a key has expired before %s".formatted(call));
      events.checkInvariant(
          call.callMillis() >= deadline - TOLERANCE_MILLIS,
          () -> "T2: %s precedes its timestamp %d".formatted(call, deadline));
    }
    long startMillis = findAttemptStartMillis(call);
    long awaitedMillis =
        hasClockStopped || maxTimerDelay.toSeconds() < 30 || !isClusterTimeTrue()
            ? startMillis
            : Math.max(startMillis, call.callMillis() - MAX_OVERTAKEN_MILLIS);
    // A held source record is applied after those that follow it, so they do not delete its timer.
    if (mayBeHeldAtSource(event)
        || call.callMillis()
                - Math.min(
                    startMillis, firstFailureMillisByKey.getOrDefault(event.key(), startMillis))
            >= maxTimerDelay.toSeconds() * 1000.0 * MIN_CLOCK_RATE_RATIO - TOLERANCE_MILLIS) {
      return;
    }
    for (InputEvent later : producer.listEvents(event.key())) {
      events.checkInvariant(
          later.split() != event.split()
              || later.offset() <= event.offset()
              || later.timeMillis() >= Math.min(deadline, awaitedMillis),
          () ->
              "T1: %s precedes %s, which deletes the timer and precedes %d"
                  .formatted(call, later, awaitedMillis));
    }
  }

  /** One coordinator's clock does not move the median. */
  private boolean isClusterTimeTrue() {
    return coordinatorsWithClockJump.size() < 2;
  }

  private boolean mayBeHeldAtSource(InputEvent event) {
    return producer.getSourceFaults().mayBeHeld(event);
  }

  private long findAttemptStartMillis(Call call) {
    return Objects.requireNonNullElse(attemptStartMillis.lower(call.callMillis()), 0L);
  }

  private void countCase(Case timeCase) {
    caseCounts.merge(timeCase, 1L, Long::sum);
  }

  private static long findMaxExpiredMillis(Manifest manifest, String key) {
    return manifest.getInput().getWatermarksList().stream()
        .filter(stage -> stage.getStage().equals(TIMEOUT_STAGE))
        .mapToLong(
            stage ->
                stage.getExpiryLimitsList().stream()
                    .filter(
                        limit ->
                            KeyGroupSets.decode(limit.getKeyGroups())
                                .get(KeyGroups.getKeyGroup(key)))
                    .mapToLong(ExpiryLimit::getMaxExpiredTimeMillis)
                    .reduce(stage.getMaxExpiredTimeMillis(), Math::min))
        .findFirst()
        .orElse(Long.MIN_VALUE);
  }

  private static Call parseCall(JsonNode call) {
    return new Call(
        call.get("key").asString(),
        call.get("is_timer").asBoolean(),
        call.get("event_millis").asLong(),
        call.get("had_state").asBoolean(),
        call.get("call_millis").asLong());
  }
}
