package io.keyflow.api.function;

import io.keyflow.api.state.StateReader;
import org.jspecify.annotations.Nullable;

/** A {@link ViewFunction} that also gets the parameters of the query, as a record. */
@FunctionalInterface
public interface ParameterizedViewFunction<P, V> {
  /**
   * Returns the answer, or null to report the key as absent. Not called for a key without state.
   */
  @Nullable V computeValue(StateReader state, P parameters);
}
