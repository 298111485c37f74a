package io.keyflow.bench.fault;

import io.keyflow.cli.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Slows processes by stopping and resuming them together, several times a second, on its own
 * thread.
 */
final class ProcessThrottle implements AutoCloseable {
  /** Keeps a delay of this thread from becoming a pause that looks like a failure. */
  private static final long MAX_PAUSE_NANOS = 300_000_000;

  private final CompletableFuture<?> completion;
  private volatile boolean isClosed;

  /** Each pause lasts {@code pauseToRunRatio} times as long as the preceding run time. */
  ProcessThrottle(
      LocalCluster processes,
      List<String> nodes,
      Supplier<Duration> runTimes,
      int pauseToRunRatio) {
    completion =
        CompletableFuture.runAsync(
            () -> alternateSignals(processes, nodes, runTimes, pauseToRunRatio),
            Thread.ofPlatform().name("throttle").daemon()::start);
  }

  private void alternateSignals(
      LocalCluster processes,
      List<String> nodes,
      Supplier<Duration> runTimes,
      int pauseToRunRatio) {
    while (!isClosed) {
      long resumedNanos = System.nanoTime();
      LockSupport.parkNanos(runTimes.get().toNanos());
      processes.sendSignal(nodes, "STOP");
      LockSupport.parkNanos(
          Math.min(MAX_PAUSE_NANOS, pauseToRunRatio * (System.nanoTime() - resumedNanos)));
      processes.sendSignal(nodes, "CONT");
    }
  }

  /** Returns when the process runs at full speed again. */
  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }
}
