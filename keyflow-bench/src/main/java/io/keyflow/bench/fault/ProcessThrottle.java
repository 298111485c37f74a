package io.keyflow.bench.fault;

import io.keyflow.cli.local.LocalCluster;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Slows a process tenfold by stopping and resuming it about ten times a second, on its own thread.
 */
final class ProcessThrottle implements AutoCloseable {
  private static final long RUN_NANOS = 5_000_000;
  private static final int PAUSE_TO_RUN_RATIO = 9;

  /** Keeps a delay of this thread from becoming a pause that looks like a failure. */
  private static final long MAX_PAUSE_NANOS = 300_000_000;

  private final CompletableFuture<?> completion;
  private volatile boolean isClosed;

  ProcessThrottle(LocalCluster processes, String node) {
    completion =
        CompletableFuture.runAsync(
            () -> alternateSignals(processes, node),
            Thread.ofPlatform().name("throttle").daemon()::start);
  }

  private void alternateSignals(LocalCluster processes, String node) {
    while (!isClosed) {
      long resumedNanos = System.nanoTime();
      LockSupport.parkNanos(RUN_NANOS);
      processes.sendSignal(node, "STOP");
      LockSupport.parkNanos(
          Math.min(MAX_PAUSE_NANOS, PAUSE_TO_RUN_RATIO * (System.nanoTime() - resumedNanos)));
      processes.sendSignal(node, "CONT");
    }
  }

  /** Returns when the process runs at full speed again. */
  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }
}
