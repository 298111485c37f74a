package io.keyflow.operators;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.HeldEntries;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a fallback holds without a failure. A replay interleaves its splits differently, so
 * whether a key had expired or a timer had fired before an event is known only once all of the
 * key's events have arrived. They are then applied in the order of their barriers.
 *
 * <p>A key that is deferred only for {@link ReplayClock#ordersAllKeys} does not count for the limit
 * on keys with timers. Once released, it is deferred again by whatever defers a key that is not
 * held, so it can be released before all input has arrived.
 *
 * <p>Thread ownership: the keyed task.
 */
final class DeferredKeys {
  /** Holding is slow. Beyond this count, only a possible expiry or a failure defers a key. */
  private static final int MAX_EVENT_COUNT_FOR_TIMERS = 100_000;

  /** Barriers that are this far apart do not tell whether an event had preceded a timer. */
  private static final long MAX_BARRIER_INTERVAL_MILLIS = 1500;

  private static final class DeferredKey {
    /** The least delay of the timers whose registration has deferred the key. */
    private long timerDelayMillis = Long.MAX_VALUE;

    /** Whether a restored event has no known end, and so must not be overtaken by later ones. */
    private boolean keepsArrivalOrder;

    private final SystemClockProbe probe = new SystemClockProbe();
    private boolean isOnlyForOrdering;
    private boolean isSorted;

    /** Whether no event of the replay can follow the held ones. */
    private boolean hasAllEvents;
  }

  /** Omits the event itself, because a key's events need not fit in the heap. */
  private record RangedEvent(int storedIndex, BarrierRange range, boolean hasOrigin) {}

  private final Map<GroupedKey, DeferredKey> keys = new HashMap<>();
  private final SequencedSet<GroupedKey> keysWaitingForTimers = new LinkedHashSet<>();
  private final SequencedSet<GroupedKey> keysWaitingForAllInput = new LinkedHashSet<>();
  private final SequencedSet<GroupedKey> keysWaitingForOrdering = new LinkedHashSet<>();
  private int orderingKeyCount;
  private long eventCount;

  /** The timestamps of a stage's output can depend on the watermarks of the replay. */
  private final boolean readsOnlySources;

  DeferredKeys(StageNode<?> stage) {
    readsOnlySources =
        stage.inputs().stream()
            .allMatch(
                input -> input.origins().sourceNames().containsAll(input.origins().nodeNames()));
  }

  int getKeyCount() {
    return keys.size();
  }

  boolean hasReleasedKeys() {
    return keys.size()
        > keysWaitingForTimers.size()
            + keysWaitingForAllInput.size()
            + keysWaitingForOrdering.size();
  }

  boolean acceptsKeysWithTimers() {
    return Math.max(eventCount, keys.size() - orderingKeyCount) < MAX_EVENT_COUNT_FOR_TIMERS;
  }

  private @Nullable DeferredKey findKey(GroupedKey key) {
    return keys.isEmpty() ? null : keys.get(key);
  }

  void addKey(GroupedKey key, ReplayedCall call, boolean needsAllInput) {
    var deferred = new DeferredKey();
    deferred.isOnlyForOrdering = call.needsOrdering && !call.hasShortTimer() && !needsAllInput;
    keys.put(key, deferred);
    orderingKeyCount += deferred.isOnlyForOrdering ? 1 : 0;
    (deferred.isOnlyForOrdering ? keysWaitingForOrdering : keysWaitingForTimers).add(key);
  }

  boolean isOnlyForOrdering(GroupedKey key) {
    DeferredKey deferred = findKey(key);
    return deferred != null && deferred.isOnlyForOrdering;
  }

  /** Defers a released key that {@link #isOnlyForOrdering} again, for its undone {@code call}. */
  void deferKeyAgain(GroupedKey key, HeldKey header, ReplayedCall call, boolean needsAllInput) {
    removeKey(key);
    var deferred = new DeferredKey();
    deferred.timerDelayMillis = call.minTimerDelayMillis;
    keys.put(key, deferred);
    eventCount += header.getEventCount();
    (needsAllInput ? keysWaitingForAllInput : keysWaitingForTimers).add(key);
  }

  /** Returns the form in which to store an item of a held key. A deferred event has its range. */
  HeldItem addItem(GroupedKey key, HeldItem item, ReplayedCall call, boolean needsAllInput) {
    if (needsAllInput && keysWaitingForTimers.remove(key)) {
      keysWaitingForAllInput.add(key);
    }
    DeferredKey deferred = findKey(key);
    if (deferred != null && item instanceof HeldItem.Event event) {
      deferred.timerDelayMillis = Math.min(deferred.timerDelayMillis, call.minTimerDelayMillis);
      eventCount += deferred.isOnlyForOrdering ? 0 : 1;
      return event.withTimes(event.clocks(), call.encodeRange());
    }
    return item;
  }

  /** Adds a key that the restored checkpoint had deferred. */
  void restoreKey(GroupedKey key, List<HeldItem.Event> events, ReplayTimeline timeline) {
    var deferred = new DeferredKey();
    deferred.keepsArrivalOrder =
        events.stream()
            .anyMatch(
                event ->
                    timeline.decodeRange(event.sourceTimestamp()).endIndex()
                        == timeline.getBarrierCount());
    keys.put(key, deferred);
    keysWaitingForAllInput.add(key);
  }

  /** Adds a restored key whose fallback a restore or an upgrade has ended. It waits for nothing. */
  void restoreReleasedKey(GroupedKey key) {
    keys.put(key, new DeferredKey());
  }

  /** Creates the call of the first held event or a held timer of a deferred or failed key. */
  ReplayedCall createCall(GroupedKey key, HeldItem item, ReplayClock clock) {
    return switch (item) {
      case HeldItem.Timer timer -> clock.createTimerCall(key, timer);
      case HeldItem.Event event ->
          clock.createEventCall(
              key,
              findKey(key) == null && clock.isInputComplete()
                  ? clock.getTimeline().getNewInputRange()
                  : clock.getTimeline().decodeRange(event.sourceTimestamp()));
    };
  }

  /**
   * Returns a source time that had been reached when {@code call} first ran, or {@code
   * Long.MIN_VALUE} if an event or timer that may have renewed the key before it is outstanding.
   */
  long findSourceTime(
      GroupedKey key,
      ReplayedCall call,
      HeldItem.@Nullable Event nextEvent,
      ReplayClock clock,
      KeyedStore store) {
    DeferredKey deferred = findKey(key);
    if (deferred == null || !deferred.hasAllEvents || clock.hasPostponedInput()) {
      return Long.MIN_VALUE;
    }
    BarrierRange nextRange =
        nextEvent == null
            ? call.range
            : clock.getTimeline().decodeRange(nextEvent.sourceTimestamp());
    ReplayTimeline.Barrier barrier =
        clock.getTimeline().getBarrier(Math.min(call.range.startIndex(), nextRange.startIndex()));
    for (TimeDomain domain : TimeDomain.values()) {
      if (call.timer != null && call.timer.domain() == domain) {
        continue; // No timer of its domain precedes it.
      }
      int domainId = FunctionContext.getDomainId(domain);
      long firedMillis =
          domain == TimeDomain.EVENT_TIME
              ? barrier.watermarkMillis()
              : clock.addTimerDelay(barrier.maxProcessingMillis());
      if (store.getHeldEntries().getTimers(key, domainId).floor(firedMillis) != null
          || store.beginTimerTransaction(key, domainId, firedMillis) != KeyedStore.NO_TIMER) {
        return Long.MIN_VALUE; // The call's transaction discards that of the timer.
      }
    }
    return barrier.sourceMillis();
  }

  /** Forgets a released key. */
  void removeKey(GroupedKey key) {
    DeferredKey deferred = keys.remove(key);
    orderingKeyCount -= deferred != null && deferred.isOnlyForOrdering ? 1 : 0;
  }

  void clearKeys() {
    keys.clear();
    keysWaitingForTimers.clear();
    keysWaitingForAllInput.clear();
    keysWaitingForOrdering.clear();
    orderingKeyCount = 0;
    eventCount = 0;
  }

  /** Passes the keys that may wait no longer to {@code receiver}. */
  void releaseKeys(boolean releasesAll, ReplayClock clock, Consumer<GroupedKey> receiver) {
    if (releasesAll || !clock.ordersAllKeys()) {
      drainKeys(keysWaitingForOrdering, receiver);
    }
    if (releasesAll || !acceptsKeysWithTimers()) {
      drainKeys(keysWaitingForTimers, receiver);
    }
    if (releasesAll) {
      drainKeys(keysWaitingForAllInput, receiver);
    }
  }

  private static void drainKeys(
      SequencedSet<GroupedKey> waitingKeys, Consumer<GroupedKey> receiver) {
    // clear() takes time in proportion to the greatest size that the set has had.
    while (!waitingKeys.isEmpty()) {
      receiver.accept(waitingKeys.removeFirst());
    }
  }

  @Nullable SystemClockProbe findProbe(GroupedKey key) {
    DeferredKey deferred = findKey(key);
    return deferred == null ? null : deferred.probe;
  }

  boolean isUnsorted(GroupedKey key) {
    DeferredKey deferred = findKey(key);
    return deferred != null && !deferred.isSorted;
  }

  /**
   * Sorts the events of a released key that {@link #isUnsorted}. Each gets the times up to which
   * the key's timers had fired before it, as far as no later event becomes late.
   */
  void sortEvents(
      GroupedKey key,
      HeldKey header,
      List<HeldItem.Event> storedEvents,
      HeldEntries entries,
      ReplayClock clock,
      long maxWatermark) {
    DeferredKey deferred = requireNonNull(findKey(key));
    deferred.isSorted = true;
    deferred.hasAllEvents = clock.isInputComplete();
    if (deferred.hasAllEvents) {
      clock.reserveKeyTimes(key);
    }
    List<RangedEvent> events = new ArrayList<>();
    for (HeldItem.Event event : storedEvents) {
      BarrierRange range = clock.getTimeline().decodeRange(event.sourceTimestamp());
      if (!events.isEmpty() && range.equals(events.getLast().range())) {
        range = events.getLast().range(); // Shares the object.
      }
      events.add(new RangedEvent(events.size(), range, event.origin() != null));
    }
    if (!deferred.keepsArrivalOrder) {
      events.sort(Comparator.comparingInt(event -> event.range().endIndex()));
    }
    if (!deferred.isOnlyForOrdering
        && hasUnknownTimerOrder(events, deferred.timerDelayMillis, clock)) {
      clock.advanceKeyToPresent(key);
    }
    int startIndex = Integer.MAX_VALUE;
    long watermark = maxWatermark;
    for (int index = events.size() - 1; index >= 0; index--) {
      int storedIndex = events.get(index).storedIndex();
      HeldItem.Event event = storedEvents.get(storedIndex);
      BarrierRange range = events.get(index).range();
      // A later event that may have come first may have renewed the key.
      startIndex = Math.min(startIndex, range.startIndex());
      long firstWatermark = selectFirstWatermark(event, range, clock.getTimeline());
      watermark = Math.min(watermark, Math.max(event.clocks().watermark(), firstWatermark));
      var clocks =
          new HeldItem.Clocks(
              watermark,
              event.clocks().sourceTime(),
              Math.min(event.clocks().processingTime(), clock.getProcessingMillis(range)));
      long encodedRange =
          clock.getTimeline().encodeRange(new BarrierRange(startIndex, range.endIndex()));
      entries.writeEvent(
          key, header.firstSequence + storedIndex, event.withTimes(clocks, encodedRange).toBytes());
    }
    moveEvents(key, header.firstSequence, events, entries);
  }

  /**
   * Gives the stored events the order of {@code events}, one cycle of the permutation at a time.
   */
  private static void moveEvents(
      GroupedKey key, long firstSequence, List<RangedEvent> events, HeldEntries entries) {
    var movedIndexes = new BitSet();
    for (int firstIndex = 0; firstIndex < events.size(); firstIndex++) {
      if (movedIndexes.get(firstIndex) || events.get(firstIndex).storedIndex() == firstIndex) {
        continue;
      }
      byte[] firstEvent = entries.readEvent(key, firstSequence + firstIndex);
      for (int index = firstIndex; !movedIndexes.get(index); ) {
        int sourceIndex = events.get(index).storedIndex();
        byte[] event =
            sourceIndex == firstIndex
                ? firstEvent
                : entries.readEvent(key, firstSequence + sourceIndex);
        entries.writeEvent(key, firstSequence + index, requireNonNull(event));
        movedIndexes.set(index);
        index = sourceIndex;
      }
    }
  }

  /**
   * Returns whether an event's timer may be due in a long interval that also has the next event.
   */
  private static boolean hasUnknownTimerOrder(
      List<RangedEvent> events, long delayMillis, ReplayClock clock) {
    ReplayTimeline timeline = clock.getTimeline();
    for (int index = 1; index < events.size(); index++) {
      BarrierRange range = events.get(index).range();
      int endIndex =
          Math.min(timeline.getCompletionIndex(range.endIndex()), timeline.getBarrierCount() - 1);
      // A timer's postponement alone widens the range of its output by up to two barriers.
      int startIndex =
          !events.get(index).hasOrigin()
              ? Math.min(range.startIndex() + 2, range.endIndex() - 1)
              : range.startIndex();
      ReplayTimeline.Barrier start = timeline.getBarrier(startIndex);
      ReplayTimeline.Barrier end = timeline.getBarrier(endIndex);
      long previousMillis = clock.getProcessingMillis(events.get(index - 1).range());
      long intervalMillis = end.maxJobMillis() - start.maxJobMillis();
      long startMillis = start.minProcessingMillis();
      if (timeline.getFirstEventMillis(startIndex) > startMillis) {
        startMillis = timeline.getFirstEventMillis(startIndex);
        intervalMillis = Math.min(intervalMillis, end.maxProcessingMillis() - startMillis);
      }
      // A later event can register another delay, so a long interval counts in any case.
      if (intervalMillis >= MAX_BARRIER_INTERVAL_MILLIS
          || (intervalMillis >= delayMillis
              && startMillis - previousMillis < delayMillis
              && end.maxProcessingMillis() - previousMillis >= delayMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the greatest watermark that {@code event} can have had, unless that makes it late. */
  private long selectFirstWatermark(
      HeldItem.Event event, BarrierRange range, ReplayTimeline timeline) {
    boolean wasLate =
        readsOnlySources
            && event.origin() != null
            && range.startIndex() > 0
            && event.timestamp() <= timeline.getBarrier(range.startIndex()).minWatermarkMillis();
    return Math.min(
        timeline.getMaxWatermarkMillis(range),
        wasLate ? Long.MAX_VALUE : Math.max(event.timestamp(), Long.MIN_VALUE + 1) - 1);
  }
}
