package io.keyflow.bench.load;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Epoch time that is read once and then advances with the monotonic clock. */
public final class LoadClock {
  private static final long OFFSET_NANOS =
      System.currentTimeMillis() * 1_000_000 - System.nanoTime();

  private LoadClock() {}

  public static long getMicros() {
    return (System.nanoTime() + OFFSET_NANOS) / 1000;
  }

  public static long getMillis() {
    return getMicros() / 1000;
  }

  public static void sleepUntil(long timeMillis) throws InterruptedException {
    Thread.sleep(Duration.ofMillis(timeMillis - getMillis()));
  }

  static void parkMicros(long micros) {
    LockSupport.parkNanos(micros * 1000);
  }
}
