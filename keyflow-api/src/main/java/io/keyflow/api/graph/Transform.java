package io.keyflow.api.graph;

import java.util.function.Consumer;

/** A fused chain of stateless map, filter and flatMap functions. */
@FunctionalInterface
public interface Transform<I, O> {
  /**
   * Returns a consumer that passes the results for each input to {@code downstream}. A task calls
   * this once.
   */
  Consumer<I> bind(Consumer<O> downstream);

  static <T> Transform<T, T> identity() {
    return downstream -> downstream;
  }

  default <R> Transform<I, R> andThen(Transform<O, R> next) {
    return downstream -> bind(next.bind(downstream));
  }
}
