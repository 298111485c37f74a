package io.keyflow.query.backend;

/** One read has no answer yet, while others do. The client receives the message, and retries. */
public final class ReadRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReadRefusedException(String message) {
    super(message, null, false, false);
  }
}
