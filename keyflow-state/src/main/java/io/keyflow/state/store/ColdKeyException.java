package io.keyflow.state.store;

/** A transaction accessed the state of a key that has not been loaded (K11). */
public final class ColdKeyException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ColdKeyException(String key) {
    super("The key '%s' is cold, and must be loaded before its state is accessed".formatted(key));
  }
}
