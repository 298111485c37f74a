package io.keyflow.api.state;

import io.keyflow.api.codec.EncodedEvent;

/** The current key's value. Valid only during the call that obtained it. */
public interface ValueState<T> extends ReadableValue<T> {
  void set(T value);

  /** Like {@link #set}. If the state has the event's codec, the event is not decoded. */
  default void setEncoded(EncodedEvent<T> event) {
    set(event.decode());
  }

  void clear();
}
