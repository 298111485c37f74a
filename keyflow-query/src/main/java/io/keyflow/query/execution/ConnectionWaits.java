package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The waiting reads of one connection.
 *
 * <p>If replies are in order, only the first unanswered read is among the {@link WaitingReads}. The
 * reads with conditions behind it are <em>started</em>: they run once ahead of their turn and keep
 * their waits, so that a pipeline waits once and not once per read.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class ConnectionWaits {
  private record StartedRead(Query query, ReadWait readWait, long startNanos, long chargedBytes) {}

  private final WaitingReads waitingReads;
  private final WaitBudget budget;
  private final EventLoop eventLoop;
  private final Map<Long, WaitingReads.Read> readsById = new HashMap<>();
  private final Queue<StartedRead> startedReads = new ArrayDeque<>();
  private long lastId;

  ConnectionWaits(WaitingReads waitingReads, WaitBudget budget, EventLoop eventLoop) {
    this.waitingReads = waitingReads;
    this.budget = budget;
    this.eventLoop = eventLoop;
  }

  /** Returns the read's ID. {@code receiver} gets it with the reply, possibly during this call. */
  long awaitReply(
      Query query, ReadWait wait, long startNanos, ObjLongConsumer<ReadReply> receiver) {
    long id = ++lastId;
    var read =
        new WaitingReads.Read(
            query,
            startNanos,
            eventLoop,
            reply -> {
              readsById.remove(id);
              receiver.accept(reply, id);
            });
    readsById.put(id, read);
    waitingReads.awaitChange(read, wait);
    return id;
  }

  boolean hasWaitingReads() {
    return !readsById.isEmpty();
  }

  boolean hasStartedReads() {
    return !startedReads.isEmpty();
  }

  /**
   * Starts the queries that follow {@code first}, until {@code isTurnOver}. None keeps an answer if
   * an earlier one may yet read its key, so that a pipeline's answers never go backwards (P5).
   */
  void startReads(
      Query first, QueryBatch later, QueryExecutor executor, BooleanSupplier isTurnOver) {
    Set<ByteBuffer> unreadKeys = new HashSet<>();
    if (!hasAnswer(executor.getWait())) {
      unreadKeys.add(wrapKey(first));
    }
    for (int index = 0; index < later.getSize() && !isTurnOver.getAsBoolean(); index++) {
      Query query = later.getQuery(index);
      ReadWait wait = query.getOptions().hasConditions() ? executor.findWait(query) : null;
      boolean isStarted =
          wait != null
              && !(hasAnswer(wait) && unreadKeys.contains(wrapKey(query)))
              && tryAddStartedRead(query, wait, executor.getClockNanos());
      if (!isStarted || !hasAnswer(wait)) {
        unreadKeys.add(wrapKey(query));
      }
    }
  }

  /** Gives {@code query} its wait if it was started, and returns when it began to wait. */
  long continueRead(Query query, long nowNanos) {
    StartedRead started = startedReads.peek();
    if (started == null || !started.query.isSameRead(query)) {
      return nowNanos;
    }
    budget.releaseBytes(startedReads.remove().chargedBytes);
    query.setWait(started.readWait);
    return started.startNanos;
  }

  void discardStartedReads() {
    startedReads.forEach(started -> budget.releaseBytes(started.chargedBytes));
    startedReads.clear();
  }

  void cancelReads() {
    readsById.values().forEach(waitingReads::cancelRead);
    readsById.clear();
    discardStartedReads();
  }

  private boolean tryAddStartedRead(Query query, ReadWait wait, long nowNanos) {
    long bytes = WaitBudget.estimateBytes(query, wait);
    return budget.tryChangeCharge(query, 0, bytes)
        && startedReads.add(new StartedRead(query.createCopy(), wait, nowNanos, bytes));
  }

  private static boolean hasAnswer(@Nullable ReadWait wait) {
    return wait != null && wait.getRetainedBytes() > 0;
  }

  private static ByteBuffer wrapKey(Query query) {
    return ByteBuffer.wrap(query.getKey(), 0, query.getKeyLength());
  }
}
