package io.keyflow.api.state;

/**
 * The current key's sorted map. Reads include the writes of the current call. Valid only during the
 * call that obtained it.
 */
public interface SortedMapState<K, V> extends MapState<K, V>, ReadableSortedMap<K, V> {}
