package io.keyflow.api.codec;

/** Bytes are not a valid encoding of the expected type. The message names the cause. */
public final class DecodeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DecodeException(String message) {
    super(message);
  }

  public DecodeException(String message, Throwable cause) {
    super(message, cause);
  }
}
