package io.keyflow.testsupport.runtime;

import io.keyflow.runtime.SynchronizedClock;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A process's clock, with its own origin, rate and wall clock offset. */
public final class SimulatedClock extends SynchronizedClock {
  /** Two clocks then diverge by just under the default lease.max-clock-drift, 5%. */
  private static final double MAX_RATE_ERROR = 0.024;

  /** Just within the 1% by which a witness's clock may be slower than the worker's. */
  private static final double WITNESS_RATE_RATIO = 0.991;

  private static final long NO_TASK = Long.MIN_VALUE;

  /** A longer task may contain a garbage collection, so it is charged only its CPU time. */
  private static final long MIN_PAUSE_NANOS = 10_000_000;

  private final EventQueue events;
  private final long originNanos;
  private final double rate;
  private long wallOffsetMillis;
  private long taskCostNanos;
  private long stopEndNanos;
  private long stoppedNanos;
  private @Nullable ObjLongConsumer<String> costListener;
  private long realTaskStartNanos = NO_TASK;
  private long taskStartCpuNanos;

  SimulatedClock(EventQueue events) {
    this.events = events;
    this.originNanos = events.getRandom().nextLong(Duration.ofHours(1).toNanos());
    this.rate =
        events.getTiming() == Timing.ADVERSE
            ? 1 + MAX_RATE_ERROR * events.getRandom().nextInt(-1, 2)
            : 1;
  }

  @Override
  public long getElapsedNanos() {
    return originNanos + (long) (getRunningNanos() * rate);
  }

  @Override
  public long getWallMillis() {
    return events.getWallMillis() + wallOffsetMillis;
  }

  /** Stops the monotonic clock, and with it the process's timers, for {@code duration}. */
  public void stopFor(Duration duration) {
    long startNanos = Math.max(stopEndNanos, events.getNowNanos());
    stopEndNanos = Math.max(startNanos, events.getNowNanos() + duration.toNanos());
    stoppedNanos += stopEndNanos - startNanos;
  }

  /** Returns a reading of this clock at the lowest rate that L11 allows beside {@code worker}. */
  public long readAsWitnessOf(SimulatedClock worker) {
    return originNanos + (long) (getRunningNanos() * worker.rate * WITNESS_RATE_RATIO);
  }

  /** Returns the true duration of all stops, including the rest of the present one. */
  long getStoppedNanos() {
    return stoppedNanos;
  }

  private long getRunningNanos() {
    return Math.max(events.getNowNanos(), stopEndNanos)
        - stoppedNanos
        + taskCostNanos
        + getRealTaskNanos();
  }

  private long getRealTaskNanos() {
    if (realTaskStartNanos == NO_TASK) {
      return 0;
    }
    long elapsedNanos = System.nanoTime() - realTaskStartNanos;
    return elapsedNanos < MIN_PAUSE_NANOS ? elapsedNanos : readCpuNanos() - taskStartCpuNanos;
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  public void setWallOffset(Duration offset) {
    wallOffsetMillis = offset.toMillis();
  }

  /**
   * Makes the running task take longer: it sees the later time, and its thread stays busy until
   * then.
   */
  public void addTaskCost(Duration cost) {
    taskCostNanos += cost.toNanos();
  }

  /**
   * Makes each task take the real time that it runs, so that a run is no longer reproducible.
   * {@code listener} receives its thread's name and that time in nanoseconds.
   */
  public void chargeRealTime(ObjLongConsumer<String> listener) {
    costListener = listener;
  }

  long measureCost(String threadName, Runnable task) {
    long suspendedTaskCostNanos = taskCostNanos;
    taskCostNanos = 0;
    if (costListener != null) {
      taskStartCpuNanos = readCpuNanos();
      realTaskStartNanos = System.nanoTime();
    }
    task.run();
    long realNanos = getRealTaskNanos();
    realTaskStartNanos = NO_TASK;
    if (costListener != null) {
      costListener.accept(threadName, realNanos);
    }
    long costNanos = taskCostNanos + realNanos;
    taskCostNanos = suspendedTaskCostNanos;
    return costNanos;
  }

  Duration toTrueDuration(Duration duration) {
    return events.getTiming() == Timing.ADVERSE
        ? Duration.ofNanos((long) (duration.toNanos() / rate) + 2)
        : duration;
  }
}
