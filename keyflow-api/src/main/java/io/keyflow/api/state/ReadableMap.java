package io.keyflow.api.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Read access to the current key's map. */
public interface ReadableMap<K, V> {
  /** Returns the value of {@code mapKey}, or null if there is none. */
  @Nullable V get(K mapKey);

  int size();

  /** Visits every entry in an unspecified order. {@code action} must not modify this map. */
  void forEach(BiConsumer<K, V> action);

  default V getOrDefault(K mapKey, V defaultValue) {
    V value = get(mapKey);
    return value == null ? defaultValue : value;
  }

  default boolean isEmpty() {
    return size() == 0;
  }

  /** Returns a copy of the entries in an unspecified order. */
  default Map<K, V> toMap() {
    Map<K, V> entries = new LinkedHashMap<>();
    forEach(entries::put);
    return entries;
  }
}
