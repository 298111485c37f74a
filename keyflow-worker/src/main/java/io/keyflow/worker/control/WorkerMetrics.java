package io.keyflow.worker.control;

import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.runtime.CpuContention;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.serving.ServingState;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Samples the worker's statistics for heartbeats, and exposes the latest sample as meters.
 *
 * <p>Thread ownership: the control thread samples, and the liveness thread records heartbeats; any
 * thread reads the meters.
 */
final class WorkerMetrics {
  private static final String PREFIX = "keyflow.worker.";
  private static final long MAX_TIMER_DELAY_NANOS = 20_000_000;

  /** Makes the count of late heartbeats independent of their interval. */
  private static final long LATENESS_SAMPLE_INTERVAL_NANOS = 200_000_000;

  /** A query that waits longer is late. */
  private static final long MAX_QUERY_DELAY_NANOS = 100_000_000;

  private final NodeEnvironment environment;
  private final MeterRegistry registry;
  private final Dataflow dataflow;
  private final ServingState serving;
  private volatile WorkerStatistics sample = WorkerStatistics.getDefaultInstance();
  private volatile AttemptId attempt = AttemptId.NONE;
  private long heartbeatDueNanos = Long.MAX_VALUE;
  private long nextLatenessSampleNanos;
  private final AtomicLong lateHeartbeatCount = new AtomicLong();
  private final AtomicLong queryStallNanos = new AtomicLong();

  WorkerMetrics(NodeEnvironment environment, Dataflow dataflow, ServingState serving) {
    this.environment = environment;
    this.registry = environment.getMeterRegistry();
    this.dataflow = dataflow;
    this.serving = serving;
    registerCounter(
        "source.records",
        "Records read from sources, replays included",
        () -> sample.getSourceRecordCount());
    registerCounter(
        "processed.records",
        "Records applied by keyed tasks, replays included",
        () -> sample.getProcessedRecordCount());
    registerCounter(
        "processing.seconds",
        "Time that keyed tasks spent on records",
        () -> sample.getProcessingNanos() / 1e9);
    registerCounter(
        "query.stall.seconds",
        "Time in which a query would have waited over 100 ms for the process to run",
        () -> sample.getQueryStallNanos() / 1e9);
    registerGauge("attempt", "The worker's current attempt", () -> attempt.value());
    registerGauge(
        "serving",
        "1 while the worker is caught up and holds a lease",
        () -> serving.isReady() ? 1 : 0);
    registerGauge(
        "state.bytes", "Size of the worker's state in memory", () -> sample.getStateBytes());
    registerGauge("keys", "Keys that have state", () -> sample.getKeyCount());
    registerColdStateMeters();
    registerGauge(
        "buffered.bytes", "Records in shuffle and output buffers", () -> sample.getBufferedBytes());
    registerGauge(
        "source.lag.records",
        "Unread records in the worker's partitions",
        () -> sample.getSourceLagOutdated() ? Double.NaN : sample.getSourceLagRecords());
    registerGauge(
        "lag.seconds",
        "The greatest lag that the worker's answers report",
        () -> dataflow.getLagMillis() / 1e3);
    registerGauge(
        "task.stall.seconds",
        "Longest time that a task has spent in its current step",
        () -> sample.getTaskStallMillis() / 1e3);
  }

  private void registerColdStateMeters() {
    registerGauge("cold.keys", "Keys that are on disk", () -> sample.getColdState().getKeyCount());
    registerGauge(
        "cold.bytes", "Compressed size of those keys", () -> sample.getColdState().getLiveBytes());
    registerGauge(
        "cold.segments",
        "Segments that hold those keys",
        () -> sample.getColdState().getSegmentCount());
    registerGauge(
        "cold.segment.bytes",
        "Size of those segments, with their garbage",
        () -> sample.getColdState().getSegmentBytes());
    registerGauge(
        "state.limit.bytes",
        "The size of the worker's state in memory beyond which keys move to disk, or 0",
        () -> sample.getColdState().getResidentLimitBytes());
    registerCounter(
        "cold.loaded.keys",
        "Keys that events and timers have brought back into memory",
        () -> sample.getColdState().getLoadedKeyCount());
    registerCounter(
        "cold.offloaded.bytes",
        "Segments that offloads have written",
        () -> sample.getColdState().getOffloadedBytes());
    registerCounter(
        "cold.compacted.bytes",
        "Segments that compactions have written",
        () -> sample.getColdState().getCompactedBytes());
    registerCounter(
        "cold.input.pause.seconds",
        "Time for which this worker has paused the input until offloads caught up",
        () -> sample.getColdState().getInputPauseNanos() / 1e9);
  }

  WorkerStatistics sampleStatistics(AttemptId currentAttempt) {
    attempt = currentAttempt;
    long refusedQueryCount = serving.getRefusedQueryCount();
    WorkerStatistics tasks = dataflow.sampleStatistics();
    boolean isBusy =
        2 * (tasks.getProcessingNanos() - sample.getProcessingNanos())
            >= tasks.getSampleTimeNanos() - sample.getSampleTimeNanos();
    CpuContention contention = environment.measureCpuContention(isBusy);
    sample =
        tasks.toBuilder()
            .setQueryStallNanos(queryStallNanos.get())
            .setQueryWaitFraction((float) contention.queryWaitFraction())
            .setStealFraction((float) contention.stealFraction())
            .setCoreWaitFraction((float) contention.coreWaitFraction())
            .setQueryCount(serving.getAnsweredQueryCount() + refusedQueryCount)
            .setRefusedQueryCount(refusedQueryCount)
            .setLateHeartbeatCount(lateHeartbeatCount.get())
            .setProcessCpuNanos(environment.getClock().getProcessCpuNanos())
            .setProcessorCount(environment.getProcessorCount())
            .build();
    return sample;
  }

  /**
   * Counts a periodic heartbeat that starts late, which reveals stalls of a mostly idle process.
   * The liveness thread is scheduled like a query thread, so its delay stands for that of a query,
   * whose arrival time the process cannot see.
   */
  void recordPeriodicHeartbeat(long nowNanos, Duration interval) {
    if (heartbeatDueNanos >= nextLatenessSampleNanos) {
      nextLatenessSampleNanos = nowNanos + LATENESS_SAMPLE_INTERVAL_NANOS;
      if (nowNanos - MAX_TIMER_DELAY_NANOS > heartbeatDueNanos) {
        lateHeartbeatCount.incrementAndGet();
      }
    }
    // On average, a stall began half an interval before the heartbeat was due.
    long stallLimitNanos =
        Math.max(MAX_QUERY_DELAY_NANOS / 2, MAX_QUERY_DELAY_NANOS - interval.toNanos() / 2);
    if (nowNanos - stallLimitNanos > heartbeatDueNanos) {
      queryStallNanos.addAndGet(nowNanos - stallLimitNanos - heartbeatDueNanos);
    }
    heartbeatDueNanos = nowNanos + interval.toNanos();
  }

  /** Returns 0 if there is no limit. */
  long getStateCapacityBytes() {
    return sample.getStateCapacityBytes();
  }

  long getStateBytes() {
    return sample.getStateBytes();
  }

  private void registerCounter(String name, String description, Supplier<Number> value) {
    FunctionCounter.builder(PREFIX + name, this, _ -> value.get().doubleValue())
        .description(description)
        .register(registry);
  }

  private void registerGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).description(description).register(registry);
  }
}
