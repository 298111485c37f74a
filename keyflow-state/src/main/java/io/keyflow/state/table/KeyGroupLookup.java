package io.keyflow.state.table;

import org.jspecify.annotations.Nullable;

/** Finds a key group from any thread. An {@code IntFunction} would add a cast, and a cache miss. */
@FunctionalInterface
public interface KeyGroupLookup {
  @Nullable KeyGroup findGroup(int id);
}
