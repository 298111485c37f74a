package io.keyflow.query.execution;

import io.keyflow.runtime.process.FatalErrors;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The queue, the threads and the limits of one class of reads. Its threads exist only while it
 * needs them. The lock of the {@link ReadPool} guards all mutable fields.
 */
final class ReadLane {
  /**
   * The limits of a lane.
   *
   * @param maxActiveCount bounds the running reads that are not stalled
   * @param maxRunningCount bounds all running reads
   * @param stallNanos the cost from which a read is stalled
   */
  record Limits(
      int maxReadBytes,
      long maxReplyBytes,
      int maxActiveCount,
      int maxRunningCount,
      long stallNanos,
      long timeoutNanos) {}

  final Limits limits;
  final Queue<PooledRead> queue = new ArrayDeque<>();
  final ExecutorService threads;
  int runningCount;
  int stalledCount;
  long unsentReplyBytes;

  /** The memory of replies that event loops assemble, in addition to {@link #unsentReplyBytes}. */
  long reservedReplyBytes;

  /** Successive large reads use one thread, and so its reader's buffers, which end with it. */
  private final @Nullable ThreadPoolExecutor largeReadThreads;

  private final FastThreadLocal<QueryExecutor> executors;

  ReadLane(Limits limits, IntFunction<QueryExecutor> executorFactory) {
    this.limits = limits;
    var threadFactory = new DefaultThreadFactory("slow-view", true);
    if (limits.maxReadBytes() > ReadLimits.MAX_MEDIUM_READ_BYTES) {
      largeReadThreads =
          new ThreadPoolExecutor(
              1,
              limits.maxRunningCount(),
              EnvelopeArrays.RETENTION_NANOS,
              TimeUnit.NANOSECONDS,
              new LinkedBlockingQueue<>(),
              threadFactory);
      largeReadThreads.allowCoreThreadTimeOut(true);
      threads = largeReadThreads;
    } else {
      largeReadThreads = null;
      threads = Executors.newCachedThreadPool(threadFactory);
    }
    executors =
        new FastThreadLocal<>() {
          @Override
          protected QueryExecutor initialValue() {
            return executorFactory.apply(limits.maxReadBytes());
          }

          @Override
          protected void onRemoval(QueryExecutor executor) {
            executor.close();
          }
        };
  }

  /** Ignores reservations, because their holders must read in order to release them. */
  boolean hasCapacity() {
    return runningCount < limits.maxRunningCount()
        && runningCount - stalledCount < limits.maxActiveCount()
        && unsentReplyBytes < limits.maxReplyBytes();
  }

  boolean hasReplyCapacity() {
    return unsentReplyBytes + reservedReplyBytes < limits.maxReplyBytes();
  }

  /** Runs {@code task} on a thread of this lane, with the executor of that thread. */
  void startTask(Consumer<QueryExecutor> task) {
    if (largeReadThreads != null) {
      largeReadThreads.setCorePoolSize(runningCount);
    }
    threads.execute(
        () -> {
          try {
            task.accept(executors.get());
          } catch (Throwable failure) {
            FatalErrors.haltProcess(failure);
          }
        });
  }
}
