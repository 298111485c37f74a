package io.keyflow.api.state;

/**
 * Read access to one key's state, valid only during the call that received it. A descriptor that
 * the stage did not declare causes an {@link IllegalArgumentException}.
 */
public interface StateReader {
  String getKey();

  <T> ReadableValue<T> get(ValueStateDescriptor<T> descriptor);

  <T> ReadableList<T> get(ListStateDescriptor<T> descriptor);

  <K, V> ReadableMap<K, V> get(MapStateDescriptor<K, V> descriptor);

  <K, V> ReadableSortedMap<K, V> get(SortedMapStateDescriptor<K, V> descriptor);
}
