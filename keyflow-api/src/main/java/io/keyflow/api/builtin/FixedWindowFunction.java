package io.keyflow.api.builtin;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tumbling and sliding windows. A window's result is its entry in a map of whole windows, merged
 * with its {@link Panes}.
 *
 * <p>With a merger, the events of open windows go to panes, and a window gets an entry only when it
 * closes and is retained. Without one there are no panes, and each event goes to the entries of all
 * its windows. So a job that gains a merger continues its open windows. Each entry has a timer that
 * removes it and, while it is open, one that emits it.
 */
final class FixedWindowFunction<T, A> extends WindowFunction<T, A> {
  private static final int MAX_WINDOWS_PER_CALL = 16;

  private final WindowGrid grid;
  private final MapStateDescriptor<Long, A> aggregatesByStart;
  private final @Nullable Panes<T, A> panes;

  /** In processing time, the end of the key's last closed window. No later event precedes it. */
  private final ValueStateDescriptor<Long> lastClosedEnd;

  FixedWindowFunction(Windows windows, Aggregation<T, A> aggregation) {
    super(windows, aggregation);
    grid = WindowGrid.of(windows);
    aggregatesByStart =
        new MapStateDescriptor<>(
            describeDomain() + "windows-" + grid.describeBounds() + "-retention-" + retentionMillis,
            Codecs.LONG,
            aggregation.codec());
    panes = aggregation.merger() == null ? null : new Panes<>(this, grid);
    lastClosedEnd = new ValueStateDescriptor<>("closed-end-" + grid.describeBounds(), Codecs.LONG);
  }

  @Override
  public List<StateDescriptor> getStates() {
    List<StateDescriptor> states = new ArrayList<>(List.of(aggregatesByStart));
    if (panes != null) {
      states.addAll(panes.getStates());
    }
    if (!requiresEventTime()) {
      states.add(lastClosedEnd);
    }
    return states;
  }

  @Override
  public boolean mayApplyRejectedEvents() {
    return grid.isSliding();
  }

  @Override
  public void processEvent(T event, KeyedContext<WindowResult<A>> context) {
    if (!requiresEventTime()) {
      long closedEnd = context.get(lastClosedEnd).getOrDefault(Long.MIN_VALUE);
      addEvent(event, Math.max(context.getProcessingTime(), closedEnd), context);
    } else if (Timestamps.checkRange(context)) {
      addEvent(event, context.getTimestamp(), context);
    }
  }

  @Override
  public void onTimer(TimeDomain timerDomain, long time, KeyedContext<WindowResult<A>> context) {
    if (timerDomain != domain) {
      return; // A job with other windows has left this timer.
    }
    Panes.Window<A> closing = panes == null ? null : panes.takeWindow(time, context);
    if (!TimerChain.isMarker(time)) {
      fireTimer(time, closing, context);
    } else if (closing != null) {
      closeRejectedWindow(closing, context);
    } else {
      removeRejectedWindow(time, context.get(aggregatesByStart));
    }
    // A marker must not fail for a later window, because it is not replaced.
    int maxCount = TimerChain.isMarker(time) ? 1 : MAX_WINDOWS_PER_CALL;
    for (int count = 1;
        closing != null && count < maxCount && mayFireNow(closing.nextTimer(), context);
        count++) {
      long nextTimer = closing.nextTimer();
      closing = requireNonNull(panes).takeWindow(nextTimer, context);
      fireTimer(nextTimer, closing, context);
    }
    if (closing != null) {
      Timestamps.registerTimer(context, domain, closing.nextTimer());
    }
  }

  @Override
  List<WindowResult<A>> listWindows(StateReader state) {
    Map<Long, A> aggregates = new TreeMap<>();
    state.get(aggregatesByStart).forEach(aggregates::put);
    if (panes != null) {
      panes.visitOpenWindows(
          state,
          (start, aggregate) -> aggregates.merge(start, aggregate, aggregation::mergeAggregates));
    }
    String key = state.getKey();
    List<WindowResult<A>> results = new ArrayList<>();
    aggregates.forEach(
        (start, aggregate) ->
            results.add(new WindowResult<>(key, start, start + grid.sizeMillis(), aggregate)));
    return results;
  }

  /**
   * Returns whether a call can continue with the next window, as in a backlog. It must not pass the
   * timers of whole windows.
   */
  private boolean mayFireNow(long timer, KeyedContext<?> context) {
    return timer != Timestamps.NEVER
        && timer <= getWatermark(context)
        && context.get(aggregatesByStart).isEmpty()
        && ((StageContext<?>) context).mayCombineTimers();
  }

  private void fireTimer(
      long time, Panes.@Nullable Window<A> closing, KeyedContext<WindowResult<A>> context) {
    long end = getWindowEnd(time);
    long start = end - grid.sizeMillis();
    MapState<Long, A> aggregates = context.get(aggregatesByStart);
    A aggregate = aggregates.isEmpty() ? null : aggregates.get(start);
    if (closing != null) {
      aggregate = closeWindow(closing, aggregate, context);
    }
    if (aggregate != null) {
      emitResult(context, start, end, aggregate);
    }
    removeWindow(start - retentionMillis, aggregates);
    if (!requiresEventTime()) {
      ValueState<Long> closedEnd = context.get(lastClosedEnd);
      if (closedEnd.getOrDefault(time) <= time - MAX_CLOCK_STEP_MILLIS) {
        closedEnd.clear();
      }
    }
  }

  private void addEvent(T event, long time, KeyedContext<WindowResult<A>> context) {
    long watermark = getWatermark(context);
    long start = grid.getLastStart(time);
    if (panes != null) {
      long firstOpenStart = grid.getFirstOpenStart(time, watermark);
      if (firstOpenStart <= start) {
        panes.addEvent(event, time, firstOpenStart, context);
        start = firstOpenStart - grid.slideMillis();
      }
    }
    for (; start > time - grid.sizeMillis(); start -= grid.slideMillis()) {
      long end = start + grid.sizeMillis();
      if (Timestamps.addSaturated(end - 1, lateEvents.getAllowedLatenessMillis()) <= watermark) {
        lateEvents.refuseEvent(event, context, "is not counted in windows that end by " + end);
        return;
      }
      addToWholeWindow(event, start, context);
    }
  }

  private void addToWholeWindow(T event, long start, KeyedContext<WindowResult<A>> context) {
    long end = start + grid.sizeMillis();
    boolean isOpen = getCloseTime(end) > getWatermark(context);
    MapState<Long, A> aggregates = context.get(aggregatesByStart);
    A aggregate = aggregates.get(start);
    if (aggregate == null) {
      Timestamps.registerTimer(context, domain, getRemovalTime(end));
      if (isOpen && retentionMillis > 0) {
        context.registerTimer(domain, getCloseTime(end));
      }
    }
    aggregate = aggregation.addEvent(aggregate, event);
    aggregates.put(start, aggregate);
    if (!isOpen) {
      emitResult(context, start, end, aggregate);
    }
  }

  /** Returns the window's result, and retains it. */
  private @Nullable A closeWindow(
      Panes.Window<A> window, @Nullable A wholeAggregate, KeyedContext<?> context) {
    long end = window.start() + grid.sizeMillis();
    if (!requiresEventTime()) {
      context.get(lastClosedEnd).set(end);
      if (window.nextTimer() == Timestamps.NEVER) {
        context.registerTimer(domain, end + MAX_CLOCK_STEP_MILLIS);
      }
    }
    A aggregate = wholeAggregate;
    for (A pane : window.aggregates()) {
      aggregate = aggregation.mergeAggregates(aggregate, pane);
    }
    if (retentionMillis > 0 && aggregate != null) {
      context.get(aggregatesByStart).put(window.start(), aggregate);
      Timestamps.registerTimer(context, domain, getRemovalTime(end));
    }
    return aggregate;
  }

  /** Does all that the window's rejected timer would have done, except for its output. */
  private void closeRejectedWindow(Panes.Window<A> window, KeyedContext<?> context) {
    MapState<Long, A> aggregates = context.get(aggregatesByStart);
    try {
      var _ = closeWindow(window, aggregates.get(window.start()), context);
    } catch (RuntimeException _) {
      // The rejected timer reports this failure of the merger, and the window has no result.
    }
    removeWindow(window.start() - retentionMillis, aggregates);
  }

  /** Removes the whole window that the rejected timer of {@code marker} would have removed. */
  private void removeRejectedWindow(long marker, MapState<Long, A> aggregates) {
    // A marker has the low 48 bits of its timer, which identify any time before the year 10,000.
    long start = getWindowEnd(marker - Long.MIN_VALUE) - grid.sizeMillis() - retentionMillis;
    List<Long> starts = new ArrayList<>();
    if (aggregates.get(start) != null) {
      starts.add(start);
    } else {
      aggregates.forEach((otherStart, _) -> starts.add(otherStart));
    }
    starts.stream()
        .filter(other -> TimerChain.toMarker(getRemovalTime(other + grid.sizeMillis())) == marker)
        .findFirst()
        .ifPresent(aggregates::remove);
  }

  private static void removeWindow(long start, MapState<Long, ?> aggregates) {
    if (!aggregates.isEmpty()) {
      aggregates.remove(start);
    }
  }
}
