package io.keyflow.checkpoint;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** Runs numbered blocking calls on several threads, of which the caller's is one. */
public final class ParallelCalls {
  /** One of the calls. */
  @FunctionalInterface
  public interface IndexedCall {
    void run(int index) throws IOException;
  }

  private final int callCount;
  private final IndexedCall call;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** Each thread holds the read lock while it runs calls. */
  private final ReadWriteLock activity = new ReentrantReadWriteLock();

  private ParallelCalls(int callCount, IndexedCall call) {
    this.callCount = callCount;
    this.call = call;
  }

  /**
   * Starts the calls in the order of their indexes, and returns when none is running. After a
   * failure it starts no further call, and throws that failure.
   */
  public static void runCalls(Executor executor, int threadCount, int callCount, IndexedCall call)
      throws IOException {
    var calls = new ParallelCalls(callCount, call);
    for (int count = 1; count < Math.min(threadCount, callCount); count++) {
      executor.execute(calls::runRemainingCalls);
    }
    calls.runRemainingCalls();
    switch (calls.waitForFailure()) {
      case null -> {}
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Throwable failure -> throw (Error) failure;
    }
  }

  /** Returns the first failure, if any, once no call is running. */
  private @Nullable Throwable waitForFailure() {
    activity.writeLock().lock();
    try {
      return firstFailure.get();
    } finally {
      activity.writeLock().unlock();
    }
  }

  /** No index is skipped, so a call may wait for earlier ones. */
  private int takeIndex() {
    return firstFailure.get() == null ? nextIndex.getAndIncrement() : callCount;
  }

  private void runRemainingCalls() {
    activity.readLock().lock();
    try {
      for (int index = takeIndex(); index < callCount; index = takeIndex()) {
        call.run(index);
      }
    } catch (IOException | RuntimeException | Error failure) {
      firstFailure.compareAndSet(null, failure);
    } finally {
      activity.readLock().unlock();
    }
  }
}
