package io.keyflow.runtime;

import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;

/** Unwraps exceptions, and describes them for operators. */
public final class Failures {
  private Failures() {}

  /**
   * Returns the message without secrets, with the exception's type if the message is absent or only
   * a path.
   */
  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String message = cause.getMessage();
    return SafeText.maskSecrets(
        message == null || cause instanceof FileSystemException ? cause.toString() : message);
  }

  /**
   * Returns {@code failure} without the {@link CompletionException} that a dependent future adds.
   */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? unwrapFailure(cause) : failure;
  }
}
