package io.keyflow.coordinator.health;

import static java.util.stream.Collectors.groupingBy;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.ProbingLoad;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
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

  private static final class Machine {
    private final String message;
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
  private long lastCheckNanos;
  private long lastSpareCpuNanos;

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
    this.lastSpareCpuNanos = context.getNowNanos();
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

  /** Returns why {@code names} cannot be drained together, in addition to the drained machines. */
  Optional<String> findDrainRefusal(Set<String> names) {
    List<WorkerSession> owners = membership.listOwners();
    List<WorkerSession> remaining =
        owners.stream()
            .filter(owner -> !membership.isDraining(owner) && !names.contains(owner.getMachine()))
            .toList();
    long drainedCount = machinesByName.values().stream().filter(state -> state.isDrained).count();
    if (WorkerSession.countMachines(remaining) <= drainedCount + names.size()) {
      return Optional.of(
          "most machines must remain, and %d of %d machines are drained"
              .formatted(drainedCount, drainedCount + WorkerSession.countMachines(owners)));
    }
    if (computeMemoryUsage(owners, remaining) > MAX_USAGE_AFTER_DRAIN) {
      return Optional.of("the other machines lack the memory for its key groups and backups");
    }
    return SpareCapacity.computeCpuUsage(owners, remaining) > MAX_USAGE_AFTER_DRAIN
        ? Optional.of("the other machines lack the CPU time for its load")
        : Optional.empty();
  }

  /** Call it in every step. */
  void updateMachines() {
    for (WorkerSession standby : membership.getStandbys()) {
      if (standby.getReport().getMachineDrained() && !knownNames.contains(standby.getMachine())) {
        recordDegradation(standby.getMachine(), "an earlier leader has found that");
      }
    }
    if (machinesByName.isEmpty() || !context.getLoop().hasElapsed(lastCheckNanos, CHECK_INTERVAL)) {
      return;
    }
    lastCheckNanos = context.getNowNanos();
    Map<String, List<WorkerSession>> workersByMachine =
        membership.getWorkers().stream().collect(groupingBy(WorkerSession::getMachine));
    List<WorkerSession> owners = membership.listOwners();
    double meanBusyCoreCount =
        owners.stream().mapToDouble(owner -> owner.getRates().busyCoreCount()).average().orElse(0);
    machinesByName
        .entrySet()
        .removeIf(
            entry ->
                updateMachine(
                    entry.getKey(),
                    entry.getValue(),
                    workersByMachine.getOrDefault(entry.getKey(), List.of()),
                    meanBusyCoreCount));
    membership.setDegradedMachines(Set.copyOf(machinesByName.keySet()));
    readmitMachineIfNeeded(owners, workersByMachine);
  }

  void collectWaitReasons(List<WaitReason> reasons, Set<String> reportedNames) {
    Set<String> names = new HashSet<>(reportedNames);
    for (WorkerSession worker : membership.getWorkers()) {
      Machine machine = machinesByName.get(worker.getMachine());
      if (machine != null && names.add(worker.getMachine())) {
        String consequence =
            machine.isDrained
                ? "It is drained until it has stayed healthy under a probing load, or the job needs its capacity."
                : "Other machines take its splits and backups.";
        reasons.add(
            new WaitReason(
                WaitReason.Code.DEGRADED_MACHINE,
                worker.getName(),
                machine.message + ". " + consequence));
      }
    }
  }

  /** Returns whether the machine has recovered, or has been absent for as long. */
  private boolean updateMachine(
      String name, Machine machine, List<WorkerSession> workers, double busyCoreCount) {
    if (!workers.isEmpty()) {
      machine.isDrained = workers.stream().noneMatch(membership::isOwner);
      machine.isNeeded &= machine.isDrained;
    }
    if (workers.isEmpty()
        ? machine.isProbing
        : detector.isLateNow(MemberLoad.measureMembers(workers))) {
      machine.failedProbeCount += machine.isProbing ? 1 : 0;
      machine.lastLateNanos = context.getNowNanos();
    }
    Duration remainingTime =
        new Backoff(quarantineDuration, MAX_HEALTHY_DURATION)
            .getDelay(1 + machine.failedProbeCount)
            .minusNanos(context.getNowNanos() - machine.lastLateNanos);
    if (!remainingTime.isPositive()) {
      if (workers.isEmpty()) {
        knownNames.remove(name);
      } else {
        context.recordEvent("machine_recovered", Map.of("machine", name));
      }
      return true;
    }
    machine.isProbing =
        machine.isDrained
            && !workers.isEmpty()
            && remainingTime.compareTo(quarantineDuration.dividedBy(2)) <= 0;
    if (machine.isDrained) {
      ProbingLoad.Builder load =
          ProbingLoad.newBuilder()
              .setCoreCount((float) busyCoreCount)
              .setDurationMillis(machine.isProbing ? 2 * (int) CHECK_INTERVAL.toMillis() : 0);
      workers.forEach(
          worker -> worker.sendMessage(CoordinatorMessage.newBuilder().setProbingLoad(load)));
    }
    return false;
  }

  /** Admits one machine at a time. A catch-up uses all CPU time, so that shortage must last. */
  private void readmitMachineIfNeeded(
      List<WorkerSession> owners, Map<String, List<WorkerSession>> workersByMachine) {
    List<String> drainedNames =
        machinesByName.entrySet().stream()
            .filter(
                entry -> entry.getValue().isDrained && workersByMachine.containsKey(entry.getKey()))
            .sorted(
                Map.Entry.comparingByValue(
                    Comparator.comparing((Machine machine) -> !machine.isNeeded)
                        .thenComparingLong(machine -> machine.lastLateNanos)))
            .map(Map.Entry::getKey)
            .toList();
    Machine machine = drainedNames.isEmpty() ? null : machinesByName.get(drainedNames.getFirst());
    if (machine == null || machine.isNeeded || owners.isEmpty()) {
      lastSpareCpuNanos = context.getNowNanos();
      return;
    }
    if (SpareCapacity.computeCpuUsage(owners, owners) <= MAX_USAGE) {
      lastSpareCpuNanos = context.getNowNanos();
    }
    boolean lacksCapacity =
        computeMemoryUsage(owners, owners) > MAX_USAGE
            || context.getLoop().hasElapsed(lastSpareCpuNanos, quarantineDuration.dividedBy(4));
    if (lacksCapacity) {
      workersByMachine
          .getOrDefault(drainedNames.getFirst(), List.of())
          .forEach(quarantine::release);
    }
    if (lacksCapacity || WorkerSession.countMachines(owners) <= drainedNames.size()) {
      machine.isNeeded = true;
      context.recordEvent("machine_needed", Map.of("machine", drainedNames.getFirst()));
    }
  }

  private double computeMemoryUsage(List<WorkerSession> owners, List<WorkerSession> remaining) {
    // A worker's state capacity leaves room for one backup.
    return SpareCapacity.computeMemoryUsage(owners, remaining)
        * Math.max(1, (1 + context.getConfig().checkpoint().backupCount()) / 2.0);
  }
}
