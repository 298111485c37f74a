package io.keyflow.api.state;

/** The current key's value. Valid only during the call that obtained it. */
public interface ValueState<T> extends ReadableValue<T> {
  void set(T value);

  void clear();
}
