package io.keyflow.api.state;

/** The current key's map. Valid only during the call that obtained it. */
public interface MapState<K, V> extends ReadableMap<K, V> {
  void put(K mapKey, V value);

  void remove(K mapKey);

  void clear();
}
