package io.keyflow.worker.segment;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Starts tasks in order, and lets at most a fixed number run at once. Thread-safe. */
final class LimitedExecutor implements Executor {
  private final Executor threads;
  private final int maxRunningTaskCount;
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private int runningTaskCount;

  LimitedExecutor(Executor threads, int maxRunningTaskCount) {
    this.threads = threads;
    this.maxRunningTaskCount = maxRunningTaskCount;
  }

  @Override
  public synchronized void execute(Runnable task) {
    queuedTasks.add(task);
    startQueuedTask();
  }

  synchronized int getQueuedTaskCount() {
    return queuedTasks.size();
  }

  private synchronized void finishTask() {
    runningTaskCount--;
    startQueuedTask();
  }

  private void startQueuedTask() {
    if (runningTaskCount < maxRunningTaskCount && !queuedTasks.isEmpty()) {
      runningTaskCount++;
      Runnable task = queuedTasks.remove();
      threads.execute(
          () -> {
            task.run();
            finishTask();
          });
    }
  }
}
