package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.RetryProgress;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.memory.WorkerMemory;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.BackupFeed;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.source.SourceTask;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a job beside the running one (J2).
 *
 * <pre>
 * tables    every reference table is loaded
 * events    the throttled tasks process recent input on empty state, and all results are discarded
 * calls     {@link WarmUpCheck} judges the failures
 * views     each view is read for a sample of the keys
 * </pre>
 *
 * <p>Thread ownership: the control thread.
 */
final class JobPreparer implements JobPreparation {
  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Above the invocation counts at which the JVM optimizes a method. */
  private static final int SUFFICIENT_RECORD_COUNT = 50_000;

  private final JobRuntime job;
  private final Tasks tasks;
  private final DataflowSettings settings;
  private final WorkerMemory memory;
  private final Scheduler scheduler;
  private final Clock clock;
  private final Function<JobRuntime, EpochFactory> epochFactories;
  private final Plan plan;
  private JobStatus.State state = JobStatus.State.STATE_PREPARING;
  private String error = "";
  private boolean isFinished;
  private Scheduler.Cancellable timer = () -> {};
  private Scheduler.Cancellable failureCheckTimer = () -> {};
  private @Nullable Runnable warmUpStopper;

  JobPreparer(
      JobRuntime job,
      DataflowSettings settings,
      WorkerMemory memory,
      Scheduler scheduler,
      Function<JobRuntime, EpochFactory> epochFactories,
      Plan plan) {
    this.job = job;
    this.settings = settings;
    this.memory = memory;
    this.scheduler = scheduler;
    this.epochFactories = epochFactories;
    this.plan = plan;
    tasks = job.getTasks();
    clock = job.getEnvironment().getClock();
    timer = scheduler.schedule(Duration.ZERO, this::awaitTables);
  }

  @Override
  public JobStatus.State getState() {
    return state;
  }

  @Override
  public String getError() {
    return error;
  }

  /** Ends whatever is in progress, and returns the job, whose tasks are then idle and empty. */
  JobRuntime finishPreparation() {
    isFinished = true;
    timer.cancel();
    failureCheckTimer.cancel();
    stopWarmUp();
    return job;
  }

  private void awaitTables() {
    ReferenceTables tables = tasks.getTables();
    Optional<String> failure =
        tables.listWaitConditions().stream().map(WaitCondition::getMessage).findFirst();
    boolean hasTriedAll = job.getCode().getFirstTableLoad().isDone();
    boolean lacksTable = plan.isCandidate() && !tables.areCurrent();
    error = failure.orElse("");
    if (hasTriedAll && lacksTable && failure.isPresent()) {
      complete(failure); // The job's tasks would wait for the table, and so stop all input (K9).
    } else if (!hasTriedAll || lacksTable) {
      timer = scheduler.schedule(POLL_INTERVAL, this::awaitTables);
    } else if (plan.warmUpSplits().isEmpty() || !plan.warmUpDuration().isPositive()) {
      complete(Optional.empty());
    } else {
      startWarmUp();
    }
  }

  private void startWarmUp() {
    DataflowPlan warmUpPlan = createWarmUpPlan();
    EpochFactory epochs = epochFactories.apply(job);
    DataflowAttempt attempt = epochs.createAttempt(warmUpPlan, BackupFeed.NONE);
    var listener =
        new WarmUpListener(
            job,
            (_, stageIndex, keyGroups) ->
                tasks.distributeKeyGroups(stageIndex, keyGroups, KeyedTask::adoptKeyGroups),
            failure -> complete(Optional.of(failure.getMessage())));
    DataflowEpoch epoch =
        epochs.createEpoch(
            attempt,
            warmUpPlan,
            /* isRecovery= */ true,
            /* readsResubmissions= */ false,
            listener,
            () -> {});
    job.getEnvironment().setThrottled(true);
    setHeapGrowthCheck(memory.createHeapGrowthCheck());
    epoch.launcher().planStages(KeyedTask::startAttempt);
    epoch.launcher().launchSources(warmUpPlan.input());
    epochs.getExchange().startEpoch(epoch.channels());
    warmUpStopper =
        () -> {
          epoch.tracker().ignoreProgress();
          epochs.getExchange().removeEpoch(epoch.number());
          job.getEnvironment().setThrottled(false);
          tasks.listSourceTasks().forEach(SourceTask::stopAttempt);
          tasks.listKeyedTasks().forEach(KeyedTask::stopAttempt);
        };
    checkEarlyFailure();
    awaitEvents(attempt.outputQuota(), clock.getElapsedNanos());
  }

  private void setHeapGrowthCheck(@Nullable BooleanSupplier check) {
    Stream.<MailboxTask>concat(tasks.listSourceTasks().stream(), tasks.listKeyedTasks().stream())
        .forEach(task -> task.getCallGuard().setHeapGrowthCheck(check));
  }

  /** A task can run into the timeout with each record of a batch, before it answers any request. */
  private void checkEarlyFailure() {
    failureCheckTimer = scheduler.schedule(FAILURE_CHECK_INTERVAL, this::checkEarlyFailure);
    WarmUpCheck.findEarlyFailure(tasks).ifPresent(failure -> complete(Optional.of(failure)));
  }

  private void stopWarmUp() {
    if (warmUpStopper != null) {
      warmUpStopper.run();
      warmUpStopper = null;
    }
  }

  private void awaitEvents(OutputQuota output, long startNanos) {
    List<SourceTask<?>> sources = tasks.listSourceTasks();
    boolean hasAppliedAllInput =
        sources.stream()
                .allMatch(task -> isReached(task.getStatus().getLag().readUpToNanos(), startNanos))
            && tasks.listKeyedTasks().stream()
                .allMatch(task -> isReached(task.getStatistics().getReadUpToNanos(), startNanos));
    boolean isSufficient =
        hasAppliedAllInput
            || output.isHalfUsed()
            || sources.stream().mapToLong(task -> task.getStatus().getRecordCount()).sum()
                >= SUFFICIENT_RECORD_COUNT
            || clock.getElapsedNanos() - startNanos >= plan.warmUpDuration().toNanos();
    if (isSufficient && sources.stream().noneMatch(SourceTask::isInLongCall)) {
      // A keyed task answers only after its present call has returned or timed out.
      continueWith(WarmUpCheck.checkCalls(tasks, output), this::readViews);
    } else {
      timer = scheduler.schedule(POLL_INTERVAL, () -> awaitEvents(output, startNanos));
    }
  }

  private static boolean isReached(long readUpToNanos, long timeNanos) {
    return readUpToNanos != Progress.UNKNOWN_TIME && readUpToNanos >= timeNanos;
  }

  private void readViews() {
    tasks.listSourceTasks().forEach(SourceTask::stopAttempt);
    Duration timeout = settings.failures().functionTimeout();
    var views = new ViewWarmUp(job, clock);
    timer =
        scheduler.schedule(timeout, () -> complete(Optional.of(views.cancelAfterTimeout(timeout))));
    continueWith(
        CompletableFuture.supplyAsync(views::readViews, job.getEnvironment().getBlockingExecutor()),
        () -> complete(Optional.empty()));
  }

  /** Runs {@code nextStep} unless {@code check} yields a failure. */
  private void continueWith(CompletableFuture<Optional<String>> check, Runnable nextStep) {
    var _ =
        check
            .exceptionally(exception -> Optional.of(exception.toString()))
            .thenAcceptAsync(
                failure -> {
                  if (failure.isPresent()) {
                    complete(failure);
                  } else if (!isFinished) {
                    nextStep.run();
                  }
                },
                scheduler);
  }

  private void complete(Optional<String> failure) {
    if (!isFinished) {
      var _ = finishPreparation();
      if (failure.isEmpty()) {
        setHeapGrowthCheck(null);
      }
      state = failure.isEmpty() ? JobStatus.State.STATE_READY : JobStatus.State.STATE_FAILED;
      error = failure.map(cause -> "The warm-up has failed. " + cause).orElse("");
      plan.completionHandler().run();
    }
  }

  private DataflowPlan createWarmUpPlan() {
    var keyGroups = new BitSet();
    keyGroups.set(0, KeyGroups.COUNT);
    WorkerAssignment share =
        WorkerAssignment.newBuilder()
            .setWorker(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(settings.incarnation())
                    .setKeyedTaskCount(settings.keyedTaskCount()))
            .setKeyGroups(KeyGroupSets.encode(keyGroups))
            .addAllSplits(plan.warmUpSplits().stream().map(SplitPosition::getId).toList())
            .build();
    // No attempt restores NONE, so the warm-up's state can never be rolled back into one.
    return new DataflowPlan(
        AttemptId.NONE,
        OwnershipEpoch.NONE,
        Assignment.newBuilder().addWorkers(share).build(),
        CheckpointId.NONE,
        InputPosition.newBuilder()
            .addAllSplits(plan.warmUpSplits().stream().map(this::createWarmUpPosition).toList())
            .build(),
        0);
  }

  /**
   * The running job's failures are omitted. A record that fails is rejected, so that it blocks
   * none.
   */
  private SplitPosition createWarmUpPosition(SplitPosition position) {
    return position.toBuilder()
        .clearHeldRecords()
        .setRetryProgress(
            RetryProgress.newBuilder()
                .setJobFingerprint(job.getCode().fingerprint())
                .setRejectionEndOffset(Long.MAX_VALUE))
        .build();
  }
}
