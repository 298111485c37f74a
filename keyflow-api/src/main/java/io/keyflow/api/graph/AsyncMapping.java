package io.keyflow.api.graph;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.function.AsyncFunction;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;

/**
 * The {@link StageNode#timerFunction} of a stage that {@code mapAsync} has added. The engine calls
 * {@code function} for each event of the stage's only input, and emits the result.
 */
public record AsyncMapping<I, O>(AsyncFunction<I, O> function, AsyncOptions options)
    implements KeyedFunction<I, O> {
  public AsyncMapping {
    requireNonNull(function, "function must not be null");
    requireNonNull(options, "options must not be null");
  }

  @Override
  public void processEvent(I event, KeyedContext<O> context) {
    throw new UnsupportedOperationException("A mapAsync stage applies no event synchronously");
  }
}
