package io.keyflow.coordinator.health;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a worker has been slow for long enough, for a reason other than its load. On a
 * machine that the job saturates, elapsed times rise twentyfold although it is healthy. So a slow
 * period counts only if
 *
 * <ul>
 *   <li>it interrupts a steady state, and more input does not explain it;
 *   <li>or it is long, and the job has no backlog;
 *   <li>or it is long, and CPU time shows that the workers are denied their cores or waste them;
 *   <li>or it is very long, on a machine with idle processors, and the worker is the only slow one
 *       or does not wait for a core.
 * </ul>
 */
final class SlownessHistory {
  /** A job that falls behind at this share of its earlier throughput has received more input. */
  private static final double MIN_BACKLOG_THROUGHPUT = 0.9;

  private static final double MAX_STEADY_THROUGHPUT = 1.5;
  private static final double MAX_INPUT_VARIATION = 0.15;
  private static final double MAX_DENIED_UTILIZATION = 0.25;
  private static final double MIN_WASTEFUL_CPU_COST = 4;

  private static final double MAX_UTILIZATION_WITHOUT_WAIT = 0.9;
  private static final double MAX_CORE_WAIT_FRACTION = 0.3;

  /** A measurement is noisy, so a single normal sample does not end a slow period. */
  private static final Duration MAX_GAP = Duration.ofMillis(1500);

  /** The longest time from a slowdown to the first sample that it dominates. */
  private static final Duration MAX_SAMPLE_DELAY = Duration.ofSeconds(2);

  private static final long NEVER = Long.MIN_VALUE / 2;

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
    private long lastSlowNanos;
    private double coreWaitSeconds;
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

  private final Duration timeout;
  private long steadySinceNanos;
  private long lastSteadyNanos = NEVER;
  private double steadyRecordsPerSecond;
  private double steadyRateDeviation;
  private @Nullable SlowPeriod period;

  SlownessHistory(Duration timeout, long nowNanos) {
    this.timeout = timeout;
    steadySinceNanos = nowNanos;
  }

  void recordSample(MemberLoad load, boolean isSlow, JobSample job) {
    long nowNanos = job.nowNanos();
    if (isSlow) {
      if (period == null) {
        // The lag can rise before the first slow sample arrives.
        period = new SlowPeriod(nowNanos, nowNanos - lastSteadyNanos <= MAX_SAMPLE_DELAY.toNanos());
      }
      period.lastSlowNanos = nowNanos;
      // A slowdown can begin with several brief periods.
      if (!period.followsSteadyState || hasLasted(timeout, job)) {
        steadySinceNanos = nowNanos;
        lastSteadyNanos = NEVER;
      }
    }
    if (nowNanos - steadySinceNanos >= timeout.toNanos() && job.isCaughtUpFor(timeout)) {
      lastSteadyNanos = nowNanos;
    }
    if (period == null) {
      double weight = Math.min(1, 2e9 * job.stepSeconds() / timeout.toNanos());
      steadyRateDeviation +=
          weight
              * (Math.abs(load.recordsPerSecond() - steadyRecordsPerSecond) - steadyRateDeviation);
      steadyRecordsPerSecond += weight * (load.recordsPerSecond() - steadyRecordsPerSecond);
      return;
    }
    period.seconds += job.stepSeconds();
    // Only a busy worker measures its wait.
    period.coreWaitSeconds +=
        job.stepSeconds()
            * (load.taskUtilization() < 0.5 ? 1 : load.contention().coreWaitFraction());
    period.recordCount += job.stepSeconds() * load.recordsPerSecond();
    period.machineBusySeconds += job.stepSeconds() * load.machineUtilization();
    period.cpuCostSum += job.stepSeconds() * load.cpuNanosPerRecord();
    period.medianCpuCostSum += job.stepSeconds() * job.medianCpuCost();
    if (nowNanos - period.lastSlowNanos > MAX_GAP.toNanos()) {
      period = null;
    }
  }

  long getPeriodStartNanos() {
    return requireNonNull(period).startNanos;
  }

  private boolean hasLasted(Duration duration, JobSample job) {
    return period != null && job.nowNanos() - period.startNanos >= duration.toNanos();
  }

  /**
   * Returns whether load cannot explain the slow period.
   *
   * @param isBeyondSaturation a saturated machine would not be this slow
   * @param isolatedSinceNanos since when few workers have been slow at once
   */
  boolean isConclusive(JobSample job, boolean isBeyondSaturation, long isolatedSinceNanos) {
    SlowPeriod slow = requireNonNull(period);
    if (slow.followsSteadyState
        && slow.recordCount <= computeMaxSteadyRate(job, isBeyondSaturation) * slow.seconds) {
      return hasLasted(timeout, job);
    }
    // By default, these outlast the JIT compiler's warm-up without a backlog, and with one.
    Duration longPeriod = timeout.multipliedBy(6);
    Duration longestPeriod = timeout.multipliedBy(18);
    double utilization = slow.machineBusySeconds / slow.seconds;
    return (hasLasted(longPeriod, job)
            && (job.isCaughtUpFor(longPeriod)
                || utilization < MAX_DENIED_UTILIZATION
                || slow.cpuCostSum > MIN_WASTEFUL_CPU_COST * slow.medianCpuCostSum))
        || (hasLasted(longestPeriod, job)
            && (slow.coreWaitSeconds < MAX_CORE_WAIT_FRACTION * slow.seconds
                ? utilization <= MAX_UTILIZATION_WITHOUT_WAIT
                : utilization <= MachineDelayDetector.MAX_UNSATURATED_UTILIZATION
                    && job.nowNanos() - isolatedSinceNanos >= longestPeriod.toNanos()));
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
    return hasLasted(timeout.multipliedBy(2), job)
        ? upperEstimate
        : MIN_BACKLOG_THROUGHPUT * steadyRecordsPerSecond;
  }
}
