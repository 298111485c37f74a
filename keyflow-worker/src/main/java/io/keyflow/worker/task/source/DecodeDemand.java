package io.keyflow.worker.task.source;

import io.keyflow.runtime.Clock;

/**
 * Decides whether a source task needs more threads to decode. They cost a copy and a hand-over per
 * record, and gain nothing if the task waits for credit, for its source or for a core. So a task
 * with a backlog decodes in parallel at first, but alone for a short probe every few seconds. It
 * returns to parallel decoding only if its own thread was on a core for most of the probe.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class DecodeDemand {
  static final int MIN_BACKLOG_RECORD_COUNT = 10_000;
  static final long PARALLEL_PERIOD_NANOS = 3_000_000_000L;
  static final long PROBE_NANOS = 100_000_000;
  private static final double MIN_CPU_SHARE = 0.7;

  private final Clock clock;
  private long probeStartNanos;
  private long probeStartCpuNanos;
  private boolean isProbing;

  DecodeDemand(Clock clock) {
    this.clock = clock;
    startParallelPeriod(clock.getElapsedNanos());
  }

  /** Must be called after each poll. */
  boolean needsMoreThreads(long lagRecords) {
    long nowNanos = clock.getElapsedNanos();
    if (lagRecords < MIN_BACKLOG_RECORD_COUNT) {
      startParallelPeriod(nowNanos);
      return false;
    }
    long probeNanos = nowNanos - probeStartNanos;
    if (probeNanos >= (isProbing ? PROBE_NANOS : 0)) {
      long cpuNanos = clock.getThreadCpuNanos();
      if (isProbing && cpuNanos - probeStartCpuNanos >= MIN_CPU_SHARE * probeNanos) {
        startParallelPeriod(nowNanos);
      } else {
        isProbing = true;
        probeStartNanos = nowNanos;
        probeStartCpuNanos = cpuNanos;
      }
    }
    return !isProbing;
  }

  private void startParallelPeriod(long nowNanos) {
    isProbing = false;
    probeStartNanos = nowNanos + PARALLEL_PERIOD_NANOS;
  }
}
