package io.keyflow.api.function;

/** Extracts the key of an event. It must be deterministic. */
@FunctionalInterface
public interface KeySelector<T> {
  String getKey(T event);
}
