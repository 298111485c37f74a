package io.keyflow.coordinator.attempt;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.handoff.HandoffController;
import io.keyflow.coordinator.health.EvictionTable;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.health.SourceAccess;
import io.keyflow.coordinator.health.WorkerFault;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.Handoff.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Requests handoffs for draining, slow and joining workers, for splits that are new or need another
 * reader, and for a lasting imbalance. Confined to the control thread.
 */
final class Rebalancer {
  /** Workers that keep arriving postpone a move by at most this many join delays. */
  private static final int MAX_JOIN_DELAY_COUNT = 10;

  /** More joining workers than this, rounded up to whole machines, need several handoffs. */
  private static final int JOIN_STEP_WORKER_COUNT = 64;

  /** A handoff needs a job that serves. A required move waits this long for that. */
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final Membership membership;
  private final HealthMonitor health;
  private final SourceAccess sourceAccess;
  private final LoadMonitor load;
  private final BackupController backups;
  private final HandoffController handoffs;
  private final AttemptLauncher launcher;
  private long joinWaitStartNanos;
  private AttemptId attempt = AttemptId.NONE;
  private long outageStartNanos;
  private List<WorkerSession> stragglers = List.of();
  private long stragglerStartNanos;
  private OptionalLong moveStartNanos = OptionalLong.empty();
  private boolean hasProposedAttempt;

  Rebalancer(
      LeaderContext context,
      Membership membership,
      HealthMonitor health,
      SourceAccess sourceAccess,
      LoadMonitor load,
      BackupController backups,
      HandoffController handoffs,
      AttemptLauncher launcher) {
    this.context = context;
    this.membership = membership;
    this.health = health;
    this.sourceAccess = sourceAccess;
    this.load = load;
    this.backups = backups;
    this.handoffs = handoffs;
    this.launcher = launcher;
  }

  Decision decideMove() {
    // The log can refuse the proposal, which must not restart the move's timeouts.
    if (hasProposedAttempt && !attempt.equals(context.getAttemptNumber())) {
      hasProposedAttempt = false;
      moveStartNanos = OptionalLong.empty();
    }
    Optional<WorkerFault> straggler = health.getRemovalCause();
    List<WorkerSession> previousStragglers = stragglers;
    stragglers = straggler.map(WorkerFault::workers).orElse(stragglers);
    if (moveStartNanos.isEmpty()
        || Collections.disjoint(stragglers, previousStragglers)
        || !attempt.equals(context.getAttemptNumber())) {
      stragglerStartNanos = context.getNowNanos();
    }
    if (MetadataQueries.isServing(context.getMetadata())
        || !attempt.equals(context.getAttemptNumber())) {
      attempt = context.getAttemptNumber();
      outageStartNanos = context.getNowNanos();
    }
    JobDescriptor job = context.getMetadata().getJob();
    List<WorkerSession> draining =
        membership.listOwners().stream().filter(membership::isDraining).toList();
    List<WorkerSession> joining = findJoiningWorkers(job, !draining.isEmpty());
    String description = describeMove(straggler, draining, joining);
    if (description.isEmpty()) {
      moveStartNanos = OptionalLong.empty();
      stragglers = List.of();
      handoffs.resetBackoff();
      return decideRebalancing();
    }
    handoffs.recordWaitingMove();
    moveStartNanos = OptionalLong.of(moveStartNanos.orElse(context.getNowNanos()));
    boolean needsAttempt = needsAttempt(straggler, !draining.isEmpty(), moveStartNanos.getAsLong());
    if ((handoffs.isInProgress() || membership.expectsFurtherDrains()) && !needsAttempt) {
      return Decision.NONE;
    }
    List<WorkerSession> workers = new ArrayList<>(membership.listOwners());
    if (!needsAttempt
        && straggler.isEmpty()
        && draining.isEmpty()
        && joining.isEmpty()
        && workers.stream().anyMatch(membership::isDegraded)) {
      // A whole plan would give a degraded machine further key groups in place of its splits.
      return decideSplitMove(job).orElse(Decision.NONE);
    }
    workers.removeIf(membership::isDraining);
    straggler.ifPresent(fault -> workers.removeAll(fault.workers()));
    workers.addAll(joining);
    // Workers that wait to join get a handoff once the leaving ones are gone.
    Optional<Assignment> promotions =
        needsAttempt && (joining.isEmpty() || straggler.isPresent() || !draining.isEmpty())
            ? launcher.planPromotions(workers)
            : Optional.empty();
    Optional<Assignment> target = promotions.or(() -> launcher.planAssignment(workers, job));
    if (target.isEmpty()) {
      return decideSplitMove(job).orElse(Decision.waitFor(launcher.describeShortage(workers)));
    }
    if (!needsAttempt) {
      return MetadataQueries.isServing(context.getMetadata())
              && !target.get().equals(context.getAssignment())
          ? new Decision.HandOver(target.get(), description)
          : Decision.NONE;
    }
    if (promotions.isEmpty() && context.getStoreAccess() != StoreAccess.OWNED) {
      return Decision.NONE; // The attempt would refuse all queries until the store is back.
    }
    if (promotions.isEmpty()
        && context.getConfig().checkpoint().backups()
        && MetadataQueries.isServing(context.getMetadata())
        && !hasStragglerTimedOut(straggler, true)) {
      return handoffs.isInProgress()
          ? Decision.NONE
          : new Decision.HandOver(target.get(), description);
    }
    var cause = new AttemptCause(description, moveStartNanos.getAsLong());
    hasProposedAttempt = true;
    return new Decision.Start(target.get(), job, cause);
  }

  /** Splits that need a reader do not wait for a removal for which no worker has room. */
  private Optional<Decision> decideSplitMove(JobDescriptor job) {
    String description = describeMove(Optional.empty(), List.of(), List.of());
    if (description.isEmpty()
        || handoffs.isInProgress()
        || !MetadataQueries.isServing(context.getMetadata())) {
      return Optional.empty();
    }
    return launcher
        .planSplitMoves(membership.listOwners(), job)
        .filter(target -> !target.equals(context.getAssignment()))
        .map(target -> new Decision.HandOver(target, description));
  }

  /**
   * An imbalance yields to every other move and to the seeding of backups, and is never worth a
   * rollback.
   */
  private Decision decideRebalancing() {
    return load.getRebalancing()
        .filter(
            _ ->
                MetadataQueries.isServing(context.getMetadata())
                    && !handoffs.isInProgress()
                    && !backups.isSeeding())
        .<Decision>map(move -> new Decision.HandOver(move.target(), move.cause()))
        .orElse(Decision.NONE);
  }

  /**
   * A standby replaces a draining member at once. Otherwise workers join together once arrivals
   * have stopped, in whole machines: a second handoff would compete with the first one's workers
   * for the machine's cores, and so delay every barrier (S2).
   */
  private List<WorkerSession> findJoiningWorkers(JobDescriptor job, boolean isReplacementNeeded) {
    List<WorkerSession> candidates = new ArrayList<>(membership.getAvailableStandbys(job));
    candidates.removeIf(health::isQuarantined);
    boolean isServing = MetadataQueries.isServing(context.getMetadata());
    Duration joinDelay = context.getConfig().recovery().joinDelay();
    Set<WorkerSession> stable =
        candidates.stream()
            .filter(
                worker ->
                    context.getLoop().hasElapsed(worker.getResponsiveSinceNanos(), joinDelay)
                        && !sourceAccess.isStatePending(worker)
                        && !(worker.getReport().getWarmUpPending() && isServing))
            .collect(toCollection(LinkedHashSet::new));
    if (stable.isEmpty() || context.getMetadata().getHandoff().getPhase() == Phase.PHASE_SWITCHED) {
      joinWaitStartNanos = context.getNowNanos();
    }
    if (stable.isEmpty() || isReplacementNeeded) {
      return isReplacementNeeded ? candidates : List.of();
    }
    boolean hasTimedOut =
        context
            .getLoop()
            .hasElapsed(joinWaitStartNanos, joinDelay.multipliedBy(MAX_JOIN_DELAY_COUNT));
    if (!hasTimedOut && moveStartNanos.isEmpty() && stable.size() < candidates.size()) {
      return List.of();
    }
    Map<String, List<WorkerSession>> machines =
        stable.stream().collect(groupingBy(WorkerSession::getMachine, TreeMap::new, toList()));
    // A join that has begun stays pending, so that its failures are counted.
    Set<String> joiningMachines =
        membership.getJoiners().stream().map(WorkerSession::getMachine).collect(toSet());
    membership.listLiveNonMembers().stream()
        .filter(
            worker ->
                isServing && !hasTimedOut && !stable.contains(worker) && worker.canRunJob(job))
        .filter(worker -> !membership.isDraining(worker) && !health.isQuarantined(worker))
        .map(WorkerSession::getMachine)
        .filter(machine -> !joiningMachines.contains(machine))
        .forEach(machines::remove);
    List<WorkerSession> selected = new ArrayList<>();
    for (List<WorkerSession> machineWorkers : machines.values()) {
      if (!isServing || selected.size() < JOIN_STEP_WORKER_COUNT) {
        selected.addAll(machineWorkers);
      }
    }
    return selected;
  }

  /** Returns whether a rollback is the better way to make a move that began at this time. */
  private boolean needsAttempt(Optional<WorkerFault> straggler, boolean hasDrain, long startNanos) {
    if (!MetadataQueries.isServing(context.getMetadata())) {
      // An attempt repeats the restore and the replay, so a join alone does not justify one (S3).
      return context.getLoop().hasElapsed(Math.max(startNanos, outageStartNanos), SERVING_TIMEOUT)
          && (hasDrain
              || straggler.isPresent()
              || !sourceAccess.describeMoves().isEmpty()
              || membership.getMembers().stream()
                  .anyMatch(member -> member.isWaitingFor(WaitCondition.Kind.KIND_MEMORY_FULL)));
    }
    return hasStragglerTimedOut(straggler, false);
  }

  /** A straggler can be too slow to hand over its state, and holds up the job meanwhile. */
  private boolean hasStragglerTimedOut(Optional<WorkerFault> straggler, boolean needsStore) {
    var table = new EvictionTable(context.getConfig().recovery());
    return straggler.isPresent()
        && membership.hasBacklog()
        && context
            .getLoop()
            .hasElapsed(
                stragglerStartNanos,
                table.getFaultTimeout(straggler.get().kind(), false, needsStore));
  }

  /** Returns empty text if there is no reason to move. */
  private String describeMove(
      Optional<WorkerFault> straggler, List<WorkerSession> draining, List<WorkerSession> joining) {
    List<String> reasons = new ArrayList<>();
    straggler.ifPresent(fault -> reasons.add(fault.message()));
    if (!draining.isEmpty()) {
      reasons.add("drain " + AttemptCause.formatNames(draining));
    }
    if (!joining.isEmpty()) {
      reasons.add("join " + AttemptCause.formatNames(joining));
    }
    reasons.addAll(sourceAccess.describeMoves());
    int newSplitCount =
        launcher.getSplits(context.getMetadata().getJob()).size()
            - context.getAssignment().getWorkersList().stream()
                .mapToInt(WorkerAssignment::getSplitsCount)
                .sum();
    if (newSplitCount > 0) {
      reasons.add("new splits: " + newSplitCount);
    }
    return String.join("; ", reasons);
  }
}
