package io.keyflow.coordinator.leader;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs a step after events, at the deadlines that the step asks about, and periodically.
 *
 * <p>Thread ownership: confined to the control thread, except for {@link #execute}.
 */
public final class ControlLoop implements Executor {
  /** The longest time between two steps while the process is running. */
  public static final Duration MAX_STEP_INTERVAL = Duration.ofMillis(100);

  /** Steps for workers' messages take at most one part in this many of the thread's time. */
  private static final int MESSAGE_STEP_PERIOD_FACTOR = 4;

  private static final Duration MAX_MESSAGE_STEP_DELAY = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final Clock clock;
  private Runnable step = () -> {};
  private Scheduler.Cancellable timer = () -> {};
  private long nextStepNanos;
  private long nextMessageStepNanos;
  private boolean isStepQueued;
  private boolean isStopped;

  public ControlLoop(Scheduler scheduler, Clock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
  }

  /** Runs the first step before returning. */
  public void start(Runnable step) {
    this.step = step;
    runStep();
  }

  /** Drops all later steps and tasks. */
  public void stop() {
    isStopped = true;
    timer.cancel();
  }

  /** Runs {@code task} on the control thread, followed by a step, unless the loop has stopped. */
  @Override
  public void execute(Runnable task) {
    scheduler.execute(
        () -> {
          if (!isStopped) {
            task.run();
            requestBatchedStep();
          }
        });
  }

  /** Queues a step. Requests that arrive before it starts share it. */
  public void requestStep() {
    if (!isStepQueued) {
      isStepQueued = true;
      scheduler.execute(this::runStep);
    }
  }

  /**
   * Requests a step for a worker's message or a call's result. A step takes time in proportion to
   * the worker count, so the messages that arrive soon after one share the next.
   */
  public void requestBatchedStep() {
    if (clock.getElapsedNanos() >= nextMessageStepNanos) {
      requestStep();
    } else {
      requestStepAt(nextMessageStepNanos);
    }
  }

  /** Ensures that a step starts no later than {@code deadlineNanos}. */
  public void requestStepAt(long deadlineNanos) {
    if (deadlineNanos < nextStepNanos) {
      nextStepNanos = deadlineNanos;
      restartTimer();
    }
  }

  /**
   * Returns whether the deadline has passed. If it has not, the calling step is repeated by then.
   */
  public boolean hasReached(long deadlineNanos) {
    if (clock.getElapsedNanos() >= deadlineNanos) {
      return true;
    }
    nextStepNanos = Math.min(nextStepNanos, deadlineNanos);
    return false;
  }

  /** Like {@link #hasReached}, for the deadline {@code duration} after {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return hasReached(startNanos + duration.toNanos());
  }

  private void runStep() {
    isStepQueued = false;
    if (!isStopped) {
      long startNanos = clock.getElapsedNanos();
      nextStepNanos = startNanos + MAX_STEP_INTERVAL.toNanos();
      step.run();
      long endNanos = clock.getElapsedNanos();
      nextMessageStepNanos =
          endNanos
              + Math.min(
                  (MESSAGE_STEP_PERIOD_FACTOR - 1) * (endNanos - startNanos),
                  MAX_MESSAGE_STEP_DELAY.toNanos());
      restartTimer();
    }
  }

  private void restartTimer() {
    timer.cancel();
    timer =
        scheduler.schedule(
            Duration.ofNanos(Math.max(0, nextStepNanos - clock.getElapsedNanos())),
            this::requestStep);
  }
}
