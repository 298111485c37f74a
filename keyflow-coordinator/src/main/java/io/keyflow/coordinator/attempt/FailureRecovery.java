package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.health.WorkerFault;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StoreAccess;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reacts to suspected, hung and unreachable members and to failed attempts. Confined to the control
 * thread.
 */
final class FailureRecovery {
  private static final AttemptId NO_DETECTION = new AttemptId(-1);

  private final LeaderContext context;
  private final Membership membership;
  private final HealthMonitor health;
  private final AttemptLauncher launcher;
  private final SuspectMonitor suspects;
  private final RestartPolicy restartPolicy;
  private final JobStarter starter;
  private AttemptId detectionAttempt = NO_DETECTION;
  private long detectionNanos;

  FailureRecovery(
      LeaderContext context,
      Membership membership,
      HealthMonitor health,
      FollowerViews followerViews,
      AttemptLauncher launcher,
      List<SplitDiscovery> discoveries,
      JobStarter starter) {
    this.context = context;
    this.membership = membership;
    this.health = health;
    this.launcher = launcher;
    this.suspects = new SuspectMonitor(context, membership, followerViews, discoveries);
    this.restartPolicy = new RestartPolicy(context, membership);
    this.starter = starter;
  }

  /** Returns empty if the current attempt needs no recovery. */
  Optional<Decision> decideRecovery() {
    Optional<RestartPolicy.Failure> failure = restartPolicy.detectFailure();
    Optional<WorkerFault> fault = health.getRemovalCause().filter(WorkerFault::blocksCheckpoints);
    if (failure.isEmpty()
        && fault.isEmpty()
        && membership.getSuspects().isEmpty()
        && !membership.getMembers().isEmpty()) {
      detectionAttempt = NO_DETECTION;
      return Optional.empty();
    }
    if (!detectionAttempt.equals(context.getAttemptNumber())) {
      detectionAttempt = context.getAttemptNumber();
      detectionNanos = context.getNowNanos();
    }
    return Optional.of(
        membership.getMembers().isEmpty()
            ? decideJobStart(
                new AttemptCause(RecoveryTimeline.JOB_START_CAUSE, context.getNowNanos()))
            : decideNextAttempt(failure, fault));
  }

  private Decision decideNextAttempt(
      Optional<RestartPolicy.Failure> failure, Optional<WorkerFault> fault) {
    List<WorkerSession> workers = new ArrayList<>(membership.getMembers());
    workers.removeAll(membership.getSuspects());
    boolean isEvictionDue =
        suspects.isEvictionDue(() -> launcher.planPromotions(workers).isPresent());
    if (!isEvictionDue && suspects.isMajoritySilent()) {
      return new Decision.Wait(describeMajoritySilence());
    }
    if (workers.isEmpty()) {
      return decideJobStart(describeEviction());
    }
    // A closed connection ends the wait at once, so it needs no preview.
    boolean isEvictionPending =
        !isEvictionDue
            && !membership.getSuspects().isEmpty()
            && membership.getSuspects().stream().allMatch(WorkerSession::isConnected);
    if (isEvictionPending && expectsFurtherSuspects(workers)) {
      return Decision.NONE;
    }
    fault.ifPresent(unhealthy -> workers.removeAll(unhealthy.workers()));
    JobDescriptor job = context.getMetadata().getJob();
    List<WorkerSession> standbys = membership.getAvailableStandbys(job);
    boolean needsMoreMemory =
        failure.filter(RestartPolicy.Failure::isOutOfMemory).isPresent() && !standbys.isEmpty();
    Optional<Assignment> promotions =
        needsMoreMemory ? Optional.empty() : launcher.planPromotions(workers);
    // Survivors restore in parallel with compiled code, so standbys normally join later, by a
    // planned move.
    if (promotions.isEmpty()
        && (needsMoreMemory
            || workers.size() * 2 < membership.getMembers().size()
            || launcher.planRestore(workers, job).isEmpty())) {
      workers.addAll(standbys);
    }
    Optional<Assignment> target = promotions.or(() -> launcher.planRestore(workers, job));
    if (target.isEmpty()) {
      // A suspect usually returns.
      return isEvictionDue || membership.getSuspects().isEmpty()
          ? Decision.waitFor(launcher.describeShortage(workers))
          : Decision.NONE;
    }
    if (isEvictionDue) {
      membership.recordEviction();
      return new Decision.Start(target.get(), job, describeEviction());
    }
    if (isEvictionPending) {
      return new Decision.Preview(target.get(), promotions.isPresent());
    }
    // The loss of a worker fails its peers' channels, which is no fault of theirs or of the job.
    if (!membership.getSuspects().isEmpty()) {
      return Decision.NONE;
    }
    // Without the store, a fallback would stop the healthy members from answering too.
    if (fault.isPresent()
        && (promotions.isPresent() || context.getStoreAccess() == StoreAccess.OWNED)) {
      long originNanos = Math.min(fault.get().sinceNanos(), detectionNanos);
      var cause = new AttemptCause(fault.get().message(), originNanos, detectionNanos);
      return new Decision.Start(target.get(), job, cause);
    }
    if (fault.isEmpty() && failure.filter(restartPolicy::isRestartDue).isPresent()) {
      String message = failure.get().workerName() + " failed: " + failure.get().message();
      return new Decision.Start(
          target.get(), job, new AttemptCause(message, failure.get().reportNanos()));
    }
    return new Decision.Wait(
        failure
            .filter(failed -> failed.delay().isPositive())
            .map(FailureRecovery::describeBackoff));
  }

  /** A lost machine's workers are suspected in turn, and a plan for some of them is useless. */
  private boolean expectsFurtherSuspects(List<WorkerSession> unsuspected) {
    Duration spread = context.getConfig().lease().renewalInterval().multipliedBy(3).dividedBy(2);
    Set<String> machines = new HashSet<>();
    for (WorkerSession suspect : membership.getSuspects()) {
      if (!context.getLoop().hasElapsed(suspect.getLiveness().getStateChangeNanos(), spread)) {
        machines.add(suspect.getMachine());
      }
    }
    return unsuspected.stream().anyMatch(member -> machines.contains(member.getMachine()));
  }

  /** Returns empty while a pause or a cold start can explain the silence. */
  private Optional<WaitReason> describeMajoritySilence() {
    RecoveryConfig config = context.getConfig().recovery();
    Duration delay =
        suspects.isJobStarting() ? config.unhealthyTimeout() : config.evictionTimeout();
    long silentCount =
        membership.getSuspects().stream()
            .filter(suspect -> context.getLoop().hasElapsed(suspect.getSilenceStartNanos(), delay))
            .count();
    String message =
        "%d of %d workers are silent (%s). They are evicted after recovery.majority-eviction-timeout."
            .formatted(
                membership.getSuspects().size(),
                membership.getMembers().size(),
                AttemptCause.formatNames(membership.getSuspects()));
    return Optional.of(new WaitReason(WaitReason.Code.MOST_WORKERS_SILENT, message))
        .filter(_ -> 2 * silentCount > membership.getMembers().size());
  }

  private Decision decideJobStart(AttemptCause cause) {
    suspects.expectJobStart();
    return starter.decideStart(cause);
  }

  /** Names the strongest evidence against any suspect. */
  private AttemptCause describeEviction() {
    WorkerSession first =
        Collections.min(
            membership.getSuspects(),
            Comparator.<WorkerSession, Boolean>comparing(
                    suspect -> suspect.getTerminationEvidence().isEmpty())
                .thenComparing(suspect -> !suspect.getLiveness().getState().isFailed())
                .thenComparingLong(suspect -> suspect.getLiveness().getSilenceStartNanos()));
    long silenceMillis = context.getMillisSince(first.getLiveness().getSilenceStartNanos());
    String evidence =
        first
            .getTerminationEvidence()
            .orElse(
                switch (first.getLiveness().getState()) {
                  case EXITED -> "its port is closed";
                  case MACHINE_LOST ->
                      "no heartbeat for %d ms, and its machine does not answer"
                          .formatted(silenceMillis);
                  case RESPONSIVE, SUSPECTED, TIMED_OUT ->
                      first.getLiveness().isControlStuck()
                          ? "its control thread is stuck"
                          : "no heartbeat for %d ms".formatted(silenceMillis);
                });
    return new AttemptCause(
        "lost %s: %s".formatted(AttemptCause.formatNames(membership.getSuspects()), evidence),
        membership.getSuspects().stream()
            .mapToLong(suspect -> suspect.getLiveness().getSilenceStartNanos())
            .reduce(detectionNanos, Math::min),
        detectionNanos);
  }

  private static WaitReason describeBackoff(RestartPolicy.Failure failure) {
    return new WaitReason(
        WaitReason.Code.RESTART_BACKOFF,
        failure.workerName(),
        "Attempt %d failed and restarts after %d ms: %s"
            .formatted(failure.attempt().value(), failure.delay().toMillis(), failure.message()));
  }
}
