package io.keyflow.operators.held;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.state.store.GroupedKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which held key is served next. Ready keys take turns; the others wait for a retry.
 *
 * <p>Thread ownership: the keyed task.
 */
final class RetrySchedule {
  static final long NEVER = Long.MAX_VALUE;

  private static final long FIRST_DELAY_NANOS = 250_000_000;
  private static final long MAX_DELAY_NANOS = 60_000_000_000L;

  /** A retry that times out stops the task's other keys for that long. */
  private static final long TIMEOUT_DELAY_FACTOR = 240;

  private static final long MAX_TIMEOUT_DELAY_NANOS = 60 * MAX_DELAY_NANOS;

  private record Retry(long dueNanos, long sequence, GroupedKey key) implements Comparable<Retry> {
    @Override
    public int compareTo(Retry other) {
      return dueNanos == other.dueNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(dueNanos, other.dueNanos);
    }
  }

  private final SequencedSet<GroupedKey> readyKeys = new LinkedHashSet<>();
  private final Map<GroupedKey, Retry> retriesByKey = new HashMap<>();
  private final NavigableSet<Retry> retries = new TreeSet<>();
  private long nextSequence;
  private long deferredUntilNanos;

  /** Returns the time from a key's latest failure to its next automatic retry. */
  static long getDelayNanos(HeldKey header) {
    long delayNanos = FIRST_DELAY_NANOS << Math.clamp(header.failureCount - 1, 0, 16);
    return switch (header.failureKind) {
      case EXCEPTION -> Math.min(delayNanos, MAX_DELAY_NANOS);
      case TIMEOUT -> Math.min(delayNanos * TIMEOUT_DELAY_FACTOR, MAX_TIMEOUT_DELAY_NANOS);
      case ABANDONED_CALL -> NEVER;
    };
  }

  void markReady(GroupedKey key) {
    cancelRetry(key);
    readyKeys.add(key);
  }

  Stream<GroupedKey> listReadyKeys() {
    return readyKeys.stream();
  }

  void scheduleRetry(GroupedKey key, long nowNanos, long delayNanos) {
    cancelRetry(key);
    if (delayNanos != NEVER) {
      var retry = new Retry(nowNanos + delayNanos, nextSequence++, key);
      retriesByKey.put(key, retry);
      retries.add(retry);
    }
  }

  /** Continues the schedule that {@code header} has stored, or retries at once if {@code isDue}. */
  void restoreKey(GroupedKey key, HeldKey header, boolean isDue, long nowNanos, long jobMillis) {
    if (header.failureCount == 0
        || header.isFailedItemRejected
        || header.retryJobMillis == HeldKey.RETRY_NOW) {
      markReady(key);
    } else if (isDue) {
      scheduleRetry(key, nowNanos, 0);
    } else if (header.retryJobMillis == HeldKey.UNSCHEDULED) {
      scheduleRetry(key, nowNanos, getDelayNanos(header));
    } else {
      scheduleRetry(
          key,
          nowNanos,
          Math.clamp(
              MILLISECONDS.toNanos(header.retryJobMillis - jobMillis), 0, getDelayNanos(header)));
    }
  }

  void deferRetries(long untilNanos) {
    deferredUntilNanos = Math.max(deferredUntilNanos, untilNanos);
  }

  long getNextDueNanos() {
    return readyKeys.isEmpty() ? getNextRetryNanos() : 0;
  }

  /** Removes and returns a key that is due. */
  @Nullable GroupedKey pollDueKey(long nowNanos) {
    if (getNextRetryNanos() <= nowNanos) {
      GroupedKey key = retries.first().key();
      cancelRetry(key);
      return key;
    }
    return readyKeys.isEmpty() ? null : readyKeys.removeFirst();
  }

  void clear() {
    readyKeys.clear();
    retriesByKey.clear();
    retries.clear();
  }

  private long getNextRetryNanos() {
    return retries.isEmpty() ? NEVER : Math.max(deferredUntilNanos, retries.first().dueNanos());
  }

  private void cancelRetry(GroupedKey key) {
    Retry retry = retriesByKey.remove(key);
    if (retry != null) {
      retries.remove(retry);
    }
  }
}
