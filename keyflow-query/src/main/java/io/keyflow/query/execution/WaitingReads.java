package io.keyflow.query.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.query.backend.ReadWait;
import io.netty.channel.EventLoop;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one event loop that wait for a {@link ReadWait}. Such a read occupies no thread. It
 * runs again when its wait is over or the node's status changes, so its ownership and lease are
 * checked after the wait (L4). It is refused at its deadline, or if the {@link WaitBudget} is full.
 *
 * <p>Thread ownership: confined to the event loop.
 */
final class WaitingReads {
  /** A read that is waiting for a change, is resumed, runs in the pool or has ended. */
  static final class Read {
    private final Query query;
    private final long startNanos;
    private final EventLoop eventLoop;
    private final Consumer<ReadReply> receiver;
    private @Nullable Set<Read> waitSet;
    private @Nullable Future<?> deadlineTimer;
    private long chargedBytes;
    private boolean isExpired;
    private boolean hasEnded;

    /**
     * Creates a read whose deadline counts from {@code startNanos}.
     *
     * @param receiver gets the reply, possibly during {@link WaitingReads#awaitChange}
     */
    Read(Query query, long startNanos, EventLoop eventLoop, Consumer<ReadReply> receiver) {
      this.query = query.createCopy();
      this.startNanos = startNanos;
      this.eventLoop = eventLoop;
      this.receiver = receiver;
    }
  }

  private static final int MAX_RESUMED_COUNT_PER_ITERATION = 128;

  private static final DeferredResult BUDGET_REFUSAL =
      DeferredResult.ofError(
          Outcome.PENDING,
          "The waiting reads of this worker fill query.max-buffered-size. Retry with backoff.");

  private final ReadPool pool;
  private final Runnable iterationRequester;

  /** An entry stays until its future completes, so that a future gets one callback per loop. */
  private final IdentityHashMap<CompletableFuture<?>, Set<Read>> readsByChange =
      new IdentityHashMap<>();

  private final SequencedSet<Read> resumedReads = new LinkedHashSet<>();
  private @Nullable Read runningRead;

  /** {@code iterationRequester} causes a call of {@link #runResumedReads}. */
  WaitingReads(ReadPool pool, Runnable iterationRequester) {
    this.pool = pool;
    this.iterationRequester = iterationRequester;
  }

  void awaitChange(Read read, ReadWait wait) {
    read.query.setWait(wait);
    long remainingNanos = read.startNanos + getTimeoutNanos(read) - System.nanoTime();
    if (remainingNanos <= 0 || read.isExpired) {
      refuseRead(read, "timed out");
    } else if (!tryChangeCharge(read, WaitBudget.estimateBytes(read.query, wait))) {
      finishRead(read, BUDGET_REFUSAL);
    } else {
      read.deadlineTimer =
          read.eventLoop.schedule(() -> resumeRead(read), remainingNanos, NANOSECONDS);
      checkWait(read);
    }
  }

  /** Makes the present the deadline of {@code read}, if it has conditions. */
  void expireRead(Read read) {
    read.isExpired = read.query.getOptions().hasConditions();
    if (read.isExpired && read.waitSet != null) {
      resumeRead(read);
    }
  }

  /** Ends {@code read} without a reply. */
  void cancelRead(Read read) {
    if (!read.hasEnded) {
      endRead(read);
      pool.getWaitBudget().releaseBytes(read.chargedBytes);
    }
  }

  /** Runs all reads again, because their keys may have another owner or attempt. */
  void resumeAllReads() {
    readsByChange.values().forEach(reads -> List.copyOf(reads).forEach(this::resumeRead));
  }

  boolean hasResumedReads() {
    return !resumedReads.isEmpty();
  }

  /**
   * Runs a bounded number of the resumed reads.
   *
   * @throws ReadAbandonedError if the event loop has moved to another thread during a read
   */
  void runResumedReads(QueryExecutor executor) {
    for (int count = 0; count < MAX_RESUMED_COUNT_PER_ITERATION && hasResumedReads(); count++) {
      Read read = resumedReads.removeFirst();
      long nowNanos = executor.getClockNanos();
      runningRead = read;
      boolean hasOutcome =
          executor.tryExecuteQuery(read.query, nowNanos, /* isLeaseConfirmed= */ true);
      runningRead = null;
      ReadWait wait = executor.getWait();
      if (hasOutcome) {
        DeferredResult result = DeferredResult.copyFrom(executor, byte[]::new);
        boolean fits =
            tryChangeCharge(read, Math.max(read.chargedBytes, result.getEnvelopeLength()));
        deliverResult(read, fits ? result : BUDGET_REFUSAL);
      } else if (wait != null) {
        awaitChange(read, wait);
      } else {
        awaitPool(read, pool.submitRead(read.query, executor.hasExceededSize(), nowNanos));
      }
    }
  }

  /**
   * Returns whether the read that the pool has taken over from a stalled thread is one of these.
   */
  boolean adoptStalledRead(PooledRead stalled) {
    Read read = runningRead;
    runningRead = null;
    if (read != null) {
      awaitPool(read, stalled);
    }
    return read != null;
  }

  private long getTimeoutNanos(Read read) {
    return read.query.getOptions().hasConditions()
        ? read.query.getOptions().timeout().toNanos()
        : pool.getLimits().maxQueueDelay().toNanos();
  }

  private void checkWait(Read read) {
    CompletableFuture<?> change = requireNonNull(read.query.getWait()).findPendingChange();
    if (change == null) {
      resumeRead(read);
      return;
    }
    Set<Read> reads = readsByChange.get(change);
    if (reads == null) {
      reads = LinkedHashSet.newLinkedHashSet(1);
      readsByChange.put(change, reads);
      var _ =
          change.whenCompleteAsync(
              (_, failure) -> applyChange(change, failure != null), read.eventLoop);
    }
    reads.add(read);
    read.waitSet = reads;
  }

  private void applyChange(CompletableFuture<?> change, boolean hasFailed) {
    for (Read read : List.copyOf(requireNonNull(readsByChange.remove(change)))) {
      read.waitSet = null;
      if (hasFailed) {
        refuseRead(read, "failed");
      } else if (!read.hasEnded) {
        checkWait(read);
      }
    }
  }

  private void resumeRead(Read read) {
    stopWaiting(read);
    resumedReads.add(read);
    iterationRequester.run();
  }

  private void awaitPool(Read read, PooledRead pooled) {
    var _ =
        pooled.result.thenAcceptAsync(
            result -> {
              ReadWait wait = result.getWait();
              if (read.hasEnded) {
                pool.releaseReply(pooled);
              } else if (wait != null) {
                awaitChange(read, wait);
              } else {
                cancelRead(read);
                read.query.setWait(null);
                pooled.query.setWait(null);
                read.receiver.accept(ReadReply.ofPooledRead(pooled, pool));
              }
            },
            read.eventLoop);
  }

  private void refuseRead(Read read, String outcome) {
    finishRead(
        read,
        DeferredResult.ofError(
            Outcome.PENDING,
            "The read has %s while waiting for %s. Retry."
                .formatted(outcome, requireNonNull(read.query.getWait()).describeCondition())));
  }

  private void finishRead(Read read, DeferredResult refusal) {
    pool.getMetrics().countQuery(refusal.getOutcome());
    deliverResult(read, refusal);
  }

  private void deliverResult(Read read, DeferredResult result) {
    if (!read.hasEnded) {
      endRead(read);
      read.query.setWait(null);
      read.receiver.accept(
          new ReadReply(
              read.query, result, () -> pool.getWaitBudget().releaseBytes(read.chargedBytes)));
    }
  }

  private boolean tryChangeCharge(Read read, long bytes) {
    boolean isGranted =
        pool.getWaitBudget()
            .tryChangeCharge(read.query.getOptions().hasConditions(), read.chargedBytes, bytes);
    read.chargedBytes = isGranted ? bytes : read.chargedBytes;
    return isGranted;
  }

  private void endRead(Read read) {
    read.hasEnded = true;
    stopWaiting(read);
    resumedReads.remove(read);
  }

  private static void stopWaiting(Read read) {
    if (read.waitSet != null) {
      read.waitSet.remove(read);
      read.waitSet = null;
    }
    if (read.deadlineTimer != null) {
      read.deadlineTimer.cancel(false);
      read.deadlineTimer = null;
    }
  }
}
