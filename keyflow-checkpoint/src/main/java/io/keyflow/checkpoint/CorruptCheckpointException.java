package io.keyflow.checkpoint;

import java.io.IOException;

/** A stored object is truncated, fails a checksum or has an unsupported format version. */
public final class CorruptCheckpointException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptCheckpointException(String objectName, String reason) {
    super("Cannot read checkpoint object %s: %s".formatted(objectName, reason));
  }

  public CorruptCheckpointException(String objectName, Exception cause) {
    this(objectName, String.valueOf(cause.getMessage()));
    initCause(cause);
  }

  /** Throws unless {@code actual} equals {@code expected}. */
  static void checkField(String objectName, String field, long actual, long expected)
      throws CorruptCheckpointException {
    if (actual != expected) {
      throw new CorruptCheckpointException(
          objectName, "%s is %d, expected %d".formatted(field, actual, expected));
    }
  }
}
