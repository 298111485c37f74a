package io.keyflow.api.state;

import java.util.List;

/** Read access to the current key's list. */
public interface ReadableList<T> {
  int size();

  /** Returns a copy of the elements, oldest first. */
  List<T> toList();

  default boolean isEmpty() {
    return size() == 0;
  }
}
