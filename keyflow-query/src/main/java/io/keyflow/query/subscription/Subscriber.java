package io.keyflow.query.subscription;

import static java.util.Objects.requireNonNull;

import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.PushQueue;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.execution.ScheduledConnection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one connection.
 *
 * <p>A change queues a subscription, never a value. The queued ones wait together for a
 * confirmation of the lease (L11), and are then read as queries are (L4), whenever the connection
 * can write. So a slow client gets the latest value, and holds no memory beyond its subscriptions.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
public final class Subscriber implements PushQueue {
  private final SubscriptionRegistry registry;
  private final ScheduledConnection connection;
  private final PushWriter writer;

  /** A hash map would keep its table after the subscriptions have left the budget. */
  private final Map<String, Subscription> subscriptionsByName = new TreeMap<>();

  // A queued subscription passes through these sets in order.
  private SequencedSet<Subscription> changed = new LinkedHashSet<>();
  private SequencedSet<Subscription> confirming = new LinkedHashSet<>();
  private SequencedSet<Subscription> confirmed = new LinkedHashSet<>();

  private boolean awaitsConfirmation;
  private @Nullable Subscription takenSubscription;

  Subscriber(SubscriptionRegistry registry, ScheduledConnection connection, PushWriter writer) {
    this.registry = registry;
    this.connection = connection;
    this.writer = writer;
  }

  /**
   * Subscribes to the view and key of {@code query}, and replaces a subscription with this name.
   * The current envelope is pushed in a later turn. A refusal changes nothing.
   *
   * @return the refusal or redirect, which is valid until the next query, or null
   */
  public @Nullable QueryResult subscribe(String name, Query query) {
    Subscription existing = subscriptionsByName.get(name);
    QueryResult refusal = registry.checkTarget(query);
    if (refusal != null) {
      return refusal;
    }
    if (existing != null && existing.target.equals(new WatchedKey(query))) {
      existing.forgetPush();
      queuePush(existing);
      return null;
    }
    refusal = registry.chargeBudget(query);
    if (refusal == null) {
      unsubscribe(name);
      var subscription = new Subscription(this, registry.watchKey(query), name);
      subscriptionsByName.put(name, subscription);
      registry.addSubscription(subscription);
      queuePush(subscription);
    }
    return refusal;
  }

  public void unsubscribe(String name) {
    Subscription subscription = subscriptionsByName.remove(name);
    if (subscription != null) {
      changed.remove(subscription);
      confirming.remove(subscription);
      confirmed.remove(subscription);
      registry.removeSubscription(subscription);
      registry.requestFlush(this); // This may have been the rest of the current batch.
    }
  }

  public List<String> listNames() {
    return List.copyOf(subscriptionsByName.keySet());
  }

  public int getSubscriptionCount() {
    return subscriptionsByName.size();
  }

  @Override
  public int getPushCount() {
    return confirmed.size();
  }

  @Override
  public void collectQueries(QueryBatch batch, int maxCount) {
    Iterator<Subscription> subscriptions = confirmed.iterator();
    for (int count = 0; count < maxCount && subscriptions.hasNext(); count++) {
      subscriptions.next().target.fillQuery(batch.addQuery());
    }
  }

  @Override
  public void takePush() {
    takenSubscription = confirmed.removeFirst();
    requestConfirmation();
  }

  @Override
  public void writePush(QueryExecutor result) {
    Subscription subscription = requireNonNull(takenSubscription);
    if (applyResult(subscription, result)) {
      writer.writeAnswer(subscription, result.getEnvelope());
    }
  }

  @Override
  public boolean startDeferredPush(DeferredResult result) {
    Subscription subscription = requireNonNull(takenSubscription);
    boolean isPushed =
        subscription.equals(subscriptionsByName.get(subscription.getName()))
            && applyResult(subscription, result);
    if (isPushed) {
      writer.startAnswer(subscription, result.getEnvelopeLength());
    }
    return isPushed;
  }

  /** Reads the key, and pushes the result unless the client has it. */
  void queuePush(Subscription subscription) {
    if (!confirming.contains(subscription) && !confirmed.contains(subscription)) {
      changed.add(subscription);
      registry.requestFlush(this);
    }
  }

  /** Starts the next batch, once the previous one has been read. */
  void requestConfirmation() {
    if (awaitsConfirmation || !confirmed.isEmpty()) {
      return;
    }
    confirming = changed;
    changed = new LinkedHashSet<>();
    confirmed = new LinkedHashSet<>(); // Frees the table of a large batch.
    if (!confirming.isEmpty()) {
      awaitsConfirmation = true;
      registry.confirmLease(this::applyConfirmation);
    }
  }

  void endSubscription(Subscription subscription) {
    unsubscribe(subscription.getName());
    writer.sendEnd(subscription);
  }

  private void applyConfirmation(boolean isConfirmed) {
    SequencedSet<Subscription> batch = confirming;
    confirming = new LinkedHashSet<>();
    awaitsConfirmation = false;
    if (isConfirmed) {
      confirmed = batch;
      connection.startPushes(this);
    } else {
      batch.forEach(registry::retryLater);
    }
    requestConfirmation();
  }

  /** Returns whether {@code result} is an answer that must be pushed. */
  private boolean applyResult(Subscription subscription, QueryResult result) {
    switch (result.getOutcome()) {
      case FOUND, ABSENT -> {
        if (result.hasTableLookup()) {
          registry.pollLater(subscription);
        }
        return subscription.recordAnswer(result);
      }
      case REDIRECTED, ISOLATED -> endSubscription(subscription);
      case RECOVERING, OVERLOADED, PENDING -> {
        registry.retryLater(subscription);
        // A client learns of a recovery from the worker's status, but not of one key's refusal.
        if (registry.isNodeReady() && subscription.recordRefusal(System.nanoTime())) {
          writer.writeFailure(subscription, result.getErrorMessage());
        }
      }
      case INVALID, FAILED -> {
        registry.retryAfterFailure(subscription);
        if (subscription.recordFailure()) {
          writer.writeFailure(subscription, result.getErrorMessage());
        }
      }
    }
    return false;
  }
}
