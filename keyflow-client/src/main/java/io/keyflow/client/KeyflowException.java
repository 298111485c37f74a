package io.keyflow.client;

/** A query failed. Except for {@link QueryTimeoutException}, repeating it will not help. */
public class KeyflowException extends RuntimeException {
  KeyflowException(String message) {
    super(message);
  }

  KeyflowException(String message, Throwable cause) {
    super(message, cause);
  }
}
