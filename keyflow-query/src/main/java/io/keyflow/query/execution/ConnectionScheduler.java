package io.keyflow.query.execution;

import io.keyflow.query.witness.InputConfirmation;
import io.keyflow.query.witness.LeaseConfirmer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives turns to the connections that have requests, after each I/O phase of their event loop.
 *
 * <p>Turns run in groups: the queries of a group are parsed first, so that their cache misses
 * overlap. Interactive turns all run in the iteration in which they arrive. Bulk turns then run in
 * round-robin order for a limited time, so that long pipelines delay a single query only briefly,
 * however many there are.
 *
 * <p>Thread ownership: confined to the event loop. No code between a read and the end of {@code
 * runIteration} may touch the loop's state while a {@link ReadAbandonedError} passes.
 */
public final class ConnectionScheduler {
  private record Turn(ScheduledConnection connection, long queuedNanos) {}

  private static final int GROUP_SIZE = 32;
  private static final long MIN_BULK_NANOS = 250_000;

  /** An interactive turn's wait is measured from the start of the iteration that runs it. */
  private static final long NOT_MEASURED = Long.MAX_VALUE;

  private final Executor afterIoExecutor;
  private final Supplier<QueryExecutor> executorFactory;
  private final ReadPool pool;
  private final @Nullable LeaseConfirmer confirmer;
  private final ArrivalWaiters arrivalWaiters;
  private final WaitingReads waitingReads;
  private final Queue<Turn> interactiveTurns = new ArrayDeque<>();
  private final Queue<Turn> bulkTurns = new ArrayDeque<>();
  private final List<Turn> group = new ArrayList<>();
  private final Runnable iterationTask = this::runIteration;
  private volatile QueryExecutor executor;
  private QueryBatch batch = new QueryBatch();
  private int runningTurnIndex;
  private boolean iterationScheduled;

  /**
   * Creates a scheduler on the event loop's thread.
   *
   * @param afterIoExecutor runs a task after the loop's current or next I/O phase
   * @param executorFactory called on each thread that runs the loop
   * @param confirmer null if the node's answers need no witness
   */
  public ConnectionScheduler(
      Executor afterIoExecutor,
      Supplier<QueryExecutor> executorFactory,
      ReadPool pool,
      @Nullable LeaseConfirmer confirmer) {
    this.afterIoExecutor = afterIoExecutor;
    this.executorFactory = executorFactory;
    this.pool = pool;
    this.confirmer = confirmer;
    executor = executorFactory.get();
    arrivalWaiters = new ArrivalWaiters(executor.getMaxQueueDelayNanos());
    waitingReads = new WaitingReads(pool, this::scheduleIteration);
  }

  /**
   * Resumes the queries that wait for a key group, and checks the owners of the other waiting ones.
   */
  public void onStatusChanged() {
    arrivalWaiters.onStatusChanged();
    waitingReads.resumeAllReads();
  }

  /** Returns the executor of the loop's current thread. Any thread may call this method. */
  public QueryExecutor getExecutor() {
    return executor;
  }

  /** Tells {@code listener}, at once or later, whether it may send state unasked (L11). */
  public void confirmLease(LeaseConfirmer.Listener listener) {
    if (confirmer == null || !confirmer.needsWitness()) {
      listener.onResult(true);
    } else {
      confirmer.confirmLease(listener);
      scheduleIteration();
    }
  }

  @Nullable InputConfirmation createInputConfirmation(Runnable resultListener) {
    return confirmer == null
        ? null
        : new InputConfirmation(confirmer, this::scheduleIteration, resultListener);
  }

  /** Returns whether a query of {@code connection} must wait for a handoff or a recovery. */
  boolean awaitKey(Query query, ScheduledConnection connection) {
    if (arrivalWaiters.hasTimedOut() || !executor.shouldAwaitKey(query)) {
      return false;
    }
    arrivalWaiters.addConnection(connection);
    return true;
  }

  WaitingReads getWaitingReads() {
    return waitingReads;
  }

  public ReadPool getPool() {
    return pool;
  }

  /**
   * Ends the group of turns whose thread is stalled in {@code read}. The watchdog calls it, after
   * it has abandoned that read. The stalled thread keeps its executor and its batch.
   */
  void resumeOnNewThread(PooledRead read, Executor threadStarter) {
    threadStarter.execute(
        () -> {
          executor = executorFactory.get();
          batch = new QueryBatch();
          if (!waitingReads.adoptStalledRead(read)) {
            group.get(runningTurnIndex).connection().adoptStalledRead(read);
          }
          finishGroup();
          afterIoExecutor.execute(iterationTask);
        });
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
    scheduleIteration();
  }

  private void scheduleIteration() {
    if (!iterationScheduled) {
      iterationScheduled = true;
      afterIoExecutor.execute(iterationTask);
    }
  }

  private void runIteration() {
    QueryExecutor ownExecutor = executor;
    try {
      long startNanos = ownExecutor.updateClock();
      waitingReads.runResumedReads(ownExecutor);
      long nowNanos = startNanos;
      while (!interactiveTurns.isEmpty()) {
        runGroup(interactiveTurns, startNanos);
        nowNanos = ownExecutor.updateClock();
      }
      // Bulk turns get at least half of a saturated loop.
      long deadlineNanos = nowNanos + Math.max(MIN_BULK_NANOS, nowNanos - startNanos);
      while (!bulkTurns.isEmpty() && nowNanos < deadlineNanos) {
        runGroup(bulkTurns, startNanos);
        nowNanos = ownExecutor.updateClock();
      }
    } catch (ReadAbandonedError e) {
      pool.finishRead(ownExecutor);
      ownExecutor.close();
      throw e;
    }
    if (confirmer != null) {
      confirmer.flushRequest();
    }
    iterationScheduled =
        !bulkTurns.isEmpty() || !interactiveTurns.isEmpty() || waitingReads.hasResumedReads();
    if (iterationScheduled) {
      afterIoExecutor.execute(iterationTask);
    }
  }

  private void runGroup(Queue<Turn> turns, long iterationStartNanos) {
    batch.truncate(0);
    while (!turns.isEmpty() && batch.getSize() < GROUP_SIZE && group.size() < GROUP_SIZE) {
      group.add(turns.remove());
      group.getLast().connection().beginTurn(batch);
    }
    executor.prefetchKeys(batch, 0);
    for (runningTurnIndex = 0; runningTurnIndex < group.size(); runningTurnIndex++) {
      Turn turn = group.get(runningTurnIndex);
      turn.connection().runTurn(batch, Math.min(turn.queuedNanos(), iterationStartNanos));
    }
    finishGroup();
  }

  private void finishGroup() {
    for (Turn turn : group) {
      turn.connection().finishTurn();
    }
    group.clear();
  }
}
