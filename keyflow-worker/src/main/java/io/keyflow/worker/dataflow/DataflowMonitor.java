package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.Clock;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.memory.WorkerMemory;
import io.keyflow.worker.segment.SegmentService;
import io.keyflow.worker.shuffle.Exchange;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.resubmit.ResubmissionTask;
import io.keyflow.worker.task.source.SourceTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports the lag, the waits and the statistics of a {@link TaskGraph}, whose present attempt and
 * epoch the methods take.
 *
 * <p>Thread ownership: the control thread, except for {@link #getLagMillis}.
 */
final class DataflowMonitor {
  /** From this load on, undoing and repeating a fifth of a second takes over 20 ms. */
  private static final double MIN_COSTLY_REPLAY_CORE_COUNT = 0.05;

  private final DataflowSettings settings;
  private final WorkerMemory memory;
  private final Clock clock;
  private final Exchange exchange;
  private volatile Tasks tasks;
  private ResubmissionTask resubmissionTask;
  private StatisticsSampler statistics;
  private long earlierRejectedRecordCount;

  DataflowMonitor(
      DataflowSettings settings,
      WorkerMemory memory,
      Clock clock,
      Exchange exchange,
      Tasks tasks,
      ResubmissionTask resubmissionTask) {
    this.settings = settings;
    this.memory = memory;
    this.clock = clock;
    this.exchange = exchange;
    this.tasks = tasks;
    this.resubmissionTask = resubmissionTask;
    statistics = new StatisticsSampler(tasks);
  }

  void setJob(JobRuntime job) {
    tasks = job.getTasks();
    resubmissionTask = job.getResubmissionTask();
    statistics = statistics.createSuccessor(tasks);
  }

  void recordAttemptEnd(DataflowAttempt attempt) {
    earlierRejectedRecordCount += attempt.outputQuota().getTotalRejectedRecordCount();
  }

  long getLagMillis() {
    return computeLagMillis(tasks.stages());
  }

  private long computeLagMillis(List<List<KeyedTask<?>>> stages) {
    // No streams: every heartbeat and a recovery's CatchUpGate call this.
    long readUpToNanos = Progress.NO_INPUT;
    for (List<SourceTask<?>> sourceTasks : tasks.sources()) {
      for (SourceTask<?> task : sourceTasks) {
        readUpToNanos = limitToKnownTime(readUpToNanos, task.getStatus().getLag().readUpToNanos());
      }
    }
    for (List<KeyedTask<?>> stageTasks : stages) {
      for (KeyedTask<?> task : stageTasks) {
        readUpToNanos =
            limitToKnownTime(readUpToNanos, task.getStatistics().getReportedReadUpToNanos());
      }
    }
    return Progress.computeLagMillis(readUpToNanos, clock.getElapsedNanos());
  }

  /**
   * Returns whether a recovery gains more from a pause of the input than a wrong suspicion loses.
   */
  boolean isReplayCostly() {
    return statistics.getProcessingCoreCount() >= MIN_COSTLY_REPLAY_CORE_COUNT;
  }

  CatchUpSample sampleCatchUp() {
    long barrierLagMillis =
        tasks.listKeyedTasks().stream()
            .mapToLong(task -> task.getStatistics().getBarrierLagMillis())
            .max()
            .orElse(Long.MAX_VALUE);
    return new CatchUpSample(
        Math.min(getLagMillis(), barrierLagMillis),
        isReplayed(),
        tasks.listKeyedTasks().stream()
            .anyMatch(task -> task.getReplayTracker().isAwaitingWatermark()),
        tasks.listSourceTasks().stream()
            .mapToLong(task -> task.getStatus().getBacklogReadNanos())
            .max()
            .orElse(0));
  }

  List<WaitCondition> getWaitConditions(
      @Nullable DataflowAttempt current, @Nullable DataflowEpoch epoch, boolean isCatchingUp) {
    List<WaitCondition> conditions = new ArrayList<>();
    tasks
        .listSourceTasks()
        .forEach(
            task -> task.getStatus().getWaitCondition(isCatchingUp).ifPresent(conditions::add));
    tasks.listKeyedTasks().stream()
        .flatMap(task -> task.getStatistics().getWaitCondition().stream())
        .distinct()
        .forEach(conditions::add);
    resubmissionTask.getWaitCondition().ifPresent(conditions::add);
    conditions.addAll(tasks.getTables().listWaitConditions());
    if (current != null && current.outputQuota().isExhausted()) {
      conditions.add(
          WaitCondition.newBuilder()
              .setKind(WaitCondition.Kind.KIND_OUTPUT_BUFFER_FULL)
              .setMessage(
                  "Buffered output has reached shuffle.output-buffer-size (%s). Input resumes when a checkpoint completes."
                      .formatted(settings.shuffle().outputBufferSize()))
              .build());
    }
    if (epoch != null) {
      epoch.memoryQuota().getWaitCondition().ifPresent(conditions::add);
    }
    return conditions;
  }

  boolean isCheckpointRequested(@Nullable DataflowAttempt current, @Nullable DataflowEpoch epoch) {
    return current != null
        && (current.outputQuota().isHalfUsed()
            || (epoch != null && epoch.memoryQuota().isCheckpointRequested())
            || resubmissionTask.isCheckpointRequested());
  }

  /** Tells the disk's cache which segments the tasks have listed. */
  void reportSegments(SegmentService segments, boolean isMember) {
    List<SegmentUsage> owned = new ArrayList<>();
    boolean isComplete = isMember;
    for (KeyedTask<?> task : tasks.listKeyedTasks()) {
      List<SegmentUsage> listed = task.getStatistics().getSegments();
      isComplete &= listed != null;
      owned.addAll(listed == null ? List.of() : listed);
    }
    segments.setOwnedSegments(owned, isComplete);
  }

  WorkerStatistics sampleStatistics(
      @Nullable DataflowAttempt current, @Nullable DataflowEpoch epoch, boolean isWarmingUp) {
    WorkerStatistics.Builder sample =
        statistics.sampleTasks(
            epoch == null ? OwnershipEpoch.NONE : epoch.number(),
            epoch == null ? null : current,
            clock.getElapsedNanos());
    if (isWarmingUp) {
      sample.clearSourceLagRecords().clearSourceLagEpoch(); // Other workers own these splits.
    }
    if (epoch != null) {
      sample
          .getColdStateBuilder()
          .setResidentLimitBytes(epoch.offloadPolicy().getReportedLimitBytes())
          .setStateMemoryBytes(epoch.offloadPolicy().getReportedStateMemoryBytes());
    }
    return sample
        .setInputLagMillis(computeLagMillis(tasks.stages().stream().limit(1).toList()))
        .setStateCapacityBytes(memory.getLimits().getReportedCapacityBytes())
        .setLacksBackupMemory(
            epoch != null && epoch.memoryQuota().getBackupMemory().refusesBackups())
        .setBufferedBytes(
            current == null || epoch == null
                ? 0
                : epoch.channels().sumQueuedBytes() + current.outputQuota().getUsedBytes())
        .setDurableCheckpointId(
            current == null ? 0 : current.snapshots().getReleasedCheckpointId().value())
        .setUncommittedRejectedRecordCount(
            current == null ? 0 : current.outputQuota().getRejectedRecordCount())
        .setRejectedRecordCount(
            earlierRejectedRecordCount
                + (current == null ? 0 : current.outputQuota().getTotalRejectedRecordCount()))
        .setHeld(HeldEventCollector.sumStatistics(tasks))
        .addAllUnreachableIncarnations(exchange.getUnreachableIncarnations())
        .build();
  }

  private boolean isReplayed() {
    for (KeyedTask<?> task : tasks.listKeyedTasks()) {
      if (!task.getReplayTracker().isFinished()) {
        return false;
      }
    }
    return true;
  }

  private static long limitToKnownTime(long timeNanos, long limitNanos) {
    return limitNanos == Progress.UNKNOWN_TIME ? timeNanos : Math.min(timeNanos, limitNanos);
  }
}
