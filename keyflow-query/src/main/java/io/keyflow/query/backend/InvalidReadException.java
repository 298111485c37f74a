package io.keyflow.query.backend;

/** The {@link ReadOptions} do not fit the view. The client receives the message. */
public final class InvalidReadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidReadException(String message) {
    super(message, null, false, false);
  }
}
