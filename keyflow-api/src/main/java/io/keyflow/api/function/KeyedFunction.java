package io.keyflow.api.function;

/**
 * Processes events of type {@code I} and emits events of type {@code O}. Calls for one key never
 * overlap.
 */
@FunctionalInterface
public interface KeyedFunction<I, O> extends TimerFunction<O> {
  void processEvent(I event, KeyedContext<O> context);
}
