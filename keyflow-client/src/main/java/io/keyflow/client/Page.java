package io.keyflow.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a paged view. The items of a map are of the type {@link Entry}, and those of an
 * index of the type {@link IndexItem}.
 *
 * @param size the number of items of all pages
 * @param first whether this page starts the list or map. After a cursor, that means that the
 *     earlier pages must be discarded
 * @param nextCursor the argument of {@link StateView#withCursor}, or null after the last page
 */
public record Page<T>(int size, boolean first, @Nullable String nextCursor, List<T> items) {
  /** An entry of a map. */
  public record Entry<K, V>(K key, V value) {}

  /** A key in an index, with the sort key and the value that the job has chosen. */
  public record IndexItem<S, V>(String key, S sortKey, V value) {}
}
