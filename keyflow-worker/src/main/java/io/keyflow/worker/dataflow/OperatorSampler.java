package io.keyflow.worker.dataflow;

import io.keyflow.protocol.OperatorIds;
import io.keyflow.protocol.control.OperatorStatistics;
import io.keyflow.worker.task.TaskActivity;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.source.SourceTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Measures the rates, the busy time and the backpressure of one source's or stage's tasks on this
 * worker, over the last seconds.
 *
 * <p>Thread ownership: the control thread.
 */
final class OperatorSampler {
  /** Statistics are sampled about once a second, so the averages cover about 5 s. */
  private static final long MIN_WINDOW_NANOS = 4_500_000_000L;

  /** One task. {@code isAssigned} is false for a source task without a split. */
  record Task(TaskActivity activity, LongSupplier inputRecordCount, BooleanSupplier isAssigned) {}

  private record Totals(
      long inputCount, long outputCount, long busyNanos, long backpressureNanos) {}

  private record Sample(long timeNanos, List<Totals> totalsByTask) {}

  private final String id;
  private final List<Task> tasks;
  private final List<Sample> samples = new ArrayList<>();

  OperatorSampler(String id, List<Task> tasks, long nowNanos) {
    this.id = id;
    this.tasks = tasks;
    addSample(nowNanos);
  }

  /** Returns a sampler for each source and each stage. */
  static List<OperatorSampler> createSamplers(Tasks tasks, long nowNanos) {
    List<OperatorSampler> samplers = new ArrayList<>();
    for (List<SourceTask<?>> source : tasks.sources()) {
      samplers.add(
          new OperatorSampler(
              OperatorIds.getSourceId(source.getFirst().getDefinition().node().name()),
              source.stream().map(OperatorSampler::describeSourceTask).toList(),
              nowNanos));
    }
    for (List<KeyedTask<?>> stage : tasks.stages()) {
      samplers.add(
          new OperatorSampler(
              OperatorIds.getStageId(stage.getFirst().getDefinition().stage().name()),
              stage.stream().map(OperatorSampler::describeKeyedTask).toList(),
              nowNanos));
    }
    return samplers;
  }

  OperatorStatistics sampleTasks(long nowNanos) {
    addSample(nowNanos);
    while (samples.size() > 2 && nowNanos - samples.get(1).timeNanos() >= MIN_WINDOW_NANOS) {
      samples.removeFirst();
    }
    float elapsedNanos = Math.max(1, nowNanos - samples.getFirst().timeNanos());
    OperatorStatistics.Builder sum = OperatorStatistics.newBuilder().setId(id);
    for (int index = 0; index < tasks.size(); index++) {
      if (tasks.get(index).isAssigned().getAsBoolean()) {
        addTask(
            samples.getFirst().totalsByTask().get(index),
            samples.getLast().totalsByTask().get(index),
            elapsedNanos,
            sum);
      }
    }
    return sum.build();
  }

  private static void addTask(
      Totals start, Totals end, float elapsedNanos, OperatorStatistics.Builder sum) {
    float inputRate = 1e9f * (end.inputCount() - start.inputCount()) / elapsedNanos;
    float outputRate = 1e9f * (end.outputCount() - start.outputCount()) / elapsedNanos;
    float busyRatio = Math.clamp((end.busyNanos() - start.busyNanos()) / elapsedNanos, 0, 1);
    float backpressureRatio =
        Math.clamp((end.backpressureNanos() - start.backpressureNanos()) / elapsedNanos, 0, 1);
    if (busyRatio >= sum.getMaxBusyRatio()) {
      sum.setMaxBusyRatio(busyRatio).setBusiestTaskRecordsPerSecond(inputRate);
    }
    sum.setTaskCount(sum.getTaskCount() + 1)
        .setRecordsInPerSecond(sum.getRecordsInPerSecond() + inputRate)
        .setRecordsOutPerSecond(sum.getRecordsOutPerSecond() + outputRate)
        .setBusyRatioSum(sum.getBusyRatioSum() + busyRatio)
        .setBackpressureRatioSum(sum.getBackpressureRatioSum() + backpressureRatio)
        .setMaxBackpressureRatio(Math.max(sum.getMaxBackpressureRatio(), backpressureRatio));
  }

  private void addSample(long nowNanos) {
    samples.add(
        new Sample(
            nowNanos,
            tasks.stream()
                .map(
                    task ->
                        new Totals(
                            task.inputRecordCount().getAsLong(),
                            task.activity().getOutputRecordCount(),
                            task.activity().getBusyNanos(nowNanos),
                            task.activity().getBackpressureNanos(nowNanos)))
                .toList()));
  }

  private static Task describeSourceTask(SourceTask<?> task) {
    return new Task(
        task.getActivity(),
        task.getStatus()::getRecordCount,
        () -> !task.getAssignedSplits().isEmpty());
  }

  private static Task describeKeyedTask(KeyedTask<?> task) {
    return new Task(task.getActivity(), task.getStatistics()::getRecordCount, () -> true);
  }
}
