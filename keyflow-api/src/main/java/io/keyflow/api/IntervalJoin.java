package io.keyflow.api;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.builtin.JoinCondition;
import io.keyflow.api.builtin.Timestamps;
import io.keyflow.api.function.ProcessJoinFunction;
import io.keyflow.api.time.LatePolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the events of a key for which {@code left + lowerBound <= right <= left + upperBound} in
 * event time. The methods that configure it modify and return this object.
 */
public final class IntervalJoin<L, R> extends Join<L, R> {
  private static final Duration MAX_BOUND = Duration.ofMillis(Timestamps.MAX_SPAN_MILLIS - 1);

  private final KeyedStream<L> left;
  private final KeyedStream<R> right;
  private @Nullable Duration lowerBound;
  private @Nullable Duration upperBound;
  private boolean excludesLowerBound;
  private boolean excludesUpperBound;
  private LatePolicy latePolicy = LatePolicy.REJECT;
  private Duration retention = Duration.ZERO;

  IntervalJoin(KeyedStream<L> left, KeyedStream<R> right) {
    this.left = left;
    this.right = right;
  }

  /** Sets the bounds, in whole milliseconds. Either may be negative. */
  public IntervalJoin<L, R> between(Duration lowerBound, Duration upperBound) {
    this.lowerBound = checkBound("lowerBound", lowerBound);
    this.upperBound = checkBound("upperBound", upperBound);
    return this;
  }

  public IntervalJoin<L, R> lowerBoundExclusive() {
    excludesLowerBound = true;
    return this;
  }

  public IntervalJoin<L, R> upperBoundExclusive() {
    excludesUpperBound = true;
    return this;
  }

  /**
   * Sets the handling of an event at or before the watermark. The default is {@code REJECT}. {@code
   * PROCESS} joins it within the {@linkplain #withRetention retention}, and rejects it afterwards.
   */
  public IntervalJoin<L, R> withLatePolicy(LatePolicy latePolicy) {
    this.latePolicy = requireNonNull(latePolicy, "latePolicy must not be null");
    return this;
  }

  /** Sets how much longer events are kept for {@link LatePolicy#PROCESS}; zero by default. */
  public IntervalJoin<L, R> withRetention(Duration retention) {
    if (retention.isNegative()) {
      throw new IllegalArgumentException("retention is " + retention + ", expected at least zero");
    }
    this.retention = retention;
    return this;
  }

  @Override
  public <O> Stage<O> process(String name, ProcessJoinFunction<L, R, O> function) {
    if (lowerBound == null || upperBound == null) {
      throw new IllegalArgumentException(
          "Interval join '%s' has no bounds. Call between first.".formatted(name));
    }
    long lowerMillis = lowerBound.toMillis() + (excludesLowerBound ? 1 : 0);
    long upperMillis = upperBound.toMillis() - (excludesUpperBound ? 1 : 0);
    if (lowerMillis > upperMillis) {
      throw new IllegalArgumentException(
          "Interval join '%s' can have no pairs: its bounds, inclusive, are %d ms and %d ms"
              .formatted(name, lowerMillis, upperMillis));
    }
    return left.addJoinStage(
        name,
        right,
        JoinCondition.ofInterval(lowerMillis, upperMillis),
        latePolicy,
        retention,
        function);
  }

  private static Duration checkBound(String parameterName, Duration bound) {
    if (bound.compareTo(MAX_BOUND) > 0
        || bound.compareTo(MAX_BOUND.negated()) < 0
        || !bound.equals(Duration.ofMillis(bound.toMillis()))) {
      throw new IllegalArgumentException(
          "%s is %s, expected whole milliseconds with a magnitude below 2^61"
              .formatted(parameterName, bound));
    }
    return bound;
  }
}
