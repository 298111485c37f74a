package io.keyflow.api.function;

import io.keyflow.api.state.StateReader;
import org.jspecify.annotations.Nullable;

/**
 * Computes a query's answer from one key's state. It runs on query threads and must not block or
 * have side effects.
 */
@FunctionalInterface
public interface ViewFunction<V> {
  /**
   * Returns the answer, or null to report the key as absent. Not called for a key without state.
   */
  @Nullable V computeValue(StateReader state);
}
