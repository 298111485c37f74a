package io.keyflow.connectors.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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
  private final NetworkClient client;
  private final DirectSelector selector;
  private final ConnectionPairs pairs;
  private final Metadata metadata;
  private final MetadataRequest.Builder request;
  private final List<Node> connectingBrokers = new ArrayList<>();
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
      Node broker = selectConnection(brokers.get(brokerIndex));
      if (!connectingBrokers.contains(broker)
          && !client.hasInFlightRequests(broker.idString())
          && selector.findCall(broker.idString()) == null) {
        if (!sendRequest(broker)) {
          connectingBrokers.add(broker);
        }
        break;
      }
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
          body, /* isPartialUpdate= */ false, System.currentTimeMillis());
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
    long nowMillis = System.currentTimeMillis();
    if (!client.ready(broker, nowMillis)) {
      return false;
    }
    client.send(client.newClientRequest(broker.idString(), request, nowMillis, true), nowMillis);
    return true;
  }
}
