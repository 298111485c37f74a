package io.keyflow.api;

import io.keyflow.api.function.ProcessJoinFunction;
import java.util.function.BiFunction;

/**
 * An inner join of two keyed streams by event time, which lacks only its function. Each pair is
 * emitted when its second event arrives.
 */
public abstract sealed class Join<L, R> permits IntervalJoin, WindowJoin {
  Join() {}

  /** Adds a stage that calls {@code function} for each pair. */
  public abstract <O> Stage<O> process(String name, ProcessJoinFunction<L, R, O> function);

  /** Adds a stage that emits the result of {@code function} for each pair. */
  public final <O> Stage<O> apply(String name, BiFunction<L, R, O> function) {
    return process(name, (left, right, context) -> context.emit(function.apply(left, right)));
  }
}
