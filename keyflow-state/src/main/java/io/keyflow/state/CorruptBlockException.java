package io.keyflow.state;

/** A snapshot block is malformed, or does not apply to the key group that it was given to. */
public final class CorruptBlockException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptBlockException(String message) {
    super(message);
  }

  public CorruptBlockException(String message, Throwable cause) {
    super(message, cause);
  }
}
