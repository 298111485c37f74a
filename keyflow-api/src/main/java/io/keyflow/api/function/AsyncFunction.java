package io.keyflow.api.function;

import java.util.concurrent.CompletionStage;

/** Starts an asynchronous call for an event of type {@code I}, whose result has type {@code O}. */
@FunctionalInterface
public interface AsyncFunction<I, O> {
  /**
   * Must return without blocking. It may be invoked several times for one event, also on another
   * worker while an earlier call is still running.
   *
   * @return a stage that any thread completes with a result other than null. If it is a {@link
   *     java.util.concurrent.Future}, it is cancelled once its result is no longer needed
   */
  CompletionStage<O> startCall(I event) throws Exception;
}
