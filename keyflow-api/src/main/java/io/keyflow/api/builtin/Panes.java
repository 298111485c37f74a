package io.keyflow.api.builtin;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The open tumbling or sliding windows of a key, as one aggregate for each {@linkplain
 * WindowGrid#getPaneStart pane}. The latest pane is a value, so an event that arrives in order
 * touches no map.
 *
 * <p>Invariants: each stored pane belongs to an open window. The key has one timer, which closes
 * the first of these windows.
 */
final class Panes<T, A> {
  /**
   * The pane with the greatest start.
   *
   * @param nextWindowStart that of the window that the key's timer closes
   */
  record LatestPane<A>(long nextWindowStart, long start, A aggregate) {}

  /**
   * A window that closes.
   *
   * @param aggregates those of its panes, in time order
   * @param nextTimer closes the key's next open window; {@link Timestamps#NEVER} if it has none
   */
  record Window<A>(long start, List<A> aggregates, long nextTimer) {}

  private final WindowFunction<T, A> function;
  private final Aggregation<T, A> aggregation;
  private final WindowGrid grid;
  private final ValueStateDescriptor<LatestPane<A>> latestPane;
  private final SortedMapStateDescriptor<Long, A> earlierPanesByStart;

  Panes(WindowFunction<T, A> function, WindowGrid grid) {
    this.function = function;
    this.grid = grid;
    aggregation = function.aggregation;
    latestPane =
        new ValueStateDescriptor<>(
            function.describeDomain() + "latest-pane-" + grid.describeBounds(),
            Codecs.<LatestPane<A>>ofGeneric(LatestPane.class, aggregation.codec()));
    earlierPanesByStart =
        new SortedMapStateDescriptor<>(
            function.describeDomain() + "panes-" + grid.describeBounds(),
            Codecs.LONG,
            aggregation.codec());
  }

  List<StateDescriptor> getStates() {
    return List.of(latestPane, earlierPanesByStart);
  }

  /** Adds an event to its windows from {@code firstOpenStart} on. */
  void addEvent(T event, long time, long firstOpenStart, KeyedContext<?> context) {
    long paneStart = grid.getPaneStart(time);
    ValueState<LatestPane<A>> state = context.get(latestPane);
    LatestPane<A> latest = state.get();
    long timer = latest == null ? Timestamps.NEVER : getCloseTime(latest.nextWindowStart());
    long nextStart =
        function.getWindowEnd(
                Timestamps.limitTimer(
                    context, function.domain, timer, getCloseTime(firstOpenStart)))
            - grid.sizeMillis();
    if (latest != null && paneStart < latest.start()) {
      SortedMapState<Long, A> earlier = context.get(earlierPanesByStart);
      earlier.put(paneStart, aggregation.addEvent(earlier.get(paneStart), event));
      if (nextStart != latest.nextWindowStart()) {
        state.set(new LatestPane<>(nextStart, latest.start(), latest.aggregate()));
      }
      return;
    }
    A aggregate = null;
    if (latest != null && paneStart == latest.start()) {
      aggregate = latest.aggregate();
    } else if (latest != null) {
      context.get(earlierPanesByStart).put(latest.start(), latest.aggregate());
    }
    state.set(new LatestPane<>(nextStart, paneStart, aggregation.addEvent(aggregate, event)));
  }

  /**
   * If {@code time} is the key's timer or its marker, returns the window that it closes, and
   * removes the panes of no later window. The caller registers the next timer. Otherwise returns
   * null.
   */
  @Nullable Window<A> takeWindow(long time, KeyedContext<?> context) {
    ValueState<LatestPane<A>> state = context.get(latestPane);
    LatestPane<A> latest = state.get();
    if (latest == null
        || !TimerChain.isTimerOrMarker(time, getCloseTime(latest.nextWindowStart()))) {
      return null;
    }
    long start = latest.nextWindowStart();
    long end = start + grid.sizeMillis();
    long followingStart = start + grid.slideMillis();
    List<A> aggregates = new ArrayList<>();
    long firstKeptStart = latest.start();
    SortedMapState<Long, A> earlier = context.get(earlierPanesByStart);
    if (!earlier.isEmpty()) {
      // The limit leaves room for one pane after the window.
      for (Map.Entry<Long, A> pane : earlier.getRange(KeyRange.all(), grid.countPanes() + 1)) {
        if (pane.getKey() < end) {
          aggregates.add(pane.getValue());
        }
        if (pane.getKey() < followingStart) {
          earlier.remove(pane.getKey());
        } else {
          firstKeptStart = Math.min(firstKeptStart, pane.getKey());
        }
      }
    }
    if (latest.start() < end) {
      aggregates.add(latest.aggregate());
    }
    if (latest.start() < followingStart) {
      state.clear();
      return new Window<>(start, aggregates, Timestamps.NEVER);
    }
    long nextStart = Math.max(followingStart, grid.getFirstStart(firstKeptStart));
    state.set(new LatestPane<>(nextStart, latest.start(), latest.aggregate()));
    return new Window<>(start, aggregates, getCloseTime(nextStart));
  }

  /** Passes the start and the aggregate of each open window to {@code visitor}, oldest first. */
  void visitOpenWindows(StateReader state, BiConsumer<Long, A> visitor) {
    LatestPane<A> latest = state.get(latestPane).get();
    if (latest == null) {
      return;
    }
    List<Map.Entry<Long, A>> panes =
        new ArrayList<>(state.get(earlierPanesByStart).getRange(KeyRange.all(), Integer.MAX_VALUE));
    panes.add(Map.entry(latest.start(), latest.aggregate()));
    var queue = new AggregateQueue<>(aggregation);
    int firstIndex = 0;
    int endIndex = 0;
    long start = latest.nextWindowStart();
    while (firstIndex < panes.size()) {
      start = Math.max(start, grid.getFirstStart(panes.get(firstIndex).getKey()));
      while (endIndex < panes.size() && panes.get(endIndex).getKey() < start + grid.sizeMillis()) {
        queue.addLast(panes.get(endIndex++).getValue());
      }
      visitor.accept(start, queue.mergeAll());
      start += grid.slideMillis();
      for (; firstIndex < endIndex && panes.get(firstIndex).getKey() < start; firstIndex++) {
        queue.removeFirst();
      }
    }
  }

  private long getCloseTime(long windowStart) {
    return function.getCloseTime(windowStart + grid.sizeMillis());
  }
}
