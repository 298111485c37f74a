package io.keyflow.query.execution;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the queries of slow views outside the event loops. Each view has its own threads, which
 * exist only while it needs them. A connection submits one task at a time and a queued task
 * expires, which bounds the queues. Thread-safe.
 */
public final class SlowViewPool implements AutoCloseable {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final List<ThreadPoolExecutor> threadsByView = new ArrayList<>();
  private final FastThreadLocal<QueryExecutor> executors;

  /**
   * Creates a pool without threads.
   *
   * @param executorFactory called once on each new thread
   */
  public SlowViewPool(int viewCount, int threadsPerView, Supplier<QueryExecutor> executorFactory) {
    var threadFactory = new DefaultThreadFactory("slow-view", true);
    for (int index = 0; index < viewCount; index++) {
      var threads =
          new ThreadPoolExecutor(
              threadsPerView,
              threadsPerView,
              IDLE_TIMEOUT_SECONDS,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              threadFactory);
      threads.allowCoreThreadTimeOut(true);
      threadsByView.add(threads);
    }
    executors =
        new FastThreadLocal<>() {
          @Override
          protected QueryExecutor initialValue() {
            return executorFactory.get();
          }

          @Override
          protected void onRemoval(QueryExecutor executor) {
            executor.close();
          }
        };
  }

  /**
   * Runs {@code task} on a thread of the view, with the executor of that thread. A task that is
   * still queued after the maximum queue delay runs on the calling {@code eventLoop} instead, whose
   * executor then refuses its queries without reading.
   */
  public <T> CompletableFuture<T> submitTask(
      int viewIndex,
      ScheduledExecutorService eventLoop,
      QueryExecutor eventLoopExecutor,
      Function<QueryExecutor, T> task) {
    ThreadPoolExecutor threads = threadsByView.get(viewIndex);
    var result = new CompletableFuture<T>();
    Runnable queuedTask = () -> runTask(task, executors::get, result);
    threads.execute(queuedTask);
    var queueTimer =
        eventLoop.schedule(
            () -> {
              if (threads.remove(queuedTask)) {
                runTask(task, () -> eventLoopExecutor, result);
              }
            },
            eventLoopExecutor.getMaxQueueDelayNanos() + 1,
            TimeUnit.NANOSECONDS);
    return result.whenCompleteAsync((_, _) -> queueTimer.cancel(false), eventLoop);
  }

  /** Discards the queued tasks, interrupts the running ones and waits for them. */
  @Override
  public void close() {
    threadsByView.forEach(ExecutorService::shutdownNow);
    threadsByView.forEach(ExecutorService::close);
  }

  private static <T> void runTask(
      Function<QueryExecutor, T> task,
      Supplier<QueryExecutor> executorSupplier,
      CompletableFuture<T> result) {
    try {
      QueryExecutor executor = executorSupplier.get();
      executor.updateClock();
      result.complete(task.apply(executor));
    } catch (Throwable failure) {
      result.completeExceptionally(failure);
    }
  }
}
