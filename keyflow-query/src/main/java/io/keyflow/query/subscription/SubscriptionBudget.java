package io.keyflow.query.subscription;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** Bounds the heap of a node's subscriptions. Thread-safe. */
public final class SubscriptionBudget {
  private static final int HEAP_BYTES_PER_BUDGET_BYTE = 8;

  /** The objects of a subscription to a key that has no other, including the store's watch. */
  private static final int BYTES_PER_SUBSCRIPTION = 700;

  /** The key's bytes, and its text as the subscription's name. */
  private static final int BYTES_PER_KEY_BYTE = 3;

  private final long maxBytes;
  private long usedBytes;
  private int subscriptionCount;

  public SubscriptionBudget(long maxHeapBytes, MeterRegistry registry) {
    maxBytes = maxHeapBytes / HEAP_BYTES_PER_BUDGET_BYTE;
    Gauge.builder("keyflow.query.subscriptions", this::getSubscriptionCount)
        .description("Key subscriptions over RESP and HTTP")
        .register(registry);
  }

  synchronized boolean tryAcquire(int keyLength) {
    if (usedBytes + estimateBytes(keyLength) > maxBytes) {
      return false;
    }
    usedBytes += estimateBytes(keyLength);
    subscriptionCount++;
    return true;
  }

  synchronized void release(int keyLength) {
    usedBytes -= estimateBytes(keyLength);
    subscriptionCount--;
  }

  synchronized int getSubscriptionCount() {
    return subscriptionCount;
  }

  private static int estimateBytes(int keyLength) {
    return BYTES_PER_SUBSCRIPTION + BYTES_PER_KEY_BYTE * keyLength;
  }
}
