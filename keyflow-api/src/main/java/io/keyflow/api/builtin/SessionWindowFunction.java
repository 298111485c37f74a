package io.keyflow.api.builtin;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.state.KeyRange;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Session windows. The latest session is a value, so an event that arrives in order touches no map.
 *
 * <p>Invariants: a key's sessions are disjoint, and overlap none that it has removed. The key has
 * one timer, which is no later than the next close or removal of a session. An event that extends a
 * session does not move it.
 */
final class SessionWindowFunction<T, A> extends WindowFunction<T, A> {
  /** A session is at least as long as the gap, so an event overlaps at most two. */
  private static final int MAX_OVERLAP_COUNT = 2;

  record Session<A>(long start, long end, A aggregate) {}

  record LatestSession<A>(long timer, Session<A> session) {}

  private final long gapMillis;
  private final ValueStateDescriptor<LatestSession<A>> latestSession;
  private final SortedMapStateDescriptor<Long, Session<A>> earlierSessionsByEnd;

  SessionWindowFunction(Windows windows, Aggregation<T, A> aggregation) {
    super(windows, aggregation);
    gapMillis = windows.size().toMillis();
    String bounds = "-gap-" + gapMillis + "-retention-" + retentionMillis;
    Codec<A> codec = aggregation.codec();
    latestSession =
        new ValueStateDescriptor<>(
            describeDomain() + "latest-session" + bounds,
            Codecs.<LatestSession<A>>ofGeneric(LatestSession.class, codec));
    earlierSessionsByEnd =
        new SortedMapStateDescriptor<>(
            describeDomain() + "sessions" + bounds,
            Codecs.LONG,
            Codecs.<Session<A>>ofGeneric(Session.class, codec));
  }

  @Override
  public List<StateDescriptor> getStates() {
    return List.of(latestSession, earlierSessionsByEnd);
  }

  @Override
  public boolean mayApplyRejectedEvents() {
    return false;
  }

  @Override
  public void processEvent(T event, KeyedContext<WindowResult<A>> context) {
    LatestSession<A> latest = context.get(latestSession).get();
    if (!requiresEventTime()) {
      long now = context.getProcessingTime();
      long start = latest == null ? now : selectProcessingTime(latest, now);
      addEvent(event, start, Math.max(start, now) + gapMillis, latest, context);
    } else if (Timestamps.checkRange(context)) {
      addEvent(event, context.getTimestamp(), context.getTimestamp() + gapMillis, latest, context);
    }
  }

  @Override
  public void onTimer(TimeDomain timerDomain, long time, KeyedContext<WindowResult<A>> context) {
    ValueState<LatestSession<A>> state = context.get(latestSession);
    LatestSession<A> latest = state.get();
    if (timerDomain != domain
        || latest == null
        || !TimerChain.isTimerOrMarker(time, latest.timer())) {
      return;
    }
    List<Session<A>> stored = listSessionsAfter(Long.MIN_VALUE, latest.session(), context);
    long closedEnd = getWindowEnd(latest.timer()) - 1;
    List<Session<A>> open =
        stored.getFirst().end() > closedEnd
            ? new ArrayList<>(stored)
            : listSessionsAfter(closedEnd, latest.session(), context);
    long deadline = findDeadline(stored, open);
    Session<A> closing = null;
    // If events have extended the session, another timer is needed only until it is due.
    if (deadline <= Math.max(latest.timer(), getWatermark(context))) {
      if (!open.isEmpty() && getCloseTime(open.getFirst().end()) == deadline) {
        closing = open.removeFirst();
      }
      if (getRemovalTime(stored.getFirst().end()) == deadline) {
        long removedEnd = stored.removeFirst().end();
        if (!stored.isEmpty()) {
          context.get(earlierSessionsByEnd).remove(removedEnd);
        }
      }
      deadline = findDeadline(stored, open);
    }
    if (stored.isEmpty()) {
      state.clear();
    } else {
      state.set(new LatestSession<>(deadline, latest.session()));
      Timestamps.registerTimer(context, domain, deadline);
    }
    if (closing != null && !TimerChain.isMarker(time)) {
      emitResult(context, closing.start(), closing.end(), closing.aggregate());
    }
  }

  @Override
  List<WindowResult<A>> listWindows(StateReader state) {
    LatestSession<A> latest = state.get(latestSession).get();
    if (latest == null) {
      return List.of();
    }
    List<Session<A>> sessions = new ArrayList<>();
    state.get(earlierSessionsByEnd).forEach((_, session) -> sessions.add(session));
    sessions.add(latest.session());
    String key = state.getKey();
    return sessions.stream()
        .map(
            session -> new WindowResult<>(key, session.start(), session.end(), session.aggregate()))
        .toList();
  }

  /**
   * An event joins a session until its timer has fired, which waits for the input (T1). It never
   * joins a closed session, even if the clock has stepped back.
   */
  private long selectProcessingTime(LatestSession<A> latest, long now) {
    Session<A> session = latest.session();
    return latest.timer() <= getCloseTime(session.end())
        ? Math.clamp(now, session.start(), session.end() - gapMillis)
        : Math.max(now, session.end());
  }

  /** Merges the event's interval, from {@code start} to {@code end}, into the sessions. */
  private void addEvent(
      T event,
      long start,
      long end,
      @Nullable LatestSession<A> latest,
      KeyedContext<WindowResult<A>> context) {
    Session<A> previous = latest == null ? null : latest.session();
    List<Session<A>> overlapped = listOverlappedSessions(start, end, previous, context);
    long watermark = getWatermark(context);
    if (start <= watermark && isLate(start, overlapped, watermark)) {
      lateEvents.refuseEvent(event, context, "may belong to a closed session");
      return;
    }
    A aggregate = null;
    for (Session<A> session : overlapped) {
      aggregate = aggregation.mergeAggregates(aggregate, session.aggregate());
      if (previous != null && session.end() < previous.end()) {
        context.get(earlierSessionsByEnd).remove(session.end());
      }
    }
    var merged =
        new Session<>(
            overlapped.isEmpty() ? start : Math.min(start, overlapped.getFirst().start()),
            overlapped.isEmpty() ? end : Math.max(end, overlapped.getLast().end()),
            aggregation.addEvent(aggregate, event));
    boolean isOpen = getCloseTime(merged.end()) > watermark;
    storeSession(
        merged,
        isOpen ? getCloseTime(merged.end()) : getRemovalTime(merged.end()),
        latest,
        context);
    if (!isOpen) {
      emitResult(context, merged.start(), merged.end(), merged.aggregate());
    }
  }

  private List<Session<A>> listOverlappedSessions(
      long start, long end, @Nullable Session<A> latest, KeyedContext<?> context) {
    if (latest == null || start >= latest.end()) {
      return List.of();
    }
    if (start >= latest.start()) {
      return List.of(latest);
    }
    List<Session<A>> sessions = listSessionsAfter(start, latest, context);
    sessions.removeIf(session -> session.start() >= end);
    return sessions;
  }

  /** For an event at or before the watermark. */
  private boolean isLate(long timestamp, List<Session<A>> overlapped, long watermark) {
    Session<A> first = overlapped.isEmpty() ? null : overlapped.getFirst();
    boolean mayOverlapRemovedSession =
        (first == null || first.start() > timestamp)
            && Timestamps.addSaturated(timestamp, retentionMillis) <= watermark;
    long closeTime = getCloseTime(first == null ? timestamp + gapMillis : first.end());
    return mayOverlapRemovedSession
        || Timestamps.addSaturated(closeTime, lateEvents.getAllowedLatenessMillis()) <= watermark;
  }

  /** Stores a session that overlaps no other, except that it may include the latest. */
  private void storeSession(
      Session<A> session,
      long deadline,
      @Nullable LatestSession<A> latest,
      KeyedContext<?> context) {
    long timer =
        Timestamps.limitTimer(
            context, domain, latest == null ? Timestamps.NEVER : latest.timer(), deadline);
    if (latest != null && session.end() < latest.session().end()) {
      context.get(earlierSessionsByEnd).put(session.end(), session);
      if (timer != latest.timer()) {
        context.get(latestSession).set(new LatestSession<>(timer, latest.session()));
      }
      return;
    }
    if (latest != null && session.start() >= latest.session().end()) {
      context.get(earlierSessionsByEnd).put(latest.session().end(), latest.session());
    }
    context.get(latestSession).set(new LatestSession<>(timer, session));
  }

  /** Returns the first two sessions that end after {@code time}, in a modifiable list. */
  private List<Session<A>> listSessionsAfter(
      long time, Session<A> latest, KeyedContext<?> context) {
    List<Session<A>> sessions = new ArrayList<>(MAX_OVERLAP_COUNT);
    SortedMapState<Long, Session<A>> earlier = context.get(earlierSessionsByEnd);
    if (!earlier.isEmpty()) {
      earlier
          .getRange(KeyRange.<Long>all().greaterThan(time), MAX_OVERLAP_COUNT)
          .forEach(entry -> sessions.add(entry.getValue()));
    }
    if (sessions.size() < MAX_OVERLAP_COUNT && latest.end() > time) {
      sessions.add(latest);
    }
    return sessions;
  }

  /** Returns the time of the next removal or close, given the first stored and open sessions. */
  private long findDeadline(List<Session<A>> stored, List<Session<A>> open) {
    return Math.min(
        stored.isEmpty() ? Timestamps.NEVER : getRemovalTime(stored.getFirst().end()),
        open.isEmpty() ? Timestamps.NEVER : getCloseTime(open.getFirst().end()));
  }
}
