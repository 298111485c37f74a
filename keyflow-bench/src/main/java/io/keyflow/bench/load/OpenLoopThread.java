package io.keyflow.bench.load;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;

/**
 * Calls an action at a fixed rate with its scheduled time in microseconds. The schedule never
 * shifts: after a delay, all overdue calls are made at once.
 */
public final class OpenLoopThread implements AutoCloseable {
  private final CompletableFuture<?> completion;
  private volatile boolean isClosed;

  /** Starts the thread, which sleeps for at least {@code minSleepMicros} when it is ahead. */
  public OpenLoopThread(
      String name, double callsPerSecond, long minSleepMicros, LongConsumer action) {
    this(Thread.ofPlatform().name(name).daemon().factory(), callsPerSecond, minSleepMicros, action);
  }

  OpenLoopThread(
      ThreadFactory threadFactory,
      double callsPerSecond,
      long minSleepMicros,
      LongConsumer action) {
    completion =
        CompletableFuture.runAsync(
            () -> runSchedule(callsPerSecond, minSleepMicros, action),
            task -> Objects.requireNonNull(threadFactory.newThread(task)).start());
  }

  private void runSchedule(double callsPerSecond, long minSleepMicros, LongConsumer action) {
    long startMicros = LoadClock.getMicros();
    long nowMicros = startMicros;
    for (long callIndex = 0; callsPerSecond > 0 && !isClosed; callIndex++) {
      long scheduledMicros = startMicros + (long) (callIndex * 1e6 / callsPerSecond);
      while (nowMicros < scheduledMicros) {
        LoadClock.parkMicros(Math.max(minSleepMicros, scheduledMicros - LoadClock.getMicros()));
        nowMicros = LoadClock.getMicros();
      }
      action.accept(scheduledMicros);
    }
  }

  /** Stops the thread, and throws what the action threw. */
  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }
}
