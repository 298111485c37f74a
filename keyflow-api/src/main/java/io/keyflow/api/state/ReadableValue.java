package io.keyflow.api.state;

import org.jspecify.annotations.Nullable;

/** Read access to the current key's value. */
public interface ReadableValue<T> {
  /** Returns the value, or null if there is none. */
  @Nullable T get();

  default T getOrDefault(T defaultValue) {
    T value = get();
    return value == null ? defaultValue : value;
  }
}
