package io.keyflow.coordinator.health;

import io.keyflow.coordinator.health.FollowerViews.Follower;
import io.keyflow.coordinator.leader.ControlLoop;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Transfers the leadership to a follower that reaches more than the leader does (L7), and reports
 * each coordinator that reaches less than another.
 *
 * <p>Invariant: every transfer is a strict improvement in one order, {@link Advantage#ORDER}, so
 * the leadership comes to rest under any constant fault.
 */
public final class LeadershipTransfer implements LeaderComponent {
  /**
   * How long the leader alone must miss a member. The followers renew its lease meanwhile. The
   * delay doubles with each recent transfer, because each one supersedes the checkpoint in
   * progress.
   */
  private static final Backoff CONFIRMATION_BACKOFF =
      new Backoff(Duration.ofMillis(300), Duration.ofSeconds(5));

  /** Longer than a transfer can take, so the request has failed if this leader is still running. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Duration MIN_STALL = ControlLoop.MAX_STEP_INTERVAL.plusMillis(75);

  /** How long after a stall of the control thread heartbeats may still be unread. */
  private static final Duration STALL_EFFECT_DURATION = Duration.ofSeconds(2);

  /**
   * What a follower reaches beyond the leader; negative if it reaches less. The follower's gains
   * count only once they are confirmed, and its losses at once.
   *
   * @param memberMajority 1 if only the follower reaches most members, -1 if only the leader does
   */
  private record Advantage(
      int memberMajority, int dependencyCount, int memberCount, int standbyCount) {
    static final Advantage NONE = new Advantage(0, 0, 0, 0);

    /** The job can run without some of its workers, but not without a dependency. */
    static final Comparator<Advantage> ORDER =
        Comparator.comparingInt(Advantage::memberMajority)
            .thenComparingInt(Advantage::dependencyCount)
            .thenComparingInt(Advantage::memberCount)
            .thenComparingInt(Advantage::standbyCount);
  }

  private final LeaderContext context;
  private final Membership membership;
  private final CoordinatorGroup group;
  private final CoordinatorReachability reachability;
  private final FollowerViews views;
  private final Duration unhealthyTimeout;
  private final Map<String, Integer> requestCountsByFollower = new HashMap<>();
  private long retryNanos;
  private long lastStepNanos;
  private long stallEffectEndNanos;

  public LeadershipTransfer(
      LeaderContext context,
      Membership membership,
      CoordinatorGroup group,
      CoordinatorReachability reachability,
      FollowerViews views) {
    this.context = context;
    this.membership = membership;
    this.group = group;
    this.reachability = reachability;
    this.views = views;
    this.lastStepNanos = context.getNowNanos();
    this.unhealthyTimeout = context.getConfig().recovery().unhealthyTimeout();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MOVE;
  }

  @Override
  public void advance() {
    recordStall();
    if (!context.getLoop().hasReached(retryNanos)) {
      return;
    }
    Duration confirmation = getConfirmationDuration();
    // A follower that has failed to take over, for example while it catches up, is tried last.
    views.getResponsiveVoters().stream()
        .filter(
            follower ->
                Advantage.ORDER.compare(computeAdvantage(follower, confirmation), Advantage.NONE)
                    > 0)
        .max(
            Comparator.<Follower>comparingInt(
                    follower -> -requestCountsByFollower.getOrDefault(follower.name, 0))
                .thenComparing(
                    follower -> computeAdvantage(follower, confirmation), Advantage.ORDER))
        .ifPresent(this::requestTransfer);
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    List<Follower> followers = views.getResponsiveVoters();
    followers.stream()
        .flatMap(follower -> describeLeaderGap(follower, unhealthyTimeout).stream())
        .findFirst()
        .ifPresent(description -> reasons.add(createWaitReason(description)));
    for (Follower follower : followers) {
      describeGap(follower.name, getLeaderName(), follower.missedByFollower, unhealthyTimeout)
          .ifPresent(description -> reasons.add(createWaitReason(description)));
    }
  }

  private void recordStall() {
    long nowNanos = context.getNowNanos();
    if (nowNanos - lastStepNanos >= MIN_STALL.toNanos()) {
      stallEffectEndNanos = nowNanos + STALL_EFFECT_DURATION.toNanos();
    }
    lastStepNanos = nowNanos;
  }

  /**
   * Until the job serves, cold JVMs connect at different times. A leader that is short of CPU time
   * reads heartbeats late, although they have arrived.
   */
  private Duration getConfirmationDuration() {
    return MetadataQueries.isServing(context.getMetadata())
            && context.getNowNanos() >= stallEffectEndNanos
        ? CONFIRMATION_BACKOFF.getDelay(1 + reachability.countRecentTransfers())
        : CONFIRMATION_BACKOFF.maximum();
  }

  private Advantage computeAdvantage(Follower follower, Duration confirmation) {
    List<Long> lost = follower.missedByFollower.getMissedIncarnations();
    int memberCount =
        views.countMembers(follower.missedByLeader.findMissedIncarnations(confirmation))
            - views.countMembers(lost);
    return new Advantage(
        Boolean.compare(
            isMajority(follower.getLeaderMemberCount() + memberCount),
            isMajority(follower.getLeaderMemberCount())),
        follower.missedByLeader.describeMissedDependencies(unhealthyTimeout).size()
            - follower.missedByFollower.countFailingDependencies(),
        memberCount,
        countStandbys(follower.missedByLeader.findMissedIncarnations(unhealthyTimeout))
            - countStandbys(lost));
  }

  private boolean isMajority(int memberCount) {
    return memberCount * 2 > membership.getMembers().size();
  }

  private int countStandbys(List<Long> incarnations) {
    return incarnations.size() - views.countMembers(incarnations);
  }

  private void requestTransfer(Follower follower) {
    context.recordEvent(
        "leadership_transfer_requested",
        Map.of(
            "coordinator",
            follower.name,
            "cause",
            describeLeaderGap(follower, Duration.ZERO).orElseThrow()));
    requestCountsByFollower.merge(follower.name, 1, Integer::sum);
    reachability.recordTransfer();
    retryNanos = context.getNowNanos() + RETRY_DELAY.toNanos();
    group.transferLeadership(follower.name);
  }

  private Optional<String> describeLeaderGap(Follower follower, Duration workerGapDuration) {
    return describeGap(getLeaderName(), follower.name, follower.missedByLeader, workerGapDuration);
  }

  private Optional<String> describeGap(
      String subject, String other, ReachabilityGap gap, Duration workerGapDuration) {
    List<String> targets = new ArrayList<>(gap.describeMissedDependencies(unhealthyTimeout));
    List<Long> incarnations = gap.findMissedIncarnations(workerGapDuration);
    if (!incarnations.isEmpty()) {
      String firstName =
          membership
              .findSession(incarnations.getFirst())
              .map(WorkerSession::getName)
              .orElse("a joining worker");
      targets.add(
          incarnations.size() == 1
              ? firstName
              : "%d workers, including %s".formatted(incarnations.size(), firstName));
    }
    return targets.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s cannot reach %s, although %s can"
                .formatted(subject, String.join(" or ", targets), other));
  }

  private String getLeaderName() {
    return context.getConfig().name();
  }

  private static WaitReason createWaitReason(String description) {
    return new WaitReason(
        WaitReason.Code.UNHEALTHY_COORDINATOR,
        description + ". Check its network and its configuration.");
  }
}
