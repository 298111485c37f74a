package io.keyflow.query;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Detects a thread whose fair share of the cores is too small for its work: it was hardly ever idle
 * for a whole period, and waited for a core for much of it. A thread that is saturated on a core of
 * its own is not starved, and neither is one that waits for a core but keeps up.
 *
 * <p>Thread ownership: the observed thread.
 */
final class StarvationDetector {
  /** Totals since a thread started: on a core, and runnable without one. */
  record SchedulerTimes(long runNanos, long waitNanos) {}

  static final long PERIOD_NANOS = 20_000_000;

  private static final double MIN_RUNNABLE_SHARE = 0.9;
  private static final double MIN_WAIT_SHARE = 0.25;

  private final Supplier<Optional<SchedulerTimes>> timesReader;
  private final Consumer<Duration> listener;
  private Optional<SchedulerTimes> startTimes = Optional.empty();
  private long startNanos;

  StarvationDetector(
      Supplier<Optional<SchedulerTimes>> timesReader, Consumer<Duration> listener, long nowNanos) {
    this.timesReader = timesReader;
    this.listener = listener;
    startNanos = nowNanos;
  }

  /** Returns a detector that never calls {@code listener} if the system lacks the statistics. */
  static StarvationDetector create(Consumer<Duration> listener) {
    return new StarvationDetector(
        SchedulerStatistics.readTimes().isPresent()
            ? SchedulerStatistics::readTimes
            : Optional::empty,
        listener,
        System.nanoTime());
  }

  /** Passes the length of a period to the listener, if the current thread was starved in it. */
  void checkThread(long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos < PERIOD_NANOS) {
      return;
    }
    Optional<SchedulerTimes> endTimes = timesReader.get();
    if (startTimes.isPresent() && endTimes.isPresent()) {
      long runNanos = endTimes.get().runNanos() - startTimes.get().runNanos();
      long waitNanos = endTimes.get().waitNanos() - startTimes.get().waitNanos();
      if (runNanos + waitNanos >= MIN_RUNNABLE_SHARE * elapsedNanos
          && waitNanos >= MIN_WAIT_SHARE * elapsedNanos) {
        listener.accept(Duration.ofNanos(elapsedNanos));
      }
    }
    startTimes = endTimes;
    startNanos = nowNanos;
  }
}
