package io.keyflow.api.index;

import io.keyflow.api.state.StateReader;
import org.jspecify.annotations.Nullable;

/**
 * Computes a key's entry in an index. It must depend only on the key and its state, and so not on a
 * clock or a reference table.
 */
@FunctionalInterface
public interface IndexFunction<S, V> {
  /** Returns null if the key is not in the index. Not called for a key without state. */
  @Nullable IndexEntry<S, V> computeEntry(StateReader state);
}
