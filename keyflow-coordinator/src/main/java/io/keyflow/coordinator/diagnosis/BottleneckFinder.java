package io.keyflow.coordinator.diagnosis;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.protocol.OperatorIds;
import io.keyflow.protocol.control.HotKey;
import io.keyflow.protocol.control.OperatorStatistics;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Names the operator that limits a job, and the cause. The busiest task decides, because one
 * saturated task withholds credit from all tasks before it. See journal/bottleneck.md.
 */
final class BottleneckFinder {
  private static final double SATURATED_RATIO = 0.85;

  /** Bursts can saturate different tasks in turn, so with backpressure less busy time suffices. */
  private static final double MIN_BUSY_RATIO_WITH_BACKPRESSURE = 0.5;

  private static final double MIN_BACKPRESSURE_RATIO = 0.25;

  /** Of two operators whose busy ratios differ by less, the later one is named. */
  private static final double BUSY_RATIO_TOLERANCE = 0.03;

  /** An operator is skewed if its mean busy ratio is at most this fraction of the greatest. */
  private static final double MAX_SKEWED_MEAN = 0.7;

  private static final double DOMINANT_KEY_SHARE = 0.5;
  private static final double MIN_HOT_KEY_SHARE = 0.3;
  private static final double MIN_SLOWDOWN = 2;

  /** In records per second. */
  private static final double MAX_STALLED_RATE = 0.5;

  /** A task that is mostly idle has small batches, so its time per record means little. */
  private static final double MIN_SLOW_BUSY_RATIO = 0.3;

  /** A sink that is always busy but publishes larger batches keeps up. */
  private static final long MIN_SINK_DELAY_MILLIS = 5000;

  private BottleneckFinder() {}

  /** {@code operators} are in topological order. Only the sources and stages delay the input. */
  static Optional<Bottleneck> findBottleneck(
      List<OperatorStatus> operators, List<WorkerLoad> workers) {
    OperatorStatus busiest = null;
    double maxBusyRatio = 0;
    for (OperatorStatus operator : operators) {
      OperatorStatus.Load load = operator.load();
      if (load != null
          && operator.kind() != OperatorStatus.Kind.SINK
          && isSaturated(load, operator.inputs(), operators)
          && load.maxBusyRatio() >= maxBusyRatio - BUSY_RATIO_TOLERANCE) {
        busiest = operator;
        maxBusyRatio = Math.max(maxBusyRatio, load.maxBusyRatio());
      }
    }
    return busiest == null ? findSlowSink(operators) : Optional.of(explainLoad(busiest, workers));
  }

  /** Returns the worker whose tasks of some operator are busy and much slower than the others'. */
  static Optional<String> findSlowWorker(List<OperatorStatus> operators, List<WorkerLoad> workers) {
    return operators.stream()
        .filter(operator -> operator.load() != null && operator.kind() != OperatorStatus.Kind.SINK)
        .filter(operator -> getLoad(operator).maxBusyRatio() >= MIN_SLOW_BUSY_RATIO)
        .filter(operator -> computeSlowdown(operator, workers) >= MIN_SLOWDOWN)
        .filter(
            operator ->
                findHotKey(operator, getBusiestWorker(operator, workers), DOMINANT_KEY_SHARE)
                    .isEmpty())
        .max(Comparator.comparingDouble(operator -> getLoad(operator).maxBusyRatio()))
        .map(operator -> getLoad(operator).busiestWorker());
  }

  private static boolean isSaturated(
      OperatorStatus.Load load, List<String> inputIds, List<OperatorStatus> operators) {
    return load.maxBusyRatio() >= SATURATED_RATIO
        || (load.maxBusyRatio() >= MIN_BUSY_RATIO_WITH_BACKPRESSURE
            && !isBackpressured(load)
            && operators.stream()
                .anyMatch(input -> inputIds.contains(input.id()) && isBackpressured(input.load())));
  }

  private static boolean isBackpressured(OperatorStatus.@Nullable Load load) {
    return load != null && load.maxBackpressureRatio() >= MIN_BACKPRESSURE_RATIO;
  }

  private static Optional<Bottleneck> findSlowSink(List<OperatorStatus> operators) {
    return operators.stream()
        .filter(operator -> operator.load() != null)
        .filter(operator -> getLoad(operator).outputDelayMs() >= MIN_SINK_DELAY_MILLIS)
        .max(Comparator.comparingLong(operator -> getLoad(operator).outputDelayMs()))
        .map(
            sink ->
                new Bottleneck(
                    sink.id(),
                    Bottleneck.Cause.BUSY,
                    null,
                    null,
                    "Sink '%s' is %d s behind: it receives %d records/s and publishes %d. Check its system, and the leader's link to it and to the store."
                        .formatted(
                            sink.name(),
                            getLoad(sink).outputDelayMs() / 1000,
                            Math.round(getLoad(sink).recordsInPerSecond()),
                            Math.round(getLoad(sink).recordsOutPerSecond()))));
  }

  private static Bottleneck explainLoad(OperatorStatus operator, List<WorkerLoad> workers) {
    OperatorStatus.Load load = getLoad(operator);
    WorkerLoad worker = getBusiestWorker(operator, workers);
    double taskRate =
        worker.findOperator(operator.id()).orElseThrow().getBusiestTaskRecordsPerSecond();
    boolean isSource = operator.kind() == OperatorStatus.Kind.SOURCE;
    boolean isSkewed = load.busyRatio() <= MAX_SKEWED_MEAN * load.maxBusyRatio();
    double slowdown = computeSlowdown(operator, workers);
    boolean isSlow = isSkewed && slowdown >= MIN_SLOWDOWN;
    // The events of a key can be expensive, so a dominant key explains a slow task too.
    HotKey hotKey =
        findHotKey(operator, worker, isSkewed && !isSlow ? MIN_HOT_KEY_SHARE : DOMINANT_KEY_SHARE)
            .orElse(null);
    Bottleneck.Cause cause;
    String explanation;
    if (taskRate < MAX_STALLED_RATE) {
      cause = Bottleneck.Cause.STALLED;
      explanation =
          "That task waits for a cold key, a table or a call, or runs only timers. Check the wait reasons before adding workers.";
    } else if (isSlow && hotKey == null) {
      cause = Bottleneck.Cause.SLOW_WORKER;
      explanation =
          "That task takes %d times as long per record as the other workers'. Check its machine, and whether some of its %s are expensive."
              .formatted(Math.round(slowdown), isSource ? "records" : "keys");
    } else if (hotKey != null) {
      cause = Bottleneck.Cause.HOT_KEY;
      explanation =
          "The key '%s'%s has %d of them. More workers do not help: split the key, or make its events cheaper."
              .formatted(
                  hotKey.getKey(),
                  hotKey.getTruncated() ? " (truncated)" : "",
                  Math.round(Math.min(taskRate, hotKey.getRecordsPerSecond())));
    } else if (isSkewed) {
      cause = Bottleneck.Cause.SKEW;
      explanation =
          isSource
              ? "Its partitions have more records than the others. Spread the input over the partitions."
              : "Its keys have more events than the others. Add workers if the balance does not improve.";
    } else {
      cause = Bottleneck.Cause.BUSY;
      explanation =
          isSource
              ? "Add workers and partitions, or make its decoder and stateless functions cheaper."
              : "Add workers, or make its function cheaper.";
    }
    return new Bottleneck(
        operator.id(),
        cause,
        worker.name(),
        cause == Bottleneck.Cause.HOT_KEY ? requireNonNull(hotKey).getKey() : null,
        "%s '%s' is the bottleneck: its tasks are %d%% busy on average, and one on %s is %d%% busy with %d records/s. %s"
            .formatted(
                isSource ? "Source" : "Stage",
                operator.name(),
                Math.round(100 * load.busyRatio()),
                worker.name(),
                Math.round(100 * load.maxBusyRatio()),
                Math.round(taskRate),
                explanation));
  }

  /**
   * Returns a key that has at least {@code minShare} of its own task's records, and of the rate of
   * the worker's busiest task. The two can cover different periods.
   */
  private static Optional<HotKey> findHotKey(
      OperatorStatus operator, WorkerLoad worker, double minShare) {
    double taskRate =
        worker.findOperator(operator.id()).orElseThrow().getBusiestTaskRecordsPerSecond();
    return worker.statistics().getHotKeysList().stream()
        .filter(key -> OperatorIds.getStageId(key.getStage()).equals(operator.id()))
        .filter(key -> key.getTaskFraction() >= minShare)
        .filter(key -> key.getRecordsPerSecond() >= minShare * taskRate)
        .findFirst();
  }

  /** Returns the busiest task's time per record over that of the other workers, or 0 if unknown. */
  private static double computeSlowdown(OperatorStatus operator, List<WorkerLoad> workers) {
    WorkerLoad busiest = getBusiestWorker(operator, workers);
    double otherBusyRatio = 0;
    double otherRate = 0;
    for (WorkerLoad worker : workers) {
      OperatorStatistics tasks = worker.findOperator(operator.id()).orElse(null);
      if (tasks != null && !worker.name().equals(busiest.name())) {
        otherBusyRatio += tasks.getBusyRatioSum();
        otherRate += tasks.getRecordsInPerSecond();
      }
    }
    OperatorStatistics tasks = busiest.findOperator(operator.id()).orElseThrow();
    return otherBusyRatio == 0 || tasks.getBusiestTaskRecordsPerSecond() < MAX_STALLED_RATE
        ? 0
        : tasks.getMaxBusyRatio()
            / Math.max(1, tasks.getBusiestTaskRecordsPerSecond())
            * otherRate
            / otherBusyRatio;
  }

  /** Two workers can have one name, so the name in the operator's load does not identify it. */
  private static WorkerLoad getBusiestWorker(OperatorStatus operator, List<WorkerLoad> workers) {
    return Collections.max(
        workers,
        Comparator.comparingDouble(
            worker ->
                worker
                    .findOperator(operator.id())
                    .map(OperatorStatistics::getMaxBusyRatio)
                    .orElse(-1f)));
  }

  private static OperatorStatus.Load getLoad(OperatorStatus operator) {
    return requireNonNull(operator.load());
  }
}
