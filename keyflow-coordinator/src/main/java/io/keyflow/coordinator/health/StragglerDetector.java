package io.keyflow.coordinator.health;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member that is much slower per record than the median, or whose process stalls much
 * more often, for a reason other than its load.
 *
 * <p>Both measures are elapsed time, which includes waiting for a core. On a machine that the job
 * saturates they rise twentyfold, although the worker is healthy. So a slow period counts only if
 *
 * <ul>
 *   <li>it interrupts a steady state, and more input does not explain it;
 *   <li>or it is long, and the job has no backlog;
 *   <li>or it is long, and CPU time shows that the worker is denied its cores or wastes them.
 * </ul>
 *
 * <p>See journal/stragglers.md. Confined to the control thread.
 */
final class StragglerDetector {
  private static final double MIN_SLOWDOWN = 4;

  /** A mostly idle worker has high per-record overhead but delays nobody. */
  private static final double MIN_UTILIZATION = 0.3;

  /** A single pause, however long, makes only one heartbeat of a sample late. */
  private static final double MIN_LATE_HEARTBEATS_PER_SECOND = 1.5;

  /** A measurement is noisy, so a single normal sample does not end a slow period. */
  private static final Duration MAX_GAP = Duration.ofMillis(1500);

  /** A long period, in unhealthy timeouts. By default it outlasts the JIT compiler's warm-up. */
  private static final int LONG_PERIOD_TIMEOUT_COUNT = 6;

  /** A job that falls behind at this share of its earlier throughput has received more input. */
  private static final double MIN_BACKLOG_THROUGHPUT = 0.9;

  private static final double MAX_STEADY_THROUGHPUT = 1.5;

  /** The longest time from a slowdown to the first sample that it dominates. */
  private static final Duration MAX_SAMPLE_DELAY = Duration.ofSeconds(2);

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A member that has been slow since {@code sinceNanos}. */
  record Straggler(long incarnation, String evidence, long sinceNanos) {}

  /** Integrals over a slow period. */
  private static final class SlowPeriod {
    private final long startNanos;
    private final boolean followsSteadyState;
    private long endNanos;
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

  /** One member's recent past. */
  private static final class History {
    private long steadySinceNanos;
    private long lastSteadyNanos = NEVER;
    private double steadyRecordsPerSecond;
    private @Nullable SlowPeriod period;

    History(long nowNanos) {
      steadySinceNanos = nowNanos;
    }
  }

  private final long timeoutNanos;
  private final Map<Long, History> histories = new HashMap<>();
  private long lastUpdateNanos;
  private long caughtUpSinceNanos;

  StragglerDetector(Duration unhealthyTimeout, long nowNanos) {
    timeoutNanos = unhealthyTimeout.toNanos();
    lastUpdateNanos = nowNanos;
    caughtUpSinceNanos = nowNanos;
  }

  /** Returns the straggler that has been slow for the longest time. Call it in every step. */
  Optional<Straggler> findStraggler(List<MemberLoad> members, boolean isCaughtUp, long nowNanos) {
    double stepSeconds = (nowNanos - lastUpdateNanos) / 1e9;
    lastUpdateNanos = nowNanos;
    if (!isCaughtUp) {
      caughtUpSinceNanos = nowNanos;
    }
    histories
        .keySet()
        .retainAll(new HashSet<>(members.stream().map(MemberLoad::incarnation).toList()));
    List<MemberLoad> active = members.stream().filter(load -> load.nanosPerRecord() > 0).toList();
    double medianCost = computeMedian(active, MemberLoad::nanosPerRecord);
    double medianCpuCost = computeMedian(active, MemberLoad::cpuNanosPerRecord);
    double medianStallRate = computeMedian(members, MemberLoad::lateHeartbeatsPerSecond);

    Stream.Builder<Straggler> stragglers = Stream.builder();
    for (MemberLoad load : members) {
      History history = histories.computeIfAbsent(load.incarnation(), _ -> new History(nowNanos));
      Optional<String> evidence = describeSlowness(load, medianCost, medianStallRate);
      SlowPeriod period = updatePeriod(history, evidence.isPresent(), nowNanos);
      if (period == null) {
        double weight = Math.min(1, 2e9 * stepSeconds / timeoutNanos);
        history.steadyRecordsPerSecond +=
            weight * (load.recordsPerSecond() - history.steadyRecordsPerSecond);
        continue;
      }
      period.seconds += stepSeconds;
      period.recordCount += stepSeconds * load.recordsPerSecond();
      period.machineBusySeconds += stepSeconds * load.machineUtilization();
      period.cpuCostSum += stepSeconds * load.cpuNanosPerRecord();
      period.medianCpuCostSum += stepSeconds * medianCpuCost;
      if (evidence.isPresent() && isConclusive(period, history, isCaughtUp, nowNanos)) {
        stragglers.add(new Straggler(load.incarnation(), evidence.get(), period.startNanos));
      }
    }
    return stragglers.build().min(Comparator.comparingLong(Straggler::sinceNanos));
  }

  private @Nullable SlowPeriod updatePeriod(History history, boolean isSlow, long nowNanos) {
    SlowPeriod period = history.period;
    if (period != null && nowNanos - period.endNanos > MAX_GAP.toNanos()) {
      period = null;
    }
    if (isSlow) {
      if (period == null) {
        // The lag can rise before the first slow sample arrives.
        period =
            new SlowPeriod(
                nowNanos, nowNanos - history.lastSteadyNanos <= MAX_SAMPLE_DELAY.toNanos());
      }
      period.endNanos = nowNanos;
      history.steadySinceNanos = nowNanos;
      history.lastSteadyNanos = NEVER;
    } else if (nowNanos - Math.max(history.steadySinceNanos, caughtUpSinceNanos) >= timeoutNanos) {
      history.lastSteadyNanos = nowNanos;
    }
    history.period = period;
    return period;
  }

  private boolean isConclusive(
      SlowPeriod period, History history, boolean isCaughtUp, long nowNanos) {
    long durationNanos = nowNanos - period.startNanos;
    // A small loss of throughput is told from noise by a longer average.
    boolean isAverageReliable = durationNanos >= 2 * timeoutNanos;
    double maxBacklogThroughput = isAverageReliable ? 1 : MIN_BACKLOG_THROUGHPUT;
    double maxRecordCount =
        (isCaughtUp ? MAX_STEADY_THROUGHPUT : maxBacklogThroughput)
            * history.steadyRecordsPerSecond
            * period.seconds;
    if (period.followsSteadyState && period.recordCount <= maxRecordCount) {
      return durationNanos >= timeoutNanos;
    }
    long longPeriodNanos = LONG_PERIOD_TIMEOUT_COUNT * timeoutNanos;
    return durationNanos >= longPeriodNanos
        && (nowNanos - caughtUpSinceNanos >= longPeriodNanos
            || MIN_SLOWDOWN * period.machineBusySeconds < period.seconds
            || period.cpuCostSum > MIN_SLOWDOWN * period.medianCpuCostSum);
  }

  private static Optional<String> describeSlowness(
      MemberLoad load, double medianCost, double medianStallRate) {
    if (load.nanosPerRecord() > 0
        && load.taskUtilization() >= MIN_UTILIZATION
        && !load.hasHotKey()
        && load.nanosPerRecord() >= MIN_SLOWDOWN * medianCost) {
      return Optional.of(
          "%d ns per record, against a median of %d ns"
              .formatted(Math.round(load.nanosPerRecord()), Math.round(medianCost)));
    }
    if (load.lateHeartbeatsPerSecond()
        >= Math.max(MIN_LATE_HEARTBEATS_PER_SECOND, MIN_SLOWDOWN * medianStallRate)) {
      return Optional.of(
          "its process stalls at least %d times a second"
              .formatted(Math.round(load.lateHeartbeatsPerSecond())));
    }
    return Optional.empty();
  }

  /** Returns the lower median, so that the slower of two workers is compared with the faster. */
  private static double computeMedian(
      List<MemberLoad> members, ToDoubleFunction<MemberLoad> measure) {
    double[] sorted = members.stream().mapToDouble(measure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
