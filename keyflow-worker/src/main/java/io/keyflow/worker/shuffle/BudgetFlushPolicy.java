package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.shuffle.FlushTarget.Trigger;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces the mesh and the two-hop exchange by {@code shuffle.message-budget}: after sending n
 * messages, the worker waits for the time that they are worth. A keyed task gets partly filled
 * batches at most every 2 to 10 ms, because waking its thread costs as much as dozens of records.
 *
 * <p>Messages that carry only requested offsets (Q5) have a budget of their own, so that they delay
 * no record.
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

  private final List<PacedFlusher> flushers = new ArrayList<>();

  BudgetFlushPolicy(
      Scheduler scheduler,
      Clock clock,
      long nanosPerMessage,
      List<PeerLink> links,
      List<ChannelWriter> taskInputs) {
    long taskIntervalNanos =
        Math.clamp(
            Math.max(nanosPerMessage, links.size() * TASK_FLUSH_NANOS_PER_LINK),
            MIN_TASK_FLUSH_INTERVAL_NANOS,
            MAX_TASK_FLUSH_INTERVAL_NANOS);
    for (Trigger trigger : List.of(Trigger.MORE_THAN_OFFSETS, Trigger.ONLY_OFFSETS)) {
      flushers.add(
          new PacedFlusher(
              scheduler,
              clock,
              new FlushTarget(links, List.of(), trigger),
              messageCount -> messageCount * nanosPerMessage));
      flushers.add(
          new PacedFlusher(
              scheduler,
              clock,
              new FlushTarget(List.of(), taskInputs, trigger),
              _ -> taskIntervalNanos));
    }
  }

  @Override
  public void requestFlush(long nowNanos, boolean hasReceived) {
    for (int index = 0; index < flushers.size(); index++) {
      flushers.get(index).requestFlush(nowNanos);
    }
  }

  @Override
  public void cancelTimers() {
    flushers.forEach(PacedFlusher::cancelTimer);
  }
}
