package io.keyflow.testsupport.runtime;

import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.Tasklet;
import java.time.Duration;

/** Drives a duty cycle on a simulated thread. */
public final class SimulatedTasklet implements Tasklet.Handle {
  private final String name;
  private final Scheduler thread;
  private final Tasklet tasklet;
  private final Runnable afterStep;
  private Scheduler.Cancellable timer = () -> {};
  private boolean isStepQueued;
  private boolean isStopped;
  private boolean isPaused;
  private long stepCount;

  SimulatedTasklet(String name, Scheduler thread, Tasklet tasklet, Runnable afterStep) {
    this.afterStep = afterStep;
    this.name = name;
    this.thread = thread;
    this.tasklet = tasklet;
  }

  public String getName() {
    return name;
  }

  public long getStepCount() {
    return stepCount;
  }

  public boolean isStopped() {
    return isStopped;
  }

  public void setPaused(boolean paused) {
    isPaused = paused;
    wakeUp();
  }

  @Override
  public void wakeUp() {
    if (!isStepQueued && !isStopped) {
      isStepQueued = true;
      thread.execute(this::runStep);
    }
  }

  @Override
  public void stop() {
    if (!isStopped) {
      isStopped = true;
      thread.execute(tasklet::onStop);
    }
  }

  private void runStep() {
    isStepQueued = false;
    timer.cancel();
    if (isPaused) {
      return;
    }
    stepCount++;
    long waitNanos = tasklet.runStep();
    afterStep.run();
    if (waitNanos == Tasklet.RUN_AGAIN) {
      wakeUp();
    } else if (waitNanos != Tasklet.WAIT_FOR_WAKE_UP) {
      timer = thread.schedule(Duration.ofNanos(waitNanos), this::wakeUp);
    }
  }
}
