package io.keyflow.api.connector;

import java.io.IOException;

/**
 * {@link SplitEnumerator#discoverSplits} has found that the source's whole input, such as its
 * topic, does not exist. If a job waits for it, {@link StartingOffsets#latest} is its beginning.
 */
public final class MissingInputException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
