package io.keyflow.api;

import org.jspecify.annotations.Nullable;

/**
 * The latest value of each key of a compacted topic, of which every worker has a copy. Any function
 * or view of the job can look it up, on any thread. See {@link JobBuilder#readTable}.
 *
 * <p>A task that starts, recovers or takes over keys processes no event or timer until its copy has
 * all rows that were committed by then. So the events of one key never see a row go back.
 */
@FunctionalInterface
public interface ReferenceTable<V> {
  /**
   * Returns the value of {@code key}, or null if it has none. All threads share the value, so it
   * must not be modified.
   *
   * @throws IllegalStateException if the key's latest record is invalid. The event is then held
   *     until a valid record replaces it
   */
  @Nullable V get(String key);

  default V getOrDefault(String key, V defaultValue) {
    V value = get(key);
    return value == null ? defaultValue : value;
  }
}
