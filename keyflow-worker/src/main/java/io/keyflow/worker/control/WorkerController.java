package io.keyflow.worker.control;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.CacheContents;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.DrainState;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.worker.cache.CheckpointCache;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowListener;
import io.keyflow.worker.dataflow.JobStages;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.lease.DeathDetector;
import io.keyflow.worker.lease.OwnershipLease;
import io.keyflow.worker.restore.KeyGroupLoader;
import io.keyflow.worker.serving.ServingState;
import io.keyflow.worker.serving.WarmUpServing;
import io.keyflow.worker.serving.WorkerQueryBackend;
import io.keyflow.worker.upload.SnapshotUploader;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The worker's control plane: creates its components, routes the leader's commands and the
 * dataflow's progress to them, and stops them.
 *
 * <p>Thread ownership: the thread of a transport that carries no data traffic. The {@link
 * LeaseRenewer} has its own. Any thread may call the public methods.
 */
public final class WorkerController {
  private static final long STATISTICS_INTERVAL_NANOS = 900_000_000;

  /** A sample is work for every task, so none is taken during a recovery from backups. */
  private static final long STATISTICS_DELAY_AFTER_PLAN_NANOS = 300_000_000;

  /** A running cluster's leader usually answers within this time, and a preload is then wasted. */
  private static final Duration PRELOAD_DELAY = Duration.ofMillis(200);

  private final ControlSettings settings;
  private final Clock clock;
  private final Scheduler scheduler;
  private final OwnershipLease lease;
  private final ServingState serving;
  private final AttemptLifecycle lifecycle;
  private final LeaseRenewer renewer;
  private final CoordinatorLink link;
  private final ReportSender reports;
  private final Dataflow dataflow;
  private final CheckpointStore store;
  private final WorkerMetrics metrics;
  private final CheckpointCache cache;
  private final KeyGroupLoader loader;
  private final AttemptRunner attempts;
  private final OwnershipController ownership;
  private final CheckpointParticipant checkpoints;
  private final StandbyWarmUp warmUp;
  private final SourceProbes sourceProbes;
  private final MachineProbation machineProbation;
  private final JobController jobs;
  private final StoreProof storeProof;
  private final WorkerQueryBackend queryBackend;
  private final DrainRequest drain = new DrainRequest();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private BackupPlan backupPlan = BackupPlan.getDefaultInstance();
  private boolean isBackupPlanReported;
  private boolean isStopped;

  private long nextStatisticsNanos;
  private long statisticsDelayEndNanos;

  /**
   * Creates the control plane. {@code dataflowFactory} receives the control thread and the
   * listener.
   */
  public WorkerController(
      NodeEnvironment environment,
      ControlSettings settings,
      JobLoader jobLoader,
      CheckpointStore store,
      DeathDetector deathDetector,
      BiFunction<Scheduler, DataflowListener, Dataflow> dataflowFactory) {
    this.settings = settings;
    this.store = store;
    Transport transport = environment.createControlTransport("control");
    clock = environment.getClock();
    scheduler = transport.getScheduler();
    lease = new OwnershipLease(clock);
    serving = new ServingState(clock, lease, settings.lease().getContactTimeout());
    lifecycle =
        new AttemptLifecycle(environment, settings.descriptor().getIncarnation(), lease, serving);
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(ProtocolVersions.WIRE_PROTOCOL)
            .setVersion(FeatureLevels.getLocalVersion())
            .setWorker(settings.descriptor())
            .setJobFingerprint(settings.jobFingerprint())
            .build();
    renewer = new LeaseRenewer(environment, settings, lease, serving, this::reportAcquiredLease);
    var directory = new CoordinatorDirectory(settings.coordinators());
    link =
        new CoordinatorLink(
            environment,
            transport,
            directory,
            store,
            settings.lease(),
            hello,
            renewer,
            this::handleMessage);
    reports = new ReportSender(scheduler, link, renewer);
    dataflow = dataflowFactory.apply(scheduler, new ProgressListener());

    metrics = new WorkerMetrics(environment, dataflow, serving);
    cache = new CheckpointCache(environment, scheduler, store, metrics::getStateBytes);
    loader =
        new KeyGroupLoader(environment, scheduler, store, dataflow, settings.restoreParallelism());

    Function<Boolean, SnapshotUploader> uploaders =
        isCompaction ->
            new SnapshotUploader(
                environment,
                scheduler,
                store,
                cache,
                metrics::getStateBytes,
                link::sendToLeader,
                isCompaction);
    reports.addReporter(
        report -> report.addAllCredentialWarnings(environment.getCredentialWarnings()));
    warmUp = new StandbyWarmUp(environment.getClock(), scheduler, settings, dataflow);
    sourceProbes = new SourceProbes(environment, scheduler, dataflow.getJob().getCode(), store);
    queryBackend =
        new WorkerQueryBackend(
            dataflow.getJob(),
            serving,
            settings.lease().trustLocalClock()
                ? null
                : serving.createWitnessedLease(
                    () -> directory.getSnapshot().voters(),
                    () -> directory.getSnapshot().configurationId(),
                    this::requestGrants),
            () -> directory.getSnapshot().addresses());
    var context =
        new ControlContext(
            environment, scheduler, settings, link, reports, serving, lifecycle, dataflow);
    var deathMonitor = new PeerDeathMonitor(deathDetector);
    attempts = new AttemptRunner(context, loader, warmUp, deathMonitor);
    ownership =
        new OwnershipController(context, warmUp, sourceProbes, deathMonitor, attempts::failAttempt);
    checkpoints =
        new CheckpointParticipant(
            context, uploaders.apply(false), uploaders.apply(true), ownership);
    jobs = new JobController(context, jobLoader, warmUp);
    reports.addReporter(jobs::addReport);
    reports.addReporter(attempts::addReport);
    reports.addReporter(this::addReport);
    reports.addReporter(ownership::addReport);
    reports.addReporter(checkpoints::addReport);
    reports.addReporter(sourceProbes::addReports);
    machineProbation = new MachineProbation(environment, lifecycle);
    reports.addReporter(machineProbation::addReport);
    storeProof = new StoreProof(context, store);
    reports.addReporter(storeProof::addReport);
  }

  /**
   * Connects to the coordinators. {@code statusListener} runs whenever the query backend's status
   * changes.
   */
  public void joinCluster(Runnable statusListener) {
    serving.setStatusListener(statusListener);
    renewer.startRenewals(
        () ->
            metrics.recordPeriodicHeartbeat(
                clock.getElapsedNanos(), settings.lease().renewalInterval()));
    scheduler.execute(
        () -> {
          cache.loadContents(this::applyCacheContents);
          link.openConnections();
          schedulePoll();
        });
  }

  /** Sets what starts the queries of a warm-up, without blocking. Call it before joining. */
  public void setWarmUpQueryStarter(Consumer<WarmUpServing> starter) {
    scheduler.execute(() -> warmUp.setQueryStarter(starter));
  }

  public QueryBackend getQueryBackend() {
    return queryBackend;
  }

  /** Asks the leader to move this worker's key groups. The result tells whether they have moved. */
  public CompletableFuture<Boolean> requestDrain() {
    return requestDrain(ChronoUnit.FOREVER.getDuration());
  }

  /** Like {@link #requestDrain()}, but fails once no handoff has progressed for {@code timeout}. */
  public CompletableFuture<Boolean> requestDrain(Duration timeout) {
    scheduler.execute(
        () -> {
          drain.startDrain(timeout, clock.getElapsedNanos());
          reports.sendReport();
          endStalledDrain();
        });
    return drain.getOutcome();
  }

  /** Stops serving and processing permanently, then completes {@link #getTermination}. */
  public void requestStop() {
    scheduler.execute(
        () -> {
          stopWorker();
          termination.complete(null);
        });
  }

  /**
   * Completes once the worker has stopped; with a {@link ConfigException} if the leader rejected
   * it.
   */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination;
  }

  private void stopWorker() {
    if (!isStopped) {
      isStopped = true;
      lease.releaseAttemptsBelow(Long.MAX_VALUE);
      serving.stopServing();
      reports.stop();
      jobs.stop();
      attempts.stop();
      checkpoints.cancelUploads();
      link.close();
      dataflow.close();
    }
  }

  private void handleMessage(CoordinatorMessage message) {
    switch (message.getBodyCase()) {
      case LEADER_ANNOUNCEMENT -> {
        checkpoints.onLeaderAnnounced();
        loader.recordLeaderContact();
        isBackupPlanReported = true;
        reports.sendReport();
      }
      case REJECTION -> {
        stopWorker();
        termination.completeExceptionally(new ConfigException(message.getRejection().getMessage()));
      }

      case CLUSTER_STATE -> applyClusterState(message.getClusterState());
      case ATTEMPT_PREVIEW -> ownership.prepareAttempt(message.getAttemptPreview());
      case JOB_PLAN -> jobs.applyPlan(message.getJobPlan());
      case ATTEMPT_PLAN -> startAttempt(message.getAttemptPlan());
      case TRIGGER_CHECKPOINT -> triggerCheckpoint(message.getTriggerCheckpoint());
      case LOG_ROUTE -> checkpoints.applyLogRoute(message.getLogRoute());
      case ABORT_CHECKPOINT -> checkpoints.abortCheckpoint(message.getAbortCheckpoint());
      case HELD_EVENTS_REQUEST ->
          dataflow.handleHeldEventsRequest(
              message.getHeldEventsRequest(),
              response ->
                  link.sendToLeader(
                      WorkerMessage.newBuilder().setHeldEventsResponse(response).build()));
      case HANDOFF_PLAN -> {
        loader.discardPreload();
        ownership.startHandoff(message.getHandoffPlan());
      }
      case OWNERSHIP_UPDATE -> ownership.applyOwnership(message.getOwnershipUpdate());
      case STORE_PROOF -> storeProof.applyCommand(message.getStoreProof());
      case PROBING_LOAD -> machineProbation.applyLoad(message.getProbingLoad());
      case PROBE_SOURCES -> sourceProbes.requestProbes();
      case BACKUP_PLAN -> {
        backupPlan = message.getBackupPlan();
        isBackupPlanReported = false;
        dataflow.getBackups().applyPlan(backupPlan);
      }
      case LEASE_GRANT,
          DATAGRAM_SESSION,
          COORDINATOR_ANNOUNCEMENT,
          HEARTBEAT_RECEIPT,
          BODY_NOT_SET -> {}
    }
  }

  private void applyCacheContents(CacheContents contents) {
    reports.sendChanges(); // Also samples the capacity.
    scheduler.schedule(
        PRELOAD_DELAY,
        () -> {
          long capacityBytes = metrics.getStateCapacityBytes();
          if (!isStopped && (capacityBytes == 0 || contents.getStateBytes() <= capacityBytes)) {
            loader.preloadSnapshot(
                contents.getSnapshot(), KeyGroupSets.decode(contents.getOwned().getKeyGroups()));
          }
        });
  }

  private void startAttempt(AttemptPlan plan) {
    if (plan.getAttempt() > lifecycle.getProgress().attempt.value()) {
      ownership
          .resolvePlannedAssignment(plan)
          .filter(jobs::canEnterAttempt)
          .ifPresent(
              assignment -> {
                statisticsDelayEndNanos =
                    plan.hasReplicatedRestore()
                        ? clock.getElapsedNanos() + STATISTICS_DELAY_AFTER_PLAN_NANOS
                        : 0;
                dataflow.setSegmentDirectory(
                    new SegmentDirectory(link.getClusterId(), plan.getSegmentGeneration()));
                attempts.startAttempt(plan, assignment, jobs.enterAttempt(plan));
                checkpoints.onAttemptStarted();
                ownership.onAttemptStarted();
              });
    }
  }

  private void triggerCheckpoint(TriggerCheckpoint trigger) {
    if (trigger.hasBaseCheckpointId() && clock.getElapsedNanos() < statisticsDelayEndNanos) {
      statisticsDelayEndNanos = 0; // The acknowledgement takes the state's size from a sample.
      reports.requestReport();
    }
    checkpoints.triggerCheckpoint(trigger);
  }

  private void applyClusterState(ClusterState state) {
    if (state.getAttempt() != lifecycle.getProgress().attempt.value()) {
      return;
    }
    ownership.applyRegistry(state.getRegistry());
    serving.setJobSuspended(state.getSuspended());
    serving.setClusterReplaced(state.getReplaced());
    serving.recordLeaderContact();
    if (state.getRestartSafe() && lifecycle.getProgress().workerIndex >= 0) {
      queryBackend.recordRestartSafe();
    }
    dataflow.updateResubmissions(
        new AttemptId(state.getAttempt()), state.getResubmissionsList(), store);
    checkpoints.completeCheckpoints(state);
    if (lifecycle.getProgress().phase == WorkerPhase.WORKER_PHASE_CAUGHT_UP) {
      cache.applyClusterState(state, lifecycle.getProgress().ownedKeyGroups);
    }
    ownership.endHandoffOtherThan(new OwnershipEpoch(state.getHandoffEpoch()));
    attempts.applyClusterState(state);
    drain.recordProgress(state.getDrainProgress(), clock.getElapsedNanos());
    drain.applyDrainState(state.getDrainState());
  }

  private void requestGrants() {
    renewer.readGrantsEagerly();
  }

  private void reportAcquiredLease() {
    scheduler.execute(reports::sendChanges);
  }

  private void schedulePoll() {
    Duration interval = reports.getPollInterval();
    scheduler.schedule(
        interval,
        () -> {
          link.checkConnections(interval);
          reports.sendChanges();
          endStalledDrain();
          schedulePoll();
        });
  }

  /** Without a majority of the coordinators, no leader can be elected to move key groups. */
  private void endStalledDrain() {
    if (isStopped
        || ((lifecycle.getProgress().phase == WorkerPhase.WORKER_PHASE_STANDBY
                || link.isMajorityDown())
            && !serving.hasRecentLeaderContact())
        || drain.hasTimedOut(clock.getElapsedNanos())) {
      drain.applyDrainState(DrainState.DRAIN_STATE_BLOCKED);
    }
  }

  private void addReport(WorkerReport.Builder report) {
    renewer.publishProgress(lifecycle.getProgress());
    report
        .addAllWaitConditions(queryBackend.getWaitConditions())
        .setLeaseHeld(lifecycle.holdsLease())
        .setDrainRequested(drain.isRequested());
    if (lifecycle.getProgress().workerIndex < 0) {
      cache.getContents().ifPresent(report::setCachedKeyGroups);
    }
    if (isBackupPlanReported) {
      report.setEarlierBackupPlan(backupPlan);
    }
    if (clock.getElapsedNanos() >= Math.max(nextStatisticsNanos, statisticsDelayEndNanos)) {
      nextStatisticsNanos = clock.getElapsedNanos() + STATISTICS_INTERVAL_NANOS;
      report.setStatistics(metrics.sampleStatistics(lifecycle.getProgress().attempt));
    }
  }

  /** Receives the progress of the current attempt; the dataflow reports no other. */
  private final class ProgressListener implements DataflowListener {
    @Override
    public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {
      attempts.onRolledBack(missingKeyGroups);
    }

    @Override
    public void onJobChanged(JobStages job) {
      queryBackend.setJob(job);
      sourceProbes.setJob(job.getCode());
    }

    @Override
    public void onRestored(AttemptId attempt) {
      // The next acknowledgement must report the size of the restored state.
      nextStatisticsNanos = 0;
      if (!isStopped) {
        attempts.onRestored();
      }
    }

    @Override
    public void onSourcesPositioned(AttemptId attempt) {
      attempts.onSourcesPositioned();
    }

    @Override
    public void onCaughtUp(AttemptId attempt) {
      if (!isStopped) {
        attempts.onCatchUpMarkers();
      }
    }

    @Override
    public void onLagDropped(AttemptId attempt) {
      attempts.onLagDropped();
    }

    @Override
    public void onSnapshot(WorkerSnapshot snapshot) {
      checkpoints.processSnapshot(snapshot);
    }

    @Override
    public void onFailure(AttemptId attempt, AttemptFailure failure) {
      attempts.failAttempt(failure);
    }
  }
}
