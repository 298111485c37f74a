package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.leader.ControlLoop;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.liveness.LivenessState;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.id.AttemptId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when the leader stops waiting for suspected members (L6, L7, S3, S4). Confined to the
 * control thread.
 */
final class EvictionPolicy {
  private static final Duration JOB_WARM_UP_DURATION = Duration.ofSeconds(30);

  private final LeaderContext context;
  private final Membership membership;
  private final FollowerViews followerViews;
  private final PauseTimeouts pauseTimeouts;
  private final Duration evictionTimeout;
  private long lastMajoritySilenceNanos = Long.MIN_VALUE;
  private long jobStartNanos;
  private AttemptId jobStartAttempt = AttemptId.NONE;

  EvictionPolicy(
      LeaderContext context,
      Membership membership,
      FollowerViews followerViews,
      PauseTimeouts pauseTimeouts) {
    this.pauseTimeouts = pauseTimeouts;
    this.context = context;
    this.followerViews = followerViews;
    this.membership = membership;
    this.evictionTimeout = context.getConfig().recovery().evictionTimeout();
  }

  /**
   * Returns whether most members are silent without evidence of termination, which suggests a
   * network fault.
   */
  boolean isMajoritySilent() {
    return membership.getSuspects().stream().filter(suspect -> !hasEnded(suspect)).count() * 2
            > membership.getMembers().size()
        && !areAllMembersReplaced();
  }

  /**
   * Returns whether no member has reached this leader but enough new workers have, as after a
   * restart with other addresses.
   */
  private boolean areAllMembersReplaced() {
    return membership.getStandbys().size() * 2 > membership.getMembers().size()
        && membership.getMembers().stream()
            .allMatch(
                member ->
                    member.getReport().getSequence() == 0
                        && member.getLiveness().getState().isFailed()
                        && followerViews.isSilentForMajority(member));
  }

  /**
   * Returns whether the next attempt should start now. It then excludes all suspects, so that the
   * workers of a lost machine, whose last heartbeats differ in time, cost one attempt. Call it in
   * every step.
   */
  boolean isEvictionDue() {

    boolean isMajoritySilent = isMajoritySilent();
    pauseTimeouts.observeSuspects(isMajoritySilent);
    if (isMajoritySilent) {
      lastMajoritySilenceNanos = context.getNowNanos();
      return membership.getSuspects().stream()
          .allMatch(
              suspect ->
                  isLostRegardlessOfVotes(suspect)
                      || (followerViews.isSilentForMajority(suspect)
                          && pauseTimeouts.hasTimedOut(suspect)));
    }
    if (isWaitingForPausedCopies()) {
      return false;
    }
    if (membership.getMembers().stream()
        .anyMatch(member -> !member.isConnected() && !member.isSuspected())) {
      // A new leader does not know yet whether this member has survived.
      return false;
    }
    if (!membership.getSuspects().stream()
        .allMatch(
            suspect ->
                followerViews.isSilentForMajority(suspect) || isLostRegardlessOfVotes(suspect))) {
      // The fault may be the leader's, which then transfers its leadership.
      return false;
    }
    return membership.getSuspects().stream()
        .anyMatch(suspect -> hasEnded(suspect) || hasTimedOut(suspect));
  }

  /**
   * Returns whether most members have been silent for longer than a pause or a cold start takes.
   */
  boolean isMajoritySilenceLasting() {
    Duration timeout =
        isJobStarting() ? context.getConfig().recovery().unhealthyTimeout() : evictionTimeout;
    return membership.getSuspects().stream()
                .filter(
                    suspect ->
                        context.getLoop().hasElapsed(suspect.getSilenceStartNanos(), timeout))
                .count()
            * 2
        > membership.getMembers().size();
  }

  /**
   * Returns whether there are suspects, and none has a closed connection, which ends the wait at
   * once.
   */
  boolean isWaitingForTimeout() {
    return !membership.getSuspects().isEmpty()
        && membership.getSuspects().stream().allMatch(WorkerSession::isConnected);
  }

  /**
   * Returns whether a member shares its machine with a new suspect. The workers of a lost machine
   * become suspected within one renewal interval, and a plan for some of them is useless.
   */
  boolean expectsFurtherSuspects() {
    Duration spread = context.getConfig().lease().renewalInterval().multipliedBy(3).dividedBy(2);
    Set<String> machines = new HashSet<>();
    for (WorkerSession suspect : membership.getSuspects()) {
      if (!context.getLoop().hasElapsed(suspect.getLiveness().getStateChangeNanos(), spread)) {
        machines.add(suspect.getDescriptor().getMachine());
      }
    }
    for (WorkerSession member : membership.getMembers()) {
      if (!member.isSuspected() && machines.contains(member.getDescriptor().getMachine())) {
        return true;
      }
    }
    return false;
  }

  /** Records that the next attempt starts the job on workers none of which is running it. */
  void expectJobStart() {
    jobStartNanos = context.getNowNanos();
    jobStartAttempt = MetadataQueries.getNextAttempt(context.getMetadata());
  }

  /**
   * Returns whether some key group's owner and backup are both paused. Either one's return is
   * likely to come sooner than the end of a recovery from the store (S3).
   */
  private boolean isWaitingForPausedCopies() {
    List<WorkerSession> paused =
        membership.getSuspects().stream()
            .filter(
                suspect -> suspect.getLiveness().isPaused() && !isLostRegardlessOfVotes(suspect))
            .toList();
    if (paused.size() < 2 || !ReplicaIndex.isCurrent(context.getMetadata())) {
      return false;
    }
    Set<Long> incarnations =
        paused.stream().map(WorkerSession::getIncarnation).collect(Collectors.toSet());
    boolean areBothCopiesPaused =
        context.getMetadata().getReplicatedCheckpoint().getHoldingsList().stream()
            .filter(owner -> incarnations.contains(owner.getIncarnation()))
            .flatMap(owner -> owner.getBackupsList().stream())
            .anyMatch(backup -> incarnations.contains(backup.getHolderIncarnation()));
    if (areBothCopiesPaused) {
      paused.forEach(suspect -> suspect.getLiveness().repeatProbeIfDue(context.getNowNanos()));
    }
    return areBothCopiesPaused && paused.stream().noneMatch(pauseTimeouts::hasTimedOut);
  }

  /** One coordinator's refused connection could be its own firewall's, so it needs a majority. */
  private boolean hasEnded(WorkerSession suspect) {
    return suspect.getTerminationEvidence().isPresent()
        || (suspect.getLiveness().getState() == LivenessState.EXITED
            && followerViews.isSilentForMajority(suspect));
  }

  /**
   * Cold JVMs that start together stall each other, and evicting some of them only adds to the
   * others' load. After a network fault workers return one by one, so the timeout starts again for
   * the remaining ones.
   */
  private boolean hasTimedOut(WorkerSession suspect) {
    ControlLoop loop = context.getLoop();
    boolean isStarved = isStarved(suspect);
    if (isStarved) {
      suspect.getLiveness().repeatProbeIfDue(context.getNowNanos());
    }
    if (isJobStarting() || isStarved) {
      return (!isJobStarting() && pauseTimeouts.hasTimedOut(suspect))
          || loop.hasElapsed(
              Math.max(suspect.getSilenceStartNanos(), lastMajoritySilenceNanos),
              context.getConfig().recovery().majorityEvictionTimeout());
    }
    return suspect.getLiveness().getState().isFailed()
        && loop.hasElapsed(lastMajoritySilenceNanos, evictionTimeout);
  }

  /** Such a worker returns by itself, and its machine is drained if that keeps happening (S4). */
  private boolean isStarved(WorkerSession suspect) {
    return suspect.getLiveness().isPaused()
        && !suspect.getLiveness().isControlStuck()
        && (membership.isMachineStarved(suspect) || isAwaitingFirstBackups());
  }

  /** Cold workers stall before they have reported it, and an eviction would need the store. */
  private boolean isAwaitingFirstBackups() {
    return context.getConfig().checkpoint().backups()
        && context.getAttemptNumber().equals(jobStartAttempt)
        && !context.getLoop().hasElapsed(jobStartNanos, JOB_WARM_UP_DURATION)
        && !ReplicaIndex.isCurrent(context.getMetadata());
  }

  private boolean isJobStarting() {
    return context.getAttemptNumber().equals(jobStartAttempt)
        && !MetadataQueries.isServing(context.getMetadata());
  }

  /**
   * A member that the leader cannot reach blocks every checkpoint. If no transfer has helped after
   * this long, no coordinator that could lead reaches all members.
   */
  private boolean isLostRegardlessOfVotes(WorkerSession suspect) {
    return hasEnded(suspect)
        || context
            .getLoop()
            .hasElapsed(
                suspect.getSilenceStartNanos(),
                context.getConfig().recovery().majorityEvictionTimeout());
  }
}
