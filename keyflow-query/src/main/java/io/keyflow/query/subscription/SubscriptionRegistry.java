package io.keyflow.query.subscription;

import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.execution.ScheduledConnection;
import io.keyflow.query.witness.LeaseConfirmer;
import io.keyflow.routing.LocationTable;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one event loop. It runs no timer while there are none.
 *
 * <p>Invariant Q4: a subscription either receives the key's latest envelope, or an error, or is
 * ended. It is read again after each change, in each new attempt and after each refusal. It ends
 * when this node does not answer for the key, awaits no handoff of it, and is not its owner in a
 * current location table of a running job. A change of a reference table is not reported, so a
 * subscription whose answer has looked up one is also read periodically.
 *
 * <p>Thread ownership: confined to the event loop.
 */
public final class SubscriptionRegistry {
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final int RETRIES_PER_FAILURE_RETRY = 50;
  private static final int RETRIES_PER_TABLE_POLL = 10;

  private final QueryBackend backend;
  private final LocationService locations;
  private final ConnectionScheduler scheduler;
  private final SubscriptionBudget budget;
  private final ScheduledExecutorService eventLoop;
  private final ChangeQueue changes;
  private final Map<WatchedKey, WatchedKey> watchedKeys = new HashMap<>();
  private final Set<Subscription> refusedSubscriptions = new LinkedHashSet<>();
  private final Set<Subscription> failedSubscriptions = new LinkedHashSet<>();
  private final Set<Subscription> polledSubscriptions = new LinkedHashSet<>();
  private final Set<Subscriber> unflushedSubscribers = new LinkedHashSet<>();
  private final Query watchQuery = new Query();

  /** Identifies the job in which the keys are watched. */
  private List<String> viewNames;

  private boolean isRetryScheduled;
  private int retryCount;

  public SubscriptionRegistry(
      QueryBackend backend,
      LocationService locations,
      ConnectionScheduler scheduler,
      SubscriptionBudget budget,
      ScheduledExecutorService eventLoop) {
    this.backend = backend;
    this.locations = locations;
    this.scheduler = scheduler;
    this.budget = budget;
    this.eventLoop = eventLoop;
    changes = new ChangeQueue(eventLoop);
    viewNames = backend.getViewNames();
  }

  /** Returns a subscriber whose subscriptions end when {@code channel} closes. */
  public Subscriber createSubscriber(
      Channel channel, ScheduledConnection connection, PushWriter writer) {
    var subscriber = new Subscriber(this, connection, writer);
    // A write can close the channel while this class iterates over subscriptions.
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ ->
                    eventLoop.execute(
                        () -> subscriber.listNames().forEach(subscriber::unsubscribe)));
    return subscriber;
  }

  public @Nullable LocationTable getTableOfRunningJob() {
    return backend.isJobSuspended() ? null : locations.getCurrentTable();
  }

  /** Applies a change of the node's table, attempt, job or served key groups. */
  public void checkOwnership() {
    renewWatchesIfJobChanged();
    LocationTable table = getTableOfRunningJob();
    List<Subscription> ended = new ArrayList<>();
    for (WatchedKey key : watchedKeys.keySet()) {
      long attempt = backend.getServedAttempt(key.keyGroup);
      if (attempt != QueryBackend.NOT_SERVED) {
        queueOtherAttempts(key, attempt);
      } else if (!scheduler.getExecutor().getReader().isArriving(key.keyGroup)
          && (table == null
              || !table.getOwner(key.keyGroup).respAddress().equals(locations.getRespAddress()))) {
        ended.addAll(key.subscriptions);
      }
    }
    ended.forEach(subscription -> subscription.subscriber.endSubscription(subscription));
  }

  /** Returns the refusal or redirect, or null if this node can serve the subscription. */
  @Nullable QueryResult checkTarget(Query query) {
    QueryExecutor executor = scheduler.getExecutor();
    if (query.getOptions().parameters().containsKey(ReadOptions.CURSOR)) {
      return DeferredResult.ofError(
          Outcome.INVALID, "A subscription follows the first page, so it takes no cursor.");
    }
    if (query.getOptions().hasConditions()) {
      return DeferredResult.ofError(
          Outcome.INVALID,
          "A subscription follows the live state, so it takes neither after nor isolation=saved.");
    }
    if (!executor.checkTarget(query)
        && (executor.getOutcome() == Outcome.INVALID
            || query.getViewIndex() < 0
            || backend.getServedAttempt(query.getKeyGroup()) == QueryBackend.NOT_SERVED)) {
      return executor;
    }
    return null;
  }

  /** Returns whether this node would accept a subscription to {@code query}, if it has memory. */
  public boolean isOwner(Query query) {
    return checkTarget(query) == null;
  }

  /** Charges the budget and returns null, or returns the refusal. */
  @Nullable QueryResult chargeBudget(Query query) {
    return budget.tryAcquire(new WatchedKey(query).getSizeBytes())
        ? null
        : DeferredResult.ofError(
            Outcome.OVERLOADED,
            "The worker's %d subscriptions fill an eighth of its heap. Raise the heap, or add workers."
                .formatted(budget.getSubscriptionCount()));
  }

  WatchedKey watchKey(Query query) {
    return watchedKeys.computeIfAbsent(
        new WatchedKey(query),
        key -> {
          startWatch(key);
          return key;
        });
  }

  void addSubscription(Subscription subscription) {
    subscription.target.subscriptions.add(subscription);
    retryLater(subscription); // Finds a write that was concurrent with the start of the watch.
    scheduleRetry();
  }

  void removeSubscription(Subscription subscription) {
    WatchedKey key = subscription.target;
    budget.release(key.getSizeBytes());
    refusedSubscriptions.remove(subscription);
    failedSubscriptions.remove(subscription);
    polledSubscriptions.remove(subscription);
    key.subscriptions.remove(subscription);
    if (key.subscriptions.isEmpty()) {
      watchedKeys.remove(key);
      key.watchRemoval.run();
    }
  }

  /** A worker does not spend its time on reads if it would refuse them all. */
  void confirmLease(LeaseConfirmer.Listener listener) {
    if (backend.isAnswering()) {
      scheduler.confirmLease(listener);
    } else {
      listener.onResult(false);
    }
  }

  boolean isNodeReady() {
    return backend.isReady();
  }

  void retryLater(Subscription subscription) {
    refusedSubscriptions.add(subscription);
  }

  /** A view can also fail for a cause that ends without a change of the key, such as a timeout. */
  void retryAfterFailure(Subscription subscription) {
    failedSubscriptions.add(subscription);
  }

  void pollLater(Subscription subscription) {
    polledSubscriptions.add(subscription);
  }

  /** Lets all pushes that the current task queues share one confirmation of the lease. */
  void requestFlush(Subscriber subscriber) {
    if (unflushedSubscribers.isEmpty()) {
      eventLoop.execute(
          () -> removeAll(unflushedSubscribers).forEach(Subscriber::requestConfirmation));
    }
    unflushedSubscribers.add(subscriber);
  }

  private void startWatch(WatchedKey key) {
    key.fillQuery(watchQuery);
    key.watchRemoval =
        scheduler.getExecutor().watchKey(watchQuery, key.key, () -> changes.addChange(key));
  }

  /** A view of the new job can belong to another stage. */
  @SuppressWarnings("ReferenceEquality")
  private void renewWatchesIfJobChanged() {
    List<String> names = backend.getViewNames();
    if (names != viewNames) {
      viewNames = names;
      for (WatchedKey key : watchedKeys.keySet()) {
        key.watchRemoval.run();
        startWatch(key);
        key.subscriptions.forEach(this::retryLater); // Finds a write that was concurrent with this.
      }
    }
  }

  private static void queueOtherAttempts(WatchedKey key, long attempt) {
    for (Subscription subscription : key.subscriptions) {
      if (subscription.getPushedAttempt() != attempt) {
        subscription.subscriber.queuePush(subscription);
      }
    }
  }

  private void scheduleRetry() {
    if (!isRetryScheduled && !watchedKeys.isEmpty()) {
      isRetryScheduled = true;
      var _ = eventLoop.schedule(this::retryReads, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void retryReads() {
    isRetryScheduled = false;
    if (++retryCount % RETRIES_PER_FAILURE_RETRY == 0) {
      refusedSubscriptions.addAll(removeAll(failedSubscriptions));
    }
    if (retryCount % RETRIES_PER_TABLE_POLL == 0) {
      refusedSubscriptions.addAll(removeAll(polledSubscriptions));
    }
    if (backend.isAnswering()) {
      removeAll(refusedSubscriptions)
          .forEach(subscription -> subscription.subscriber.queuePush(subscription));
    } else if (!backend.isTableCurrent() || backend.isJobSuspended()) {
      checkOwnership(); // The lease and the table expire without an event.
    }
    scheduleRetry();
  }

  private static <T> List<T> removeAll(Set<T> set) {
    List<T> removed = List.copyOf(set);
    removed.forEach(set::remove); // Clearing would take time in proportion to the greatest size.
    return removed;
  }
}
