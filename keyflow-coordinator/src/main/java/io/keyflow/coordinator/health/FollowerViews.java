package io.keyflow.coordinator.health;

import static io.keyflow.protocol.CoordinatorConfigurations.getMajorityCount;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.health.CoordinatorLabels;
import io.keyflow.protocol.health.CoordinatorView;
import io.keyflow.protocol.health.CredentialWarning;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Polls the followers for what they can reach, and compares it with the leader's view (L7). */
public final class FollowerViews implements LeaderComponent {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * A poll starts with the suspicion. Followers see a closed connection within moments of the
   * leader, so the interval is the age of the newest suspicion, between these bounds.
   */
  private static final Duration MIN_POLL_INTERVAL_WITH_SUSPECTS = Duration.ofMillis(3);

  private static final Duration MAX_POLL_INTERVAL_WITH_SUSPECTS = Duration.ofMillis(25);

  private static final Duration VIEW_EXPIRY = Duration.ofMillis(1500);

  private final LeaderContext context;
  private final Membership membership;
  private final CoordinatorGroup group;
  private final CoordinatorReachability reachability;
  private List<Follower> followers = List.of();
  private CoordinatorConfiguration configuration = CoordinatorConfiguration.getDefaultInstance();
  private List<String> voterNames = List.of();

  public FollowerViews(
      LeaderContext context,
      Membership membership,
      CoordinatorGroup group,
      CoordinatorReachability reachability) {
    this.context = context;
    this.membership = membership;
    this.group = group;
    this.reachability = reachability;
    followConfiguration();
  }

  /** Returns whether a majority of the voters, with this one, finds a suspect silent. */
  public boolean isSilentForMajority(WorkerSession suspect) {
    long voteCount =
        (voterNames.contains(group.getMemberName()) ? 1 : 0)
            + getResponsiveVoters().stream()
                .filter(follower -> follower.findsSilent(suspect))
                .count();
    return voteCount >= getMajorityCount(voterNames.size());
  }

  /**
   * Returns whether so many voters have recently missed {@code worker} that it can get no lease.
   */
  boolean lacksMajority(WorkerSession worker) {
    long missingCount =
        getResponsiveVoters().stream()
            .filter(
                follower ->
                    follower.getState() == CoordinatorStatus.State.FOLLOWER
                        && !follower.incarnations.contains(worker.getIncarnation()))
            .count();
    return voterNames.size() - missingCount < getMajorityCount(voterNames.size());
  }

  /** Returns all coordinators, in the order in which they joined. */
  public List<CoordinatorStatus> listCoordinators() {
    List<String> names = CoordinatorConfigurations.listMemberNames(configuration);
    return Stream.concat(
            Stream.of(
                createStatus(
                    group.getMemberName(),
                    context.getConfig().node(),
                    CoordinatorStatus.State.LEADER)),
            followers.stream()
                .map(
                    follower ->
                        createStatus(
                            follower.name,
                            reachability.getLabels(follower.name),
                            follower.getState())))
        .sorted(Comparator.comparingInt(status -> names.indexOf(status.name())))
        .toList();
  }

  private CoordinatorStatus createStatus(
      String name, CoordinatorLabels labels, CoordinatorStatus.State state) {
    return new CoordinatorStatus(
        name,
        labels.getName(),
        CoordinatorConfigurations.findMember(configuration, name)
            .map(CoordinatorMember::getAddress)
            .orElse(""),
        labels.getZone(),
        state);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  public void advance() {
    followConfiguration();
    Duration interval = computePollInterval();
    followers.forEach(follower -> follower.pollIfDue(interval));
    followers.forEach(Follower::recordStateChange);
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    var warnings = new CredentialWarnings();
    warnings.addWarnings(context.getConfig().name(), reachability.getCredentialWarnings());
    getResponsiveFollowers()
        .forEach(follower -> warnings.addWarnings(follower.name, follower.credentialWarnings));
    for (WorkerSession worker : membership.getWorkers()) {
      if (worker.isConnected()) {
        warnings.addWarnings(worker.getName(), worker.getReport().getCredentialWarningsList());
      }
    }
    warnings.collectWaitReasons(reasons);
  }

  /** Keeps what is known of each follower that remains a member. */
  private void followConfiguration() {
    CoordinatorConfiguration latest = group.getConfiguration();
    if (latest.equals(configuration)) {
      return;
    }
    configuration = latest;
    voterNames = CoordinatorConfigurations.listVoterNames(latest);
    Map<String, Follower> known =
        followers.stream()
            .collect(Collectors.toMap(follower -> follower.name, follower -> follower));
    followers =
        CoordinatorConfigurations.listMemberNames(latest).stream()
            .filter(name -> !name.equals(group.getMemberName()))
            .map(name -> known.getOrDefault(name, new Follower(name)))
            .toList();
  }

  private Duration computePollInterval() {
    if (membership.getSuspects().isEmpty()) {
      return POLL_INTERVAL;
    }
    long newestNanos = Long.MIN_VALUE;
    for (WorkerSession suspect : membership.getSuspects()) {
      newestNanos = Math.max(newestNanos, suspect.getLiveness().getStateChangeNanos());
    }
    return Duration.ofNanos(
        Math.clamp(
            context.getNowNanos() - newestNanos,
            MIN_POLL_INTERVAL_WITH_SUSPECTS.toNanos(),
            MAX_POLL_INTERVAL_WITH_SUSPECTS.toNanos()));
  }

  /** Omits a member that is joining or leaving, which must neither lead nor judge a worker. */
  List<Follower> getResponsiveVoters() {
    return getResponsiveFollowers().stream()
        .filter(follower -> voterNames.contains(follower.name))
        .toList();
  }

  private List<Follower> getResponsiveFollowers() {
    return followers.stream().filter(Follower::hasRecentView).toList();
  }

  int countMembers(Collection<Long> incarnations) {
    return (int)
        incarnations.stream()
            .flatMap(incarnation -> membership.findSession(incarnation).stream())
            .filter(membership::isMember)
            .count();
  }

  /** One follower, as of its latest reply. */
  final class Follower {
    final String name;
    final ReachabilityGap missedByLeader = new ReachabilityGap();
    final ReachabilityGap missedByFollower = new ReachabilityGap();
    private Set<Long> incarnations = Set.of();
    private List<CredentialWarning> credentialWarnings = List.of();
    private int leaderMemberCount;
    private long viewRequestNanos = -VIEW_EXPIRY.toNanos();
    private long lastPollNanos = -POLL_INTERVAL.toNanos();
    private boolean isPolling;
    private boolean hasPollFailed;
    private boolean isReady;
    private boolean hasPollEnded;
    private CoordinatorStatus.State recordedState = CoordinatorStatus.State.FOLLOWER;

    private Follower(String name) {
      this.name = name;
    }

    /** Returns how many members the leader reached when this follower last replied. */
    int getLeaderMemberCount() {
      return leaderMemberCount;
    }

    private CoordinatorStatus.State getState() {
      if (hasPollFailed || !hasRecentView()) {
        return CoordinatorStatus.State.UNREACHABLE;
      }
      return isReady ? CoordinatorStatus.State.FOLLOWER : CoordinatorStatus.State.NOT_READY;
    }

    private void recordStateChange() {
      CoordinatorStatus.State state = getState();
      if (hasPollEnded && state != recordedState) {
        recordedState = state;
        context.recordEvent(
            "coordinator_state_changed", Map.of("coordinator", name, "state", state.name()));
      }
    }

    private boolean hasRecentView() {
      return context.getNowNanos() < viewRequestNanos + VIEW_EXPIRY.toNanos();
    }

    /** A view from before the suspect's last heartbeat describes an earlier silence. */
    private boolean findsSilent(WorkerSession suspect) {
      return viewRequestNanos >= suspect.getLiveness().getSilenceStartNanos()
          && !incarnations.contains(suspect.getIncarnation());
    }

    private void pollIfDue(Duration interval) {
      if (isPolling
          || !context
              .getLoop()
              .hasElapsed(lastPollNanos, hasPollFailed ? POLL_INTERVAL : interval)) {
        return;
      }
      isPolling = true;
      lastPollNanos = context.getNowNanos();
      var _ =
          group
              .fetchView(name)
              .thenApply(FollowerViews::parseView)
              .whenCompleteAsync(
                  (view, failure) -> {
                    isPolling = false;
                    hasPollEnded = true;
                    hasPollFailed = failure != null;
                    if (view != null) {
                      recordView(view);
                    }
                  },
                  context.getLoop());
    }

    private void recordView(CoordinatorView view) {
      if (!hasRecentView()) {
        missedByLeader.clear();
        missedByFollower.clear();
      }
      CoordinatorView leaderView = reachability.createView();
      missedByLeader.compareViews(leaderView, view, context.getNowNanos());
      missedByFollower.compareViews(view, leaderView, context.getNowNanos());
      incarnations = view.getHeartbeatSequencesMap().keySet();
      leaderMemberCount = countMembers(leaderView.getHeartbeatSequencesMap().keySet());
      viewRequestNanos = lastPollNanos;
      isReady = view.getReady();
      credentialWarnings = view.getCredentialWarningsList();
      reachability.recordLabels(name, view);
    }
  }

  static CoordinatorView parseView(byte[] encoded) {
    try {
      return CoordinatorView.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }
}
