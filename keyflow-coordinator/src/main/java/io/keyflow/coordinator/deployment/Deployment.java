package io.keyflow.coordinator.deployment;

import static java.util.Objects.requireNonNull;

import io.keyflow.checkpoint.JobJars;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.config.ConfigException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one deployment through its {@link DeploymentPhase}s.
 *
 * <p>Thread ownership: the control thread. Invariant: a deployment is never refused while an entry
 * that it has proposed can still take effect (C5).
 */
final class Deployment {
  private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(2);

  /** A job that completes no barrier in this time is replaced from its latest checkpoint. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final Membership membership;
  private final CheckpointController checkpoints;
  private final DeploymentRequest request;
  private final String jarName;
  private final LoadedJobs.Pin pin;
  private final long startNanos;
  private final BlockingCaller surveyCaller;

  private DeploymentPhase phase = DeploymentPhase.LOADING;
  private long phaseStartNanos;
  private String message = "";
  private List<String> changes = List.of();
  private volatile List<String> connectorUris = List.of();
  private @Nullable Candidate candidate;
  private @Nullable DeploymentPlan plan;
  private Optional<PreparedJob> preparation = Optional.empty();
  private Optional<JobChange> dueChange = Optional.empty();

  /** Whether the running job served when the warm-ups began, and none of them has passed yet. */
  private boolean awaitsFirstWarmUp;

  private boolean hasWarmUpStarted;

  /** Whether the plan refuses a durable checkpoint, which a saved last barrier then replaces. */
  private boolean mustReplaceDurableCheckpoint;

  /** The attempt that this deployment has proposed, until the log shows the outcome. */
  private AttemptId proposedAttempt = AttemptId.NONE;

  Deployment(
      LeaderContext context,
      Membership membership,
      CheckpointController checkpoints,
      DeploymentRequest request) {
    this.context = context;
    this.membership = membership;
    this.checkpoints = checkpoints;
    this.request = request;
    jarName =
        JobJars.getName(
            context.getMetadata().getClusterId(),
            context.getTerm(),
            context.getEnvironment().getRandom().nextLong());
    pin = context.getJobs().pinJar(jarName);
    startNanos = context.getNowNanos();
    phaseStartNanos = startNanos;
    surveyCaller = new BlockingCaller(context);
  }

  void startLoading(JarSource jar) {
    ClusterMetadata metadata = context.getMetadata();
    JobCode template =
        JobCode.newBuilder()
            .setJarName(jarName)
            .setRequestTimeMillis(context.getWallMillis())
            .build();

    context.callBlocking(
        () -> {
          JobDeployment job =
              Candidate.loadJob(context.getJobs(), metadata.getJob(), request, jar, template);
          connectorUris =
              Stream.concat(
                      job.code().getSourceUrisMap().values().stream(),
                      job.code().getSinkUrisMap().values().stream())
                  .toList();
          return Candidate.probeConnectors(context.getJobs(), metadata, job);
        },
        this::checkCandidate,
        failure -> {
          if (phase == DeploymentPhase.LOADING) {
            refuseJob(describeFailure(failure));
          }
        });
  }

  DeploymentStatus getStatus() {
    return new DeploymentStatus(request.id(), phase, changes, message, connectorUris);
  }

  /** A drain or an eviction does not wait for a barrier that the store delays. */
  boolean postponesMoves() {
    return phase == DeploymentPhase.SWITCHING
        && !context.getLoop().hasElapsed(phaseStartNanos, BARRIER_TIMEOUT);
  }

  Optional<PreparedJob> findPreparation() {
    return preparation;
  }

  /** Returns the attempt to propose in this step. */
  Optional<JobChange> findDueChange() {
    return dueChange;
  }

  void recordProposal() {
    proposedAttempt = MetadataQueries.getNextAttempt(context.getMetadata());
  }

  /** Records that the proposal has committed, with or without an effect. */
  void recordCommit() {
    proposedAttempt = AttemptId.NONE;
  }

  void advance() {
    dueChange = Optional.empty();
    JobDescriptor running = context.getMetadata().getJob();
    boolean isRunning = running.getCode().getDeploymentId().equals(request.id());
    if (phase.isPending() && isRunning) {
      changePhase(DeploymentPhase.STARTING, "");
    }
    switch (phase) {
      case LOADING -> refuseAfterTimeout("the leader has not stored and loaded the job");
      case PREPARING, SWITCHING -> continueSwitch(requireNonNull(candidate), running);
      case STARTING -> {
        if (!isRunning) {
          changePhase(DeploymentPhase.REPLACED, "A later deployment has replaced the job.");
        } else if (hasStarted(context, membership)) {
          if (checkpoints.getDeploymentSaver().isJobSaved()) {
            changePhase(DeploymentPhase.DEPLOYED, describeStart(context));
          } else {
            message = "the new job is not saved in the checkpoint store yet";
          }
        }
      }
      case CHECKED, DEPLOYED, REPLACED, REFUSED -> {}
    }
  }

  void close() {
    pin.close();
  }

  /** Returns whether the job of the log answers queries, or an operator has stopped it. */
  static boolean hasStarted(LeaderContext context, Membership membership) {
    return context.getMetadata().getSuspended()
        || (MetadataQueries.isServing(context.getMetadata())
            && membership.getMembers().stream()
                .filter(membership::isOwner)
                .allMatch(member -> member.getAttemptReport().getLeaseHeld()));
  }

  static String describeStart(LeaderContext context) {
    return context.getMetadata().getSuspended()
        ? "The job is stopped. `keyflow resume` starts the new one."
        : "";
  }

  /** Ends the deployment, unless the outcome of its proposal is unknown. */
  void refuseJob(String cause) {
    if (!proposedAttempt.isAfter(context.getAttemptNumber())) {
      changePhase(DeploymentPhase.REFUSED, cause);
    }
  }

  private void checkCandidate(Candidate loaded) {
    if (phase == DeploymentPhase.LOADING
        && createPlan(loaded, MetadataQueries.getRestorableInput(context.getMetadata()))) {
      JobChange change = requireNonNull(plan).createChange(false);
      preparation =
          Optional.of(
              request.skipWarmUp()
                  ? new PreparedJob(change.job(), List.of())
                  : PreparedJob.rewindSplits(
                      change, context.getMetadata().getInput(), loaded.earlierInput()));
      awaitsFirstWarmUp =
          !request.skipWarmUp()
              && MetadataQueries.isServing(context.getMetadata())
              && membership.getSuspects().isEmpty()
              && !membership.isJobStopped();
      changePhase(request.check() ? DeploymentPhase.CHECKED : DeploymentPhase.PREPARING, "");
    }
  }

  /** Returns whether the plan accepts the candidate. */
  private boolean createPlan(Candidate loaded, InputPosition input) {
    DeploymentPlan created;
    try {
      created = new DeploymentPlan(loaded, request, input);
    } catch (RuntimeException | LinkageError e) { // The plan calls the job's codecs and sources.
      refuseJob("Cannot compare the jobs: " + e);
      return false;
    }
    changes = created.getChanges();
    if (created.findRefusal().isPresent()) {
      refuseJob(created.findRefusal().get());
      return false;
    }
    candidate = loaded;
    plan = created;
    return true;
  }

  private void continueSwitch(Candidate loaded, JobDescriptor running) {
    JobDescriptor job = preparation.orElseThrow().job();
    Optional<String> failure = findWorkerFailure(job);
    Optional<String> unprepared = describeUnpreparedWorkers(job);
    awaitsFirstWarmUp &=
        membership.getWorkers().stream().noneMatch(worker -> worker.canRunJob(job));
    hasWarmUpStarted |=
        membership.getWorkers().stream()
            .anyMatch(worker -> !worker.getJobStatus(job).getFingerprint().isEmpty());
    if (!running.equals(loaded.previous())) {
      refuseJob("A restore or a restart has changed the job meanwhile. Repeat the command.");
    } else if (failure.isPresent()) {
      refuseJob(failure.get());
    } else if (awaitsFirstWarmUp
        && hasWarmUpStarted
        && membership.isJobStopped()
        && !context.getMetadata().getSuspended()) {
      refuseJob(
          "All workers have stopped during the warm-up of the new job, which may be the cause. Check their logs.");
    } else if (unprepared.isPresent()) {
      changePhase(DeploymentPhase.PREPARING, unprepared.get());
    } else if (loaded.isSurveyOutdated(context.getMetadata())) {
      changePhase(DeploymentPhase.PREPARING, "the splits of the sources are being listed");
      ClusterMetadata metadata = context.getMetadata();
      surveyCaller.startCall(() -> loaded.surveySources(metadata), result -> candidate = result);
    } else {
      changePhase(DeploymentPhase.SWITCHING, "");
      continueBarrier(loaded);
    }
    if (phase.isPending() && dueChange.isEmpty()) {
      refuseAfterTimeout(message);
    }
  }

  private Optional<String> findWorkerFailure(JobDescriptor job) {
    return membership.getWorkers().stream()
        .filter(worker -> worker.getJobStatus(job).getState() == JobStatus.State.STATE_FAILED)
        .findFirst()
        .map(
            worker ->
                "The new job has failed on %s: %s"
                    .formatted(worker.getName(), worker.getJobStatus(job).getError()));
  }

  /**
   * Without members, the standbys test the job. One that cannot load the running job prepares no
   * other, and must not prevent the deployment that repairs it.
   */
  private Optional<String> describeUnpreparedWorkers(JobDescriptor job) {
    List<WorkerSession> unprepared =
        (membership.isJobStopped()
                ? membership.getAvailableStandbys(context.getMetadata().getJob())
                : membership.getMembers())
            .stream().filter(worker -> !worker.canRunJob(job)).toList();
    return unprepared.stream()
        .max(Comparator.comparing(worker -> !worker.getJobStatus(job).getError().isEmpty()))
        .map(
            worker ->
                "%d workers have not loaded and warmed up the job, such as %s. %s"
                    .formatted(
                        unprepared.size(), worker.getName(), worker.getJobStatus(job).getError())
                    .strip());
  }

  private void continueBarrier(Candidate loaded) {
    ClusterMetadata metadata = context.getMetadata();
    boolean needsSaving =
        requireNonNull(plan).needsSavedCheckpoint() || mustReplaceDurableCheckpoint;
    if (membership.isJobStopped()) {
      requestAttempt(loaded, true);
    } else if (!membership.getSuspects().isEmpty()) {
      message = membership.getSuspects().iterator().next().getName() + " is suspected";
      checkpoints.cancelFinalBarrier();
    } else if (cannotTakeBarrier(needsSaving)) {
      requestAttempt(loaded, true);
    } else if (metadata.hasHandoff() || metadata.getRetainedWorkersCount() > 0) {
      message = "a handoff is in progress";
      checkpoints.cancelFinalBarrier();
    } else if (!checkpoints.takeFinalBarrier(needsSaving)) {
      message =
          "the running job has not %s a checkpoint".formatted(needsSaving ? "saved" : "taken");
    } else if (needsSaving || acceptsDurableCheckpoint(loaded)) {
      requestAttempt(loaded, false);
    } else {
      mustReplaceDurableCheckpoint = true;
      context.getLoop().requestStep();
    }
  }

  /** A fallback restores the durable checkpoint until the new job has saved one (J2). */
  private boolean acceptsDurableCheckpoint(Candidate loaded) {
    try {
      return new DeploymentPlan(loaded, request, context.getMetadata().getInput())
          .findRefusal()
          .isEmpty();
    } catch (RuntimeException | LinkageError _) {
      return false; // createPlan reports it.
    }
  }

  /**
   * A job that fails or hangs must be replaceable. One that serves is never returned to an older
   * checkpoint only because the store is slow.
   */
  private boolean cannotTakeBarrier(boolean needsSaving) {
    ClusterMetadata metadata = context.getMetadata();
    boolean hasFailed =
        membership.getMembers().stream()
            .map(WorkerSession::getAttemptReport)
            .anyMatch(
                report ->
                    report.hasFailure()
                        && report.getFailure().getKind() != AttemptFailure.Kind.KIND_CHANNEL);
    boolean mayLoseLittle = !needsSaving && !metadata.hasHandoff();
    return hasFailed
        || (context.getLoop().hasElapsed(phaseStartNanos, BARRIER_TIMEOUT)
            && (mayLoseLittle || !MetadataQueries.isServing(metadata)));
  }

  /** Held events can have appeared since the first check, so the plan is made again. */
  private void requestAttempt(Candidate loaded, boolean allowsFallback) {
    ClusterMetadata metadata = context.getMetadata();
    message = "the workers cannot restore the latest checkpoint";
    if (context.isStoreOwner()
        && (!allowsFallback || createPlan(loaded, metadata.getInput()))
        && createPlan(loaded, MetadataQueries.getRestorableInput(metadata))) {
      dueChange = Optional.of(requireNonNull(plan).createChange(allowsFallback));
    } else if (!context.isStoreOwner()) {
      message = "the cluster does not own its checkpoint store";
      checkpoints.cancelFinalBarrier();
    }
  }

  private void refuseAfterTimeout(String cause) {
    if (context.getLoop().hasElapsed(phaseStartNanos, PHASE_TIMEOUT)) {
      refuseJob("Timeout after %d s: %s".formatted(PHASE_TIMEOUT.toSeconds(), cause));
    }
  }

  private void changePhase(DeploymentPhase next, String nextMessage) {
    message = nextMessage;
    if (next == phase) {
      return;
    }
    if (phase == DeploymentPhase.SWITCHING) {
      checkpoints.cancelFinalBarrier();
    }
    phase = next;
    phaseStartNanos = context.getNowNanos();
    if (!next.isPending()) {
      candidate = null; // It refers to the classes of both jobs.
      plan = null;
      preparation = Optional.empty();
      dueChange = Optional.empty();
      close();
    }
    if (!request.check()) {
      context.recordEvent(
          "deployment_" + next.name().toLowerCase(Locale.ROOT),
          Map.of(
              "deployment_id", request.id(),
              "attempt", context.getAttemptNumber().value(),
              "elapsed_ms", context.getMillisSince(startNanos),
              "changes", changes,
              "message", message));
    }
  }

  private static String describeFailure(Exception failure) {
    return failure instanceof ConfigException
        ? String.valueOf(failure.getMessage())
        : Failures.describeFailure(failure);
  }
}
