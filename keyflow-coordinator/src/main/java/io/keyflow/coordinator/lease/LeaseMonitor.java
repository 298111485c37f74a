package io.keyflow.coordinator.lease;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RaiseLeaseLimit;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The leader's part in leases: it raises the logged limit to the longest lease that a member needs,
 * and observes which members hold a lease. No grant waits for what it observes.
 */
public final class LeaseMonitor implements LeaderComponent {
  /** Covers the round trips of an attempt in which every earlier lease is released. */
  private static final long ORDINARY_ACTIVATION_MILLIS = 100;

  /** The heartbeat interval, within which a further scan of all members finds nothing new. */
  private static final Duration GAP_CHECK_INTERVAL = Duration.ofMillis(50);

  private final LeaderContext context;
  private final Membership membership;
  private final CommandWriter writer;
  private AttemptId attempt;
  private boolean isActivated;
  private long attemptStartNanos;
  private long lastLeaseNanos;
  private long nextGapCheckNanos = Long.MIN_VALUE;
  private long maxGapNanos;

  public LeaseMonitor(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    this.writer = new CommandWriter(context);
    this.attempt = context.getAttemptNumber();
    this.isActivated = MetadataQueries.isServing(context.getMetadata());
    this.attemptStartNanos = context.getNowNanos();
    this.lastLeaseNanos = attemptStartNanos;
  }

  /**
   * Returns whether the current attempt needs no lease, or a member has reported one, which shows
   * that all earlier leases have ended. A new leader assumes so if all members have registered.
   */
  public boolean isActivated() {
    return isActivated;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.ACTIVATE;
  }

  @Override
  public void advance() {
    if (context.getNowNanos() >= nextGapCheckNanos || !attempt.equals(context.getAttemptNumber())) {
      nextGapCheckNanos = context.getNowNanos() + GAP_CHECK_INTERVAL.toNanos();
      maxGapNanos =
          membership.getMembers().stream()
              .mapToLong(
                  member ->
                      member.getLiveness().getLatestHeartbeat().request().getRenewalGapNanos())
              .max()
              .orElse(0);
    }
    long durationNanos = context.getConfig().lease().selectDurationNanos(maxGapNanos);
    if (context.getMetadata().getMaxLeaseDurationNanos() < durationNanos) {
      writer.proposeCommand(
          MetadataCommand.newBuilder()
              .setRaiseLeaseLimit(RaiseLeaseLimit.newBuilder().setDurationNanos(durationNanos)));
    }
    if (!attempt.equals(context.getAttemptNumber())) {
      attempt = context.getAttemptNumber();
      isActivated = false;
      attemptStartNanos = context.getNowNanos();
      lastLeaseNanos = attemptStartNanos;
    }
    if (membership.getMembers().isEmpty()) {
      isActivated = !attempt.equals(AttemptId.NONE);
    } else if (membership.getMembers().stream().anyMatch(LeaseMonitor::holdsLease)) {
      if (!isActivated) {
        context.recordEvent("attempt_activated", Map.of("attempt", attempt.value()));
      }
      isActivated = true;
      lastLeaseNanos = context.getNowNanos();
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    List<WorkerSession> members = membership.getMembers();
    if (members.stream().allMatch(WorkerSession::isSuspected)) {
      return;
    }
    Duration maxWait =
        context
            .getConfig()
            .lease()
            .addDriftMargin(Duration.ofNanos(context.getMetadata().getMaxLeaseDurationNanos()));
    Duration reportDelay = maxWait.plus(context.getConfig().lease().getContactTimeout());
    if (context.getMillisSince(lastLeaseNanos) > reportDelay.toMillis()) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.UNHEALTHY_COORDINATOR,
              "No worker has held a lease for %d ms. Each worker must reach a majority of the coordinators: check their processes, the network and cluster.coordinators."
                  .formatted(context.getMillisSince(lastLeaseNanos))));
    } else if (!isActivated
        && context.getMillisSince(attemptStartNanos) > ORDINARY_ACTIVATION_MILLIS) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.LEASE_EXPIRY,
              "Attempt %d is activated within %d ms, when the last lease of an earlier attempt has expired."
                  .formatted(
                      attempt.value(),
                      Math.max(
                          0, maxWait.toMillis() - context.getMillisSince(attemptStartNanos)))));
    }
  }

  private static boolean holdsLease(WorkerSession member) {
    return member.getAttemptReport().getLeaseHeld();
  }
}
