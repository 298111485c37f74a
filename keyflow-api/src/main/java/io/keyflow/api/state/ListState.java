package io.keyflow.api.state;

import io.keyflow.api.codec.EncodedEvent;

/** The current key's bounded list. Valid only during the call that obtained it. */
public interface ListState<T> extends ReadableList<T> {
  /** Appends {@code element}. A list that is at its maximum length loses its oldest element. */
  void add(T element);

  /** Like {@link #add}. If the state has the event's codec, the event is not decoded. */
  default void addEncoded(EncodedEvent<T> event) {
    add(event.decode());
  }

  void clear();
}
