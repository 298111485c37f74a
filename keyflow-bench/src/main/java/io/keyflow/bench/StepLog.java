package io.keyflow.bench;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Reports the steps of a long command on standard error, with the time since its start. */
public final class StepLog {
  private StepLog() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  public static void printStep(String format, Object... arguments) {
    System.err.printf(
        Locale.ROOT,
        "[%6.1f s] %s%n",
        ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
        String.format(Locale.ROOT, format, arguments));
  }
}
