package io.keyflow.coordinator.session;

import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Determines whether a machine can be lost, and whether a rolling restart may continue. */
final class RedundancyMonitor implements LeaderComponent {
  /** Backups that nothing has seeded for this long are not expected, as for lack of memory. */
  private static final Duration SEEDING_START_TIMEOUT = Duration.ofSeconds(15);

  private final LeaderContext context;
  private final Membership membership;
  private final FollowerViews followerViews;
  private final BackupController backups;
  private long lastActivityNanos;

  RedundancyMonitor(
      LeaderContext context,
      Membership membership,
      FollowerViews followerViews,
      BackupController backups) {
    this.context = context;
    this.membership = membership;
    this.followerViews = followerViews;
    this.backups = backups;
    this.lastActivityNanos = context.getNowNanos();
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.RECORD;
  }

  @Override
  public void advance() {
    if (!isOwnershipStable() || backups.isSeeding()) {
      lastActivityNanos = context.getNowNanos();
    }
  }

  /** Returns whether the job has all the protection that it can get with its present workers. */
  boolean isRestartSafe() {
    return isOwnershipStable()
        && !isAwaitingSegments()
        && (!context.getConfig().checkpoint().backups()
            || membership.getMembers().size() == 1
            || context.getLoop().hasElapsed(lastActivityNanos, SEEDING_START_TIMEOUT)
            || countKeyGroupsWithoutPossibleBackups() == 0);
  }

  int countUnprotectedKeyGroups() {
    return countKeyGroupsBelow(1);
  }

  /** Counts those that have fewer than {@code checkpoint.backup-count} backups. */
  int countUnderprotectedKeyGroups() {
    return countKeyGroupsBelow(getBackupCount());
  }

  List<CoordinatorStatus> listCoordinators() {
    return followerViews.listCoordinators();
  }

  /**
   * Returns each reason why a tolerable loss of machines could need the store or end the quorum.
   */
  List<String> describeGaps() {
    ClusterMetadata metadata = context.getMetadata();
    List<String> gaps = new ArrayList<>();
    int unprotectedCount = countUnprotectedKeyGroups();
    if (!MetadataQueries.isServing(metadata)) {
      gaps.add(metadata.getSuspended() ? "The job is suspended." : "The job is not serving.");
    } else if (unprotectedCount > 0) {
      gaps.add(
          "%d key groups have no backup%s."
              .formatted(unprotectedCount, describeMissingBackupCause()));
    } else if (countKeyGroupsWithoutPossibleBackups() > 0) {
      gaps.add(
          "%d key groups have fewer backups than checkpoint.backup-count (%d)."
              .formatted(countKeyGroupsWithoutPossibleBackups(), getBackupCount()));
    }
    List<WorkerSession> downloading = backups.getDownloads().listDownloadingMembers();
    if (!downloading.isEmpty()) {
      gaps.add(
          "Workers that are downloading cold keys from the store: %d, including %s."
              .formatted(downloading.size(), downloading.getFirst().getName()));
    }
    if (metadata.hasHandoff()) {
      gaps.add("A handoff is in progress: %s.".formatted(metadata.getHandoff().getCause()));
    } else if (metadata.getRetainedWorkersCount() > 0) {
      gaps.add("A worker that has left holds unsaved output.");
    } else if (membership.getMembers().stream().anyMatch(membership::isDraining)) {
      gaps.add("A draining worker waits for its handoff.");
    }
    List<WorkerSession> unusable =
        membership.getStandbys().stream()
            .filter(
                standby -> !metadata.getJob().hasCode() && !standby.canRunJob(metadata.getJob()))
            .toList();
    if (MetadataQueries.isServing(metadata) && !unusable.isEmpty()) {
      gaps.add(
          "Workers that get no key groups, because their job.jar, job settings or sources differ from the running job's: %d, including %s."
              .formatted(unusable.size(), unusable.getFirst().getName()));
    }
    if (!membership.getSuspects().isEmpty()) {
      gaps.add(
          "Suspected workers: %d, including %s."
              .formatted(
                  membership.getSuspects().size(),
                  membership.getSuspects().iterator().next().getName()));
    }
    if (metadata.getCoordinators().hasChange()) {
      gaps.add(
          metadata.getCoordinators().getChange().getMemberName() + " is being added or removed.");
    }
    List<CoordinatorStatus> coordinators = listCoordinators();
    long readyCount =
        coordinators.stream()
            .map(CoordinatorStatus::state)
            .filter(
                state ->
                    state == CoordinatorStatus.State.LEADER
                        || state == CoordinatorStatus.State.FOLLOWER)
            .count();
    String advice =
        readyCount > CoordinatorConfigurations.getMajorityCount(coordinators.size())
            ? " Restart at most one other coordinator at a time."
            : " Do not restart another coordinator.";
    for (CoordinatorStatus coordinator : coordinators) {
      switch (coordinator.state()) {
        case UNREACHABLE -> gaps.add(coordinator.name() + " is unreachable." + advice);
        case NOT_READY -> gaps.add(coordinator.name() + " is not ready." + advice);
        case LEADER, FOLLOWER -> {}
      }
    }
    return gaps;
  }

  /** Unlike a seed, this has no timeout: a disk that cannot take the segments is not awaited. */
  private boolean isAwaitingSegments() {
    BackupCoverage listed = context.getBackupCoverage();
    BackupCoverage downloaded = backups.getDownloads().getCoverage();
    int backupCount = listed.limitBackupCount(getBackupCount());
    return !backups.getDownloads().listDownloadingMembers().isEmpty()
        || (!downloaded.equals(listed)
            && downloaded.countKeyGroups(backupCount) < listed.countKeyGroups(backupCount));
  }

  private String describeMissingBackupCause() {
    if (!context.getConfig().checkpoint().backups()) {
      return ", because checkpoint.backups is false or checkpoint.backup-count is 0";
    }
    if (membership.getSuspects().stream().anyMatch(WorkerSession::hasFailed)) {
      return ", because workers have failed";
    }
    BackupCoverage coverage = context.getBackupCoverage();
    if (ReplicaIndex.isCurrent(context.getMetadata())
        && coverage.collectPromotableKeyGroups().cardinality() > coverage.countKeyGroups(1)) {
      return " on another machine. If this lasts, add machines or memory";
    }
    if (ReplicaIndex.isCurrent(context.getMetadata())
        && coverage.countKeyGroups(1) == context.getConfig().keyGroupCount()) {
      return " that has downloaded their cold keys";
    }
    return membership.getMembers().size() == 1 ? ", because the job has only one worker" : "";
  }

  /** A cluster of too few machines for all backups must not block a rolling restart forever. */
  private int countKeyGroupsWithoutPossibleBackups() {
    return countKeyGroupsBelow(context.getBackupCoverage().limitBackupCount(getBackupCount()));
  }

  private int countKeyGroupsBelow(int backupCount) {
    return context.getConfig().keyGroupCount()
        - (ReplicaIndex.isCurrent(context.getMetadata())
            ? getLiveCoverage().countKeyGroups(Math.max(1, backupCount))
            : 0);
  }

  /** The log lists the copies on failed workers until another attempt can start. */
  private BackupCoverage getLiveCoverage() {
    Set<Long> failedIncarnations =
        membership.getSuspects().stream()
            .filter(WorkerSession::hasFailed)
            .map(WorkerSession::getIncarnation)
            .collect(Collectors.toSet());
    return backups.getDownloads().getCoverage(failedIncarnations);
  }

  private int getBackupCount() {
    return context.getConfig().checkpoint().backupCount();
  }

  private boolean isOwnershipStable() {
    return MetadataQueries.isServing(context.getMetadata())
        && !context.getMetadata().hasHandoff()
        && context.getMetadata().getRetainedWorkersCount() == 0
        && membership.getSuspects().isEmpty();
  }
}
