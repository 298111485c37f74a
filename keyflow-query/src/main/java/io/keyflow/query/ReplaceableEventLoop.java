package io.keyflow.query;

import io.keyflow.query.execution.ReadAbandonedError;
import io.keyflow.runtime.process.FatalErrors;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that can continue on a new thread while its previous thread is inside a view.
 *
 * <p>Netty's own thread only waits for the loop to end, and then cleans up. Views run in the task
 * of {@link #executeAfterIo}, outside Netty's task queue and I/O handler. No Netty operation is
 * then in progress, and {@link ReadAbandonedError} unwinds the previous thread without touching the
 * loop.
 *
 * <p>Invariant: exactly one thread is {@linkplain #inEventLoop in the event loop}.
 */
final class ReplaceableEventLoop extends SingleThreadIoEventLoop {
  private static final DefaultThreadFactory THREAD_FACTORY =
      new DefaultThreadFactory("query", true);

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private volatile @Nullable Thread currentThread;
  private @Nullable Runnable taskAfterIo;
  private Runnable iterationListener = () -> {};

  ReplaceableEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
    super(parent, executor, handlers);
  }

  /** Runs {@code task} after the current or next I/O phase. At most one task may be pending. */
  void executeAfterIo(Runnable task) {
    taskAfterIo = task;
  }

  /** Sets what runs after each task of {@link #executeAfterIo}. Called in the event loop. */
  void setIterationListener(Runnable listener) {
    iterationListener = listener;
  }

  /** Runs {@code firstTask} and then the loop on a new thread. Any other must be abandoned. */
  void startThread(Runnable firstTask) {
    Thread thread =
        Objects.requireNonNull(
            THREAD_FACTORY.newThread(ThreadExecutorMap.apply(() -> runLoop(firstTask), this)));
    currentThread = thread;
    thread.start();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Threads have only identity.
  public boolean inEventLoop(Thread thread) {
    return thread == currentThread;
  }

  @Override
  protected void run() {
    try {
      startThread(() -> {});
      completion.join();
    } finally {
      currentThread = Thread.currentThread();
    }
  }

  @Override
  protected boolean hasTasks() {
    return taskAfterIo != null || super.hasTasks();
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    boolean hasRunTask = super.runAllTasks(timeoutNanos);
    Runnable task = taskAfterIo;
    if (task == null) {
      return hasRunTask;
    }
    taskAfterIo = null;
    task.run();
    iterationListener.run();
    return true;
  }

  private void runLoop(Runnable firstTask) {
    try {
      firstTask.run();
      super.run();
      completion.complete(true);
    } catch (ReadAbandonedError _) {
      // Another thread runs the loop.
    } catch (Throwable failure) {
      FatalErrors.haltProcess(failure);
    }
  }
}
