package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Starts the job when it has no surviving member: at first, after a suspension and after the loss
 * of all workers. Until the first deployment, such a start also changes to the job of the nodes'
 * configuration. Confined to the control thread.
 */
final class JobStarter {
  private static final Duration INCOMPLETE_START_DELAY = Duration.ofSeconds(30);

  /** Lets workers that were lost before a restart, and start with the others, join too. */
  private static final Duration COMPLETE_RESTART_DELAY = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final Membership membership;
  private final AttemptLauncher launcher;
  private final UpgradeCheck upgradeCheck;
  private final JobDescriptor leaderJob;

  JobStarter(
      LeaderContext context,
      Membership membership,
      AttemptLauncher launcher,
      UpgradeCheck upgradeCheck) {
    this.upgradeCheck = upgradeCheck;
    this.context = context;
    this.membership = membership;
    this.launcher = launcher;
    this.leaderJob = context.getJobs().getConfiguredJob().describeJob();
  }

  /** Returns the next step towards running the job on the standby workers. */
  Decision decideStart(AttemptCause cause) {
    if (!context.isStoreOwner()) {
      return Decision
          .NONE; // The log can be old or a copy, and workers would have to read the store.
    }
    if (membership.isStoreProofInProgress()) {
      return Decision.NONE; // The job would start on the first few workers that finish.
    }
    JobDescriptor job = context.getMetadata().getJob();
    if (!job.hasCode()
        && !membership.getAvailableStandbys(leaderJob).isEmpty()
        && upgradeCheck.isUpgrade(job)) {
      switch (upgradeCheck.checkUpgrade(job)) {
        case UpgradeCheck.Pending(Optional<WaitReason> reason) -> {
          return reason.map(Decision::waitFor).orElse(Decision.NONE);
        }
        case UpgradeCheck.Accepted(JobDescriptor nextJob, SplitChanges changes) -> {
          if (!changes.equals(SplitChanges.getDefaultInstance())) {
            return new Decision.ChangeSplits(nextJob, changes);
          }
          job = nextJob;
        }
        case UpgradeCheck.Refused(String refusal) -> {
          if (membership.getAvailableStandbys(job).isEmpty()) {
            return Decision.waitFor(
                new WaitReason(
                    WaitReason.Code.JOB_INCOMPATIBLE,
                    "%s Nothing has changed: restart the nodes with the previous job jar and sources, or with compatible ones."
                        .formatted(refusal)));
          }
        }
      }
    }
    if (isJobLoading(job)) {
      return Decision.NONE; // The job would start on the first few workers that have loaded it.
    }
    List<WorkerSession> workers = membership.getAvailableStandbys(job);
    RecoveryConfig config = context.getConfig().recovery();
    if (!haveWorkersJoined(workers, config)) {
      if (!workers.isEmpty() && config.initialWorkerCount() == 0) {
        return Decision.NONE; // No worker is missing, and the join delay is running.
      }
      return Decision.waitFor(
          new WaitReason(
              WaitReason.Code.WORKERS_JOINING,
              "Waiting for workers with job fingerprint %s: %d have joined and recovery.initial-worker-count is %d."
                  .formatted(job.getFingerprint(), workers.size(), config.initialWorkerCount())));
    }
    Optional<Assignment> target = launcher.planRestore(workers, job);
    return target.isPresent()
        ? new Decision.Start(target.get(), job, cause)
        : Decision.waitFor(launcher.describeShortage(workers));
  }

  /** A worker that reports an error is not awaited, and later arrivals do not extend the wait. */
  private boolean isJobLoading(JobDescriptor job) {
    List<WorkerSession> standbys = membership.getStandbys();
    return job.hasCode()
        && standbys.stream()
            .anyMatch(
                worker -> !worker.canRunJob(job) && worker.getJobStatus(job).getError().isEmpty())
        && standbys.stream()
            .noneMatch(
                worker ->
                    context
                        .getLoop()
                        .hasElapsed(worker.getResponsiveSinceNanos(), INCOMPLETE_START_DELAY));
  }

  private boolean haveWorkersJoined(List<WorkerSession> workers, RecoveryConfig config) {
    if (workers.isEmpty()) {
      return false;
    }
    long lastJoinNanos =
        workers.stream().mapToLong(WorkerSession::getResponsiveSinceNanos).max().orElseThrow();
    if (config.initialWorkerCount() == 0) {
      return context.getLoop().hasElapsed(lastJoinNanos, config.joinDelay());
    }
    return workers.size() >= config.initialWorkerCount()
        || context
            .getLoop()
            .hasElapsed(lastJoinNanos, computeIncompleteStartDelay(workers.size(), config));
  }

  /**
   * Clients wait for a job that has run before, and late workers can join it by a handoff. So its
   * delay is proportional to the missing workers, and reaches the maximum when half are missing. A
   * worker that the job had lost before its latest snapshot does not count as missing. The last
   * attempt or entry of the checkpoint log gives no such count, because it shrinks while the nodes
   * are stopped one by one.
   */
  private Duration computeIncompleteStartDelay(int workerCount, RecoveryConfig config) {
    if (context.getAttemptNumber().equals(AttemptId.NONE)
        || 2 * workerCount <= config.initialWorkerCount()) {
      return INCOMPLETE_START_DELAY;
    }
    int previousCount = MetadataQueries.getLatestSnapshot(context.getMetadata()).getWorkerCount();
    int expectedCount =
        previousCount == 0
            ? config.initialWorkerCount()
            : Math.min(previousCount, config.initialWorkerCount());
    int missingCount = expectedCount - workerCount;
    if (missingCount <= 0) {
      return COMPLETE_RESTART_DELAY;
    }
    return Collections.max(
        List.of(
            config.joinDelay(),
            INCOMPLETE_START_DELAY.multipliedBy(2L * missingCount).dividedBy(expectedCount)));
  }
}
