package io.keyflow.tests.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends skewed events and a few malformed records to the source, and remembers them as the
 * oracle.
 */
public final class InputProducer {
  private static final double MALFORMED_PROBABILITY = 0.02;

  private record StageKey(String stage, String key) {}

  private record Position(int split, int offset) {}

  private final EventQueue events;
  private final Set<String> poisonedKeys = new HashSet<>();
  private final SimulatedSource source;
  private final JobShape shape;
  private final SourceFunctionFaults sourceFaults;
  private final CallService callService;
  private final List<String> keys;
  private final List<InputEvent> producedEvents = new ArrayList<>();
  private final Map<StageKey, List<InputEvent>> eventsByKey = new HashMap<>();
  private final List<Position> malformedRecords = new ArrayList<>();
  private boolean isProducing = true;
  private boolean hasPauses = true;
  private double hotKeyFraction;
  private Supplier<String> keySupplier = this::drawSkewedKey;

  /**
   * Starts to produce events for {@code keyCount} keys, all in the first {@code keyGroupCount} key
   * groups.
   */
  public InputProducer(
      EventQueue events, SimulatedSource source, JobShape shape, int keyGroupCount, int keyCount) {
    this.events = events;
    this.source = source;
    this.shape = shape;
    this.sourceFaults = new SourceFunctionFaults(events);
    this.callService = new CallService(events);
    this.keys =
        IntStream.iterate(events.getRandom().nextInt(1_000_000), index -> index + 1)
            .mapToObj(index -> "key-" + index)
            .filter(key -> KeyGroups.getKeyGroup(key) < keyGroupCount)
            .limit(keyCount)
            .toList();
    // Bursts put several records in flight while barriers are being aligned.
    events.scheduleRepeatedly(
        () ->
            hasPauses
                ? events.drawMillis(1, events.drawBoolean(0.2) ? 150 : 4)
                : Duration.ofMillis(1),
        () -> {
          if (isProducing) {
            produceRecord(events.getRandom().nextInt(source.getSplitCount()));
          }
        });
  }

  /** Gives this fraction of all further events to one key. */
  public void setHotKeyFraction(double fraction) {
    hotKeyFraction = fraction;
  }

  /**
   * Replaces the skewed distribution. {@code supplier} must return elements of {@link #getKeys}.
   */
  public void setKeySupplier(Supplier<String> supplier) {
    keySupplier = supplier;
  }

  /** Produces one record per millisecond from now on. */
  public void raiseRate() {
    hasPauses = false;
  }

  public CallService getCallService() {
    return callService;
  }

  public SourceFunctionFaults getSourceFaults() {
    return sourceFaults;
  }

  public List<String> getKeys() {
    return keys;
  }

  public void setProducing(boolean isProducing) {
    this.isProducing = isProducing;
  }

  /** Stops the input after one last event per split, which moves the watermark past every timer. */
  public void finishInput() {
    isProducing = false;
    if (shape.isBounded()) {
      return; // The final watermark must fire the last timers.
    }
    events.runFor(Duration.ofMillis(2 * InputEvent.TIMER_DELAY_MILLIS));
    for (int split = 0; split < source.getSplitCount(); split++) {
      produceEvent(split, Optional.empty());
      events.runFor(Duration.ofMillis(1));
    }
  }

  /** Returns the current end offset of each split. */
  public long[] getEndOffsets() {
    return IntStream.range(0, source.getSplitCount()).mapToLong(source::getEndOffset).toArray();
  }

  /** Returns the totals of the key's events below {@code endOffsets}, which is indexed by split. */
  public Totals computeTotals(String stage, String key, long[] endOffsets) {
    return computeTotals(stage, key, event -> isBelow(event.split(), event.offset(), endOffsets));
  }

  public Totals computeTotals(String stage, String key, Predicate<InputEvent> filter) {
    return Totals.sumEvents(
        eventsByKey.getOrDefault(new StageKey(stage, key), List.of()).stream()
            .filter(filter)
            .toList());
  }

  /** Returns the key's events in the order of their times. */
  public List<InputEvent> listEvents(String key) {
    return listEvents(CountingJob.KEY_STAGE, key);
  }

  public List<InputEvent> listEvents(String stage, String key) {
    return eventsByKey.getOrDefault(new StageKey(stage, key), List.of());
  }

  /** Makes the job's function fail for the events of {@code key}, on every worker, for a time. */
  public void poisonKey(String key, Duration duration) {
    poisonedKeys.add(key);
    events.schedule(duration, () -> poisonedKeys.remove(key));
  }

  public boolean isPoisoned(InputEvent event) {
    return poisonedKeys.contains(event.key());
  }

  public long countMalformedRecords(long[] endOffsets) {
    return malformedRecords.stream()
        .filter(position -> isBelow(position.split(), position.offset(), endOffsets))
        .count();
  }

  /** Returns every event that the sink must finally contain. */
  public Set<InputEvent> computeExpectedOutput() {
    Stream<InputEvent> timerOutputs =
        producedEvents.stream()
            .filter(event -> event.timerDomain().isPresent())
            .map(
                event ->
                    InputEvent.createTimerOutput(
                        event.key(), event.timeMillis() + InputEvent.TIMER_DELAY_MILLIS));
    return shape.hasSink()
        ? Stream.concat(producedEvents.stream(), timerOutputs).collect(Collectors.toSet())
        : Set.of();
  }

  private static boolean isBelow(int split, int offset, long[] endOffsets) {
    return split < endOffsets.length && offset < endOffsets[split];
  }

  private void produceRecord(int split) {
    if (events.drawBoolean(MALFORMED_PROBABILITY)) {
      malformedRecords.add(new Position(split, source.getEndOffset(split)));
      source.appendRecord(split, "{malformed".getBytes(UTF_8));
    } else {
      produceEvent(
          split,
          Optional.of(events.drawElement(List.of(TimeDomain.values())))
              .filter(_ -> shape.hasTimers() && events.drawBoolean(0.7)));
    }
  }

  private void produceEvent(int split, Optional<TimeDomain> timerDomain) {
    InputEvent event =
        new InputEvent(
            keySupplier.get(),
            keySupplier.get(),
            split,
            source.getEndOffset(split),
            events.getWallMillis(),
            timerDomain);
    producedEvents.add(event);
    eventsByKey
        .computeIfAbsent(new StageKey(CountingJob.KEY_STAGE, event.key()), _ -> new ArrayList<>())
        .add(event);
    eventsByKey
        .computeIfAbsent(
            new StageKey(CountingJob.GROUP_STAGE, event.group()), _ -> new ArrayList<>())
        .add(event);
    source.appendRecord(split, event.toJson());
  }

  private String drawSkewedKey() {
    if (events.drawBoolean(hotKeyFraction)) {
      return keys.getFirst();
    }
    return keys.get(events.getRandom().nextInt(1 + events.getRandom().nextInt(keys.size())));
  }
}
