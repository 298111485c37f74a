package io.keyflow.api.builtin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.OutputTag;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the functions of all kinds of {@link Windows} share: their time and their results. */
public abstract sealed class WindowFunction<T, A>
    implements KeyedFunction<T, WindowResult<A>>, BuiltInFunction, TimerChain
    permits FixedWindowFunction, SessionWindowFunction {
  /** How long an empty key remembers its last closed window, in case the clock steps back. */
  static final long MAX_CLOCK_STEP_MILLIS = 1000;

  final TimeDomain domain;
  private final long sizeMillis;
  final long retentionMillis;
  final Aggregation<T, A> aggregation;
  final LateEvents lateEvents;

  WindowFunction(Windows windows, Aggregation<T, A> aggregation) {
    this.aggregation = aggregation;
    domain = windows.timeDomain();
    sizeMillis = windows.size().toMillis();
    retentionMillis = MILLISECONDS.convert(windows.retention());
    lateEvents = new LateEvents(windows.latePolicy(), windows.retention());
  }

  public static <T, A> WindowFunction<T, A> of(Windows windows, Aggregation<T, A> aggregation) {
    return windows.isSession()
        ? new SessionWindowFunction<>(windows, aggregation)
        : new FixedWindowFunction<>(windows, aggregation);
  }

  /** Returns the key's open and retained windows, oldest first. */
  abstract List<WindowResult<A>> listWindows(StateReader state);

  /** Returns the key's windows, or null if it has none. */
  public final @Nullable List<WindowResult<A>> computeView(StateReader state) {
    List<WindowResult<A>> windows = listWindows(state);
    return windows.isEmpty() ? null : windows;
  }

  /** Returns how long after an event a processing-time window can be open. Zero in event time. */
  public final long getMaxOpenProcessingMillis() {
    return requiresEventTime() ? 0 : sizeMillis + MAX_CLOCK_STEP_MILLIS;
  }

  @Override
  public final boolean hasFiniteTimerChains() {
    return true;
  }

  @Override
  public final boolean requiresEventTime() {
    return domain == TimeDomain.EVENT_TIME;
  }

  @Override
  public final void connectInput(
      int inputIndex, InputOrigins origins, @Nullable OutputTag<?> lateTag) {
    lateEvents.connectInput(origins, lateTag);
  }

  /**
   * Returns the time of the timer that closes a window. In processing time, events can still arrive
   * in the millisecond of a timer.
   */
  final long getCloseTime(long windowEnd) {
    return requiresEventTime() ? windowEnd - 1 : windowEnd;
  }

  /** The inverse of {@link #getCloseTime}. */
  final long getWindowEnd(long closeTime) {
    return requiresEventTime() ? closeTime + 1 : closeTime;
  }

  final long getRemovalTime(long windowEnd) {
    return Timestamps.addSaturated(getCloseTime(windowEnd), retentionMillis);
  }

  /** Returns the watermark by which an event can be late. None is late in processing time. */
  final long getWatermark(KeyedContext<?> context) {
    return requiresEventTime() ? context.getWatermark() : Long.MIN_VALUE;
  }

  /** Returns the start of a state's name. */
  final String describeDomain() {
    return requiresEventTime() ? "" : "processing-time-";
  }

  final void emitResult(KeyedContext<WindowResult<A>> context, long start, long end, A aggregate) {
    var result = new WindowResult<>(context.getKey(), start, end, aggregate);
    if (requiresEventTime()) {
      ((StageContext<WindowResult<A>>) context).emitWithTimestamp(result, end - 1);
    } else {
      context.emit(result);
    }
  }
}
