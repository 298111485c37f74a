package io.keyflow.api.index;

import static java.util.Objects.requireNonNull;

/**
 * One key's entry in an index.
 *
 * @param indexedValue what clients look up, such as a facility
 * @param sortKey orders the keys of one indexed value. Keys with equal sort keys are in the order
 *     of {@link String#compareTo}
 * @param value the fields that a page shows of the key
 */
public record IndexEntry<S, V>(String indexedValue, S sortKey, V value) {
  public IndexEntry {
    requireNonNull(indexedValue, "indexedValue must not be null; return null instead of an entry");
    requireNonNull(sortKey, "sortKey must not be null");
    requireNonNull(value, "value must not be null");
  }
}
