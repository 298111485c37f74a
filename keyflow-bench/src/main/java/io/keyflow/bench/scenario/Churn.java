package io.keyflow.bench.scenario;

import java.time.Duration;

/**
 * Creates items continually. Every second item is withdrawn shortly before {@link #ITEM_LIFETIME}
 * has passed, and the others then expire. After the last creation only the newest tenth gets
 * deliveries, so the state shrinks to a tenth. Confined to one thread.
 */
final class Churn {
  static final Duration ITEM_LIFETIME = Duration.ofSeconds(10);

  private final int liveCount;
  private final int createdCount;
  private final int survivorCount;
  private volatile long stepIndex;

  /** The caller must run {@code liveCount} steps in each {@link #ITEM_LIFETIME}. */
  Churn(int liveCount, int createdCount) {
    this.liveCount = liveCount;
    this.createdCount = createdCount;
    this.survivorCount = Math.ceilDiv(liveCount, 10);
  }

  /** Returns the number of items that are absent once {@link #hasShrunk} is true. */
  int getRemovedCount() {
    return createdCount - survivorCount;
  }

  /** Any thread may call this. */
  boolean hasShrunk() {
    return stepIndex >= (long) getRemovedCount() + liveCount;
  }

  void runStep(MovementProducer producer) {
    long index = stepIndex;
    producer.sendDelivery(
        (int) (index < createdCount ? index : getRemovedCount() + index % survivorCount));
    long oldItemIndex = index - (liveCount - survivorCount);
    if (oldItemIndex % 2 == 0 && oldItemIndex >= 0 && oldItemIndex < getRemovedCount()) {
      producer.sendWithdrawal((int) oldItemIndex);
    }
    stepIndex = index + 1;
  }
}
