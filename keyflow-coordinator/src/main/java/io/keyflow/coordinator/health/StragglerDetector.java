package io.keyflow.coordinator.health;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.health.SlownessHistory.JobSample;
import io.keyflow.coordinator.membership.WorkerRates;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Finds the degraded machines, and the members that are much slower per record than the median or
 * whose process stalls much more often. {@link SlownessHistory} excludes load as the cause. See
 * journal/stragglers.md. Confined to the control thread.
 */
final class StragglerDetector {
  private static final double MIN_SLOWDOWN = 4;

  /** Twice the greatest multiple of the median that a healthy, saturated worker has reached. */
  private static final double MAX_SATURATION_SLOWDOWN = 50;

  /** A mostly idle worker has high per-record overhead but delays nobody. */
  private static final double MIN_UTILIZATION = 0.3;

  /** Slowness is isolated if it affects one member, or at most one in this many. */
  private static final int MEMBERS_PER_ISOLATED_MEMBER = 10;

  /** A member, or its whole machine, that has been slow since {@code sinceNanos}. */
  record Straggler(long incarnation, boolean isWholeMachine, String evidence, long sinceNanos) {}

  private final Duration timeout;
  private final MachineDelayDetector machines;
  private final Map<Long, SlownessHistory> histories = new HashMap<>();
  private long lastUpdateNanos;
  private long caughtUpSinceNanos;
  private long isolatedSinceNanos;

  StragglerDetector(Duration timeout, long nowNanos) {
    this.timeout = timeout;
    machines = new MachineDelayDetector(timeout);
    lastUpdateNanos = nowNanos;
    caughtUpSinceNanos = nowNanos;
    isolatedSinceNanos = nowNanos;
  }

  MachineDelayDetector getMachines() {
    return machines;
  }

  /** Returns the machines that are due for a drain and the slow workers, oldest first. */
  List<Straggler> findStragglers(List<MemberLoad> members, boolean isCaughtUp, long nowNanos) {
    if (!isCaughtUp) {
      caughtUpSinceNanos = nowNanos;
    }
    List<MemberLoad> active = members.stream().filter(load -> load.nanosPerRecord() > 0).toList();
    var job =
        new JobSample(
            nowNanos,
            (nowNanos - lastUpdateNanos) / 1e9,
            isCaughtUp,
            caughtUpSinceNanos,
            computeMedian(active, MemberLoad::cpuNanosPerRecord));
    lastUpdateNanos = nowNanos;
    double medianCost = computeMedian(active, MemberLoad::nanosPerRecord);
    double medianStallRate = computeMedian(members, MemberLoad::lateHeartbeatsPerSecond);
    Map<Long, String> evidenceByWorker = new HashMap<>();
    for (MemberLoad load : members) {
      describeSlowness(load, medianCost, medianStallRate)
          .ifPresent(evidence -> evidenceByWorker.put(load.incarnation(), evidence));
    }
    if (evidenceByWorker.size() > Math.max(1, members.size() / MEMBERS_PER_ISOLATED_MEMBER)) {
      isolatedSinceNanos = nowNanos;
    }
    List<Straggler> stragglers = machines.recordSample(members, evidenceByWorker.keySet(), job);
    histories.keySet().retainAll(members.stream().map(MemberLoad::incarnation).collect(toSet()));
    Map<String, Long> memberCounts =
        members.stream().collect(groupingBy(MemberLoad::machine, counting()));
    for (MemberLoad load : members) {
      String evidence = evidenceByWorker.get(load.incarnation());
      SlownessHistory history =
          histories.computeIfAbsent(
              load.incarnation(), _ -> new SlownessHistory(timeout, nowNanos));
      history.recordSample(load, evidence != null, job);
      // The handoff of one worker would delay that of its whole machine, or evade S4's limits.
      if (evidence != null
          && !(memberCounts.getOrDefault(load.machine(), 0L) > 1
              && machines.mayBeDrained(load.machine(), nowNanos))
          && history.isConclusive(
              job,
              load.nanosPerRecord() > MAX_SATURATION_SLOWDOWN * medianCost,
              isolatedSinceNanos)) {
        stragglers.add(
            new Straggler(load.incarnation(), false, evidence, history.getPeriodStartNanos()));
      }
    }
    stragglers.sort(Comparator.comparingLong(Straggler::sinceNanos));
    return stragglers;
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
        >= Math.max(
            WorkerRates.MIN_REPEATED_LATE_HEARTBEATS_PER_SECOND, MIN_SLOWDOWN * medianStallRate)) {
      return Optional.of(
          "its process stalls at least %d times a second"
              .formatted(Math.round(load.lateHeartbeatsPerSecond())));
    }
    return Optional.empty();
  }

  /** Returns the lower median, so that the slower of two is compared with the faster. */
  static <T> double computeMedian(List<T> samples, ToDoubleFunction<T> measure) {
    double[] sorted = samples.stream().mapToDouble(measure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
