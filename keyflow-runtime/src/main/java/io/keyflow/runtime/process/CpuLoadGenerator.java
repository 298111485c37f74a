package io.keyflow.runtime.process;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Uses a given amount of CPU time, in threads that exist only meanwhile. Thread-safe. */
final class CpuLoadGenerator {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private volatile int generation;

  /** Replaces the previous load. */
  synchronized void setLoad(double coreCount, Duration duration) {
    int loadGeneration = generation + 1;
    generation = loadGeneration;
    long endNanos = System.nanoTime() + duration.toNanos();
    int threadCount = duration.isPositive() ? (int) Math.ceil(coreCount) : 0;
    for (int index = 0; index < threadCount; index++) {
      long busyNanos = (long) (PERIOD_NANOS * coreCount / threadCount);
      Thread.ofPlatform()
          .name("probing-load")
          .daemon()
          .start(() -> runLoad(loadGeneration, busyNanos, endNanos));
    }
  }

  private void runLoad(int loadGeneration, long busyNanos, long endNanos) {
    while (generation == loadGeneration && System.nanoTime() - endNanos < 0) {
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < busyNanos) {
        // No spin hint, for which a hypervisor would deschedule the core.
      }
      LockSupport.parkNanos(PERIOD_NANOS - busyNanos);
    }
  }
}
