package io.keyflow.connectors.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Requests metadata from the brokers in round-robin order, and skips those that owe a response.
 * Kafka's client asks one broker at a time and prefers an idle connection, so a silent broker
 * delays its update for a whole request timeout, and a deposed leader can keep answering it.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class MetadataProber {
  private record Probe(int brokerId, long startNanos) {}

  private final NetworkClient client;
  private final DirectSelector selector;
  private final ConnectionPairs pairs;
  private final Metadata metadata;
  private final MetadataRequest.Builder request;
  private final List<Node> connectingBrokers = new ArrayList<>();
  private final Map<String, Probe> probesByConnection = new HashMap<>();

  /** When the latest probe that each broker has answered was started. */
  private final Map<Integer, Long> answeredNanosByBroker = new HashMap<>();

  private int brokerIndex = ThreadLocalRandom.current().nextInt(1 << 16);
  private long lastProbeNanos = System.nanoTime();

  MetadataProber(
      NetworkClient client,
      DirectSelector selector,
      ConnectionPairs pairs,
      Metadata metadata,
      MetadataRequest.Builder request) {
    this.selector = selector;
    this.pairs = pairs;
    this.client = client;
    this.metadata = metadata;
    this.request = request;
  }

  /** Selects the next broker if {@code intervalNanos} have passed, and returns whether they had. */
  boolean startProbe(long intervalNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastProbeNanos < intervalNanos) {
      return false;
    }
    lastProbeNanos = nowNanos;
    List<Node> brokers = new ArrayList<>(metadata.fetch().nodes());
    brokers.sort(Comparator.comparingInt(Node::id)); // Each update shuffles them.
    for (int count = 0; count < brokers.size(); count++) {
      brokerIndex = (brokerIndex + 1) % brokers.size();
      if (tryProbeBroker(brokers.get(brokerIndex))) {
        break;
      }
    }
    return true;
  }

  /** Returns the latest time as of which the metadata includes what one of {@code brokers} knew. */
  OptionalLong findAnsweredNanos(List<Node> brokers) {
    return brokers.stream()
        .flatMap(broker -> Stream.ofNullable(answeredNanosByBroker.get(broker.id())))
        .mapToLong(Long::longValue)
        .max();
  }

  /** Returns false if {@code broker} owes a response. */
  boolean tryProbeBroker(Node broker) {
    Node connection = selectConnection(broker);
    if (connectingBrokers.contains(connection)
        || client.hasInFlightRequests(connection.idString())
        || selector.findCall(connection.idString()) != null) {
      return false;
    }
    probesByConnection.put(connection.idString(), new Probe(broker.id(), System.nanoTime()));
    if (!sendRequest(connection)) {
      connectingBrokers.add(connection);
    }
    return true;
  }

  /** Sends the requests whose connections have become ready. */
  void sendRequests() {
    if (!connectingBrokers.isEmpty()) {
      connectingBrokers.removeIf(broker -> client.connectionFailed(broker) || sendRequest(broker));
    }
  }

  void handleResponse(ClientResponse response) {
    // A broker that is starting knows no brokers yet.
    if (response.responseBody() instanceof MetadataResponse body && !body.brokers().isEmpty()) {
      metadata.updateWithCurrentRequestVersion(
          body, /* isPartialUpdate= */ false, MonotonicTime.INSTANCE.milliseconds());
      Probe probe = probesByConnection.remove(response.destination());
      if (probe != null) {
        answeredNanosByBroker.merge(probe.brokerId(), probe.startNanos(), Math::max);
      }
    }
  }

  /**
   * While Kafka's client needs an update, it accepts no other request and knows only each broker's
   * first connection. So a probe that has to connect opens that one.
   */
  private Node selectConnection(Node broker) {
    Node spare = pairs.getSpareConnection(broker);
    return pairs.isReady(spare) ? spare : broker;
  }

  private boolean sendRequest(Node broker) {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    if (!client.ready(broker, nowMillis)) {
      return false;
    }
    client.send(client.newClientRequest(broker.idString(), request, nowMillis, true), nowMillis);
    return true;
  }
}
