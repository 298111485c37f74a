package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.UndoSpill;
import io.keyflow.worker.backup.BackupStages;
import io.keyflow.worker.segment.SegmentStore;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.JobEnvironment;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.WorkerJob;
import io.keyflow.worker.task.keyed.AppliedOffsets;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.resubmit.ResubmissionTask;
import io.keyflow.worker.task.source.SourceTask;
import io.micrometer.core.instrument.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and the reference tables of one job, from its preparation until it is unloaded.
 *
 * <p>Thread ownership: the control thread, except for the methods of {@link JobStages}.
 */
final class JobRuntime implements JobStages {
  /** What the runtimes share that differ only in their schema, which also orders the stages. */
  private static final class Resources {
    final Runnable unloader;
    final JobEnvironment environment;
    final ReferenceTables tables;
    final List<CompletableFuture<?>> terminations = new ArrayList<>();
    int runtimeCount;

    Resources(NodeEnvironment node, SourceConfig config, WorkerJob code) {
      unloader = code.unloader();
      environment = new JobEnvironment(node, code.classLoader());
      tables = new ReferenceTables(environment, code.graph().tables(), code.sources(), config);
    }
  }

  private final NodeEnvironment node;
  private final WorkerJob code;
  private final Resources resources;
  private final JobEnvironment environment;
  private final Tasks tasks;
  private final ResubmissionTask resubmissionTask;
  private final BackupStages backupStages;
  private final ColdRecordCache coldRecords;
  private List<Meter> meters = List.of();

  /**
   * Starts the tasks. They can later take over the state of {@code predecessor}, if there is one.
   */
  JobRuntime(
      NodeEnvironment node,
      DataflowSettings workerSettings,
      SegmentStore segments,
      WorkerJob loadedCode,
      JobSchema schema,
      UndoSpill undoSpill,
      @Nullable JobRuntime predecessor) {
    this.node = node;
    code = loadedCode.withStageOrder(schema);
    DataflowSettings settings = workerSettings.withJobFingerprint(code.fingerprint());
    List<KeyedOperatorFactory<?>> operators = new ArrayList<>();
    List<BackupStages.Stage> stages = new ArrayList<>();
    for (StageNode<?> stage : code.graph().stages()) {
      StageSchema stageSchema = schema.findStage(stage.name()).orElseThrow();
      int previousIndex = predecessor == null ? -1 : predecessor.findStageIndex(stage.name());
      KeyedOperatorFactory<?> previous =
          predecessor == null || previousIndex < 0
              ? null
              : predecessor.tasks.getOperatorFactory(previousIndex);
      KeyedOperatorFactory<?> factory =
          previous == null
              ? new KeyedOperatorFactory<>(stage, stageSchema, node.getRandom().nextLong())
              : previous.createSuccessor(stage, stageSchema);
      factory.setUndoSpill(undoSpill);
      operators.add(factory);
      if (previous != null && factory.canTakeOver(previous)) {
        BackupStages.Stage copies =
            requireNonNull(predecessor).backupStages.stages().get(previousIndex);
        stages.add(new BackupStages.Stage(copies.lineage(), factory.takeOver(copies.loader())));
      } else {
        stages.add(new BackupStages.Stage(new Object(), factory.createCopyLoader()));
      }
    }
    backupStages = new BackupStages(code.fingerprint(), stages);
    resources =
        predecessor != null && predecessor.getCode().equals(loadedCode)
            ? predecessor.resources
            : new Resources(node, settings.source(), code);
    resources.runtimeCount++;
    environment = new JobEnvironment(node, code.classLoader());
    tasks =
        Tasks.startTasks(
            environment,
            settings,
            code.graph(),
            code.sources(),
            resources.tables,
            segments,
            operators);
    coldRecords = new ColdRecordCache(segments::readRecord);
    resubmissionTask =
        tasks.startResubmissionTask(
            environment, settings, code.graph(), code.sources(), code.sinkUris());
  }

  Tasks getTasks() {
    return tasks;
  }

  ResubmissionTask getResubmissionTask() {
    return resubmissionTask;
  }

  BackupStages getBackupStages() {
    return backupStages;
  }

  JobEnvironment getEnvironment() {
    return environment;
  }

  /** Returns the index of the stage with {@code name}, or -1. */
  int findStageIndex(String name) {
    return getCode().graph().stages().stream().map(StageNode::name).toList().indexOf(name);
  }

  void exportMeters() {
    meters = JobMeters.registerMeters(node.getMeterRegistry(), getCode().graph(), tasks);
  }

  /**
   * Ends the work of {@code predecessor}, and gives its state to the stages that continue it.
   * {@code onTakenOver} then runs on {@code controlExecutor}, before any later report of a keyed
   * task.
   */
  void replaceJob(JobRuntime predecessor, Executor controlExecutor, Runnable onTakenOver) {
    var remainingCount = new AtomicInteger(1);
    Runnable countTask =
        () ->
            controlExecutor.execute(
                () -> {
                  if (remainingCount.decrementAndGet() == 0) {
                    onTakenOver.run();
                  }
                });
    for (int stageIndex = 0; stageIndex < tasks.stages().size(); stageIndex++) {
      int previousIndex =
          predecessor.backupStages.findStageIndex(backupStages.stages().get(stageIndex));
      for (int taskIndex = 0; previousIndex >= 0 && taskIndex < getKeyedTaskCount(); taskIndex++) {
        remainingCount.incrementAndGet();
        tasks
            .stages()
            .get(stageIndex)
            .get(taskIndex)
            .takeOverState(predecessor.tasks.stages().get(previousIndex).get(taskIndex), countTask);
      }
    }
    countTask.run();
    predecessor.tasks.listSourceTasks().forEach(SourceTask::stopAttempt);
    // The tasks that were taken over have stopped before this command.
    predecessor.tasks.listKeyedTasks().forEach(KeyedTask::stopAttempt);
  }

  /** Ends each task with {@code stopper}, and unloads the job once all have ended. */
  void stopTasks(Consumer<MailboxTask> stopper) {
    meters.forEach(node.getMeterRegistry()::remove);
    stopper.accept(resubmissionTask);
    tasks.listSourceTasks().forEach(stopper);
    tasks.listKeyedTasks().forEach(stopper);
    resources.terminations.add(environment.close());
    if (--resources.runtimeCount == 0) {
      resources.tables.stopThreads();
      resources.terminations.add(resources.environment.close());
      var _ =
          CompletableFuture.allOf(resources.terminations.toArray(CompletableFuture<?>[]::new))
              .thenRunAsync(resources.unloader, node.getBlockingExecutor());
    }
  }

  @Override
  public WorkerJob getCode() {
    return code;
  }

  @Override
  public int getKeyedTaskCount() {
    return tasks.stages().isEmpty() ? 0 : tasks.stages().getFirst().size();
  }

  @Override
  public ViewReader createViewReader(int stageIndex, int taskIndex) {
    return resources.tables.guardViewReader(
        tasks.stages().get(stageIndex).get(taskIndex).createViewReader());
  }

  @Override
  public ColdRecordCache getColdRecords() {
    return coldRecords;
  }

  @Override
  public long getReadUpToNanos(int stageIndex, int taskIndex) {
    return tasks.stages().get(stageIndex).get(taskIndex).getStatistics().getReadUpToNanos();
  }

  @Override
  public AppliedOffsets getAppliedOffsets(int stageIndex, int taskIndex) {
    return tasks.stages().get(stageIndex).get(taskIndex).getAppliedOffsets();
  }

  @Override
  public boolean isAwaitingCallResults(int stageIndex, int taskIndex) {
    return tasks.stages().get(stageIndex).get(taskIndex).getRepeatedCalls().isAwaitingResults();
  }

  @Override
  public boolean hasRolledBack(int stageIndex, int taskIndex, long attempt) {
    return tasks.stages().get(stageIndex).get(taskIndex).getReplayTracker().hasRolledBack(attempt);
  }

  @Override
  public long getUnchangedReadUpToNanos(int stageIndex, int taskIndex) {
    return tasks
        .stages()
        .get(stageIndex)
        .get(taskIndex)
        .getReplayTracker()
        .getUnchangedReadUpToNanos();
  }

  @Override
  public DetachedKeyGroup createDetachedKeyGroup(int stageIndex, int keyGroup) {
    return tasks.getOperatorFactory(stageIndex).createDetachedKeyGroup(keyGroup);
  }

  @Override
  public StageSchema getSchema(int stageIndex) {
    return tasks.getOperatorFactory(stageIndex).getSchema();
  }
}
