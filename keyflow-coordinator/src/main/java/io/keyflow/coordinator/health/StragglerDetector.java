package io.keyflow.coordinator.health;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.health.SlownessHistory.Durations;
import io.keyflow.coordinator.health.SlownessHistory.JobSample;
import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Finds a degraded machine, whose workers are late while those of most others are not (S4), or else
 * the member that is much slower per record than the median or whose process stalls much more
 * often. {@link SlownessHistory} excludes load as the cause.
 *
 * <p>See journal/stragglers.md and journal/degraded-machines.md. Confined to the control thread.
 */
final class StragglerDetector {
  private static final double MIN_SLOWDOWN = 4;

  /** Twice the greatest multiple of the median that a healthy, saturated worker has reached. */
  private static final double MAX_SATURATION_SLOWDOWN = 50;

  /** A mostly idle worker has high per-record overhead but delays nobody. */
  private static final double MIN_UTILIZATION = 0.3;

  /** A worker that stalls for this much of a sample is suspected, and may soon be evicted. */
  private static final double MIN_LONG_STALL_FRACTION = 0.45;

  /** A measurement is noisy, so a single normal sample does not end a slow period. */
  private static final Duration MAX_WORKER_GAP = Duration.ofMillis(1500);

  /** A degraded machine is late in bursts, with up to this many unhealthy timeouts between them. */
  private static final double MAX_MACHINE_GAP_TIMEOUT_COUNT = 4;

  /** One late second of a machine outweighs at most this many punctual ones. */
  private static final double MAX_LATE_SAMPLE_WEIGHT = 6;

  /** A machine is late only if its delay is this multiple of the other machines' median. */
  private static final double MIN_MACHINE_DELAY_RATIO = 1.5;

  /** Workers with a greater multiple of the median CPU time per record are still compiling. */
  private static final double MAX_WARM_CPU_COST = 2;

  /** Slowness is isolated if it affects one member, or at most one in this many. */
  private static final int MEMBERS_PER_ISOLATED_MEMBER = 10;

  /** Isolated slowness must last this many long periods, which outlast the warm-up under load. */
  private static final int ISOLATED_PERIOD_COUNT = 3;

  /** A member, or its whole machine, that has been slow since {@code sinceNanos}. */
  record Straggler(long incarnation, boolean isWholeMachine, String evidence, long sinceNanos) {}

  private record Machine(List<MemberLoad> members, MemberLoad load, MachineDelay delay) {}

  private final Durations workerDurations;
  private final Durations machineDurations;
  private final Map<Long, SlownessHistory> workerHistories = new HashMap<>();

  /** By {@link MemberLoad#averageMachine}'s incarnation, so that a restarted machine is new. */
  private final Map<Long, SlownessHistory> machineHistories = new HashMap<>();

  private final Map<String, Straggler> lastResultsByMachine = new HashMap<>();
  private final Set<String> lateMachines = new HashSet<>();
  private final Map<String, String> evidenceByDegradedMachine = new TreeMap<>();
  private double medianSeverity;
  private long lastUpdateNanos;
  private long caughtUpSinceNanos;
  private long isolatedSinceNanos;

  StragglerDetector(Duration timeout, long nowNanos) {
    // By default, the long periods outlast the JIT compiler's warm-up.
    workerDurations = new Durations(timeout, timeout, timeout.multipliedBy(6), MAX_WORKER_GAP);
    machineDurations =
        new Durations(
            timeout,
            timeout.multipliedBy(3),
            timeout.multipliedBy(12),
            Duration.ofNanos((long) (MAX_MACHINE_GAP_TIMEOUT_COUNT * timeout.toNanos())));
    lastUpdateNanos = nowNanos;
    caughtUpSinceNanos = nowNanos;
    isolatedSinceNanos = nowNanos;
  }

  /** Returns the degraded machines, then the slow workers, each with the longest-lasting first. */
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
    List<Machine> machines = groupByMachine(members, evidenceByWorker.keySet(), isCaughtUp);
    workerHistories
        .keySet()
        .retainAll(members.stream().map(MemberLoad::incarnation).collect(toSet()));
    machineHistories
        .keySet()
        .retainAll(machines.stream().map(machine -> machine.load().incarnation()).collect(toSet()));

    medianSeverity = computeMedian(machines, machine -> machine.delay().getSeverity());
    List<Straggler> stragglers = new ArrayList<>();
    lateMachines.clear();
    evidenceByDegradedMachine.clear();
    for (Machine machine : machines) {
      SlownessHistory history = recordMachine(machine, job);
      Optional<Straggler> degraded = evaluateMachine(machine, history, job);
      degraded.ifPresent(stragglers::add);
      // The handoff of one worker would delay that of its whole machine, or evade S4's limits.
      boolean defersToMachine =
          machine.members().size() > 1
              && history.isInSlowPeriod()
              && (degraded.isPresent() || !history.hasLasted(machineDurations.longPeriod(), job));
      for (MemberLoad load : machine.members()) {
        evaluateWorker(
                load,
                Optional.ofNullable(evidenceByWorker.get(load.incarnation())),
                medianCost,
                job)
            .filter(_ -> !defersToMachine)
            .ifPresent(stragglers::add);
      }
    }
    stragglers.sort(
        Comparator.comparing((Straggler straggler) -> !straggler.isWholeMachine())
            .thenComparingLong(Straggler::sinceNanos));
    return stragglers;
  }

  /** Returns whether {@code machine} is in a slow period, however short. */
  boolean isLate(String machine) {
    return lateMachines.contains(machine);
  }

  /** Returns whether the latest statistics of one machine's workers or standbys are late. */
  boolean isLateNow(List<WorkerSession> workers) {
    MemberLoad load = MemberLoad.averageMachine(MemberLoad.measureMembers(workers));
    return computeSeverity(MachineDelay.measureDelay(load, 0, true)) > 1;
  }

  /** Returns the machines whose latest sample was late, after a shorter time than a drain needs. */
  Map<String, String> getEvidenceByDegradedMachine() {
    return evidenceByDegradedMachine;
  }

  private double computeSeverity(MachineDelay delay) {
    return medianSeverity >= 1
        ? 0
        : delay.getSeverity() / Math.max(1, MIN_MACHINE_DELAY_RATIO * medianSeverity);
  }

  private static List<Machine> groupByMachine(
      List<MemberLoad> members, Set<Long> slowWorkers, boolean isCaughtUp) {
    List<Machine> machines = new ArrayList<>();
    for (List<MemberLoad> group :
        members.stream()
            .collect(groupingBy(MemberLoad::machine, LinkedHashMap::new, toList()))
            .values()) {
      MemberLoad load = MemberLoad.averageMachine(group);
      long slowCount =
          group.stream().filter(member -> slowWorkers.contains(member.incarnation())).count();
      double slowFraction = slowCount > 1 ? (double) slowCount / group.size() : 0;
      machines.add(
          new Machine(group, load, MachineDelay.measureDelay(load, slowFraction, isCaughtUp)));
    }
    return machines;
  }

  private Optional<Straggler> evaluateWorker(
      MemberLoad load, Optional<String> evidence, double medianCost, JobSample job) {
    SlownessHistory history =
        workerHistories.computeIfAbsent(
            load.incarnation(), _ -> new SlownessHistory(workerDurations, job.nowNanos()));
    history.recordSample(
        load, evidence.isPresent() ? Double.POSITIVE_INFINITY : -job.stepSeconds(), job);
    return evidence
        .filter(
            _ ->
                history.isConclusive(
                        job, load.nanosPerRecord() > MAX_SATURATION_SLOWDOWN * medianCost)
                    || isLastingIsolatedSlowness(history, job))
        .map(text -> new Straggler(load.incarnation(), false, text, history.getPeriodStartNanos()));
  }

  /** Needs no steady state, so it also finds a worker that has been slow throughout a backlog. */
  private boolean isLastingIsolatedSlowness(SlownessHistory history, JobSample job) {
    Duration duration = workerDurations.longPeriod().multipliedBy(ISOLATED_PERIOD_COUNT);
    return history.hasLasted(duration, job)
        && history.hasUnusedProcessors()
        && job.nowNanos() - isolatedSinceNanos >= duration.toNanos();
  }

  private SlownessHistory recordMachine(Machine machine, JobSample job) {
    SlownessHistory history =
        machineHistories.computeIfAbsent(
            machine.load().incarnation(),
            _ -> new SlownessHistory(machineDurations, job.nowNanos()));
    double severity = computeSeverity(machine.delay());
    // The square lets a period end soon on a machine that stays at an ordinary fraction of a limit.
    double weight = Math.min(MAX_LATE_SAMPLE_WEIGHT, severity * severity - 1);
    history.recordSample(machine.load(), weight * job.stepSeconds(), job);
    if (machine.members().stream()
        .anyMatch(load -> load.queryStallFraction() >= MIN_LONG_STALL_FRACTION)) {
      history.recordLongStall();
    }
    if (history.isInSlowPeriod()) {
      lateMachines.add(machine.load().machine());
    }
    return history;
  }

  /** A result arises in a late sample, and holds until its slow period ends. */
  private Optional<Straggler> evaluateMachine(
      Machine machine, SlownessHistory history, JobSample job) {
    boolean isDrainDue = history.hasLasted(machineDurations.shortPeriod(), job);
    if (!isDrainDue && !history.hasBeenSlowFor(machineDurations.steadyState())) {
      return Optional.empty();
    }
    MemberLoad load = machine.load();
    Optional<Straggler> lastResult =
        Optional.ofNullable(lastResultsByMachine.get(load.machine()))
            .filter(result -> result.incarnation() == load.incarnation());
    boolean isWarm = !history.exceedsCpuCost(MAX_WARM_CPU_COST);
    // Warm-up explains neither steal time, nor a relapse, nor a delay beside idle processors.
    boolean isIndependentOfLoad =
        MachineDelay.exceedsStealLimit(load)
            || lastResult.isPresent()
            || (isWarm && history.hasUnusedProcessors());
    boolean isConclusive =
        history.hasLongStall()
            || (isWarm && history.isConclusive(job, false))
            || (isIndependentOfLoad && job.isCaughtUpFor(machineDurations.steadyState()));
    // Steal time alone harms nobody (S3).
    boolean isHarmful =
        machine.delay().measure() != MachineDelay.Measure.STEAL
            || load.lateHeartbeatsPerSecond() > 0
            || !job.isCaughtUp();
    if (computeSeverity(machine.delay()) > 1 && isHarmful && isConclusive) {
      String evidence = machine.delay().formatEvidence();
      evidenceByDegradedMachine.put(load.machine(), evidence);
      lastResult =
          Optional.of(
              new Straggler(load.incarnation(), true, evidence, history.getPeriodStartNanos()));
      lastResultsByMachine.put(load.machine(), lastResult.get());
    } else {
      // A machine that has recovered before its drain was due keeps its key groups.
      isDrainDue &= history.isDrainConfirmed();
    }
    if (!isDrainDue) {
      return Optional.empty();
    }
    history.confirmDrain();
    return lastResult;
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
  private static <T> double computeMedian(List<T> samples, ToDoubleFunction<T> measure) {
    double[] sorted = samples.stream().mapToDouble(measure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
