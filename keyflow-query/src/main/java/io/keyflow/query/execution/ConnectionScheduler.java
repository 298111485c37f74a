package io.keyflow.query.execution;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Gives turns to the connections that have requests, after each I/O phase of their event loop.
 *
 * <p>Turns run in groups: the queries of a group are parsed first, so that their cache misses
 * overlap. Interactive turns all run in the iteration in which they arrive. Bulk turns then run in
 * round-robin order for a limited time, so that long pipelines delay a single query only briefly,
 * however many there are.
 *
 * <p>Thread ownership: confined to the event loop. An idle scheduler runs no timer.
 */
public final class ConnectionScheduler {
  private record Turn(ScheduledConnection connection, long queuedNanos) {}

  private static final int GROUP_SIZE = 32;
  private static final long MIN_BULK_NANOS = 250_000;

  /** An interactive turn's wait is measured from the start of the iteration that runs it. */
  private static final long NOT_MEASURED = Long.MAX_VALUE;

  private final ScheduledExecutorService eventLoop;
  private final QueryExecutor executor;
  private final Queue<Turn> interactiveTurns = new ArrayDeque<>();
  private final Queue<Turn> bulkTurns = new ArrayDeque<>();
  private final List<Turn> group = new ArrayList<>();
  private final QueryBatch batch = new QueryBatch();
  private final Runnable iterationTask = this::runIteration;
  private boolean iterationScheduled;

  public ConnectionScheduler(ScheduledExecutorService eventLoop, QueryExecutor executor) {
    this.eventLoop = eventLoop;
    this.executor = executor;
  }

  /**
   * Queues a turn for a connection that has none queued.
   *
   * @param isBulk true for a long pipeline, and for the requests that remain after a turn
   */
  void requestTurn(ScheduledConnection connection, boolean isBulk) {
    if (isBulk) {
      bulkTurns.add(new Turn(connection, System.nanoTime()));
    } else {
      interactiveTurns.add(new Turn(connection, NOT_MEASURED));
    }
    if (!iterationScheduled) {
      iterationScheduled = true;
      eventLoop.execute(iterationTask);
    }
  }

  private void runIteration() {
    try {
      long startNanos = executor.updateClock();
      long nowNanos = startNanos;
      while (!interactiveTurns.isEmpty()) {
        runGroup(interactiveTurns, startNanos);
        nowNanos = executor.updateClock();
      }
      // Bulk turns get at least half of a saturated loop.
      long deadlineNanos = nowNanos + Math.max(MIN_BULK_NANOS, nowNanos - startNanos);
      while (!bulkTurns.isEmpty() && nowNanos < deadlineNanos) {
        runGroup(bulkTurns, startNanos);
        nowNanos = executor.updateClock();
      }
    } finally {
      iterationScheduled = !bulkTurns.isEmpty() || !interactiveTurns.isEmpty();
      if (iterationScheduled) {
        // Unlike execute, schedule lets the loop perform its I/O first.
        var _ = eventLoop.schedule(iterationTask, 0, TimeUnit.NANOSECONDS);
      }
    }
  }

  private void runGroup(Queue<Turn> turns, long iterationStartNanos) {
    batch.clear();
    group.clear();
    while (!turns.isEmpty() && batch.getSize() < GROUP_SIZE && group.size() < GROUP_SIZE) {
      group.add(turns.remove());
      group.getLast().connection().beginTurn(batch);
    }
    executor.prefetchKeys(batch);
    for (Turn turn : group) {
      turn.connection().runTurn(batch, Math.min(turn.queuedNanos(), iterationStartNanos));
    }
    for (Turn turn : group) {
      turn.connection().finishTurn();
    }
  }
}
