package io.keyflow.client.router;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.QueryTransport.FailureListener;
import io.keyflow.client.router.QueryTransport.StatusListener;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Nodes, a network with a latency of 1 ms per request, and a virtual clock. */
final class FakeCluster implements QueryTransport, Timers {
  private static final long LATENCY_NANOS = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  /** A node's state and the requests that it has received. */
  final class Node {
    final Endpoint address;
    final List<StatusListener> watchers = new ArrayList<>();
    final List<PushListener> subscribers = new ArrayList<>();
    LocationTable table;
    CoordinatorAddresses coordinators;
    boolean ready = true;
    String unchangedKey = "";
    boolean silent;
    boolean refusingConnections;
    boolean untrusted;
    int readCount;
    int watchCount;
    int lookupCount;

    Node(String host) {
      this(host, 7_000);
    }

    Node(String host, int port) {
      address = new Endpoint(host, port);
      nodes.put(address, this);
    }

    void setStatus(LocationTable newTable, boolean newReady) {
      table = newTable;
      ready = newReady;
      NodeStatus status = getStatus();
      watchers.forEach(watcher -> schedule(LATENCY_NANOS, () -> watcher.onStatusChanged(status)));
      watchers.clear();
    }

    NodeStatus getStatus() {
      return new NodeStatus(
          ready ? NodeStatus.State.READY : NodeStatus.State.RECOVERING,
          table.getEpoch(),
          table.getClusterId());
    }
  }

  private final Map<Endpoint, Node> nodes = new HashMap<>();
  private final TreeSet<Event> events =
      new TreeSet<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  final Node coordinator = new Node("coordinator");
  private long nowNanos;
  private long eventCount;

  /** Gives equal ranges to {@code owners}, and the new table to them and the coordinator. */
  void startAttempt(String clusterId, long attempt, boolean ready, Node... owners) {
    List<WorkerLocation> workers = new ArrayList<>();
    for (int index = 0; index < owners.length; index++) {
      var range =
          new KeyGroupRange(
              KeyGroups.COUNT * index / owners.length,
              KeyGroups.COUNT * (index + 1) / owners.length);
      Endpoint address = owners[index].address;
      workers.add(new WorkerLocation(address.host(), address, address, List.of(range), ready));
    }
    var table = new LocationTable(clusterId, attempt, workers);
    coordinator.setStatus(table, true);
    for (Node owner : owners) {
      owner.setStatus(table, ready);
    }
  }

  void advanceMillis(long millis) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
    while (!events.isEmpty() && events.first().timeNanos() <= endNanos) {
      Event event = events.pollFirst();
      nowNanos = event.timeNanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /**
   * Returns whether the nodes have exactly this many watchers, and nothing is scheduled but the
   * refresh of the seeds. A closed router has no watcher, and does not refresh either.
   */
  boolean isIdleWithWatchers(int expectedWatcherCount) {
    return events.size() == Math.min(1, expectedWatcherCount)
        && nodes.values().stream().mapToInt(node -> node.watchers.size()).sum()
            == expectedWatcherCount;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var event = new Event(nowNanos + delayNanos, eventCount++, task);
    events.add(event);
    return () -> events.remove(event);
  }

  @Override
  public void readKey(
      Endpoint address, String clusterId, byte[] viewName, byte[] key, ReadListener listener) {
    Node node = nodes.get(address);
    node.readCount++;
    deliverRequest(
        node,
        listener,
        () -> {
          if ((node.ready || node.unchangedKey.equals(new String(key, UTF_8)))
              && node.table.getClusterId().equals(clusterId)
              && node.table.getOwner(KeyGroups.getKeyGroup(key)).respAddress().equals(address)) {
            listener.onAnswer(createEnvelope(node.table.getEpoch(), 0));
          } else {
            listener.onRefusal(node.getStatus());
          }
        });
  }

  @Override
  public Cancellable watchStatus(Endpoint address, StatusListener listener) {
    Node node = nodes.get(address);
    node.watchCount++;
    var cancelled = new AtomicBoolean();
    deliverRequest(
        node,
        listener,
        () -> {
          if (!cancelled.get()) {
            node.watchers.add(listener);
          }
          listener.onStatus(node.getStatus());
        });
    return () -> {
      cancelled.set(true);
      node.watchers.remove(listener);
    };
  }

  @Override
  public Cancellable subscribeToKey(
      Endpoint address, String clusterId, byte[] viewName, byte[] key, PushListener listener) {
    List<PushListener> subscribers = nodes.get(address).subscribers;
    subscribers.add(listener);
    return () -> subscribers.remove(listener);
  }

  static Envelope createEnvelope(long attempt, long version) {
    String json =
        "{\"key\":\"\",\"attempt\":%d,\"version\":%d,\"lag_ms\":0,\"value\":1}"
            .formatted(attempt, version);
    return Envelope.parse(json.getBytes(UTF_8));
  }

  @Override
  public void fetchTable(Endpoint address, TableListener listener) {
    Node node = nodes.get(address);
    node.lookupCount++;
    deliverRequest(node, listener, () -> listener.onTable(node.table));
  }

  @Override
  public void fetchCoordinators(Endpoint address, Consumer<CoordinatorAddresses> listener) {
    Node node = nodes.get(address);
    if (node.coordinators != null) {
      deliverRequest(node, (cause, retryable) -> {}, () -> listener.accept(node.coordinators));
    }
  }

  private void deliverRequest(Node node, FailureListener listener, Runnable reply) {
    if (node.untrusted) {
      schedule(LATENCY_NANOS, () -> listener.onFailure("Untrusted certificate", false));
    } else if (!node.silent) {
      schedule(
          LATENCY_NANOS,
          node.refusingConnections ? () -> listener.onFailure("Connection refused", true) : reply);
    }
  }
}
