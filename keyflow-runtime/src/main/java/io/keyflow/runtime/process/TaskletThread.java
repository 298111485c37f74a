package io.keyflow.runtime.process;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.Tasklet;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one tasklet, and parks between steps that report no work. While the tasklet is lightly
 * loaded, it can leave the steps to a {@link SharedEventLoop}.
 *
 * <p>Invariant: only the thread that runs the steps changes {@code isOnSharedLoop}, between steps.
 */
final class TaskletThread implements Tasklet.Handle {
  private final Tasklet tasklet;
  private final TaskletPause pause;
  private final Thread thread;
  private final Supplier<@Nullable SharedEventLoop> sharedLoop;
  private final StepLoad load = new StepLoad(System.nanoTime());
  private volatile boolean isOnSharedLoop;
  private volatile boolean wakeUpRequested;
  private volatile boolean stopped;

  /** {@code sharedLoop} returns null until the loop exists, which can be after this start. */
  TaskletThread(
      String name,
      Tasklet tasklet,
      TaskletPause pause,
      Supplier<@Nullable SharedEventLoop> sharedLoop) {
    this.sharedLoop = sharedLoop;
    this.pause = pause;
    this.tasklet = tasklet;
    this.thread = new FastThreadLocalThread(FatalErrors.guardTask(this::runDutyCycle), name);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  private void runDutyCycle() {
    while (!stopped) {
      pause.awaitEnd();
      long waitNanos = runStep();
      // A step that blocks in a library can consume the park permit, so the flag is authoritative.
      if (waitNanos <= 0 || wakeUpRequested || stopped) {
        continue;
      }
      if (canShareThread()) {
        isOnSharedLoop = true;
        requireNonNull(sharedLoop.get()).addTasklet(this, waitNanos);
        while (isOnSharedLoop) {
          var _ = Thread.interrupted();
          LockSupport.park(this);
        }
      } else {
        LockSupport.parkNanos(this, waitNanos);
      }
    }
    tasklet.onStop();
  }

  long runStep() {
    wakeUpRequested = false;
    VarHandle.fullFence();
    if (!isSharingAllowed()) {
      return tasklet.runStep();
    }
    long startNanos = System.nanoTime();
    long waitNanos = tasklet.runStep();
    load.recordStep(startNanos, System.nanoTime());
    return waitNanos;
  }

  boolean canShareThread() {
    return !stopped && isSharingAllowed() && load.isLight() && pause.getRemainingNanos() == 0;
  }

  boolean isWakeUpRequested() {
    return wakeUpRequested;
  }

  void resumeOwnThread() {
    isOnSharedLoop = false;
    LockSupport.unpark(thread);
  }

  private boolean isSharingAllowed() {
    SharedEventLoop loop = sharedLoop.get();
    return loop != null && loop.isShared() && tasklet.canShareThread();
  }

  @Override
  public void wakeUp() {
    // Orders the caller's release store (a queue offer) before the flag is read.
    VarHandle.fullFence();
    if (!wakeUpRequested) {
      wakeUpRequested = true;
      if (isOnSharedLoop) {
        requireNonNull(sharedLoop.get()).wakeUp();
      } else {
        LockSupport.unpark(thread);
      }
    }
  }

  @Override
  public void stop() {
    stopped = true;
    wakeUp();
  }
}
