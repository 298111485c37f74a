package io.keyflow.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.PartialRejection;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link Windows} with a map from window start to aggregate, and two timers per window:
 * one emits it and one, after the retention, removes it.
 */
final class WindowFunction<T, A> implements KeyedFunction<T, WindowResult<A>>, PartialRejection {
  /** Window arithmetic cannot overflow for timestamps within this bound. */
  private static final long MAX_TIMESTAMP_MAGNITUDE = 1L << 62;

  private final long sizeMillis;
  private final long slideMillis;
  private final long retentionMillis;
  private final LatePolicy latePolicy;
  private final MapStateDescriptor<Long, A> descriptor;
  private final Supplier<A> initialValue;
  private final BiFunction<A, T, A> accumulator;
  private @Nullable InputOrigins origins;

  WindowFunction(
      Windows windows,
      Codec<A> aggregateCodec,
      Supplier<A> initialValue,
      BiFunction<A, T, A> accumulator) {
    this.sizeMillis = windows.size().toMillis();
    this.slideMillis = windows.slide().toMillis();
    this.retentionMillis = MILLISECONDS.convert(windows.retention());
    this.latePolicy = windows.latePolicy();
    // Stored windows and timers depend on these values. Naming them makes an upgrade that changes
    // one incompatible.
    String stateName =
        "windows-size-" + sizeMillis + "-slide-" + slideMillis + "-retention-" + retentionMillis;
    this.descriptor = new MapStateDescriptor<>(stateName, Codecs.LONG, aggregateCodec);
    this.initialValue = initialValue;
    this.accumulator = accumulator;
  }

  @Override
  public boolean mayApplyRejectedEvents() {
    return slideMillis < sizeMillis;
  }

  /** Called when the job is defined, and its sources are final. */
  void setOrigins(InputOrigins origins) {
    this.origins = origins;
  }

  StateDescriptor getStateDescriptor() {
    return descriptor;
  }

  @Override
  public void processEvent(T event, KeyedContext<WindowResult<A>> context) {
    long timestamp = context.getTimestamp();
    if (timestamp > MAX_TIMESTAMP_MAGNITUDE || timestamp < -MAX_TIMESTAMP_MAGNITUDE) {
      context.rejectEvent(
          "Timestamp " + timestamp + " is outside the range of windows, -2^62..2^62");
      return;
    }
    MapState<Long, A> aggregates = context.get(descriptor);
    long allowedLatenessMillis = latePolicy == LatePolicy.PROCESS ? retentionMillis : 0;
    long latestStart = timestamp - Math.floorMod(timestamp, slideMillis);
    for (long start = latestStart; start > timestamp - sizeMillis; start -= slideMillis) {
      long closeTime = start + sizeMillis - 1;
      if (addSaturated(closeTime, allowedLatenessMillis) <= context.getWatermark()) {
        if (!mayDropEvent((StageContext<WindowResult<A>>) context)) {
          context.rejectEvent(
              "Late event: timestamp %d is not counted in windows that end by %d, because the watermark is %d"
                  .formatted(timestamp, closeTime + 1, context.getWatermark()));
        }
        return;
      }
      A aggregate = aggregates.get(start);
      if (aggregate == null) {
        aggregate = initialValue.get();
        context.registerTimer(TimeDomain.EVENT_TIME, addSaturated(closeTime, retentionMillis));
        if (closeTime > context.getWatermark()) {
          context.registerTimer(TimeDomain.EVENT_TIME, closeTime);
        }
      }
      aggregate = accumulator.apply(aggregate, event);
      aggregates.put(start, aggregate);
      if (closeTime <= context.getWatermark()) {
        ((StageContext<WindowResult<A>>) context)
            .emitWithTimestamp(createResult(context, start, aggregate), closeTime);
      }
    }
  }

  @Override
  public void onTimer(TimeDomain domain, long timestamp, KeyedContext<WindowResult<A>> context) {
    MapState<Long, A> aggregates = context.get(descriptor);
    long closingStart = timestamp + 1 - sizeMillis;
    A aggregate = aggregates.get(closingStart);
    if (aggregate != null) {
      context.emit(createResult(context, closingStart, aggregate));
    }
    aggregates.remove(closingStart - retentionMillis);
  }

  List<WindowResult<A>> listWindows(StateReader state) {
    List<WindowResult<A>> results = new ArrayList<>();
    state
        .get(descriptor)
        .forEach((start, aggregate) -> results.add(createResult(state, start, aggregate)));
    results.sort(Comparator.comparingLong(WindowResult::windowStart));
    return results;
  }

  private boolean mayDropEvent(StageContext<?> context) {
    return latePolicy == LatePolicy.DROP
        && !context.isReplayed()
        && requireNonNull(origins).hasEventTime(context.findSourceName());
  }

  private WindowResult<A> createResult(StateReader state, long start, A aggregate) {
    return new WindowResult<>(state.getKey(), start, start + sizeMillis, aggregate);
  }

  /** Returns {@code Long.MAX_VALUE}, at which no timer fires, if the sum overflows. */
  private static long addSaturated(long timestamp, long durationMillis) {
    return timestamp > Long.MAX_VALUE - durationMillis
        ? Long.MAX_VALUE
        : timestamp + durationMillis;
  }
}
