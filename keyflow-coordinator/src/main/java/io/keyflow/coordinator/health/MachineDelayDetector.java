package io.keyflow.coordinator.health;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.coordinator.health.SlownessHistory.JobSample;
import io.keyflow.coordinator.health.StragglerDetector.Straggler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Finds the machines whose workers are late while those of most others are not, for a reason other
 * than their load (S4). See journal/degraded-machines.md. Confined to the control thread.
 */
final class MachineDelayDetector {
  private static final String STEAL_FORMAT = "its hypervisor withholds %d%% of its CPU time";
  private static final double HEARTBEAT_SAMPLES_PER_SECOND = 5;

  /** Workers that use more of their processors wait for each other, not for a neighbor. */
  static final double MAX_UNSATURATED_UTILIZATION = 0.65;

  /** A worker that stalls for this much of a sample is suspected, which no load explains. */
  private static final double MIN_LONG_STALL_FRACTION = 0.45;

  /** One late second of a machine outweighs at most this many punctual ones. */
  private static final double MAX_LATE_SAMPLE_WEIGHT = 6;

  /** A machine is late only if its delay is this multiple of the other machines' median. */
  private static final double MIN_DELAY_RATIO = 1.5;

  /** Replaces that if most machines exceed a limit. */
  private static final double MIN_DELAY_RATIO_AMONG_LATE = 10;

  /** Workers with a greater multiple of the median CPU time per record are still compiling. */
  private static final double MAX_WARM_CPU_COST = 2;

  /**
   * From this share of withheld CPU time on, a machine's queries are late in most seconds, and it
   * usually lasts longer than a drain. See journal/where-the-time-goes.md.
   */
  private static final double MIN_SEVERE_STEAL_FRACTION = 0.55;

  /** The share of the timeout after which such a machine is drained. */
  private static final double SEVERE_STEAL_TIMEOUT_FRACTION = 0.4;

  private static final double MAX_INPUT_VARIATION = 1.15;

  /** The measure that is furthest above its limit. */
  private record Delay(double value, double limit, String format) {
    double getSeverity() {
      return value / limit;
    }
  }

  /** Late samples, and the gaps between them. */
  private static final class LatePeriod {
    private long startNanos;
    private double remainingGapSeconds;
    private double unexplainedSeconds;
    private double severeStealSeconds;
    private boolean excludesLoad;
    private String drainEvidence = "";
  }

  private final double timeoutSeconds;
  private final Map<String, LatePeriod> periodsByMachine = new HashMap<>();
  private final Map<String, String> evidenceByDegradedMachine = new TreeMap<>();
  private double medianSeverity;
  private double steadyRecordsPerSecond;

  MachineDelayDetector(Duration timeout) {
    timeoutSeconds = timeout.toNanos() / 1e9;
  }

  /** Returns whether {@code machine} is in a late period, however short. */
  boolean isLate(String machine) {
    return periodsByMachine.containsKey(machine);
  }

  /** Returns whether the machine is late because of its hypervisor, whatever data it has. */
  boolean hasSevereSteal(String machine) {
    LatePeriod period = periodsByMachine.get(machine);
    return period != null && period.severeStealSeconds > 0;
  }

  /** Returns whether this sample of one machine's workers or standbys is late. */
  boolean isLateNow(List<MemberLoad> workers) {
    return computeSeverity(measureDelay(workers, Set.of(), true)) > 1;
  }

  /** Returns whether the removal of one of the machine's workers should wait for its drain. */
  boolean mayBeDrained(String machine, long nowNanos) {
    LatePeriod period = periodsByMachine.get(machine);
    return period != null
        && (!period.drainEvidence.isEmpty()
            || (nowNanos - period.startNanos) / 1e9 < 12 * timeoutSeconds);
  }

  /** Returns the machines that were late in the latest sample, and for one timeout in all. */
  Map<String, String> getEvidenceByDegradedMachine() {
    return evidenceByDegradedMachine;
  }

  /** Adds a sample, and returns the machines that are due for a drain. */
  List<Straggler> recordSample(List<MemberLoad> members, Set<Long> slowWorkers, JobSample job) {
    Map<String, List<MemberLoad>> machines =
        members.stream().collect(groupingBy(MemberLoad::machine, TreeMap::new, toList()));
    periodsByMachine.keySet().retainAll(machines.keySet());
    evidenceByDegradedMachine.clear();
    medianSeverity =
        StragglerDetector.computeMedian(
            List.copyOf(machines.values()),
            workers -> measureDelay(workers, slowWorkers, job.isCaughtUp()).getSeverity());
    boolean isSteady = (job.nowNanos() - job.caughtUpSinceNanos()) / 1e9 >= timeoutSeconds;
    double excessRate =
        members.stream().mapToDouble(MemberLoad::recordsPerSecond).sum() - steadyRecordsPerSecond;
    steadyRecordsPerSecond +=
        isSteady ? excessRate * Math.min(1, 2 * job.stepSeconds() / timeoutSeconds) : 0;
    boolean hasMoreInput = excessRate > (MAX_INPUT_VARIATION - 1) * steadyRecordsPerSecond;
    List<Straggler> stragglers = new ArrayList<>();
    machines.forEach(
        (name, workers) -> {
          boolean isSaturated =
              computeMean(workers, MemberLoad::machineUtilization) > MAX_UNSATURATED_UTILIZATION;
          Delay delay = measureDelay(workers, slowWorkers, job.isCaughtUp());
          recordDelay(name, workers, delay, !isSteady && (hasMoreInput || isSaturated), job);
          LatePeriod period = periodsByMachine.get(name);
          if (period != null && !period.drainEvidence.isEmpty()) {
            stragglers.add(
                new Straggler(
                    workers.getFirst().incarnation(),
                    true,
                    period.drainEvidence,
                    period.startNanos));
          }
        });
    return stragglers;
  }

  private void recordDelay(
      String name, List<MemberLoad> workers, Delay delay, boolean isOverloaded, JobSample job) {
    double severity = computeSeverity(delay);
    LatePeriod period = periodsByMachine.getOrDefault(name, new LatePeriod());
    if (periodsByMachine.put(name, period) == null) {
      period.startNanos = job.nowNanos();
    }
    // The square lets a period end soon on a machine that stays at an ordinary fraction of a limit.
    double weight = Math.min(MAX_LATE_SAMPLE_WEIGHT, severity * severity - 1);
    period.remainingGapSeconds =
        Math.min(4 * timeoutSeconds, period.remainingGapSeconds + weight * job.stepSeconds());
    if (severity <= 1) {
      if (period.remainingGapSeconds <= 0) {
        periodsByMachine.remove(name);
      }
      return;
    }
    period.excludesLoad |=
        workers.stream().anyMatch(load -> load.queryStallFraction() >= MIN_LONG_STALL_FRACTION);
    boolean isSteal = delay.format().equals(STEAL_FORMAT);
    boolean isCompiling =
        !isSteal
            && computeMean(workers, MemberLoad::cpuNanosPerRecord)
                > MAX_WARM_CPU_COST * job.medianCpuCost();
    // Steal time alone harms nobody (S3).
    boolean isHarmless =
        isSteal
            && job.isCaughtUp()
            && computeTrimmedMean(workers, MemberLoad::lateHeartbeatsPerSecond) == 0;
    double stealFraction = computeMean(workers, load -> load.contention().stealFraction());
    boolean isSevereSteal = stealFraction >= MIN_SEVERE_STEAL_FRACTION;
    if (isHarmless || (!isSevereSteal && !period.excludesLoad && (isOverloaded || isCompiling))) {
      return;
    }
    period.unexplainedSeconds += job.stepSeconds();
    period.severeStealSeconds += isSevereSteal ? job.stepSeconds() : 0;
    String evidence =
        isSevereSteal
            ? STEAL_FORMAT.formatted(Math.round(100 * stealFraction))
            : delay.format().formatted(Math.round(100 * Math.min(1, delay.value())));
    boolean isDrainDue =
        period.severeStealSeconds >= SEVERE_STEAL_TIMEOUT_FRACTION * timeoutSeconds
            || (period.unexplainedSeconds >= timeoutSeconds / 2
                && (job.nowNanos() - period.startNanos) / 1e9 >= 3 * timeoutSeconds);
    if (isDrainDue || period.unexplainedSeconds >= timeoutSeconds) {
      evidenceByDegradedMachine.put(name, evidence);
      period.excludesLoad = true; // Without its splits, its CPU time per record rises.
      period.drainEvidence = isDrainDue ? evidence : "";
    }
  }

  private double computeSeverity(Delay delay) {
    double ratio = medianSeverity >= 1 ? MIN_DELAY_RATIO_AMONG_LATE : MIN_DELAY_RATIO;
    return delay.getSeverity() / Math.max(1, ratio * medianSeverity);
  }

  private static Delay measureDelay(
      List<MemberLoad> workers, Set<Long> slowWorkers, boolean isCaughtUp) {
    long slowCount =
        workers.stream().filter(load -> slowWorkers.contains(load.incarnation())).count();
    boolean isBottleneck =
        !isCaughtUp
            && computeTrimmedMean(workers, MemberLoad::taskUtilization) >= 0.7
            && computeMean(workers, MemberLoad::machineUtilization) <= MAX_UNSATURATED_UTILIZATION;
    return Collections.max(
        List.of(
            new Delay(
                computeTrimmedMean(workers, MemberLoad::queryStallFraction),
                0.01,
                "its queries wait over 100 ms for %d%% of the time"),
            new Delay(
                computeTrimmedMean(workers, MemberLoad::lateHeartbeatsPerSecond)
                    / HEARTBEAT_SAMPLES_PER_SECOND,
                0.25,
                "%d%% of its wake-ups wait over 20 ms for a core"),
            new Delay(
                computeTrimmedMean(workers, load -> load.contention().queryWaitFraction()),
                0.4,
                "its query threads wait for a core for %d%% of the time"),
            new Delay(
                computeMean(workers, load -> load.contention().stealFraction()),
                0.44,
                STEAL_FORMAT),
            new Delay(
                isBottleneck
                    ? computeTrimmedMean(workers, load -> load.contention().coreWaitFraction())
                    : 0,
                0.3,
                "the job lags, and its threads wait for a core for %d%% of their time"),
            new Delay(
                slowCount > 1 ? (double) slowCount / workers.size() : 0,
                0.51,
                "%d%% of its workers are slow")),
        Comparator.comparingDouble(Delay::getSeverity));
  }

  static <T> double computeMean(List<T> workers, ToDoubleFunction<T> measure) {
    return workers.stream().mapToDouble(measure).average().orElse(0);
  }

  /** Omits the greatest of several values, because one process's symptom is not its machine's. */
  private static double computeTrimmedMean(
      List<MemberLoad> workers, ToDoubleFunction<MemberLoad> measure) {
    DoubleSummaryStatistics summary = workers.stream().mapToDouble(measure).summaryStatistics();
    return workers.size() == 1
        ? summary.getSum()
        : (summary.getSum() - summary.getMax()) / (workers.size() - 1);
  }
}
