package io.keyflow.operators.view;

/** A read was refused because the key's state lacks events that are held. */
public final class KeyHeldException extends RuntimeException {
  private static final long serialVersionUID = 1;

  KeyHeldException(String stageName, String cause) {
    super(
        "The key has held events in stage '%s'. See `keyflow rejected list`. Cause: %s"
            .formatted(stageName, cause),
        null,
        false,
        false);
  }

  /** Returns the message alone, which is what a client receives. */
  @Override
  @SuppressWarnings("OverrideThrowableToString")
  public String toString() {
    return String.valueOf(getMessage());
  }
}
