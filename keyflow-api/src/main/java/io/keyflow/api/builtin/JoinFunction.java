package io.keyflow.api.builtin;

import static io.keyflow.api.time.TimeDomain.EVENT_TIME;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.OutputTag;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.ProcessJoinFunction;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.state.KeyRange;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Interval and window joins. Each input's events are kept in time order, and an arriving event is
 * paired with a range of the other input's.
 *
 * <p>One call reads a bounded number of partners. If an event has more, it becomes a {@link Scan},
 * which <em>step timers</em> continue. These have the lowest timestamps, so they are due at once,
 * precede the key's cleanup, and hold back the watermark of later stages.
 *
 * <p>Invariants: a pair is emitted by its event with the greater sequence number. The key has one
 * cleanup timer, which is no later than the expiry of any of its events.
 */
public final class JoinFunction<L, R, O>
    implements TwoInputKeyedFunction<L, R, O>, BuiltInFunction, TimerChain {
  /** So many pairs of records of 1 MiB are within the limit on one call's output. */
  private static final int MAX_PAIRS_PER_CALL = 32;

  private static final int MAX_REMOVALS_PER_CALL = 125;

  /** A key whose events have all expired is cleared without reading them, up to this size. */
  private static final int MAX_CLEARED_EVENT_COUNT = 4096;

  private static final long FIRST_STEP_TIMER = TimerChain.MIN_TIMESTAMP;

  /** No cleanup timer is earlier, and step timers do not reach it. */
  private static final long MIN_CLEANUP_TIMER =
      -Timestamps.MAX_MAGNITUDE - Timestamps.MAX_SPAN_MILLIS;

  /** Orders a key's events by time, and then by arrival. */
  record EventId(long timestamp, long sequence) {}

  /**
   * The counters of a key that has events.
   *
   * @param maxPartnerTime the greatest of any stored event
   */
  record Header(long nextSequence, long cleanupTimer, long maxPartnerTime) {
    static final Header EMPTY = new Header(0, Timestamps.NEVER, Long.MIN_VALUE);
  }

  /** The remaining partners of a stored event, which arrived at {@code horizon}. */
  record Scan(boolean isLeft, EventId event, long horizon, EventId nextPartner) {}

  private interface EventSetter<L, R, O, E> {
    void setEvent(PairEmitter<L, R, O> emitter, E event, long timestamp);
  }

  /** One input, with events of type {@code E}. */
  private record Side<L, R, O, E>(
      boolean isLeft,
      SortedMapStateDescriptor<EventId, E> events,
      LateEvents lateEvents,
      EventSetter<L, R, O, E> setter) {}

  private final JoinCondition condition;
  private final ProcessJoinFunction<L, R, O> function;
  private final long allowedLatenessMillis;
  private final int maxPartnersPerCall;
  private final Side<L, R, O, L> left;
  private final Side<L, R, O, R> right;
  private final ValueStateDescriptor<Header> header;
  private final SortedMapStateDescriptor<Long, Scan> scansBySequence;

  public JoinFunction(
      JoinCondition condition,
      LatePolicy latePolicy,
      Duration retention,
      Codec<L> leftCodec,
      Codec<R> rightCodec,
      ProcessJoinFunction<L, R, O> function) {
    this.condition = condition;
    this.function = requireNonNull(function, "function must not be null");
    maxPartnersPerCall = Math.max(1, MAX_PAIRS_PER_CALL / condition.getMaxOccurrenceCount());
    var lateLeftEvents = new LateEvents(latePolicy, retention);
    allowedLatenessMillis = lateLeftEvents.getAllowedLatenessMillis();
    String bounds = condition.describeBounds() + "-retention-" + allowedLatenessMillis;
    Codec<EventId> idCodec = Codecs.of(EventId.class);
    left =
        new Side<>(
            true,
            new SortedMapStateDescriptor<>("join-left-" + bounds, idCodec, leftCodec),
            lateLeftEvents,
            PairEmitter::setLeft);
    right =
        new Side<>(
            false,
            new SortedMapStateDescriptor<>("join-right-" + bounds, idCodec, rightCodec),
            new LateEvents(latePolicy, retention),
            PairEmitter::setRight);
    header = new ValueStateDescriptor<>("join-header-" + bounds, Codecs.of(Header.class));
    scansBySequence =
        new SortedMapStateDescriptor<>("join-scans-" + bounds, Codecs.LONG, Codecs.of(Scan.class));
  }

  @Override
  public boolean hasFiniteTimerChains() {
    return true;
  }

  @Override
  public List<StateDescriptor> getStates() {
    return List.of(header, left.events(), right.events(), scansBySequence);
  }

  @Override
  public boolean requiresEventTime() {
    return true;
  }

  @Override
  public void connectInput(int inputIndex, InputOrigins origins, @Nullable OutputTag<?> lateTag) {
    (inputIndex == 0 ? left.lateEvents() : right.lateEvents()).connectInput(origins, lateTag);
  }

  @Override
  public boolean mayApplyRejectedEvents() {
    return condition.getMaxOccurrenceCount() > 1;
  }

  @Override
  public void processFirst(L event, KeyedContext<O> context) {
    joinEvent(event, left, right, context);
  }

  @Override
  public void processSecond(R event, KeyedContext<O> context) {
    joinEvent(event, right, left, context);
  }

  @Override
  public void onTimer(TimeDomain domain, long time, KeyedContext<O> context) {
    if (domain != EVENT_TIME) {
      return; // Another function of this stage has left this timer.
    }
    if (time >= MIN_CLEANUP_TIMER) {
      removeExpiredEvents(time, context);
      return;
    }
    SortedMapState<Long, Scan> scans = context.get(scansBySequence);
    Map.Entry<Long, Scan> first = scans.getFirstEntry();
    if (first == null) {
      return;
    }
    boolean isSkipped = TimerChain.isMarker(time);
    if (first.getValue().isLeft()) {
      continueScan(first.getValue(), left, right, isSkipped, context);
    } else {
      continueScan(first.getValue(), right, left, isSkipped, context);
    }
    if (!scans.isEmpty()) {
      // A later timestamp shows the engine that this is no endless loop.
      context.registerTimer(EVENT_TIME, Math.max(time + 1, FIRST_STEP_TIMER));
    }
  }

  private <E, P> void joinEvent(
      E event, Side<L, R, O, E> side, Side<L, R, O, P> otherSide, KeyedContext<O> context) {
    if (!Timestamps.checkRange(context)) {
      return;
    }
    long timestamp = context.getTimestamp();
    long horizon = getHorizon(context);
    if (condition.isLate(timestamp, horizon)) {
      side.lateEvents()
          .refuseEvent(event, context, "is not joined with all events that it may match");
      if (condition.isExcluded(timestamp, horizon)) {
        return;
      }
    }
    Header counters = context.get(header).getOrDefault(Header.EMPTY);
    var scan =
        new Scan(
            side.isLeft(),
            new EventId(timestamp, counters.nextSequence()),
            horizon,
            new EventId(condition.getMinPartnerTime(side.isLeft(), timestamp, horizon), 0));
    List<Map.Entry<EventId, P>> partners = readPartners(scan, otherSide, context);
    long maxPartnerTime = condition.getMaxPartnerTime(side.isLeft(), timestamp);
    boolean hasMorePartners = partners.size() > maxPartnersPerCall;
    if (hasMorePartners || maxPartnerTime > horizon) {
      context.get(side.events()).put(scan.event(), event);
      long timer =
          Timestamps.limitTimer(
              context, EVENT_TIME, counters.cleanupTimer(), getExpiryTime(maxPartnerTime));
      context
          .get(header)
          .set(
              new Header(
                  counters.nextSequence() + 1,
                  timer,
                  Math.max(counters.maxPartnerTime(), maxPartnerTime)));
    }
    if (hasMorePartners) {
      storeScan(scan, partners.getLast().getKey(), context);
      context.registerTimer(EVENT_TIME, FIRST_STEP_TIMER);
    }
    emitPairs(scan, event, side, otherSide, partners, context);
  }

  private <E, P> void continueScan(
      Scan scan,
      Side<L, R, O, E> side,
      Side<L, R, O, P> otherSide,
      boolean isSkipped,
      KeyedContext<O> context) {
    List<Map.Entry<EventId, P>> partners = readPartners(scan, otherSide, context);
    if (partners.size() > maxPartnersPerCall) {
      storeScan(scan, partners.getLast().getKey(), context);
    } else {
      context.get(scansBySequence).remove(scan.event().sequence());
    }
    E event = context.get(side.events()).get(scan.event());
    if (event != null && !isSkipped) {
      emitPairs(scan, event, side, otherSide, partners, context);
    }
  }

  /** Returns the partners for one call and, if there are more, the next one. */
  private <P> List<Map.Entry<EventId, P>> readPartners(
      Scan scan, Side<L, R, O, P> otherSide, KeyedContext<O> context) {
    SortedMapState<EventId, P> events = context.get(otherSide.events());
    if (events.isEmpty()) {
      return List.of();
    }
    long maxTime = condition.getMaxPartnerTime(scan.isLeft(), scan.event().timestamp());
    return events.getRange(
        KeyRange.between(scan.nextPartner(), new EventId(maxTime + 1, 0)), maxPartnersPerCall + 1);
  }

  private void storeScan(Scan scan, EventId nextPartner, KeyedContext<O> context) {
    context
        .get(scansBySequence)
        .put(
            scan.event().sequence(),
            new Scan(scan.isLeft(), scan.event(), scan.horizon(), nextPartner));
  }

  private <E, P> void emitPairs(
      Scan scan,
      E event,
      Side<L, R, O, E> side,
      Side<L, R, O, P> otherSide,
      List<Map.Entry<EventId, P>> partners,
      KeyedContext<O> context) {
    if (partners.isEmpty()) {
      return;
    }
    var emitter = new PairEmitter<>(condition, function, (StageContext<O>) context, scan.horizon());
    side.setter().setEvent(emitter, event, scan.event().timestamp());
    for (int index = 0; index < Math.min(partners.size(), maxPartnersPerCall); index++) {
      EventId partner = partners.get(index).getKey();
      if (partner.sequence() < scan.event().sequence()) {
        otherSide.setter().setEvent(emitter, partners.get(index).getValue(), partner.timestamp());
        emitter.emitPair();
      }
    }
  }

  private void removeExpiredEvents(long time, KeyedContext<O> context) {
    Header counters = context.get(header).get();
    if (counters == null || counters.cleanupTimer() != time) {
      return;
    }
    SortedMapState<EventId, L> leftEvents = context.get(left.events());
    SortedMapState<EventId, R> rightEvents = context.get(right.events());
    // Step timers come first, so scans remain only if one was rejected together with its marker.
    context.get(scansBySequence).clear();
    long horizon = getHorizon(context);
    if (counters.maxPartnerTime() <= horizon
        && leftEvents.size() + rightEvents.size() <= MAX_CLEARED_EVENT_COUNT) {
      leftEvents.clear();
      rightEvents.clear();
      context.get(header).clear();
      return;
    }
    long expiryTime =
        Math.min(
            removeFirstEvents(left, horizon, context), removeFirstEvents(right, horizon, context));
    long timer = expiryTime > time ? expiryTime : Math.min(time + 1, context.getWatermark());
    if (leftEvents.isEmpty() && rightEvents.isEmpty()) {
      context.get(header).clear();
    } else {
      context
          .get(header)
          .set(new Header(counters.nextSequence(), timer, counters.maxPartnerTime()));
      Timestamps.registerTimer(context, EVENT_TIME, timer);
    }
  }

  /** Removes a bounded number of expired events. Returns the expiry time of the next event. */
  private long removeFirstEvents(Side<L, R, O, ?> side, long horizon, KeyedContext<O> context) {
    SortedMapState<EventId, ?> events = context.get(side.events());
    int removedCount = 0;
    // The limit doubles, so that few events are read that then remain.
    for (int limit = 2; !events.isEmpty(); limit *= 2) {
      for (Map.Entry<EventId, ?> entry : events.getRange(KeyRange.all(), limit)) {
        long maxPartnerTime =
            condition.getMaxPartnerTime(side.isLeft(), entry.getKey().timestamp());
        if (maxPartnerTime > horizon || removedCount++ == MAX_REMOVALS_PER_CALL) {
          return getExpiryTime(maxPartnerTime);
        }
        events.remove(entry.getKey());
      }
    }
    return Timestamps.NEVER;
  }

  private long getHorizon(KeyedContext<O> context) {
    return Timestamps.subtractSaturated(context.getWatermark(), allowedLatenessMillis);
  }

  private long getExpiryTime(long maxPartnerTime) {
    return Timestamps.addSaturated(maxPartnerTime, allowedLatenessMillis);
  }
}
