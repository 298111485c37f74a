package io.keyflow.coordinator.health;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.health.WorkerFault.Kind;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Selects one fault at a time whose members are removed: they are hung, unreachable, slow, cut off
 * from the store or on degraded machines.
 *
 * <p>If the same fault appears soon after a removal on a worker that inherited key groups or
 * splits, it has followed the data. The monitor then only reports it, and tries again after an
 * exponential delay.
 */
public final class HealthMonitor implements LeaderComponent {
  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(24);

  /** A fault counts as inherited if it starts within this many unhealthy timeouts of a removal. */
  private static final int INHERITANCE_WINDOW_TIMEOUT_COUNT = 2;

  /** Statistics arrive once a second, while a recovery has many steps in a few milliseconds. */
  private static final Duration STRAGGLER_CHECK_INTERVAL = Duration.ofMillis(100);

  private record Removal(
      WorkerFault fault,
      BitSet keyGroups,
      Set<SplitId> splits,
      long timeNanos,
      int repetitionCount) {}

  private final LeaderContext context;
  private final RecoveryConfig config;
  private final Membership membership;
  private final Quarantine quarantine;
  private final StragglerDetector stragglers;
  private final MachineDelayDetector machines;
  private final DegradedMachines degradedMachines;
  private final ConnectivityDetector connectivity;
  private final LeaseLossDetector leaseLoss;
  private final CheckpointController checkpoints;
  private final EvictionTable table;
  private final Duration hangTimeout;
  private final Duration writeTimeout;
  private Optional<WorkerFault> storeFault = Optional.empty();
  private long nextStragglerCheckNanos;
  private Optional<WorkerFault> slownessFault = Optional.empty();
  private Optional<WorkerFault> sustainedFault = Optional.empty();
  private Optional<Removal> plannedRemoval = Optional.empty();
  private Optional<Removal> lastRemoval = Optional.empty();

  public HealthMonitor(
      LeaderContext context,
      Membership membership,
      CheckpointController checkpoints,
      FollowerViews followerViews) {
    this.context = context;
    this.config = context.getConfig().recovery();
    this.membership = membership;
    this.quarantine = new Quarantine(context);
    this.stragglers = new StragglerDetector(config.unhealthyTimeout(), context.getNowNanos());
    this.machines = stragglers.getMachines();
    this.degradedMachines = new DegradedMachines(context, membership, machines, quarantine);
    this.connectivity = new ConnectivityDetector(membership, this::canRunWithout);
    this.leaseLoss = new LeaseLossDetector(context, membership, followerViews);
    this.checkpoints = checkpoints;
    this.table = new EvictionTable(config);
    this.hangTimeout = table.getFaultTimeout(Kind.HUNG, false, false);
    this.writeTimeout = table.getFaultTimeout(Kind.BLOCKED_IN_WRITE, false, false);
  }

  /** Returns the fault of the members that the next assignment should exclude. */
  public Optional<WorkerFault> getRemovalCause() {
    return plannedRemoval.map(Removal::fault);
  }

  /** Returns whether the worker gets key groups only if the job cannot run without it. */
  public boolean isQuarantined(WorkerSession worker) {
    return quarantine.isQuarantined(worker)
        || degradedMachines.isExcluded(worker.getMachine())
        || (quarantine.wasLost(worker) && machines.isLate(worker.getMachine()))
        || getRemovalCause().filter(fault -> isOnFaultyMachine(worker, fault)).isPresent();
  }

  /** Returns whether this process has been quarantined as unhealthy before. */
  public boolean wasUnhealthy(WorkerSession worker) {
    return quarantine.wasUnhealthy(worker);
  }

  /** Returns whether the worker's machine stalls while most others do not. */
  public boolean isOnStallingMachine(WorkerSession worker) {
    return machines.isLate(worker.getMachine()) && membership.isMachineStarved(worker);
  }

  /** Returns a member that has been found slow, or whose machine is short of CPU time. */
  public Optional<WorkerSession> findSlowMember() {
    return Stream.concat(
            slownessFault.stream().flatMap(fault -> fault.workers().stream()),
            membership.getMembers().stream()
                .filter(member -> membership.isDegraded(member) || isOnStallingMachine(member)))
        .filter(membership::isMember)
        .findFirst();
  }

  /** Keeps key groups from a worker that stands by. */
  public void quarantineWorker(WorkerSession worker, String cause) {
    recordUnhealthyEvent(worker, worker.getName() + " " + cause);
    quarantine.recordUnhealthy(worker);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  public void advance() {
    quarantine.recordRemovedWorkers();
    if (plannedRemoval.isPresent() && isRemoved(plannedRemoval.get().fault())) {
      lastRemoval = plannedRemoval;
      quarantineWorkers(plannedRemoval.get().fault());
    }
    Optional<List<WorkerSession>> previousWorkers = sustainedFault.map(WorkerFault::workers);
    long nowNanos = context.getNowNanos();
    if (nowNanos >= nextStragglerCheckNanos || slownessFault.filter(this::isRemoved).isPresent()) {
      nextStragglerCheckNanos = nowNanos + STRAGGLER_CHECK_INTERVAL.toNanos();
      slownessFault = findSlownessFault(nowNanos);
    }
    degradedMachines.updateMachines();
    sustainedFault =
        Stream.of(
                findHungWorker(),
                leaseLoss.findFault(nowNanos, this::canRunWithout).filter(this::isSustained),
                connectivity
                    .findFault(
                        MetadataQueries.getDurableCheckpointId(context.getMetadata()),
                        context.getMetadata().getReplicatedCheckpoint().getCheckpointId(),
                        nowNanos)
                    .filter(this::isSustained),
                findStoreFault().filter(this::isSustained),
                getRemovalCause().filter(this::isLeaving),
                slownessFault)
            .flatMap(Optional::stream)
            .findFirst();
    if (sustainedFault.isPresent()
        && !sustainedFault.map(WorkerFault::workers).equals(previousWorkers)) {
      WorkerFault fault = sustainedFault.get();
      fault.workers().forEach(worker -> recordUnhealthyEvent(worker, fault.message()));
    }
    plannedRemoval = sustainedFault.flatMap(this::planRemoval);
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    String consequence =
        plannedRemoval.isPresent()
            ? "It is removed as soon as other workers can take its key groups."
            : "The symptom followed the data of a removed worker, so look for the cause in the job or its input.";
    sustainedFault
        .filter(fault -> fault.kind() != Kind.DEGRADED_MACHINE || plannedRemoval.isEmpty())
        .ifPresent(
            fault ->
                reasons.add(
                    new WaitReason(
                        WaitReason.Code.UNHEALTHY_WORKER,
                        fault.workers().getFirst().getName(),
                        fault.message() + ". " + consequence)));
    reasons.replaceAll(
        reason ->
            reason.code() == WaitReason.Code.SLOW_VIEW ? replaceSlowViewReason(reason) : reason);
    ClientAddressConflicts.collectWaitReasons(membership.getMembers(), reasons);
    degradedMachines.collectWaitReasons(reasons);
  }

  /** A read also takes long if its thread is not running. {@link Membership} has added those. */
  private WaitReason replaceSlowViewReason(WaitReason reason) {
    for (WorkerSession member : membership.getMembers()) {
      if (member.getName().equals(reason.worker()) && isOnStallingMachine(member)) {
        return new WaitReason(
            WaitReason.Code.DEGRADED_MACHINE,
            member.getName(),
            "machine %s is short of CPU time, which delays reads.".formatted(member.getMachine()));
      }
    }
    return reason;
  }

  private boolean canRunWithout(WorkerFault fault) {
    List<WorkerSession> remaining = new ArrayList<>(membership.getMembers());
    remaining.removeAll(Set.copyOf(fault.workers()));
    return membership.computeMemoryUsage(remaining) <= 1;
  }

  private static boolean isOnFaultyMachine(WorkerSession worker, WorkerFault fault) {
    return fault.getMachines().contains(worker.getMachine());
  }

  private void quarantineWorkers(WorkerFault fault) {
    Stream.concat(
            fault.workers().stream(),
            membership.getStandbys().stream().filter(standby -> isOnFaultyMachine(standby, fault)))
        .distinct()
        .forEach(quarantine::recordUnhealthy);
    // The stalls of a machine's only worker are found sooner than those of the machine.
    String machine = fault.workers().getFirst().getMachine();
    if (fault.kind() == Kind.SLOW
        && machines.isLate(machine)
        && membership.listMachineWorkers(machine).size() == 1) {
      degradedMachines.recordDegradation(machine, fault.message());
    }
  }

  /** A worker that blocks checkpoints does harm for as long as it is a member. */
  private boolean isRemoved(WorkerFault fault) {
    return fault.workers().stream()
        .noneMatch(fault.blocksCheckpoints() ? membership::isMember : membership::isOwner);
  }

  /** A slow worker that looks healthy during its handoff must still be quarantined after it. */
  private boolean isLeaving(WorkerFault fault) {
    Assignment target = context.getMetadata().getHandoff().getTarget();
    return !fault.blocksCheckpoints()
        && !isRemoved(fault)
        && context.getMetadata().hasHandoff()
        && fault.workers().stream()
            .allMatch(
                worker -> AssignmentUpdates.findWorkerIndex(target, worker.getIncarnation()) < 0);
  }

  private void recordUnhealthyEvent(WorkerSession worker, String cause) {
    context.recordEvent("worker_unhealthy", Map.of("worker", worker.getName(), "cause", cause));
  }

  private boolean isSustained(WorkerFault fault) {
    boolean isStarved = isOnStallingMachine(fault.workers().getFirst());
    return context
        .getLoop()
        .hasElapsed(fault.sinceNanos(), table.getFaultTimeout(fault.kind(), isStarved, false));
  }

  /** Returns the member that alone keeps consecutive checkpoints from completing. */
  private Optional<WorkerFault> findStoreFault() {
    String description = "is the only worker that does not acknowledge checkpoints";
    storeFault =
        checkpoints
            .findRepeatedlyFailingWorker()
            .filter(membership::isMember)
            .map(
                worker ->
                    storeFault
                        .filter(known -> known.workers().contains(worker))
                        .orElse(
                            new WorkerFault(
                                worker, Kind.STORE_ACCESS, description, context.getNowNanos())));
    return storeFault;
  }

  /** Returns all degraded machines that may be drained together (S4), or else one slow worker. */
  private Optional<WorkerFault> findSlownessFault(long nowNanos) {
    List<WorkerSession> members = membership.getMembers();
    boolean isCaughtUp =
        MetadataQueries.isServing(context.getMetadata()) && !membership.hasBacklog();
    List<WorkerFault> machineFaults = new ArrayList<>();
    List<WorkerFault> workerFaults = new ArrayList<>();
    for (var found :
        stragglers.findStragglers(MemberLoad.measureMembers(members), isCaughtUp, nowNanos)) {
      WorkerSession worker = membership.findSession(found.incarnation()).orElseThrow();
      if (membership.isOwner(worker) && found.isWholeMachine()) {
        machineFaults.add(
            WorkerFault.createForMachine(
                worker,
                members,
                Kind.DEGRADED_MACHINE,
                "is degraded: " + found.evidence(),
                found.sinceNanos()));
      } else if (membership.isOwner(worker)) {
        workerFaults.add(
            new WorkerFault(worker, Kind.SLOW, "is slow: " + found.evidence(), found.sinceNanos()));
      }
    }
    machines.getEvidenceByDegradedMachine().forEach(degradedMachines::recordDegradation);
    return degradedMachines.selectDrain(machineFaults).or(() -> workerFaults.stream().findFirst());
  }

  /** If most members are hung, the cause is shared and removing one cannot help. */
  private Optional<WorkerFault> findHungWorker() {
    List<WorkerSession> hung =
        membership.getMembers().stream()
            .filter(
                member ->
                    hasStalled(member, Kind.HUNG) || hasStalled(member, Kind.BLOCKED_IN_WRITE))
            .toList();
    if (hung.isEmpty() || (hung.size() > 1 && hung.size() * 2 > membership.getMembers().size())) {
      return Optional.empty();
    }
    long stallMillis = hung.getFirst().getStatistics().getTaskStallMillis();
    boolean isInWrite = hasStalled(hung.getFirst(), Kind.BLOCKED_IN_WRITE);
    return Optional.of(
        new WorkerFault(
            hung.getFirst(),
            Kind.HUNG,
            "has a task that has been hung for %d ms%s"
                .formatted(stallMillis, isInWrite ? " inside a write" : ""),
            context.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(stallMillis)));
  }

  /** A task's stall includes the time for which its whole process was paused. */
  private boolean hasStalled(WorkerSession member, Kind kind) {
    Duration timeout = kind == Kind.HUNG ? hangTimeout : writeTimeout;
    long stallMillis =
        kind == Kind.HUNG
            ? member.getStatistics().getTaskStallMillis()
            : member.getStatistics().getWriteStallMillis();
    return stallMillis >= timeout.toMillis()
        && !member.isSuspected()
        && context.getLoop().hasElapsed(member.getResponsiveSinceNanos(), timeout);
  }

  private Optional<Removal> planRemoval(WorkerFault fault) {
    var keyGroups = new BitSet();
    Set<SplitId> splits = new HashSet<>();
    for (WorkerSession worker : fault.workers()) {
      keyGroups.or(KeyGroupSets.decode(membership.getAssignment(worker).getKeyGroups()));
      splits.addAll(membership.getAssignment(worker).getSplitsList());
    }
    Optional<Removal> origin =
        lastRemoval.filter(removal -> isInherited(fault, keyGroups, splits, removal));
    int repetitionCount = origin.map(removal -> removal.repetitionCount() + 1).orElse(0);
    Duration delay =
        new Backoff(config.quarantineDuration(), MAX_RETRY_DELAY).getDelay(repetitionCount);
    if (origin.isPresent() && !context.getLoop().hasElapsed(origin.get().timeNanos(), delay)) {
      return Optional.empty();
    }
    return Optional.of(
        new Removal(fault, keyGroups, splits, context.getNowNanos(), repetitionCount));
  }

  private boolean isInherited(
      WorkerFault fault, BitSet keyGroups, Set<SplitId> splits, Removal removal) {
    return fault.kind() == removal.fault().kind()
        && fault.kind() != Kind.UNREACHABLE
        && fault.kind() != Kind.NO_LEASE
        && (fault.kind() != Kind.DEGRADED_MACHINE || fault.sinceNanos() >= removal.timeNanos())
        && fault.getMachines().stream().noneMatch(machines::hasSevereSteal)
        && fault.sinceNanos() - removal.timeNanos()
            < INHERITANCE_WINDOW_TIMEOUT_COUNT * config.unhealthyTimeout().toNanos()
        && (keyGroups.intersects(removal.keyGroups())
            || !Collections.disjoint(splits, removal.splits()));
  }
}
