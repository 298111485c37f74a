package io.keyflow.api.state;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Read access to the current key's sorted map. {@link #size} takes constant time. */
public interface ReadableSortedMap<K, V> extends ReadableMap<K, V> {
  /**
   * Returns a copy of the first {@code limit} entries of {@code range}, in its direction. The cost
   * follows the number of returned entries, not the size of the map.
   */
  List<Map.Entry<K, V>> getRange(KeyRange<K> range, int limit);

  /** Visits every entry in ascending order. */
  @Override
  void forEach(BiConsumer<K, V> action);

  /** Returns the entry with the lowest map key, or null if the map is empty. */
  default Map.@Nullable Entry<K, V> getFirstEntry() {
    List<Map.Entry<K, V>> entries = getRange(KeyRange.all(), 1);
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Returns the entry with the highest map key, or null if the map is empty. */
  default Map.@Nullable Entry<K, V> getLastEntry() {
    List<Map.Entry<K, V>> entries = getRange(KeyRange.<K>all().descending(), 1);
    return entries.isEmpty() ? null : entries.getFirst();
  }
}
