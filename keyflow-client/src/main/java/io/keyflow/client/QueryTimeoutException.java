package io.keyflow.client;

/** A query had no answer at its deadline. The message says what the client was waiting for. */
public final class QueryTimeoutException extends KeyflowException {
  QueryTimeoutException(String message) {
    super(message);
  }
}
