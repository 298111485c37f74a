package io.keyflow.worker.control;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.JobPlan;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.runtime.Backoff;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.dataflow.JobPreparation;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the jobs of the leader's {@link JobPlan} ready, one at a time: first the job that the log
 * names, unless it runs, and then the candidate of a deployment.
 *
 * <p>Invariant (J1): a member changes its job only with an attempt. A standby has no state, and
 * changes to the job of the log as soon as that is ready.
 *
 * <p>Thread ownership: the control thread.
 */
final class JobController {
  private static final Logger LOG = LoggerFactory.getLogger(JobController.class);
  private static final Backoff FETCH_BACKOFF =
      new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  /** The job of the log has run elsewhere, so the cause of its failure here may end. */
  private static final Duration FAILED_JOB_RETRY_DELAY = Duration.ofSeconds(10);

  /** A deployment waits for the warm-up. */
  private static final Duration MAX_WARM_UP_DURATION = Duration.ofSeconds(2);

  private static final int MAX_ERROR_LENGTH = 2_000;

  /** A job that is not running yet. */
  private static final class PendingJob {
    final JobDescriptor descriptor;
    @Nullable JobPreparation preparation;
    boolean hasFailedToLoad;
    boolean hasOwnCode;
    String loadError = "";
    int fetchCount;

    PendingJob(JobDescriptor descriptor) {
      this.descriptor = descriptor;
    }

    JobStatus.State getState() {
      if (preparation != null) {
        return hasOwnCode ? JobStatus.State.STATE_READY : preparation.getState();
      }
      return hasFailedToLoad ? JobStatus.State.STATE_FAILED : JobStatus.State.STATE_PREPARING;
    }

    String getError() {
      return preparation == null ? loadError : preparation.getError();
    }
  }

  private final ControlContext context;
  private final JobLoader loader;
  private final StandbyWarmUp warmUp;
  private final CompletableFuture<?> configuredTableLoad;
  private JobPlan plan = JobPlan.getDefaultInstance();
  private String runningFingerprint;
  private ByteString runningSchema;
  private @Nullable PendingJob pending;
  private boolean isAttemptDeferred;

  JobController(ControlContext context, JobLoader loader, StandbyWarmUp warmUp) {
    this.context = context;
    this.loader = loader;
    this.warmUp = warmUp;
    WorkerJob job = context.dataflow().getJob().getCode();
    runningFingerprint = job.fingerprint();
    runningSchema = ByteString.copyFrom(JobSchema.of(job.graph()).toBytes());
    configuredTableLoad = job.getFirstTableLoad();
    if (!configuredTableLoad.isDone()) {
      var _ = configuredTableLoad.thenRunAsync(this::advanceJobs, context.scheduler());
    }
  }

  void applyPlan(JobPlan newPlan) {
    plan = newPlan;
    advanceJobs();
  }

  /**
   * Returns false if this worker is in {@code assignment} and lacks the job of the log, because the
   * leader has acted on an outdated report. It then asks for the plan again once the job is ready.
   */
  boolean canEnterAttempt(Assignment assignment) {
    isAttemptDeferred =
        needsPlannedJob()
            && !isPlannedJobPrepared()
            && AssignmentUpdates.findWorkerIndex(
                    assignment, context.settings().descriptor().getIncarnation())
                >= 0;
    return !isAttemptDeferred;
  }

  /** Returns how the dataflow must change for {@code attempt}, which the caller then starts. */
  DataflowPlan.JobChange enterAttempt(AttemptPlan attempt) {
    boolean startsPreparedJob = isPlannedJobPrepared();
    if (startsPreparedJob) {
      recordJobStart();
    }
    // A worker that has just become a standby may change its job, and a candidate may be waiting.
    context.scheduler().execute(this::advanceJobs);
    return new DataflowPlan.JobChange(
        startsPreparedJob, attempt.getAddedStagesList(), attempt.getAddedSourcesList());
  }

  void addReport(WorkerReport.Builder report) {
    String configuredFingerprint = context.settings().jobFingerprint();
    if (pending != null
        && pending.hasOwnCode
        && pending.hasFailedToLoad
        && !pending.descriptor.hasCode()) {
      report
          .addJobsBuilder()
          .setFingerprint(configuredFingerprint)
          .setState(JobStatus.State.STATE_FAILED)
          .setError(pending.getError());
    } else if (lacksConfiguredTables() || !runningFingerprint.equals(configuredFingerprint)) {
      report
          .addJobsBuilder()
          .setFingerprint(configuredFingerprint)
          .setState(JobStatus.State.STATE_PREPARING);
    }
    for (JobDescriptor job : List.of(plan.getJob(), plan.getCandidate())) {
      if (job.hasCode()) {
        JobStatus.Builder status = report.addJobsBuilder().setFingerprint(job.getFingerprint());
        if (isRunning(job)) {
          status.setState(JobStatus.State.STATE_READY);
        } else if (pending != null && isSameJob(pending.descriptor, job)) {
          String error = pending.getError();
          status
              .setState(pending.getState())
              .setError(error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)));
        }
      }
    }
  }

  void stop() {
    plan = JobPlan.getDefaultInstance();
    discardPendingJob();
  }

  private void advanceJobs() {
    JobDescriptor needed = needsPlannedJob() ? plan.getJob() : plan.getCandidate();
    if (pending != null && !isSameJob(pending.descriptor, needed)) {
      discardPendingJob();
    }
    if (pending == null && !needed.getFingerprint().isEmpty() && !isRunning(needed)) {
      startPreparation(new PendingJob(needed));
    }
    if (isAttemptDeferred && isPlannedJobPrepared()) {
      isAttemptDeferred = false;
      context.link().reconnectToLeader();
    }
    AttemptProgress progress = context.lifecycle().getProgress();
    if (isPlannedJobPrepared() && progress.phase == WorkerPhase.WORKER_PHASE_STANDBY) {
      warmUp.restartWarmUp();
      recordJobStart();
      context.dataflow().changeStandbyJob(progress.attempt);
      advanceJobs();
    }
    warmUp.setBlocked(needsPlannedJob() || lacksConfiguredTables());
    context.reports().requestReport();
  }

  /** A worker that got key groups before it has its tables would hold up the job's input (K9). */
  private boolean lacksConfiguredTables() {
    return !configuredTableLoad.isDone()
        && runningFingerprint.equals(context.settings().jobFingerprint());
  }

  /** Before the first deployment, the log can name a job that only other workers have. */
  private boolean needsPlannedJob() {
    JobDescriptor job = plan.getJob();
    return !isRunning(job)
        && (job.hasCode() || job.getFingerprint().equals(context.settings().jobFingerprint()));
  }

  private boolean isPlannedJobPrepared() {
    return pending != null
        && isSameJob(pending.descriptor, plan.getJob())
        && pending.getState() == JobStatus.State.STATE_READY;
  }

  private boolean isRunning(JobDescriptor job) {
    return job.getFingerprint().equals(runningFingerprint) && job.getSchema().equals(runningSchema);
  }

  private static boolean isSameJob(JobDescriptor first, JobDescriptor second) {
    return first.getFingerprint().equals(second.getFingerprint())
        && first.getSchema().equals(second.getSchema());
  }

  private void startPreparation(PendingJob job) {
    pending = job;
    if (job.descriptor.getFingerprint().equals(runningFingerprint)) {
      job.hasOwnCode = true; // Only the order of the stages or the history of the state differs.
      try {
        prepareJob(job, context.dataflow().getJob().getCode());
      } catch (IllegalArgumentException e) {
        context.scheduler().execute(() -> handleLoadFailure(job, e));
      }
    } else {
      loadJob(job);
    }
  }

  private void loadJob(PendingJob job) {
    job.fetchCount++;
    context
        .environment()
        .callBlocking(
            () -> loader.loadJob(job.descriptor),
            context.scheduler(),
            code -> {
              if (job.equals(pending)) {
                prepareLoadedJob(job, code);
              } else {
                context.environment().getBlockingExecutor().execute(code.unloader());
              }
            },
            failure -> handleLoadFailure(job, failure));
  }

  /**
   * Creating the tasks calls the job's codecs, whose failure must not stop the running job (J2).
   */
  private void prepareLoadedJob(PendingJob job, WorkerJob code) {
    try {
      prepareJob(job, code);
    } catch (RuntimeException | LinkageError e) {
      context.environment().getBlockingExecutor().execute(code.unloader());
      handleLoadFailure(job, e);
    }
  }

  private void handleLoadFailure(PendingJob job, Throwable failure) {
    if (!job.equals(pending)) {
      return;
    }
    job.loadError = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    job.hasFailedToLoad = !(failure instanceof IOException);
    if (job.hasFailedToLoad) {
      finishPreparation(job);
      return;
    }
    if (job.fetchCount == 1) {
      LOG.warn("Cannot fetch job {}; retrying: {}", job.descriptor.getFingerprint(), job.loadError);
    }
    context
        .scheduler()
        .schedule(
            FETCH_BACKOFF.getDelay(job.fetchCount),
            () -> {
              if (job.equals(pending)) {
                loadJob(job);
              }
            });
    context.reports().requestReport();
  }

  private void prepareJob(PendingJob job, WorkerJob code) {
    JobSchema schema = JobSchema.fromBytes(job.descriptor.getSchema().toByteArray());
    boolean isCandidate = isSameJob(job.descriptor, plan.getCandidate());
    job.preparation =
        context
            .dataflow()
            .prepareJob(
                code,
                schema,
                new JobPreparation.Plan(
                    isCandidate,
                    isCandidate ? plan.getWarmUpSplitsList() : List.of(),
                    Collections.min(
                        List.of(context.settings().warmUpDuration(), MAX_WARM_UP_DURATION)),
                    () -> finishPreparation(job)));
  }

  private void finishPreparation(PendingJob job) {
    boolean hasFailed = job.getState() == JobStatus.State.STATE_FAILED;
    recordEvent(hasFailed ? "job_preparation_failed" : "job_prepared", job);
    if (hasFailed) {
      LOG.warn("Job {} cannot run: {}", job.descriptor.getFingerprint(), job.getError());
      context.scheduler().schedule(FAILED_JOB_RETRY_DELAY, () -> retryIfPlanned(job));
    }
    advanceJobs();
  }

  private void retryIfPlanned(PendingJob job) {
    if (job.equals(pending) && isSameJob(job.descriptor, plan.getJob())) {
      discardPendingJob();
      advanceJobs();
    } else if (job.equals(pending)) {
      context.scheduler().schedule(FAILED_JOB_RETRY_DELAY, () -> retryIfPlanned(job));
    }
  }

  private void recordJobStart() {
    PendingJob job = requireNonNull(pending);
    pending = null;
    runningFingerprint = job.descriptor.getFingerprint();
    runningSchema = job.descriptor.getSchema();
    recordEvent("job_changed", job);
  }

  private void discardPendingJob() {
    if (pending != null && pending.preparation != null) {
      context.dataflow().discardPreparedJob();
    }
    pending = null;
  }

  private void recordEvent(String type, PendingJob job) {
    context
        .environment()
        .getEventLog()
        .recordEvent(
            type, Map.of("fingerprint", job.descriptor.getFingerprint(), "cause", job.getError()));
  }
}
