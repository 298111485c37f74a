package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.UndoSpill;
import io.keyflow.worker.backup.BackupService;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.backup.HandoffStreams;
import io.keyflow.worker.backup.LogParts;
import io.keyflow.worker.cache.DiskUndoSpill;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.memory.WorkerMemory;
import io.keyflow.worker.segment.SegmentService;
import io.keyflow.worker.shuffle.Exchange;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.WorkerJob;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.resubmit.ResubmissionTask;
import io.keyflow.worker.task.source.SourceTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job graph on one worker. An attempt replaces only the channels between its tasks. One that
 * changes the job also replaces the tasks, but keeps the connections, the state and the backups
 * (J1).
 *
 * <p>Thread ownership: see {@link Dataflow}.
 */
public final class TaskGraph implements Dataflow {

  /**
   * Closing readers and exchanging meters must not compete with the replay that queries wait for.
   */
  private static final Duration UNLOAD_DELAY = Duration.ofMillis(500);

  private final Queue<JobRuntime> deposedJobs = new ArrayDeque<>();
  private final DataflowSettings settings;

  private final Scheduler controlExecutor;
  private final DataflowListener listener;
  private final Exchange exchange;

  private final BackupService backups;
  private final NodeEnvironment environment;
  private final WorkerMemory memory;
  private final SegmentService segments;
  private final UndoSpill undoSpill;
  private final CurrentTables tables;
  private final EpochFactory epochs;

  private final DataflowMonitor monitor;
  private final Clock clock;
  private final MemoryQuota memoryQuota;
  private final QueueLimiter queueLimiter;
  private JobRuntime job;
  private Tasks tasks;
  private ResubmissionTask resubmissionTask;
  private BarrierInjector barriers;
  private @Nullable JobPreparer preparer;

  /** Created for the first warm-up of a prepared job. */
  private @Nullable Exchange localExchange;

  private @Nullable DataflowAttempt current;

  /** Null while a joining worker prepares its first handoff. */
  private @Nullable DataflowEpoch epoch;

  private @Nullable HandoffRun handoff;

  private @Nullable Promotion promotion;
  private boolean isWarmingUp;

  /** Starts the tasks and listens for other workers. */
  public TaskGraph(
      NodeEnvironment environment,
      DataflowSettings settings,
      WorkerMemory memory,
      SegmentService segments,
      WorkerJob code,
      Scheduler controlExecutor,
      DataflowListener listener) {
    this.settings = settings;

    memoryQuota = new MemoryQuota(memory, 0);
    clock = environment.getClock();
    this.controlExecutor = controlExecutor;
    this.listener = listener;
    this.environment = environment;
    this.memory = memory;
    this.segments = segments;
    undoSpill =
        new DiskUndoSpill(
            environment.getDisk(),
            environment.getMeterRegistry(),
            () -> memory.getLimits().stateCapacityBytes() / settings.keyedTaskCount() / 2);
    job =
        new JobRuntime(
            environment, settings, segments, code, JobSchema.of(code.graph()), undoSpill, null);
    job.exportMeters();
    tasks = job.getTasks();
    resubmissionTask = job.getResubmissionTask();
    tables = new CurrentTables(tasks.getTables());
    exchange =
        Exchange.startExchange(
            environment,
            settings.shuffle(),
            tables,
            settings.incarnation(),
            settings.shufflePort());
    backups =
        new BackupService(
            environment,
            settings.incarnation(),
            settings.transferPort(),
            job.getBackupStages(),
            memoryQuota.getBackupMemory(),
            segments);

    epochs = new EpochFactory(settings, clock, controlExecutor, exchange, job, memoryQuota);
    queueLimiter = new QueueLimiter(settings.shuffle(), memory, tasks);
    barriers = new BarrierInjector(exchange, tasks, resubmissionTask);
    monitor = new DataflowMonitor(settings, memory, clock, exchange, tasks, resubmissionTask);
  }

  @Override
  public void startAttempt(DataflowPlan plan) {
    DataflowAttempt previous = current;
    abandonAttempt();
    if (plan.jobChange().startsPreparedJob()) {
      SourceTask.passSentPositions(
          tasks.listSourceTasks(),
          requireNonNull(preparer).finishPreparation().getTasks().listSourceTasks(),
          plan.jobChange().addedSources(),
          plan.attempt(),
          controlExecutor);
      changeJob(null);
    }
    barriers.resetDurableCheckpoint(plan.durableCheckpointId());
    boolean isMember = plan.findWorkerIndex(settings.incarnation()) >= 0;
    backups.startAttempt(
        plan.attempt(),
        plan.getRestoreCheckpointId(),
        isMember
            ? epochs.prepareRoutes(plan.assignment()).getMemberIncarnations()
            : AssignmentUpdates.indexByIncarnation(plan.assignment()).keySet(),
        plan.replicatedRestore().getBackupsList(),
        isMember
            ? plan.jobChange().addedStages().stream()
                .map(job::findStageIndex)
                .filter(index -> index >= 0)
                .toList()
            : List.of());
    if (isMember) {
      DataflowAttempt attempt = createAttempt(plan);
      queueLimiter.startAttempt(attempt.outputQuota());
      if (previous != null) {
        attempt.snapshots().inheritOutput(previous.snapshots());
      }
      if (plan.restoresReplicatedCheckpoint()) {
        promotion =
            new Promotion(
                new Promotion.Host(
                    tasks, job.getBackupStages(), backups, attempt.snapshots(), controlExecutor),
                plan,
                listener);
      }
      launchAttempt(attempt, plan, promotion == null ? listener : promotion);
    } else {
      exchange.skipEpoch(plan.epoch());
      stopTasks();
    }
  }

  @Override
  public void prepareAttempt(Assignment assignment, List<SplitPosition> splits) {
    if (monitor.isReplayCostly()) {
      for (SourceTask<?> task : tasks.listSourceTasks()) {
        task.pauseInput();
      }
    }
    TaskLauncher.prefetchSplits(tasks, splits);
    exchange.prepareEpoch(epochs.prepareRoutes(assignment));
  }

  @Override
  public void startWarmUp(DataflowPlan plan) {
    launchAttempt(
        createAttempt(plan), plan, new WarmUpListener(job, this::adoptKeyGroups, _ -> {}));
    isWarmingUp = true;
  }

  @Override
  public List<String> drainKeySamples() {
    return tasks.listKeyedTasks().stream()
        .flatMap(task -> task.getStatistics().drainSampledKeys().stream())
        .toList();
  }

  @Override
  public void warmUpSources(List<SplitPosition> splits, Duration duration) {
    for (SplitPosition split : splits) {
      tasks.sources().stream()
          .map(List::getFirst)
          .filter(task -> task.getDefinition().node().name().equals(split.getId().getSource()))
          .forEach(task -> task.startWarmUp(split, duration));
    }
  }

  @Override
  public void stopWarmUp(OwnershipEpoch warmUpEpoch) {
    abandonAttempt();
    exchange.removeEpoch(warmUpEpoch);
    stopTasks();
  }

  @Override
  public Handoff startHandoff(
      Assignment previous, DataflowPlan plan, Handoff.Listener handoffListener) {
    if (current == null) {
      barriers.resetDurableCheckpoint(plan.durableCheckpointId());
      current = createAttempt(plan);
      queueLimiter.startAttempt(current.outputQuota());
    }
    handoff =
        new HandoffRun(
            new HandoffHost(),
            tasks,
            controlExecutor,
            settings.incarnation(),
            previous,
            epoch,
            plan,
            listener,
            handoffListener);
    return handoff;
  }

  private void stopTasks() {
    backups.stopSending();
    tasks.listSourceTasks().forEach(SourceTask::stopAttempt);
    tasks.listKeyedTasks().forEach(KeyedTask::stopAttempt);
  }

  @Override
  public void adoptKeyGroups(AttemptId attempt, int stageIndex, List<DetachedKeyGroup> keyGroups) {
    if (current == null || !current.number().equals(attempt)) {
      keyGroups.forEach(DetachedKeyGroup::close);
      return;
    }
    tasks.distributeKeyGroups(stageIndex, keyGroups, KeyedTask::adoptKeyGroups);
  }

  @Override
  public void triggerCheckpoint(AttemptId attempt, CheckpointId checkpointId, SavePlan savePlan) {
    if (current != null && epoch != null && current.number().equals(attempt)) {
      barriers.sendBarrier(current, epoch, checkpointId, savePlan);
    }
  }

  @Override
  public void abortCheckpoint(AttemptId attempt, CheckpointId checkpointId) {
    if (current != null && current.number().equals(attempt)) {
      barriers.abortCheckpointsUpTo(current, checkpointId);
    }
  }

  @Override
  public void completeCheckpoint(CheckpointId checkpointId) {
    if (current != null) {
      barriers.completeCheckpoint(current, checkpointId);
    }
  }

  @Override
  public void completeSnapshot(CheckpointId checkpointId) {
    if (current != null) {
      barriers.completeSnapshot(checkpointId);
    }
  }

  @Override
  public void setSegmentDirectory(SegmentDirectory directory) {
    segments.setDirectory(directory);
  }

  @Override
  public LogParts getLogParts() {
    return backups.getLogParts();
  }

  @Override
  public Backups getBackups() {
    return backups;
  }

  @Override
  public void updateResubmissions(
      AttemptId attempt, List<Resubmission> resubmissions, CheckpointStore store) {
    if (current != null
        && current.number().equals(attempt)
        && epoch != null
        && epoch.readsResubmissions()
        && !resubmissions.isEmpty()) {
      resubmissionTask.updateResubmissions(resubmissions, store);
    }
  }

  @Override
  public JobStages getJob() {
    return job;
  }

  @Override
  public JobPreparation prepareJob(WorkerJob code, JobSchema schema, JobPreparation.Plan plan) {
    var prepared = new JobRuntime(environment, settings, segments, code, schema, undoSpill, job);
    backups.setPreparedJob(prepared.getBackupStages());
    preparer =
        new JobPreparer(
            prepared, settings, memory, controlExecutor, this::createLocalEpochFactory, plan);
    return preparer;
  }

  @Override
  public void discardPreparedJob() {
    if (preparer != null) {
      preparer.finishPreparation().stopTasks(MailboxTask::stopAfterCommands);
      preparer = null;
      backups.setPreparedJob(null);
    }
  }

  @Override
  public void changeStandbyJob(AttemptId attempt) {
    changeJob(attempt);
  }

  @Override
  public long getLagMillis() {
    return monitor.getLagMillis();
  }

  @Override
  public CatchUpSample sampleCatchUp() {
    return monitor.sampleCatchUp();
  }

  @Override
  public long checkQueues() {
    if (current == null || epoch == null || isWarmingUp) {
      return 0;
    }
    queueLimiter
        .checkQueues(current, clock.getElapsedNanos())
        .ifPresent(epoch.tracker()::onFailure);
    return queueLimiter.getRequestedBytes();
  }

  @Override
  public void setQueueLimit(long limitBytes) {
    memoryQuota.setQueueLimit(limitBytes == 0 ? Long.MAX_VALUE : limitBytes);
    queueLimiter.recordAppliedLimit(memoryQuota.getQueueLimitBytes());
  }

  @Override
  public void setMaxResidentBytes(long sizeBytes) {
    memoryQuota.getBackupMemory().setMaxResidentBytes(sizeBytes);
  }

  @Override
  public List<WaitCondition> getWaitConditions(boolean isCatchingUp) {
    List<WaitCondition> conditions =
        new ArrayList<>(monitor.getWaitConditions(current, epoch, isCatchingUp));
    conditions.addAll(segments.getWaitConditions());
    return conditions;
  }

  @Override
  public void handleHeldEventsRequest(
      HeldEventsRequest request, Consumer<HeldEventsResponse> receiver) {
    if (current != null && current.number().value() == request.getAttempt()) {
      HeldEventCollector.submitRequest(
          tasks, request, response -> controlExecutor.execute(() -> receiver.accept(response)));
    }
  }

  @Override
  public boolean isCheckpointRequested() {
    return monitor.isCheckpointRequested(current, epoch);
  }

  @Override
  public boolean isSnapshotRequested() {
    return epoch != null && epoch.memoryQuota().isCheckpointRequested();
  }

  @Override
  public boolean hasUnsavedOutput() {
    return current != null && current.outputQuota().getUsedBytes() > 0;
  }

  @Override
  public WorkerStatistics sampleStatistics() {
    monitor.reportSegments(segments, epoch != null && !isWarmingUp);
    WorkerStatistics sample = monitor.sampleStatistics(current, epoch, isWarmingUp);
    segments.setDurableCheckpointId(sample.getDurableCheckpointId());
    return sample.toBuilder()
        .setSegmentCache(segments.getStatistics())
        .addAllFailedBackupHolders(backups.getFailedHolders())
        .build();
  }

  @Override
  public void close() {
    abandonAttempt();
    exchange.skipEpoch(OwnershipEpoch.MAX);
    backups.close();
    segments.close();
    discardPreparedJob();
    deposedJobs.forEach(deposed -> deposed.stopTasks(MailboxTask::stopThread));
    deposedJobs.clear();
    job.stopTasks(MailboxTask::stopThread);
  }

  private void changeJob(@Nullable AttemptId standbyAttempt) {
    JobRuntime next = requireNonNull(preparer, "No job is prepared").finishPreparation();
    preparer = null;
    next.replaceJob(job, controlExecutor, () -> listener.onJobChanged(next));
    deposedJobs.add(job);
    controlExecutor.schedule(UNLOAD_DELAY, this::unloadDeposedJob);
    job = next;
    tasks = next.getTasks();
    resubmissionTask = next.getResubmissionTask();
    tables.setTables(tasks.getTables());
    backups.changeJob(next.getBackupStages(), standbyAttempt);
    epochs.setJob(next);
    queueLimiter.setTasks(tasks);
    monitor.setJob(next);
    barriers = new BarrierInjector(exchange, tasks, resubmissionTask);
  }

  private void unloadDeposedJob() {
    JobRuntime deposed = deposedJobs.poll();
    if (deposed != null) {
      deposed.stopTasks(MailboxTask::stopAfterCommands);
      Objects.requireNonNullElse(deposedJobs.peek(), job).exportMeters();
    }
  }

  private DataflowAttempt createAttempt(DataflowPlan plan) {
    return epochs.createAttempt(plan, backups.createFeed(plan.attempt()));
  }

  private EpochFactory createLocalEpochFactory(JobRuntime prepared) {
    if (localExchange == null) {
      localExchange =
          Exchange.createLocalExchange(environment, settings.shuffle(), settings.incarnation());
    }
    return new EpochFactory(
        settings, clock, controlExecutor, localExchange, prepared, new MemoryQuota(memory, 0));
  }

  private void launchAttempt(
      DataflowAttempt attempt, DataflowPlan plan, DataflowListener attemptListener) {
    current = attempt;
    DataflowEpoch first =
        epochs.createEpoch(
            attempt,
            plan,
            /* isRecovery= */ true,
            plan.findWorkerIndex(settings.incarnation()) == 0,
            attemptListener,
            () -> {});
    setEpoch(first, new CheckpointId(Long.MIN_VALUE));
    first.launcher().planStages(KeyedTask::startAttempt);
    first.launcher().launchSources(plan.input());
    exchange.startEpoch(first.channels());
  }

  private void setEpoch(DataflowEpoch next, CheckpointId firstCheckpointId) {
    epoch = next;
    requireNonNull(current)
        .snapshots()
        .setShare(
            firstCheckpointId,
            new SnapshotCollector.Share(
                tasks.listSourceTasks().size()
                    + tasks.listKeyedTasks().size()
                    + (next.readsResubmissions() ? 1 : 0),
                next.launcher().getOwnedKeyGroups()));
  }

  private void abandonAttempt() {
    isWarmingUp = false;
    if (promotion != null) {
      promotion.abandon();
      promotion = null;
    }
    if (handoff != null) {
      handoff.abandon();
      handoff = null;
    }
    if (epoch != null) {
      epoch.tracker().ignoreProgress();
      epoch = null;
    }
    if (current != null) {
      current.snapshots().abortCheckpointsUpTo(CheckpointId.MAX);
      resubmissionTask.stopAttempt();
      monitor.recordAttemptEnd(current);
      current = null;
    }
  }

  private final class HandoffHost implements HandoffRun.Host {
    @Override
    public DataflowEpoch createEpoch(
        DataflowPlan plan,
        boolean readsResubmissions,
        DataflowListener epochListener,
        Runnable onConnected) {
      DataflowEpoch next =
          epochs.createEpoch(
              requireNonNull(current),
              plan,
              /* isRecovery= */ false,
              readsResubmissions,
              epochListener,
              onConnected);
      exchange.addEpoch(next.channels());
      return next;
    }

    @Override
    public HandoffStreams startStreams(
        OwnershipEpoch nextEpoch, List<Move> moves, HandoffStreams.Listener streamListener) {
      return backups.startHandoff(nextEpoch, moves, streamListener);
    }

    @Override
    public void enterEpoch(DataflowEpoch next, CheckpointId checkpointId, SavePlan savePlan) {
      if (epoch != null) {
        barriers.sendLastBarrier(requireNonNull(current), checkpointId, savePlan);
      }
      exchange.enterEpoch(next.number());
      setEpoch(next, checkpointId.next());
    }

    @Override
    public void removeEpoch(DataflowEpoch removed, boolean isLeaving) {
      handoff = null;
      exchange.removeEpoch(removed.number());
      if (isLeaving) {
        abandonAttempt();
        stopTasks();
      }
    }
  }
}
