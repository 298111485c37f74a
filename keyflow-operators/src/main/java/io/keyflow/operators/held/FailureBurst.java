package io.keyflow.operators.held;

import io.keyflow.state.store.GroupedKey;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * While many keys fail at once, postpones indexing and retrying them, because healthy keys' events
 * wait behind theirs. The keys are held in the store meanwhile.
 *
 * <p>Thread ownership: the keyed task.
 */
final class FailureBurst {
  /** A held key whose failed item {@code id} is not indexed yet. */
  record FailedKey(GroupedKey key, String id, long failureNanos, long retryDelayNanos) {}

  private static final int MIN_FAILURE_COUNT = 1000;
  private static final long WINDOW_NANOS = 200_000_000;
  private static final long MAX_POSTPONEMENT_NANOS = 2_000_000_000L;

  private final Deque<FailedKey> keys = new ArrayDeque<>();
  private long windowStartNanos;
  private int windowFailureCount;
  private long endNanos = Long.MIN_VALUE;

  /** Counts a key's first failure, and returns whether it is part of a burst. */
  boolean recordFailure(long nowNanos) {
    if (nowNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowFailureCount = 0;
    }
    if (++windowFailureCount > MIN_FAILURE_COUNT) {
      endNanos = nowNanos + WINDOW_NANOS;
    }
    return nowNanos < endNanos;
  }

  void addKey(FailedKey key) {
    keys.add(key);
  }

  @Nullable FailedKey pollKey() {
    return keys.poll();
  }

  /** Returns when the next key must be indexed, or {@link RetrySchedule#NEVER}. */
  long getNextDueNanos() {
    return keys.isEmpty()
        ? RetrySchedule.NEVER
        : Math.min(endNanos, keys.getFirst().failureNanos() + MAX_POSTPONEMENT_NANOS);
  }

  void clearKeys() {
    keys.clear();
  }
}
