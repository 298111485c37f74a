package io.keyflow.api.connector;

import java.io.IOException;

/**
 * A split cannot be read from its position, because the records were deleted or the split's
 * identity changed. The job waits for an operator instead of skipping input.
 */
public final class SplitUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public SplitUnavailableException(String message) {
    super(message);
  }

  public SplitUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
