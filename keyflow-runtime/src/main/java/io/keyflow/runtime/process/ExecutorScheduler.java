package io.keyflow.runtime.process;

import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A scheduler on a single-threaded executor. */
public record ExecutorScheduler(ScheduledExecutorService executor) implements Scheduler {
  @Override
  public void execute(Runnable task) {
    executor.execute(FatalErrors.guardTask(task));
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Future<?> future =
        executor.schedule(FatalErrors.guardTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }
}
