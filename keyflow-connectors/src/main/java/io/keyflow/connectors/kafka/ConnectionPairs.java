package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/**
 * Names two connections to each broker, and keeps the spare one open to every partition leader. A
 * broker answers a connection's requests in order, so after a seek the spare connection avoids the
 * rest of a pending fetch's wait. For a new partition or leader it avoids a handshake.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class ConnectionPairs {
  /** Handshakes run on the reader's thread, so they are spread out. */
  private static final long CONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private static final long RECONNECT_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long RECOVERY_NANOS = SECONDS.toNanos(1);

  /** Kafka's client keys a connection by {@code idString}, which must parse to the broker's ID. */
  private static final class SecondConnection extends Node {
    SecondConnection(Node broker) {
      super(
          broker.id(),
          broker.host(),
          broker.port(),
          broker.rack(),
          false,
          addLeadingZero(broker.id()));
    }

    /** Bootstrap servers have negative IDs. */
    private static String addLeadingZero(int id) {
      return (id < 0 ? "-0" : "0") + Math.abs(id);
    }
  }

  private final NetworkClient client;
  private final Set<Integer> swappedBrokerIds = new HashSet<>();
  private final Map<Integer, Long> connectNanosByBrokerId = new HashMap<>();
  private long nextConnectNanos = System.nanoTime();

  ConnectionPairs(NetworkClient client) {
    this.client = client;
  }

  Node getFetchConnection(Node broker) {
    return swappedBrokerIds.contains(broker.id()) ? broker : new SecondConnection(broker);
  }

  Node getSpareConnection(Node broker) {
    return swappedBrokerIds.contains(broker.id()) ? new SecondConnection(broker) : broker;
  }

  boolean isReady(Node connection) {
    return client.isReady(connection, MonotonicTime.INSTANCE.milliseconds());
  }

  void swapConnections(Node broker) {
    if (!swappedBrokerIds.remove(broker.id())) {
      swappedBrokerIds.add(broker.id());
    }
  }

  /** Keeps handshakes out of the replay that follows a seek. */
  void postponeConnects() {
    nextConnectNanos = System.nanoTime() + RECOVERY_NANOS;
  }

  /** Starts to open at most one missing spare connection, and returns whether it has. */
  boolean connectNextSpare(Iterable<PartitionInfo> partitions) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextConnectNanos < 0) {
      return false;
    }
    nextConnectNanos = nowNanos + CONNECT_INTERVAL_NANOS;
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    for (PartitionInfo partition : partitions) {
      Node leader = partition.leader();
      if (leader == null || leader.isEmpty()) {
        continue;
      }
      Long connectNanos = connectNanosByBrokerId.get(leader.id());
      if (connectNanos == null || nowNanos - connectNanos >= RECONNECT_INTERVAL_NANOS) {
        connectNanosByBrokerId.put(leader.id(), nowNanos);
        Node spare = getSpareConnection(leader);
        if (client.connectionDelay(spare, nowMillis) == 0) {
          client.ready(spare, nowMillis);
          return true;
        }
      }
    }
    return false;
  }
}
