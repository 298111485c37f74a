package io.keyflow.protocol.runtime;

import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;

/** Text for operators about an exception. */
public final class Failures {
  private Failures() {}

  /** Returns the message, with the exception's type if the message is absent or only a path. */
  public static String describeFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return describeFailure(failure.getCause());
    }
    String message = failure.getMessage();
    return message == null || failure instanceof FileSystemException ? failure.toString() : message;
  }
}
