package io.keyflow.worker.restore;

import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Limits the concurrency and the rate of a restore's reads, and repeats those that the store has
 * failed, so that a batch keeps its progress.
 *
 * <p>Thread ownership: the control thread, except for {@link #submitRead}.
 */
final class ReadQueue {
  /** Amazon S3 documents 5,500 per prefix. The rest is for bursts and the coordinators. */
  private static final int CLUSTER_READS_PER_SECOND = 4500;

  /** More would only wait in a slow store, until they time out. */
  private static final int CLUSTER_CONCURRENCY = 512;

  private static final long BURST_NANOS = Duration.ofMillis(100).toNanos();

  /** A blocking call that normally makes one request. */
  @FunctionalInterface
  interface Read {
    void run() throws IOException;
  }

  /** Follows the store's availability. */
  interface Listener {
    void onSuccess();

    /** Returns the delay before the next read. */
    Duration onStoreFailure(Exception failure);
  }

  private record Request(Read read, BooleanSupplier isNeeded, CompletableFuture<Boolean> result) {}

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final int maxConcurrency;
  private final Listener listener;
  private final Deque<Request> waiting = new ArrayDeque<>();
  private int readerCount = 1;
  private int runningCount;
  private long nextReadNanos = Long.MIN_VALUE;
  private boolean isTimerScheduled;

  ReadQueue(
      NodeEnvironment environment, Scheduler scheduler, int maxConcurrency, Listener listener) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.maxConcurrency = maxConcurrency;
    this.listener = listener;
  }

  /** Sets the number of workers that share the cluster's limits. */
  void setReaderCount(int count) {
    readerCount = Math.max(1, count);
    startReads();
  }

  /** Counts a request towards the rate. */
  void recordRequest() {
    nextReadNanos =
        Math.max(nextReadNanos, environment.getClock().getElapsedNanos() - BURST_NANOS)
            + Duration.ofSeconds(readerCount).toNanos() / CLUSTER_READS_PER_SECOND;
  }

  /**
   * The result fails for unreadable data, and with a {@link CancellationException} once {@code
   * isNeeded} is false.
   */
  CompletableFuture<?> submitRead(Read read, BooleanSupplier isNeeded) {
    var request = new Request(read, isNeeded, new CompletableFuture<>());
    scheduler.execute(
        () -> {
          waiting.add(request);
          startReads();
        });
    return request.result();
  }

  private void startReads() {
    while (!waiting.isEmpty()
        && !isTimerScheduled
        && runningCount < Math.clamp(CLUSTER_CONCURRENCY / readerCount, 1, maxConcurrency)) {
      long nowNanos = environment.getClock().getElapsedNanos();
      if (!waiting.getFirst().isNeeded().getAsBoolean()) {
        waiting.removeFirst().result().cancel(false);
      } else if (nextReadNanos > nowNanos) {
        pauseReads(Duration.ofNanos(nextReadNanos - nowNanos));
      } else {
        startRead(waiting.removeFirst());
      }
    }
  }

  private void pauseReads(Duration delay) {
    isTimerScheduled = true;
    scheduler.schedule(
        delay,
        () -> {
          isTimerScheduled = false;
          startReads();
        });
  }

  private void startRead(Request request) {
    recordRequest();
    runningCount++;
    environment.callBlocking(
        () -> {
          request.read().run();
          return true;
        },
        scheduler,
        result -> {
          runningCount--;
          listener.onSuccess();
          request.result().complete(result);
          startReads();
        },
        failure -> {
          runningCount--;
          handleFailure(request, failure);
          startReads();
        });
  }

  private void handleFailure(Request request, Exception failure) {
    if (CorruptCheckpointException.isDataFailure(failure)) {
      request.result().completeExceptionally(failure);
      return;
    }
    waiting.addFirst(request);
    if (request.isNeeded().getAsBoolean()) {
      Duration delay = listener.onStoreFailure(failure);
      if (!isTimerScheduled) {
        pauseReads(delay);
      }
    }
  }
}
