package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.util.List;

/**
 * Paces the mesh and the two-hop exchange by {@code shuffle.message-budget}: after sending n
 * messages, the worker waits for the time that they are worth. A keyed task gets partly filled
 * batches at most every 2 to 10 ms, because waking its thread costs as much as dozens of records.
 *
 * <p>A budget of 125 makes that 8 ms. On {@code dense} this saves the tasks an eighth of their CPU
 * time and delays a record by 3 ms, so it suits jobs that prefer cost to freshness and is not the
 * default. See journal/cost-per-scan.md.
 */
final class BudgetFlushPolicy implements FlushPolicy {
  private static final long MIN_TASK_FLUSH_INTERVAL_NANOS = 2_000_000;
  private static final long MAX_TASK_FLUSH_INTERVAL_NANOS = 10_000_000;

  /** The more links a worker has, the fewer records each message brings. */
  private static final long TASK_FLUSH_NANOS_PER_LINK = 300_000;

  private final PacedFlusher linkFlusher;
  private final PacedFlusher taskFlusher;

  BudgetFlushPolicy(
      Scheduler scheduler,
      Clock clock,
      long nanosPerMessage,
      List<PeerLink> links,
      List<ChannelWriter> taskInputs) {
    linkFlusher =
        new PacedFlusher(
            scheduler,
            clock,
            new FlushTarget(links, List.of()),
            messageCount -> messageCount * nanosPerMessage);
    long taskIntervalNanos =
        Math.clamp(
            Math.max(nanosPerMessage, links.size() * TASK_FLUSH_NANOS_PER_LINK),
            MIN_TASK_FLUSH_INTERVAL_NANOS,
            MAX_TASK_FLUSH_INTERVAL_NANOS);
    taskFlusher =
        new PacedFlusher(
            scheduler, clock, new FlushTarget(List.of(), taskInputs), _ -> taskIntervalNanos);
  }

  @Override
  public void requestFlush(long nowNanos, boolean hasReceived) {
    linkFlusher.requestFlush(nowNanos);
    taskFlusher.requestFlush(nowNanos);
  }

  @Override
  public void cancelTimers() {
    linkFlusher.cancelTimer();
    taskFlusher.cancelTimer();
  }
}
