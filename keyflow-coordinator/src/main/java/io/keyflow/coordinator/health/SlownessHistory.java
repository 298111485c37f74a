package io.keyflow.coordinator.health;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a worker or a machine has been slow for long enough, for a reason other than its
 * load. On a machine that the job saturates, elapsed times rise twentyfold although it is healthy.
 * So a slow period counts only if
 *
 * <ul>
 *   <li>it interrupts a steady state, and more input does not explain it;
 *   <li>or it is long, and the job has no backlog;
 *   <li>or it is long, and CPU time shows that the workers are denied their cores or waste them.
 * </ul>
 */
final class SlownessHistory {
  /** A job that falls behind at this share of its earlier throughput has received more input. */
  private static final double MIN_BACKLOG_THROUGHPUT = 0.9;

  private static final double MAX_STEADY_THROUGHPUT = 1.5;
  private static final double MAX_INPUT_VARIATION = 0.15;
  private static final double MAX_DENIED_UTILIZATION = 0.25;
  private static final double MIN_WASTEFUL_CPU_COST = 4;

  /** The longest time from a slowdown to the first sample that it dominates. */
  private static final Duration MAX_SAMPLE_DELAY = Duration.ofSeconds(2);

  private static final long NEVER = Long.MIN_VALUE / 2;

  /**
   * The durations of one kind of subject.
   *
   * @param steadyState how long the job must keep up, and the subject not be slow, to be steady
   * @param shortPeriod suffices after a steady state
   * @param maxGap a slow period ends at the latest after this long without a slow sample
   */
  record Durations(
      Duration steadyState, Duration shortPeriod, Duration longPeriod, Duration maxGap) {}

  /** The state of the whole job, {@code stepSeconds} after the previous sample. */
  record JobSample(
      long nowNanos,
      double stepSeconds,
      boolean isCaughtUp,
      long caughtUpSinceNanos,
      double medianCpuCost) {
    boolean isCaughtUpFor(Duration duration) {
      return nowNanos - caughtUpSinceNanos >= duration.toNanos();
    }
  }

  /** Integrals over a slow period. */
  private static final class SlowPeriod {
    private final long startNanos;
    private final boolean followsSteadyState;
    private boolean hasLongStall;
    private boolean isDrainConfirmed;
    private double slowSeconds;
    private double remainingGapSeconds;
    private double seconds;
    private double recordCount;
    private double machineBusySeconds;
    private double cpuCostSum;
    private double medianCpuCostSum;

    SlowPeriod(long startNanos, boolean followsSteadyState) {
      this.startNanos = startNanos;
      this.followsSteadyState = followsSteadyState;
    }
  }

  private final Durations durations;
  private long steadySinceNanos;
  private long lastSteadyNanos = NEVER;
  private double steadyRecordsPerSecond;
  private double steadyRateDeviation;
  private @Nullable SlowPeriod period;

  SlownessHistory(Durations durations, long nowNanos) {
    this.durations = durations;
    steadySinceNanos = nowNanos;
  }

  /**
   * Adds a sample.
   *
   * @param gapChangeSeconds by how much the sample postpones the end of the slow period. It is
   *     positive for a slow sample, and negative for a normal one
   */
  void recordSample(MemberLoad load, double gapChangeSeconds, JobSample job) {
    long nowNanos = job.nowNanos();
    if (gapChangeSeconds > 0) {
      if (period == null) {
        // The lag can rise before the first slow sample arrives.
        period = new SlowPeriod(nowNanos, nowNanos - lastSteadyNanos <= MAX_SAMPLE_DELAY.toNanos());
      }
      // A slowdown can begin with several brief periods.
      if (!period.followsSteadyState || hasLasted(durations.shortPeriod(), job)) {
        steadySinceNanos = nowNanos;
        lastSteadyNanos = NEVER;
      }
    }
    if (nowNanos - steadySinceNanos >= durations.steadyState().toNanos()
        && job.isCaughtUpFor(durations.steadyState())) {
      lastSteadyNanos = nowNanos;
    }
    if (period == null) {
      double weight = Math.min(1, 2e9 * job.stepSeconds() / durations.steadyState().toNanos());
      steadyRateDeviation +=
          weight
              * (Math.abs(load.recordsPerSecond() - steadyRecordsPerSecond) - steadyRateDeviation);
      steadyRecordsPerSecond += weight * (load.recordsPerSecond() - steadyRecordsPerSecond);
      return;
    }
    period.seconds += job.stepSeconds();
    period.slowSeconds += gapChangeSeconds > 0 ? job.stepSeconds() : 0;
    period.recordCount += job.stepSeconds() * load.recordsPerSecond();
    period.machineBusySeconds += job.stepSeconds() * load.machineUtilization();
    period.cpuCostSum += job.stepSeconds() * load.cpuNanosPerRecord();
    period.medianCpuCostSum += job.stepSeconds() * job.medianCpuCost();
    period.remainingGapSeconds =
        Math.min(durations.maxGap().toNanos() / 1e9, period.remainingGapSeconds + gapChangeSeconds);
    if (period.remainingGapSeconds < 0) {
      period = null;
    }
  }

  void recordLongStall() {
    if (period != null) {
      period.hasLongStall = true;
    }
  }

  boolean hasLongStall() {
    return period != null && period.hasLongStall;
  }

  void confirmDrain() {
    requireNonNull(period).isDrainConfirmed = true;
  }

  boolean isDrainConfirmed() {
    return period != null && period.isDrainConfirmed;
  }

  boolean isInSlowPeriod() {
    return period != null;
  }

  long getPeriodStartNanos() {
    return requireNonNull(period).startNanos;
  }

  boolean hasLasted(Duration duration, JobSample job) {
    return period != null && job.nowNanos() - period.startNanos >= duration.toNanos();
  }

  /** Like {@link #hasLasted}, without the gaps. */
  boolean hasBeenSlowFor(Duration duration) {
    return period != null && period.slowSeconds >= duration.toNanos() / 1e9;
  }

  /** Returns whether a record has cost over {@code factor} times the median CPU time. */
  boolean exceedsCpuCost(double factor) {
    return period != null && period.cpuCostSum > factor * period.medianCpuCostSum;
  }

  /**
   * Returns whether the machine's workers have left so much CPU time unused that they do not delay
   * each other.
   */
  boolean hasUnusedProcessors() {
    return period != null
        && period.machineBusySeconds
            <= MachineDelay.MAX_DENIED_MACHINE_UTILIZATION * period.seconds;
  }

  /** {@code isBeyondSaturation} tells that a saturated machine would not be this slow. */
  boolean isConclusive(JobSample job, boolean isBeyondSaturation) {
    if (period == null) {
      return false;
    }
    double maxRecordCount = computeMaxSteadyRate(job, isBeyondSaturation) * period.seconds;
    if (period.followsSteadyState && period.recordCount <= maxRecordCount) {
      return hasLasted(durations.shortPeriod(), job);
    }
    return hasLasted(durations.longPeriod(), job)
        && (job.isCaughtUpFor(durations.longPeriod())
            || period.machineBusySeconds < MAX_DENIED_UTILIZATION * period.seconds
            || exceedsCpuCost(MIN_WASTEFUL_CPU_COST));
  }

  /** Returns the greatest throughput of the slow period that does not indicate more input. */
  private double computeMaxSteadyRate(JobSample job, boolean isBeyondSaturation) {
    // The average is short, so it underestimates uneven input if the period follows a low sample.
    double upperEstimate =
        steadyRecordsPerSecond
            + Math.min(steadyRateDeviation, MAX_INPUT_VARIATION * steadyRecordsPerSecond);
    if (job.isCaughtUp() || isBeyondSaturation) {
      return MAX_STEADY_THROUGHPUT * upperEstimate;
    }
    // A longer average is reliable enough to be compared with the input's ordinary variation.
    return hasLasted(durations.steadyState().multipliedBy(2), job)
        ? upperEstimate
        : MIN_BACKLOG_THROUGHPUT * steadyRecordsPerSecond;
  }
}
