package io.keyflow.api;

import java.time.Duration;

/**
 * The limits of the calls of a {@link KeyedStream#mapAsync} stage. Immutable: each {@code with}
 * method returns a copy.
 */
public final class AsyncOptions {
  private static final Duration MAX_DURATION = Duration.ofDays(1);
  private static final Duration MAX_DOUBLED_BACKOFF = Duration.ofSeconds(30);

  /** A capacity of 256, a timeout of 5 s, and 3 retries with an initial backoff of 100 ms. */
  public static final AsyncOptions DEFAULT =
      new AsyncOptions(256, Integer.MAX_VALUE, Duration.ofSeconds(5), 3, Duration.ofMillis(100));

  private final int capacity;
  private final int maxCallsPerKey;
  private final Duration timeout;
  private final int maxRetryCount;
  private final Duration initialBackoff;

  private AsyncOptions(
      int capacity,
      int maxCallsPerKey,
      Duration timeout,
      int maxRetryCount,
      Duration initialBackoff) {
    this.capacity = requireAtLeast("capacity", capacity, 1);
    this.maxCallsPerKey = requireAtLeast("maxCallsPerKey", maxCallsPerKey, 1);
    this.timeout = requireInRange("timeout", timeout);
    this.maxRetryCount = requireAtLeast("maxRetryCount", maxRetryCount, 0);
    this.initialBackoff = requireInRange("initialBackoff", initialBackoff);
  }

  /**
   * Limits the events of each worker whose call is running, awaits a retry, or has a result that
   * awaits an earlier one. A worker's tasks get equal shares, and at least one each.
   */
  public AsyncOptions withCapacity(int capacity) {
    return new AsyncOptions(capacity, maxCallsPerKey, timeout, maxRetryCount, initialBackoff);
  }

  /**
   * Limits the concurrent calls of one key, which by default may use about half of its task's
   * capacity. With 1, a call starts only after the key's previous result has been emitted.
   */
  public AsyncOptions withMaxCallsPerKey(int maxCallsPerKey) {
    return new AsyncOptions(capacity, maxCallsPerKey, timeout, maxRetryCount, initialBackoff);
  }

  /** Sets the time after which a call is cancelled and counts as failed. Each retry has its own. */
  public AsyncOptions withTimeout(Duration timeout) {
    return new AsyncOptions(capacity, maxCallsPerKey, timeout, maxRetryCount, initialBackoff);
  }

  /**
   * Sets how often a failed call is repeated before the stage's {@link FailurePolicy} applies. The
   * delay before a retry starts at {@code initialBackoff}, and doubles up to 30 s.
   */
  public AsyncOptions withRetries(int maxRetryCount, Duration initialBackoff) {
    return new AsyncOptions(capacity, maxCallsPerKey, timeout, maxRetryCount, initialBackoff);
  }

  public int getCapacity() {
    return capacity;
  }

  public int getMaxCallsPerKey() {
    return maxCallsPerKey;
  }

  public Duration getTimeout() {
    return timeout;
  }

  public int getMaxRetryCount() {
    return maxRetryCount;
  }

  /** Returns the delay before retry number {@code retryNumber}, which starts at 1. */
  public Duration computeBackoff(int retryNumber) {
    long initialMillis = initialBackoff.toMillis();
    long doubledMillis = initialMillis << Math.clamp(retryNumber - 1, 0, 16);
    return Duration.ofMillis(
        Math.max(initialMillis, Math.min(doubledMillis, MAX_DOUBLED_BACKOFF.toMillis())));
  }

  private static int requireAtLeast(String name, int value, int minValue) {
    if (value < minValue) {
      throw new IllegalArgumentException(
          "%s is %d, expected at least %d".formatted(name, value, minValue));
    }
    return value;
  }

  private static Duration requireInRange(String name, Duration value) {
    if (value.compareTo(Duration.ofMillis(1)) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException("%s is %s, expected 1 ms to 1 day".formatted(name, value));
    }
    return value;
  }
}
