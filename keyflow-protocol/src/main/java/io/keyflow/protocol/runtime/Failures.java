package io.keyflow.protocol.runtime;

import java.nio.file.FileSystemException;

/** Text for operators about an exception. */
public final class Failures {
  private Failures() {}

  /** Returns the message, with the exception's type if the message is absent or only a path. */
  public static String describeFailure(Throwable failure) {
    String message = failure.getMessage();
    return message == null || failure instanceof FileSystemException ? failure.toString() : message;
  }
}
