package io.keyflow.coordinator.reconfiguration;

import static io.keyflow.protocol.CoordinatorConfigurations.getMajorityCount;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static io.keyflow.protocol.CoordinatorConfigurations.listUnchangedNames;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.health.CoordinatorView;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One leader's work on one phase of a change. Nothing of it is logged, so a new leader repeats each
 * request and each wait (L8).
 *
 * <p>Thread ownership: confined to the control thread.
 */
final class ChangePhase {
  private static final Duration VOTER_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration TRANSFER_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final CoordinatorGroup group;
  private final CoordinatorConfiguration configuration;
  private final String memberName;
  private final MemberViews views;
  private OptionalLong leaseWaitStartNanos = OptionalLong.empty();
  private boolean areVotersSet;
  private boolean isSettingVoters;
  private String voterFailure = "";
  private long voterRetryNanos;
  private long transferRetryNanos;
  private int transferCount;
  private String memberWaitReason = "";
  private boolean isFetchingReport;
  private long nextReportNanos;

  ChangePhase(
      LeaderContext context, CoordinatorGroup group, CoordinatorConfiguration configuration) {
    this.context = context;
    this.group = group;
    this.configuration = configuration;
    this.memberName = configuration.getChange().getMemberName();
    this.views = new MemberViews(context, group);
    this.nextReportNanos = context.getNowNanos() + REPORT_INTERVAL.toNanos();
  }

  boolean isPhaseOf(CoordinatorConfiguration other) {
    return configuration.getChange().equals(other.getChange());
  }

  /** Starts the work that is due. Returns what the phase waits for, or empty once it can end. */
  Optional<String> advance() {
    views.pollIfDue(listMemberNames(configuration));
    return switch (configuration.getChange().getPhase()) {
      case PHASE_ADDING ->
          awaitWorkerConnections()
              .or(() -> setRaftVoters(listMemberNames(configuration)))
              .or(this::awaitReadiness)
              .map(this::addMemberWaitReason);
      case PHASE_PROMOTED -> awaitLeaseExpiry();
      case PHASE_DEMOTED -> transferLeadership().or(this::awaitLeaseExpiry);
      case PHASE_REMOVING ->
          transferLeadership().or(() -> setRaftVoters(listUnchangedNames(configuration)));
      case PHASE_NONE, UNRECOGNIZED -> Optional.empty();
    };
  }

  static String describeFailure(Throwable failure) {
    return String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  /** A worker that the leader does not hear either is about to be evicted. */
  private Optional<String> awaitWorkerConnections() {
    Optional<CoordinatorView> member = views.findView(memberName);
    Optional<CoordinatorView> leader = views.findView(group.getMemberName());
    if (member.isEmpty() || leader.isEmpty()) {
      return Optional.of("it has not replied on its Raft port");
    }
    long missingCount =
        leader.get().getHeartbeatSequencesMap().keySet().stream()
            .filter(incarnation -> !member.get().containsHeartbeatSequences(incarnation))
            .count();
    return missingCount == 0
        ? Optional.empty()
        : Optional.of(
            "%d of %d workers do not reach it"
                .formatted(missingCount, leader.get().getHeartbeatSequencesCount()));
  }

  /** The new member's own report has the cause if it cannot follow the log. */
  private String addMemberWaitReason(String condition) {
    if (!isFetchingReport && context.getLoop().hasReached(nextReportNanos)) {
      isFetchingReport = true;
      var _ =
          group
              .fetchReport(
                  NodeAddress.parse(MemberChanges.getChangingMember(configuration).getAddress()))
              .thenApply(CoordinatorReport::getWaitReason)
              .exceptionally(_ -> "")
              .thenAcceptAsync(
                  reason -> {
                    isFetchingReport = false;
                    nextReportNanos = context.getNowNanos() + REPORT_INTERVAL.toNanos();
                    memberWaitReason = reason;
                  },
                  context.getLoop());
    }
    return memberWaitReason.isEmpty()
        ? condition
        : "%s (it reports: %s)".formatted(condition, memberWaitReason);
  }

  private Optional<String> awaitReadiness() {
    return views.isReady(memberName)
        ? Optional.empty()
        : Optional.of("it has not caught up with the log, or not waited for one lease (L3)");
  }

  /**
   * Once a majority of the previous voters has stopped granting for their configuration, each of
   * its leases includes a grant from before now.
   */
  private Optional<String> awaitLeaseExpiry() {
    if (leaseWaitStartNanos.isEmpty()) {
      List<String> voters = MemberChanges.listPreviousVoters(configuration);
      List<String> missing = voters.stream().filter(name -> !hasApplied(name)).toList();
      if (voters.size() - missing.size() < getMajorityCount(voters.size())) {
        return Optional.of(String.join(" or ", missing) + " must apply the change");
      }
      leaseWaitStartNanos = OptionalLong.of(context.getNowNanos());
    }
    // A follower can have applied a longer limit before this thread has seen it.
    var longestLease = Duration.ofNanos(context.getMetadata().getMaxLeaseDurationNanos());
    return context
            .getLoop()
            .hasElapsed(
                leaseWaitStartNanos.getAsLong(),
                context.getConfig().lease().addDriftMargin(longestLease))
        ? Optional.empty()
        : Optional.of("the leases of the previous configuration are expiring");
  }

  private boolean hasApplied(String name) {
    return views
        .findView(name)
        .filter(view -> view.getConfigurationId() >= configuration.getId())
        .isPresent();
  }

  /** A Ratis leader that removes itself can stop committing, so another member removes it. */
  private Optional<String> transferLeadership() {
    if (!memberName.equals(group.getMemberName())) {
      return Optional.empty();
    }
    List<String> successors =
        listUnchangedNames(configuration).stream().filter(views::isReady).toList();
    if (!successors.isEmpty() && context.getLoop().hasReached(transferRetryNanos)) {
      transferRetryNanos = context.getNowNanos() + TRANSFER_RETRY_DELAY.toNanos();
      group.transferLeadership(successors.get(transferCount++ % successors.size()));
    }
    return Optional.of("another coordinator must take over its leadership");
  }

  private Optional<String> setRaftVoters(List<String> names) {
    if (areVotersSet) {
      return Optional.empty();
    }
    if (!isSettingVoters && context.getLoop().hasReached(voterRetryNanos)) {
      isSettingVoters = true;
      var _ =
          group
              .setVoters(names)
              .whenCompleteAsync(
                  (_, failure) -> {
                    isSettingVoters = false;
                    areVotersSet = failure == null;
                    voterRetryNanos = context.getNowNanos() + VOTER_RETRY_DELAY.toNanos();
                    if (failure != null) {
                      voterFailure = " (%s)".formatted(describeFailure(failure));
                    }
                  },
                  context.getLoop());
    }
    return Optional.of("the Raft group has not committed the change" + voterFailure);
  }
}
