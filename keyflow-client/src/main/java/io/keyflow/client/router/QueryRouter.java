package io.keyflow.client.router;

import io.keyflow.client.router.PendingQuery.KeyRead;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each key to its owner, and retries until the query's deadline.
 *
 * <p>A push to one of the {@link EpochWatches}, or any reply that reveals a newer epoch, refreshes
 * the table. A new table moves every unanswered read whose owner changed, in flight or not, so no
 * read waits for a lost worker's timeout.
 *
 * <p>Thread ownership: confined to the thread on which the environment runs its callbacks. No
 * method blocks or performs I/O.
 *
 * <p>Invariant Q2: per cluster ID, the attempts of delivered answers never decrease.
 */
public final class QueryRouter {
  /** Reads that get no answer for one to two intervals start table discovery. */
  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final String CLOSED_MESSAGE = "the client is closed";

  private final RouterEnvironment environment;
  private final TableFetcher fetcher;
  private final TableDiscovery discovery;
  private final SeedRefresher seedRefresher;
  private final EpochWatches epochWatches;
  private final KeySubscriptions subscriptions;
  private final Set<PendingQuery> queries = new LinkedHashSet<>();
  private final Map<Endpoint, WorkerQueue> queues = new LinkedHashMap<>();
  private final Map<String, Long> highestAttemptsOfOtherClusters = new HashMap<>();
  private String clusterId = "";
  private long highestAttempt;
  private @Nullable Cancellable stallCheck;
  private boolean hasAbandonedReads;
  private boolean closed;

  public QueryRouter(List<Endpoint> configuredSeeds, RouterEnvironment environment) {
    var seeds = new Seeds(configuredSeeds);
    this.seedRefresher = new SeedRefresher(seeds, environment);
    this.environment = environment;
    this.fetcher = new TableFetcher(seeds, environment, this::onTableChanged);
    this.discovery = new TableDiscovery(seeds, environment, fetcher, this::rejectAllQueries);
    this.epochWatches = new EpochWatches(environment, fetcher);
    this.subscriptions = new KeySubscriptions(this, environment);
  }

  /** Starts a query. The view name and the keys are UTF-8; an empty name is the default view. */
  public void submitQuery(
      byte[] viewName, List<byte[]> keys, long timeoutNanos, QueryListener listener) {
    if (closed) {
      listener.onRejection(CLOSED_MESSAGE);
      return;
    }
    if (keys.isEmpty()) {
      listener.onAnswers(List.of());
      return;
    }
    var query = new PendingQuery(viewName, keys, listener);
    queries.add(query);
    query.setDeadlineTimer(environment.timers().schedule(timeoutNanos, () -> expireQuery(query)));
    scheduleStallCheck();
    if (fetcher.getTable() == null) {
      discovery.start(Set.of());
    } else {
      query.getReads().forEach(this::routeRead);
    }
  }

  /**
   * Follows a key until the result is cancelled. {@code listener} receives any number of outcomes,
   * each as if of a query for that key.
   */
  public Cancellable subscribe(
      byte[] viewName, byte[] key, long timeoutNanos, QueryListener listener) {
    if (closed) {
      listener.onRejection(CLOSED_MESSAGE);
      return Cancellable.NONE;
    }
    return subscriptions.subscribe(viewName, key, timeoutNanos, listener);
  }

  /** Returns how many tables came from a coordinator. Any thread may call this method. */
  public long getCoordinatorLookupCount() {
    return fetcher.getCoordinatorLookupCount();
  }

  /** Rejects all pending and future queries. */
  public void close() {
    closed = true;
    subscriptions.close();
    seedRefresher.stop();
    rejectAllQueries(CLOSED_MESSAGE);
    removeIdleQueues();
    discovery.stop();
    epochWatches.stop();
  }

  LocationTable getTable() {
    return Objects.requireNonNull(fetcher.getTable());
  }

  long getHighestAttempt() {
    return highestAttempt;
  }

  /** Records an answer's attempt, which is at least {@link #getHighestAttempt}. */
  void recordAttempt(Endpoint worker, long attempt) {
    highestAttempt = attempt;
    seedRefresher.setLastResponder(worker);
    discovery.setLastResponder(worker);
    // An attempt is a lower bound of its ownership epochs.
    fetcher.fetchIfNewer(worker, clusterId, highestAttempt);
  }

  /** Accepts an answer whose attempt is at least {@link #getHighestAttempt}. */
  void onAnswer(Endpoint worker, KeyRead read, Envelope envelope) {
    recordAttempt(worker, envelope.getAttempt());
    read.setAnswer(envelope);
    if (!read.isAbandoned() && read.getQuery().isFullyAnswered()) {
      deliverOrReadAgain(read.getQuery());
    }
  }

  void onWorkerStatus(Endpoint worker, NodeStatus status) {
    if (status.hasTable() && !closed) {
      discovery.setLastResponder(worker);
      fetcher.fetchIfNewer(worker, status.clusterId(), status.epoch());
    }
  }

  void onWorkerUnreachable(Endpoint worker) {
    discovery.start(Set.of(worker));
  }

  void rejectQuery(PendingQuery query, String cause) {
    if (queries.remove(query)) {
      hasAbandonedReads = true;
      query.finish().onRejection(cause);
    }
  }

  /** Delivers a batch, unless a rollback has superseded the answers that arrived first. */
  private void deliverOrReadAgain(PendingQuery query) {
    for (KeyRead read : query.getReads()) {
      if (read.discardAnswerBelow(highestAttempt)) {
        routeRead(read);
      }
    }
    if (query.isFullyAnswered()) {
      queries.remove(query);
      cancelNeedlessStallCheck();
      query.finish().onAnswers(query.getAnswers());
    }
  }

  private void routeRead(KeyRead read) {
    getQueue(findOwner(read)).addRead(read);
  }

  /** A key that has a new owner waits for the end of that worker's recovery (R4). */
  private void routeMovedRead(KeyRead read) {
    WorkerLocation owner = getTable().getOwner(KeyGroups.getKeyGroup(read.getKey()));
    if (owner.registered()) {
      routeRead(read);
    } else {
      getQueue(owner.respAddress()).addSuspendedRead(read);
    }
  }

  private WorkerQueue getQueue(Endpoint worker) {
    return queues.computeIfAbsent(worker, address -> new WorkerQueue(address, this, environment));
  }

  private Endpoint findOwner(KeyRead read) {
    return getTable().getOwner(KeyGroups.getKeyGroup(read.getKey())).respAddress();
  }

  private void onTableChanged(LocationTable table) {
    subscriptions.onTableChanged();
    seedRefresher.onTableChanged(table);
    if (!table.getClusterId().equals(clusterId)) {
      switchCluster(table.getClusterId());
      return;
    }
    List<KeyRead> movedReads = new ArrayList<>();
    queues.forEach(
        (address, queue) ->
            movedReads.addAll(queue.removeReads(read -> !findOwner(read).equals(address))));
    movedReads.forEach(this::routeMovedRead);
    removeIdleQueues();
    queues.values().forEach(WorkerQueue::onTableChanged);
    epochWatches.onTableChanged(table);
  }

  /** Starts all queries again. Attempt numbers of different clusters are unrelated. */
  private void switchCluster(String newClusterId) {
    highestAttemptsOfOtherClusters.put(clusterId, highestAttempt);
    highestAttempt = highestAttemptsOfOtherClusters.getOrDefault(newClusterId, 0L);
    clusterId = newClusterId;
    queues.values().forEach(queue -> queue.removeReads(read -> true));
    removeIdleQueues();
    discovery.stop();
    epochWatches.stop();
    for (PendingQuery query : queries) {
      for (KeyRead read : query.getReads()) {
        read.discardAnswerBelow(Long.MAX_VALUE);
        routeRead(read);
      }
    }
  }

  private void expireQuery(PendingQuery query) {
    String cause = fetcher.getTable() == null ? discovery.describeDelay() : describeDelay(query);
    queries.remove(query);
    hasAbandonedReads = true;
    query.finish().onTimeout(cause);
  }

  private String describeDelay(PendingQuery query) {
    KeyRead unanswered =
        query.getReads().stream().filter(read -> !read.isAnswered()).findFirst().orElseThrow();
    return Objects.requireNonNull(queues.get(findOwner(unanswered))).describeDelay(unanswered);
  }

  private void rejectAllQueries(String cause) {
    List.copyOf(queries).forEach(query -> rejectQuery(query, cause));
  }

  void scheduleStallCheck() {
    if (stallCheck == null) {
      stallCheck = environment.timers().schedule(STALL_CHECK_INTERVAL_NANOS, this::checkForStalls);
    }
  }

  /** Saves a client with few queries a third of its wake-ups. */
  private void cancelNeedlessStallCheck() {
    if (stallCheck != null
        && queries.isEmpty()
        && !hasAbandonedReads
        && !discovery.isRunning()
        && !epochWatches.hasMissingWatch(getTable())) {
      stallCheck.cancel();
      stallCheck = null;
    }
  }

  private void checkForStalls() {
    stallCheck = null;
    // An expired read counts as a stall, so that short deadlines cannot hide a lost worker.
    Set<Endpoint> stalledWorkers = new HashSet<>();
    queues.forEach(
        (address, queue) -> {
          if (queue.checkStalled()
              || (hasAbandonedReads && !queue.removeReads(KeyRead::isAbandoned).isEmpty())) {
            stalledWorkers.add(address);
          }
        });
    removeIdleQueues();
    if (!stalledWorkers.isEmpty()) {
      discovery.start(stalledWorkers);
    } else if (fetcher.getTable() != null || queries.isEmpty()) {
      discovery.stopAfterProbe();
    }
    // Not at the first table, so that a client of one query opens no further connection.
    if (stalledWorkers.isEmpty() && fetcher.getTable() != null && !closed) {
      epochWatches.addMissingWatches(getTable());
    }
    if (!queries.isEmpty() || !stalledWorkers.isEmpty()) {
      scheduleStallCheck();
    }
  }

  private void removeIdleQueues() {
    for (var iterator = queues.values().iterator(); iterator.hasNext(); ) {
      WorkerQueue queue = iterator.next();
      if (hasAbandonedReads) {
        queue.removeReads(KeyRead::isAbandoned);
      }
      if (queue.isEmpty()) {
        queue.cancelWatch();
        iterator.remove();
      }
    }
    hasAbandonedReads = false;
  }
}
