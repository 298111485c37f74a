package io.keyflow.query.subscription;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries changed keys from the tasks' threads to one event loop. A key is in the queue at most
 * once. Only the first change after an idle period wakes the loop; later ones are taken in batches.
 *
 * <p>Thread ownership: any thread calls {@link #addChange}, which never blocks.
 */
final class ChangeQueue {
  /** Also bounds the rate of one subscription's pushes. */
  private static final long BATCH_INTERVAL_MILLIS = 2;

  private final ScheduledExecutorService eventLoop;
  private final Queue<WatchedKey> changedKeys = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();

  ChangeQueue(ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
  }

  void addChange(WatchedKey key) {
    if (!key.isChanged.getAndSet(true)) {
      changedKeys.add(key);
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    try {
      if (!isBatchScheduled.getAndSet(true)) {
        eventLoop.execute(this::queuePushes);
      }
    } catch (RejectedExecutionException _) {
      // The server is closed, so it has no subscribers.
    }
  }

  private void queuePushes() {
    if (changedKeys.isEmpty()) {
      isBatchScheduled.set(false);
      if (!changedKeys.isEmpty()) {
        scheduleBatch();
      }
      return;
    }
    List<WatchedKey> batch = new ArrayList<>();
    for (WatchedKey key = changedKeys.poll(); key != null; key = changedKeys.poll()) {
      batch.add(key);
    }
    for (WatchedKey key : batch) {
      key.isChanged.set(false);
      key.subscriptions.forEach(subscription -> subscription.subscriber.queuePush(subscription));
    }
    var _ = eventLoop.schedule(this::queuePushes, BATCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
