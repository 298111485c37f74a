package io.keyflow.coordinator.health;

import static io.keyflow.coordinator.health.MachineDelayDetector.computeMean;
import static java.util.stream.Collectors.groupingBy;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.ProbingLoad;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides how many degraded machines may be drained, and when each returns (S4).
 *
 * <pre>
 * healthy  → degraded  it has been late for recovery.unhealthy-timeout. Its splits and backups move
 * degraded → drained   it stays late, and the other machines have spare capacity
 * drained  → degraded  the other machines need its capacity
 * degraded → healthy   it has not been late for recovery.quarantine-duration
 * drained  → healthy   the same, for the last half of that time under a probing load
 * </pre>
 *
 * A drained machine's workers report that state, so it outlasts the leader. Confined to the control
 * thread.
 */
final class DegradedMachines {
  /** The most that the remaining machines may use after a drain. */
  private static final double MAX_USAGE_AFTER_DRAIN = 0.7;

  /** Above this usage, a drained machine returns. */
  private static final double MAX_USAGE = 0.85;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_HEALTHY_DURATION = Duration.ofHours(1);

  /** Bounds the state that one handoff moves. */
  private static final int MAX_MACHINES_PER_DRAIN = 16;

  private static final class Machine {
    private final String message;
    private String consequence = "Other machines take its splits and backups.";
    private List<WorkerSession> workers = List.of();
    private long lastLateNanos;
    private int failedProbeCount;
    private boolean isDrained;
    private boolean isNeeded;
    private boolean isProbing;

    Machine(String message, long nowNanos) {
      this.message = message;
      lastLateNanos = nowNanos;
    }
  }

  private final LeaderContext context;
  private final Membership membership;
  private final MachineDelayDetector detector;
  private final Quarantine quarantine;
  private final Duration quarantineDuration;
  private final Map<String, Machine> machinesByName = new TreeMap<>();
  private final Set<String> knownNames = new HashSet<>();
  private long checkedEpoch;
  private long lastCheckNanos;

  /** The checks that found too little CPU time, less those since that did not. */
  private int cpuShortageCount;

  DegradedMachines(
      LeaderContext context,
      Membership membership,
      MachineDelayDetector detector,
      Quarantine quarantine) {
    this.context = context;
    this.membership = membership;
    this.detector = detector;
    this.quarantine = quarantine;
    this.quarantineDuration = context.getConfig().recovery().quarantineDuration();
  }

  /** Returns whether the workers of this machine must not join. */
  boolean isExcluded(String name) {
    Machine machine = machinesByName.get(name);
    return machine != null && machine.isDrained && !machine.isNeeded;
  }

  void recordDegradation(String name, String evidence) {
    if (!machinesByName.containsKey(name)) {
      String message = "machine %s is degraded: %s".formatted(name, evidence);
      machinesByName.put(name, new Machine(message, context.getNowNanos()));
      knownNames.add(name);
      membership.setDegradedMachines(Set.copyOf(machinesByName.keySet()));
      context.recordEvent("machine_degraded", Map.of("machine", name, "cause", message));
    }
  }

  /** Returns one fault for those of {@code faults} whose machines the others can replace. */
  Optional<WorkerFault> selectDrain(List<WorkerFault> faults) {
    Optional<WorkerFault> selected = Optional.empty();
    for (WorkerFault fault : faults.stream().limit(MAX_MACHINES_PER_DRAIN).toList()) {
      WorkerFault merged = selected.map(earlier -> earlier.merge(fault)).orElse(fault);
      Optional<String> refusal = findDrainRefusal(merged.getMachines());
      Machine machine = machinesByName.get(fault.workers().getFirst().getMachine());
      if (refusal.isEmpty()) {
        selected = Optional.of(merged);
      } else if (machine != null) {
        machine.consequence = "It keeps its key groups, because " + refusal.get();
      }
    }
    return selected;
  }

  private Optional<String> findDrainRefusal(Set<String> names) {
    List<WorkerSession> remaining =
        membership.listOwners().stream()
            .filter(owner -> !membership.isDraining(owner) && !names.contains(owner.getMachine()))
            .toList();
    long remainingCount = WorkerSession.countMachines(remaining);
    int drainedCount = listDrainedMachines().size();
    if (remainingCount <= drainedCount + names.size()) {
      return Optional.of(
          "most machines must, and %d of %d machines are drained."
              .formatted(drainedCount, drainedCount + names.size() + remainingCount));
    }
    return Math.max(computeMemoryUsage(remaining), computeCpuUsage(remaining))
            > MAX_USAGE_AFTER_DRAIN
        ? Optional.of("the other machines lack the memory or the CPU time. Add workers.")
        : Optional.empty();
  }

  /** Call it in every step. */
  void updateMachines() {
    for (WorkerSession standby : membership.getStandbys()) {
      if (standby.getReport().getMachineDrained() && !knownNames.contains(standby.getMachine())) {
        recordDegradation(standby.getMachine(), "an earlier leader has found that");
      }
    }
    if (machinesByName.isEmpty()
        || (checkedEpoch == context.getEpoch().value()
            && !context.getLoop().hasElapsed(lastCheckNanos, CHECK_INTERVAL))) {
      return;
    }
    checkedEpoch = context.getEpoch().value();
    lastCheckNanos = context.getNowNanos();
    Map<String, List<WorkerSession>> workers =
        membership.getWorkers().stream()
            .filter(worker -> !membership.isDraining(worker))
            .collect(groupingBy(WorkerSession::getMachine));
    machinesByName.forEach(
        (name, machine) -> machine.workers = workers.getOrDefault(name, List.of()));
    machinesByName.entrySet().removeIf(entry -> updateMachine(entry.getKey(), entry.getValue()));
    membership.setDegradedMachines(Set.copyOf(machinesByName.keySet()));
    readmitMachineIfNeeded();
  }

  void collectWaitReasons(List<WaitReason> reasons) {
    for (Machine machine : machinesByName.values()) {
      if (!machine.workers.isEmpty()) {
        String consequence =
            machine.isDrained
                ? "It is drained until it has stayed healthy under a probing load, or is needed."
                : machine.consequence;
        String name = machine.workers.getFirst().getName();
        reasons.add(
            new WaitReason(
                WaitReason.Code.DEGRADED_MACHINE, name, machine.message + ". " + consequence));
      }
    }
  }

  /** Returns whether the machine has recovered, or has been absent for as long. */
  private boolean updateMachine(String name, Machine machine) {
    boolean isAbsent = machine.workers.isEmpty();
    if (!isAbsent) {
      machine.isDrained = machine.workers.stream().noneMatch(membership::isOwner);
      machine.isNeeded &= machine.isDrained;
    }
    if (isAbsent
        ? machine.isProbing
        : detector.isLateNow(MemberLoad.measureMembers(machine.workers))) {
      machine.failedProbeCount += machine.isProbing ? 1 : 0;
      machine.lastLateNanos = context.getNowNanos();
    }
    var backoff = new Backoff(quarantineDuration, MAX_HEALTHY_DURATION);
    long remainingNanos =
        backoff.getDelay(1 + machine.failedProbeCount).toNanos()
            - (context.getNowNanos() - machine.lastLateNanos);
    machine.isProbing =
        machine.isDrained && !isAbsent && remainingNanos <= quarantineDuration.toNanos() / 2;
    if (remainingNanos <= 0 && isAbsent) {
      knownNames.remove(name);
    } else if (remainingNanos <= 0) {
      context.recordEvent("machine_recovered", Map.of("machine", name));
    } else if (machine.isDrained) {
      ProbingLoad.Builder load = ProbingLoad.newBuilder();
      if (machine.isProbing) {
        load.setDurationMillis(2 * (int) CHECK_INTERVAL.toMillis())
            .setCoreCount(
                (float)
                    computeMean(
                        membership.listOwners(), owner -> owner.getRates().busyCoreCount()));
      }
      machine.workers.forEach(
          worker -> worker.sendMessage(CoordinatorMessage.newBuilder().setProbingLoad(load)));
    }
    return remainingNanos <= 0;
  }

  /** Admits one machine at a time. A catch-up uses all CPU time, so that shortage must last. */
  private void readmitMachineIfNeeded() {
    List<WorkerSession> owners = membership.listOwners();
    List<Machine> drained = listDrainedMachines();
    boolean canReadmit =
        !drained.isEmpty() && drained.stream().noneMatch(machine -> machine.isNeeded);
    // In a backlog, the busiest worker's backpressure idles the others.
    double maxCpuUsage = membership.hasBacklog() ? MAX_USAGE_AFTER_DRAIN : MAX_USAGE;
    int change = computeCpuUsage(owners) > maxCpuUsage ? 1 : -1;
    cpuShortageCount = canReadmit ? Math.max(0, cpuShortageCount + change) : 0;
    boolean lacksCapacity =
        computeMemoryUsage(owners) > MAX_USAGE
            || cpuShortageCount > quarantineDuration.dividedBy(CHECK_INTERVAL) / 4;
    if (canReadmit && (lacksCapacity || WorkerSession.countMachines(owners) <= drained.size())) {
      Machine best =
          Collections.min(drained, Comparator.comparingLong(machine -> machine.lastLateNanos));
      best.isNeeded = true;
      best.workers.stream().filter(_ -> lacksCapacity).forEach(quarantine::release);
      context.recordEvent(
          "machine_needed", Map.of("machine", best.workers.getFirst().getMachine()));
    }
  }

  private List<Machine> listDrainedMachines() {
    return machinesByName.values().stream()
        .filter(machine -> machine.isDrained && !machine.workers.isEmpty())
        .toList();
  }

  /** A worker's state capacity leaves room for one backup. */
  private double computeMemoryUsage(List<WorkerSession> remaining) {
    return membership.computeMemoryUsage(remaining)
        * Math.max(1, (1 + context.getConfig().checkpoint().backupCount()) / 2.0);
  }

  /** Scales the load of {@code remaining} to the whole job, because delays inflate the others'. */
  private double computeCpuUsage(List<WorkerSession> remaining) {
    Map<String, Double> busyCoresByMachine = MemberLoad.sumBusyCores(remaining);
    double utilization =
        computeMean(
            remaining,
            worker -> {
              WorkerRates rates = worker.getRates();
              int coreCount = worker.getDescriptor().getMachineCoreCount();
              double machineBusyCount = busyCoresByMachine.getOrDefault(worker.getMachine(), 0.0);
              return Math.max(
                  Math.max(
                      rates.busyTaskCount()
                          / Math.max(1, worker.getDescriptor().getKeyedTaskCount()),
                      rates.busyCoreCount()
                          / Math.max(1, worker.getStatistics().getProcessorCount())),
                  coreCount == 0 ? 0 : machineBusyCount / coreCount);
            });
    return utilization * membership.listOwners().size() / Math.max(1, remaining.size());
  }
}
