package io.keyflow.api.codec;

/**
 * Declares a data error: the input is invalid, and always will be. The message names the cause. A
 * decoder or a stateless function throws it to reject its record.
 */
public final class DecodeException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 64;

  public DecodeException(String message) {
    super(message);
  }

  public DecodeException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns an exception whose message also names {@code location}, such as a field. */
  DecodeException withLocation(String location) {
    // The cause is the first exception only: a chain would grow with the square of the nesting.
    return new DecodeException(
        location + ": " + getMessage(), getCause() instanceof DecodeException first ? first : this);
  }

  /** Returns a prefix of input text as a JSON string, so that a message stays on one line. */
  public static String quoteText(String text) {
    return JsonWriter.quoteString(
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text);
  }
}
