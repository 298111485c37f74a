package io.keyflow.runtime.process;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.runtime.Tasklet;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that also runs the steps of tasklets, outside Netty's task queue and I/O handler.
 * If a step stalls, the loop continues on a new thread. It never shuts down.
 *
 * <p>Invariant: at most one thread is {@linkplain #inEventLoop in the event loop}, and none during
 * a step.
 */
final class SharedEventLoop extends SingleThreadIoEventLoop {
  /** Netty's default limit of one run of the task queue. */
  private static final long TASK_QUANTUM_NANOS = 1_000_000_000;

  /** A tasklet repeats its steps for this long before the loop polls its sockets. */
  private static final long TURN_NANOS = 500_000;

  private record Step(Entry entry, long startNanos) {}

  private final ThreadFactory threadFactory;
  private final List<Entry> entries = new ArrayList<>();
  private final AtomicReference<@Nullable Step> runningStep = new AtomicReference<>();
  private volatile @Nullable Thread loopThread;
  private volatile boolean isShared;

  SharedEventLoop(ThreadFactory threadFactory, IoHandlerFactory handlers) {
    super(null, threadFactory, handlers);
    this.threadFactory = threadFactory;
  }

  boolean isShared() {
    return isShared;
  }

  void setShared(boolean newIsShared) {
    if (isShared != newIsShared) {
      isShared = newIsShared;
      wakeUp();
    }
  }

  /** Takes over the steps of {@code tasklet}, of which the next is due in {@code waitNanos}. */
  void addTasklet(TaskletThread tasklet, long waitNanos) {
    execute(
        () -> {
          var entry = new Entry(tasklet);
          entries.add(entry);
          entry.scheduleStep(waitNanos);
        });
  }

  void wakeUp() {
    wakeup(inEventLoop());
  }

  /** Leaves a slow step to its thread. Any thread may call it. */
  void replaceStalledThread() {
    Step step = runningStep.get();
    if (step != null
        && System.nanoTime() - step.startNanos() >= StepLoad.SLOW_STEP_NANOS
        && runningStep.compareAndSet(step, null)) {
      Runnable continuation =
          () -> {
            loopThread = Thread.currentThread();
            step.entry().leaveLoop();
            runLoop();
          };
      requireNonNull(
              threadFactory.newThread(
                  ThreadExecutorMap.apply(FatalErrors.guardTask(continuation), this)))
          .start();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Threads have only identity.
  public boolean inEventLoop(Thread thread) {
    return thread == loopThread;
  }

  @Override
  protected void run() {
    loopThread = Thread.currentThread();
    FatalErrors.guardTask(this::runLoop).run();
    // Netty would shut the loop down if its first thread returned.
    new Semaphore(0).acquireUninterruptibly();
  }

  @Override
  protected boolean hasTasks() {
    for (int index = 0; index < entries.size(); index++) {
      if (!isShared || entries.get(index).tasklet.isWakeUpRequested()) {
        return true;
      }
    }
    return super.hasTasks();
  }

  /** Returns when another thread has taken over. */
  private void runLoop() {
    do {
      runIo();
      runAllTasks(TASK_QUANTUM_NANOS);
    } while (runSteps());
  }

  private boolean runSteps() {
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      TaskletThread tasklet = entry.tasklet;
      if (isShared && !tasklet.isWakeUpRequested()) {
        continue;
      }
      if (!tasklet.canShareThread()) {
        entry.leaveLoop();
        tasklet.resumeOwnThread();
        continue;
      }
      var step = new Step(entry, System.nanoTime());
      loopThread = null;
      runningStep.set(step);
      long waitNanos;
      do {
        waitNanos = tasklet.runStep();
      } while (waitNanos == Tasklet.RUN_AGAIN
          && System.nanoTime() - step.startNanos() < TURN_NANOS
          && tasklet.canShareThread());
      if (!runningStep.compareAndSet(step, null)) {
        tasklet.resumeOwnThread();
        return false;
      }
      loopThread = Thread.currentThread();
      var _ = Thread.interrupted(); // The job's code may have set the flag.
      entry.scheduleStep(waitNanos);
      runAllTasks(TASK_QUANTUM_NANOS);
    }
    return true;
  }

  /** A tasklet on this loop, with its timer. */
  private final class Entry {
    private final TaskletThread tasklet;
    private @Nullable ScheduledFuture<?> timer;

    Entry(TaskletThread tasklet) {
      this.tasklet = tasklet;
    }

    /** Keeps an earlier timer, because an additional step is harmless. */
    void scheduleStep(long waitNanos) {
      if (waitNanos <= Tasklet.RUN_AGAIN) {
        tasklet.wakeUp();
      } else if (waitNanos != Tasklet.WAIT_FOR_WAKE_UP
          && (timer == null || timer.isDone() || timer.getDelay(NANOSECONDS) > waitNanos)) {
        cancelTimer();
        timer = schedule(tasklet::wakeUp, waitNanos, NANOSECONDS);
      }
    }

    void leaveLoop() {
      cancelTimer();
      entries.remove(this);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }
}
