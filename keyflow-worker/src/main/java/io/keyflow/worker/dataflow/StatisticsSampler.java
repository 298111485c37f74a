package io.keyflow.worker.dataflow;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.control.OperatorStatistics;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.keyed.KeyedTaskStatistics;
import io.keyflow.worker.task.source.SourceStatus;
import io.keyflow.worker.task.source.SourceTask;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the statistics of a worker's tasks, from which the leader detects stragglers and hot keys.
 *
 * <p>Thread ownership: the control thread.
 */
final class StatisticsSampler {
  private static final long MAX_SOURCE_LAG_AGE_NANOS = 3_000_000_000L;

  /** A task with a shorter stall is not searched for an open write section. */
  private static final long MIN_WRITE_STALL_NANOS = 500_000_000;

  private final List<SourceTask<?>> sourceTasks;
  private final List<KeyedTask<?>> keyedTasks;
  private final HotKeyEstimator hotKeys;
  private final List<OperatorSampler> operators;
  private final LoadSampler load;
  private final double[] undoTurnovers;
  private final BitSet tasksBlockedInWrite = new BitSet();
  private long previousSampleNanos;
  private long previousProcessingNanos;
  private double processingCoreCount;

  // What turns the tasks' counters into totals since the start of the process.
  private long sourceRecordOffset;
  private long processedRecordOffset;
  private long processingOffsetNanos;

  StatisticsSampler(Tasks tasks) {
    sourceTasks = tasks.listSourceTasks();
    keyedTasks = tasks.listKeyedTasks();
    long nowNanos = sourceTasks.getFirst().getDefinition().clock().getElapsedNanos();
    hotKeys = new HotKeyEstimator(keyedTasks, nowNanos);
    operators = OperatorSampler.createSamplers(tasks, nowNanos);
    load = new LoadSampler(tasks);
    undoTurnovers = new double[keyedTasks.size()];
  }

  /** Returns the sampler of the next job. Its totals continue these, without its warm-up. */
  StatisticsSampler createSuccessor(Tasks tasks) {
    var next = new StatisticsSampler(tasks);
    next.sourceRecordOffset = countSourceRecords() - next.countSourceRecords();
    next.processedRecordOffset = countProcessedRecords() - next.countProcessedRecords();
    next.processingOffsetNanos = sumProcessingNanos() - next.sumProcessingNanos();
    return next;
  }

  /** Returns the tasks' statistics. State sizes date from the previous call. */
  WorkerStatistics.Builder sampleTasks(
      OwnershipEpoch epoch, @Nullable DataflowAttempt attempt, long nowNanos) {
    keyedTasks.forEach(KeyedTask::refreshStatistics);
    keyedTasks.forEach(task -> task.postProbe(nowNanos));
    sourceTasks.forEach(task -> task.postProbe(nowNanos));
    long stallNanos =
        Stream.concat(sourceTasks.stream(), keyedTasks.stream())
            .mapToLong(task -> task.getStallNanos(nowNanos))
            .max()
            .orElse(0);
    long processingNanos = sumProcessingNanos();
    processingCoreCount =
        (double) (processingNanos - previousProcessingNanos)
            / Math.max(1, nowNanos - previousSampleNanos);
    previousProcessingNanos = processingNanos;
    WorkerStatistics.Builder sample = WorkerStatistics.newBuilder();
    if (sourceTasks.stream().allMatch(SourceTask::isLagCurrent)) {
      sample.setSourceLagEpoch(epoch.value());
    }
    load.pollReport(attempt, nowNanos)
        .ifPresent(report -> sample.setLoad(report.toBuilder().setEpoch(epoch.value())));
    keyedTasks.forEach(task -> task.getStatistics().addColdState(sample.getColdStateBuilder()));
    for (OperatorSampler operator : operators) {
      OperatorStatistics statistics = operator.sampleTasks(nowNanos);
      if (attempt != null && statistics.getTaskCount() > 0) {
        sample.addOperators(statistics);
      }
    }
    return sample
        .setSampleTimeNanos(nowNanos)
        .setSourceRecordCount(countSourceRecords())
        .setSourceLagRecords(sumOverSources(SourceStatus::getLagRecords))
        .setSourceLagOutdated(
            sourceTasks.stream()
                .anyMatch(
                    task ->
                        task.getStatus().getLag().recordCountNanos()
                            < nowNanos - MAX_SOURCE_LAG_AGE_NANOS))
        .setProcessedRecordCount(countProcessedRecords())
        .setProcessingNanos(processingNanos)
        .setStateBytes(sumOverStages(task -> task.getStateStatistics().stateBytes()))
        .setKeyCount(sumOverStages(task -> task.getStateStatistics().keyCount()))
        .setStateChanged(sumOverStages(task -> task.getStateStatistics().dirtyBytes()) > 0)
        .setUndoTurnoverPerSecond(sampleUndoTurnoverPerSecond(nowNanos))
        .setTaskStallMillis(NANOSECONDS.toMillis(stallNanos))
        .setWriteStallMillis(NANOSECONDS.toMillis(sampleWriteStallNanos(nowNanos)))
        .addAllHotKeys(hotKeys.estimateHotKeys(nowNanos));
  }

  /** Returns the cores that records kept busy in the keyed tasks, between the last two samples. */
  double getProcessingCoreCount() {
    return processingCoreCount;
  }

  /** One sample could coincide with a short wait for the allocator's lock, so this needs two. */
  private long sampleWriteStallNanos(long nowNanos) {
    long maxStallNanos = 0;
    for (int index = 0; index < keyedTasks.size(); index++) {
      KeyedTask<?> task = keyedTasks.get(index);
      long stallNanos = task.getStallNanos(nowNanos);
      boolean isBlocked = stallNanos >= MIN_WRITE_STALL_NANOS && task.isBlockedInWrite();
      if (isBlocked && tasksBlockedInWrite.get(index)) {
        maxStallNanos = Math.max(maxStallNanos, stallNanos);
      }
      tasksBlockedInWrite.set(index, isBlocked);
    }
    return maxStallNanos;
  }

  private float sampleUndoTurnoverPerSecond(long nowNanos) {
    double maxIncrease = 0;
    for (int index = 0; index < undoTurnovers.length; index++) {
      double turnover = keyedTasks.get(index).getStatistics().getStateStatistics().undoTurnover();
      maxIncrease = Math.max(maxIncrease, turnover - undoTurnovers[index]);
      undoTurnovers[index] = turnover;
    }
    long elapsedNanos = Math.max(1, nowNanos - previousSampleNanos);
    previousSampleNanos = nowNanos;
    return (float) (1e9 * maxIncrease / elapsedNanos);
  }

  private long countSourceRecords() {
    return sourceRecordOffset + sumOverSources(SourceStatus::getRecordCount);
  }

  private long countProcessedRecords() {
    return processedRecordOffset + sumOverStages(KeyedTaskStatistics::getRecordCount);
  }

  private long sumProcessingNanos() {
    return processingOffsetNanos + sumOverStages(KeyedTaskStatistics::getProcessingNanos);
  }

  private long sumOverSources(ToLongFunction<SourceStatus> statistic) {
    return sourceTasks.stream().map(SourceTask::getStatus).mapToLong(statistic).sum();
  }

  private long sumOverStages(ToLongFunction<KeyedTaskStatistics> statistic) {
    return keyedTasks.stream().map(KeyedTask::getStatistics).mapToLong(statistic).sum();
  }
}
