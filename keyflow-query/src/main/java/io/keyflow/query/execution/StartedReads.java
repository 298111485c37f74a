package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadWait;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive reads behind a connection's first one, while that waits. Those with conditions
 * run once ahead of their turn and keep their waits, so that a pipeline waits once and not once per
 * read. Their deadlines count from then.
 *
 * <p>Invariant (P5): none keeps an answer if an earlier read may yet read its key, so the answers
 * of a pipeline never go backwards. A wait, which may hold an answer, goes only to a query with the
 * view, the key and the options for which it was started (P4).
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class StartedReads {
  private record Read(
      ByteBuffer key,
      int viewIndex,
      ReadOptions options,
      int requestBytes,
      @Nullable ReadWait readWait,
      long startNanos,
      long chargedBytes) {
    boolean matchesQuery(Query query) {
      return requestBytes == query.getRequestBytes()
          && viewIndex == query.getRequestedViewIndex()
          && key.equals(ByteBuffer.wrap(query.getKey(), 0, query.getKeyLength()))
          && options.equals(query.getOptions());
    }
  }

  private final WaitBudget budget;
  private final Deque<Read> reads = new ArrayDeque<>();

  /** The start times of the reads after {@code reads} that are to run ahead once more. */
  private final Deque<Long> earlierStartNanos = new ArrayDeque<>();

  private final Map<ByteBuffer, Integer> unansweredCountsByKey = new HashMap<>();
  private @Nullable ByteBuffer unansweredFirstKey;
  private int firstRequestBytes;
  private int requestBytes;

  StartedReads(WaitBudget budget) {
    this.budget = budget;
  }

  /** Records the connection's first read, which has begun to wait. */
  void setFirstRead(Query query, ReadWait wait) {
    firstRequestBytes = query.getRequestBytes();
    unansweredFirstKey = hasAnswer(wait) ? null : copyKey(query);
    Read next = reads.peek();
    // The positions have been reached, so the later reads can now take their answers too.
    if (hasAnswer(wait) && next != null && next.readWait != null && !hasAnswer(next.readWait)) {
      restartReads();
    }
  }

  /** Discards the waits and the answers of the started reads, and keeps their deadlines. */
  void restartReads() {
    reads.reversed().forEach(read -> earlierStartNanos.addFirst(read.startNanos));
    discardReads();
  }

  /** Returns the size of the requests of the first read and of the started ones. */
  int getRequestBytes() {
    return firstRequestBytes + requestBytes;
  }

  /** Starts the read after those. Returns false if the {@link WaitBudget} is full. */
  boolean tryStartRead(Query query, QueryExecutor executor) {
    ReadWait wait = query.getOptions().hasConditions() ? executor.findWait(query) : null;
    ByteBuffer key = copyKey(query);
    if (hasAnswer(wait)
        && (key.equals(unansweredFirstKey) || unansweredCountsByKey.containsKey(key))) {
      wait = null;
    }
    long bytes = WaitBudget.estimateBytes(query, wait);
    if (!budget.tryChangeCharge(/* hasConditions= */ true, 0, bytes)) {
      return false;
    }
    long startNanos =
        earlierStartNanos.isEmpty() ? executor.getClockNanos() : earlierStartNanos.remove();
    reads.add(
        new Read(
            key,
            query.getRequestedViewIndex(),
            query.getOptions(),
            query.getRequestBytes(),
            wait,
            startNanos,
            bytes));
    requestBytes += query.getRequestBytes();
    if (!hasAnswer(wait)) {
      unansweredCountsByKey.merge(key, 1, Integer::sum);
    }
    return true;
  }

  /** Gives the connection's next read its wait, if any, and returns when it was started. */
  long continueRead(Query query, long nowNanos) {
    if (!reads.isEmpty() && !reads.element().matchesQuery(query)) {
      restartReads();
    }
    if (reads.isEmpty()) {
      return earlierStartNanos.isEmpty() ? nowNanos : earlierStartNanos.remove();
    }
    Read read = removeRead();
    query.setWait(read.readWait);
    return read.startNanos;
  }

  void discardReads() {
    while (!reads.isEmpty()) {
      var _ = removeRead();
    }
  }

  private Read removeRead() {
    Read read = reads.remove();
    budget.releaseBytes(read.chargedBytes);
    requestBytes -= read.requestBytes;
    if (!hasAnswer(read.readWait)) {
      unansweredCountsByKey.computeIfPresent(read.key, (_, count) -> count == 1 ? null : count - 1);
    }
    return read;
  }

  private static boolean hasAnswer(@Nullable ReadWait wait) {
    return wait != null && wait.getRetainedBytes() > 0;
  }

  private static ByteBuffer copyKey(Query query) {
    return ByteBuffer.wrap(Arrays.copyOf(query.getKey(), query.getKeyLength()));
  }
}
