package io.keyflow.runtime.process;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the process on an unexpected exception: a crashed node is safe, a half-working one is not.
 */
public final class FatalErrors {
  /** EX_SOFTWARE in sysexits.h. */
  private static final int EXIT_CODE = 70;

  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  public static void haltProcess(Throwable cause) {
    try {
      LOG.error("Stopping the process after an unexpected exception", cause);
      System.err.close();
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /** Returns a task that runs {@code task} and stops the process if it throws. */
  public static Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable cause) {
        haltProcess(cause);
      }
    };
  }
}
