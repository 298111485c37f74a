package io.keyflow.testsupport.runtime;

import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks in order, after a random scheduling delay, while its process is running. */
final class SimulatedThread implements Scheduler {
  private static final long MAX_USUAL_DELAY_NANOS = 100_000;
  private static final long MAX_PREEMPTION_NANOS = 20_000_000;
  private static final double PREEMPTION_PROBABILITY = 0.005;
  private static final long TASK_COST_NANOS = 2_000;

  private final EventQueue events;
  private final SimulatedProcess process;
  private final String name;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private boolean isActive;
  private long busyUntilNanos;

  SimulatedThread(EventQueue events, SimulatedProcess process, String name) {
    this.name = name;
    this.events = events;
    this.process = process;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isActive) {
      isActive = true;
      process.addActiveThread(this);
      long maxDelayNanos =
          events.getTiming() == Timing.ADVERSE && events.drawBoolean(PREEMPTION_PROBABILITY)
              ? MAX_PREEMPTION_NANOS
              : MAX_USUAL_DELAY_NANOS;
      events.scheduleAt(
          Math.max(busyUntilNanos, events.getNowNanos()) + events.drawDelayNanos(0, maxDelayNanos),
          this::runNextTask);
    }
  }

  @Override
  public Scheduler.Cancellable schedule(Duration delay, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    scheduleInRunningTime(
        process.getClock().toTrueDuration(delay),
        () -> {
          if (!isCancelled.get() && process.isAlive()) {
            execute(
                () -> {
                  if (!isCancelled.get()) {
                    task.run();
                  }
                });
          }
        });
    return () -> isCancelled.set(true);
  }

  /** Runs the queued tasks at once, after the run has ended. */
  void drainTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    isActive = false;
  }

  /** Time in which the process's clock is stopped does not count towards {@code delay}. */
  private void scheduleInRunningTime(Duration delay, Runnable action) {
    long initialStoppedNanos = process.getClock().getStoppedNanos();
    events.schedule(
        delay,
        () -> {
          long remainingNanos = process.getClock().getStoppedNanos() - initialStoppedNanos;
          if (remainingNanos > 0) {
            scheduleInRunningTime(Duration.ofNanos(remainingNanos), action);
          } else {
            action.run();
          }
        });
  }

  private void runNextTask() {
    if (!process.isRunning()) {
      process.runAfterResume(this::runNextTask);
      return;
    }
    long costNanos = process.getClock().measureCost(name, tasks.remove());
    busyUntilNanos =
        events.getNowNanos()
            + (events.getTiming() == Timing.EXACT ? 0 : TASK_COST_NANOS)
            + costNanos;
    if (tasks.isEmpty()) {
      isActive = false;
      process.removeActiveThread(this);
    } else {
      events.scheduleAt(busyUntilNanos, this::runNextTask);
    }
  }
}
