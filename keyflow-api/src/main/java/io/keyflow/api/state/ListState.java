package io.keyflow.api.state;

/** The current key's bounded list. Valid only during the call that obtained it. */
public interface ListState<T> extends ReadableList<T> {
  /** Appends {@code element}. A list that is at its maximum length loses its oldest element. */
  void add(T element);

  void clear();
}
