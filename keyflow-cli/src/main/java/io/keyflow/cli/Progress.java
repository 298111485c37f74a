package io.keyflow.cli;

import java.util.Timer;
import java.util.TimerTask;
import java.util.function.Supplier;

/** Reports on standard error that a long operation is still running. */
public final class Progress {
  private static final long PERIOD_MILLIS = 5_000;

  private Progress() {}

  public static <T> T runWithProgress(String description, Supplier<T> operation) {
    System.err.println(description + "...");
    var timer = new Timer("progress", true);
    timer.schedule(
        new TimerTask() {
          private long elapsedMillis;

          @Override
          public void run() {
            elapsedMillis += PERIOD_MILLIS;
            System.err.printf("%s... %d s%n", description, elapsedMillis / 1000);
          }
        },
        PERIOD_MILLIS,
        PERIOD_MILLIS);
    try {
      return operation.get();
    } finally {
      timer.cancel();
    }
  }
}
