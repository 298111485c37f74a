package io.keyflow.client.router;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.NodeStatus;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One client's subscriptions. While it has any, it asks each of their workers for its status once a
 * second, because a lost machine is as silent as a key that does not change.
 */
final class KeySubscriptions {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final QueryRouter router;
  private final RouterEnvironment environment;
  private final Set<KeySubscription> subscriptions = new LinkedHashSet<>();
  private final Map<Endpoint, WorkerProbe> probes = new LinkedHashMap<>();

  KeySubscriptions(QueryRouter router, RouterEnvironment environment) {
    this.router = router;
    this.environment = environment;
  }

  Cancellable subscribe(byte[] viewName, byte[] key, long timeoutNanos, QueryListener listener) {
    var subscription = new KeySubscription(this, viewName, key, timeoutNanos, listener);
    subscriptions.add(subscription);
    subscription.startRead();
    return () -> {
      subscriptions.remove(subscription);
      subscription.close();
    };
  }

  void onTableChanged() {
    subscriptions.forEach(KeySubscription::onTableChanged);
  }

  void close() {
    subscriptions.forEach(KeySubscription::close);
    subscriptions.clear();
  }

  QueryRouter getRouter() {
    return router;
  }

  RouterEnvironment getEnvironment() {
    return environment;
  }

  /** Probes {@code worker} on behalf of {@code subscription}, until the result is cancelled. */
  Cancellable probeWorker(Endpoint worker, KeySubscription subscription) {
    Set<KeySubscription> dependents = probes.computeIfAbsent(worker, WorkerProbe::new).dependents;
    dependents.add(subscription);
    return () -> dependents.remove(subscription);
  }

  private final class WorkerProbe implements QueryTransport.StatusListener {
    private final Endpoint worker;
    private final Set<KeySubscription> dependents = new LinkedHashSet<>();
    private Cancellable statusWatch = Cancellable.NONE;
    private long unansweredCount;

    WorkerProbe(Endpoint worker) {
      this.worker = worker;
      environment.timers().schedule(PROBE_INTERVAL_NANOS, this::sendProbe);
    }

    @Override
    public void onStatus(NodeStatus status) {
      unansweredCount = status.state() == NodeStatus.State.READY ? 0 : unansweredCount;
      router.onWorkerStatus(worker, status);
    }

    @Override
    public void onStatusChanged(NodeStatus status) {
      onStatus(status);
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      // The same connection has failed the subscriptions.
    }

    private void sendProbe() {
      statusWatch.cancel();
      if (dependents.isEmpty()) {
        probes.remove(worker);
        return;
      }
      if (unansweredCount > 0) {
        router.onWorkerUnreachable(worker);
        long silenceNanos = unansweredCount * PROBE_INTERVAL_NANOS;
        List.copyOf(dependents).forEach(subscription -> subscription.onSilence(silenceNanos));
      }
      unansweredCount++;
      router.scheduleStallCheck(); // Replaces failed epoch watches, and ends the table discovery.
      statusWatch = environment.transport().watchStatus(worker, this);
      environment.timers().schedule(PROBE_INTERVAL_NANOS, this::sendProbe);
    }
  }
}
