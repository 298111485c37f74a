package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.connectors.kafka.DirectSelector.Call;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.internals.ConsumerUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's network client, configured as {@code KafkaConsumer} configures it, except that responses
 * arrive in reused buffers and requests go through a {@link DirectSelector}. The library handles
 * TLS, SASL, version negotiation, reconnection and the metadata of the topic.
 *
 * <p>Thread ownership: confined to the reader's thread, except for {@link #wakeUp}.
 */
final class BrokerConnections implements AutoCloseable {
  private static final Time TIME = MonotonicTime.INSTANCE;
  private static final ByteBuffer NO_BUFFER = ByteBuffer.allocate(0);

  /** Keeps a response that is waiting in its socket from timing out. */
  private static final long MAX_POLL_INTERVAL_NANOS = 100_000_000;

  /** Kafka's client has timers of its own, and closes a connection on which it sees no I/O. */
  private static final long CLIENT_POLL_INTERVAL_NANOS = 1_000_000_000;

  /** Receives the end of each call. */
  @FunctionalInterface
  interface ResponseReceiver {
    /**
     * Must pass {@code buffer}, which backs {@code response}, to {@link #releaseBuffer}.
     *
     * @param response null after a disconnection or a timeout
     */
    void handleResponse(
        String connectionId, @Nullable AbstractResponse response, ByteBuffer buffer);
  }

  private final long requestTimeoutNanos;
  private final Map<String, Long> throttleEndNanosByConnection = new HashMap<>();
  private final String topicName;
  private final String clientId;
  private final ResponseBufferPool buffers;
  private final ConnectionPairs pairs;
  private final MetadataProber prober;
  private final ApiVersions apiVersions = new ApiVersions();
  private final Metadata metadata;
  private final Metrics metrics;
  private final DirectSelector selector;
  private final NetworkClient client;
  private boolean hasPendingIo;
  private long lastPollNanos;
  private long lastClientPollNanos = System.nanoTime();
  private boolean retainsLeaderEpochs = true;

  BrokerConnections(String topicName, ConsumerConfig config) {
    this.topicName = topicName;
    requestTimeoutNanos =
        MILLISECONDS.toNanos(config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG));
    buffers = new ResponseBufferPool(config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG));
    clientId = config.getString(CommonClientConfigs.CLIENT_ID_CONFIG);
    var logContext = new LogContext("[Source clientId=" + clientId + "] ");
    List<String> servers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
    var bootstrap = ClientUtils.bootstrapConfiguration(config, servers);
    metadata = createMetadata(config, logContext);
    ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
    ChannelBuilder channelBuilder = ClientUtils.createChannelBuilder(config, TIME, logContext);
    try {
      metrics = ConsumerUtils.createMetrics(config, TIME);
      selector = new DirectSelector(config, metrics, channelBuilder, buffers, logContext);
    } catch (KafkaException e) {
      channelBuilder.close();
      throw e;
    }
    client =
        new NetworkClient(
            /* metadataUpdater= */ null,
            metadata,
            selector,
            clientId,
            ConsumerUtils.CONSUMER_MAX_INFLIGHT_REQUESTS_PER_CONNECTION,
            config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
            config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
            config.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
            config.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
            config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
            config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
            config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
            TIME,
            /* discoverBrokerVersions= */ true,
            apiVersions,
            /* throttleTimeSensor= */ null,
            logContext,
            new DefaultHostResolver(),
            /* clientTelemetrySender= */ null,
            config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
            MetadataRecoveryStrategy.forName(
                config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
            bootstrap,
            config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
    pairs = new ConnectionPairs(client);
    prober = new MetadataProber(client, selector, pairs, metadata, createMetadataRequest());
  }

  ConnectionPairs getPairs() {
    return pairs;
  }

  void connectNextSpare() {
    hasPendingIo |= pairs.connectNextSpare(metadata.fetch().partitionsForTopic(topicName));
  }

  Metadata getMetadata() {
    return metadata;
  }

  /** Returns the topic's ID in the latest metadata, or null if that does not have the topic. */
  @Nullable Uuid getTopicId() {
    return metadata.fetch().partitionCountForTopic(topicName) == null
        ? null
        : metadata.topicIds().getOrDefault(topicName, Uuid.ZERO_UUID);
  }

  /** Asks the next broker for metadata, unless one was asked within {@code intervalNanos}. */
  void probeMetadata(long intervalNanos) {
    hasPendingIo |= prober.startProbe(intervalNanos);
  }

  /** Asks {@code broker} for metadata, unless it owes a response. */
  void probeBroker(Node broker) {
    hasPendingIo |= prober.tryProbeBroker(broker);
  }

  /** See {@link MetadataProber#findAnsweredNanos}. */
  OptionalLong findAnsweredNanos(List<Node> brokers) {
    return prober.findAnsweredNanos(brokers);
  }

  /** Returns whether a part of the response to the present request has arrived. */
  boolean isReceiving(Node broker) {
    Call call = selector.findCall(broker.idString());
    return call != null && call.receivedBytes > 0;
  }

  /** Accepts lower leader epochs, which a cluster has after it was restored from older disks. */
  void forgetLeaderEpochs() {
    retainsLeaderEpochs = false;
    metadata.requestUpdate(false);
  }

  /** Returns whether {@code broker} accepts a request now, and otherwise starts to connect. */
  boolean prepareConnection(Node broker) {
    if (NetworkClientUtils.isUnavailable(client, broker, TIME)) {
      NetworkClientUtils.maybeThrowAuthFailure(client, broker);
    }
    boolean isReady = client.ready(broker, TIME.milliseconds());
    hasPendingIo |= !isReady;
    return isReady && !isThrottled(broker);
  }

  boolean isThrottled(Node broker) {
    Long throttleEndNanos = throttleEndNanosByConnection.get(broker.idString());
    return (throttleEndNanos != null && System.nanoTime() - throttleEndNanos < 0)
        || client.throttleDelayMs(broker, TIME.milliseconds()) > 0;
  }

  /** Returns true from a disconnection or a timeout until the next attempt to connect. */
  boolean hasConnectionFailed(Node broker) {
    return client.connectionFailed(broker);
  }

  /** Requires that {@link #prepareConnection} has returned true. */
  short getMaxFetchVersion(Node broker) {
    return requireNonNull(apiVersions.get(broker.idString())).latestUsableVersion(ApiKeys.FETCH);
  }

  /** Requires that {@link #prepareConnection} has returned true. */
  void sendRequest(Node broker, EncodedRequest request) {
    selector.sendRequest(broker.idString(), request);
    hasPendingIo |= !selector.canReceiveDirectly();
  }

  /** Uses the latest version that {@code broker}, which must be connected, supports. */
  EncodedRequest encodeRequest(Node broker, AbstractRequest.Builder<?> request) {
    short version =
        requireNonNull(apiVersions.get(broker.idString()))
            .latestUsableVersion(
                request.apiKey(), request.oldestAllowedVersion(), request.latestAllowedVersion());
    return EncodedRequest.encodeRequest(request.build(version), clientId);
  }

  /** Returns whether a caller that needs no response yet should poll nevertheless. */
  boolean isPollDue() {
    return hasPendingIo || System.nanoTime() - lastPollNanos > MAX_POLL_INTERVAL_NANOS;
  }

  /** Performs I/O, and passes each completed or failed call to {@code receiver}. */
  void pollResponses(long timeoutMillis, ResponseReceiver receiver) {
    buffers.clearRefusal();
    prober.sendRequests();
    if (needsClientPoll()) {
      pollClient(timeoutMillis);
    } else if (!selector.receiveDirectly(timeoutMillis)) {
      pollClient(0);
    }
    lastPollNanos = System.nanoTime();
    for (Iterator<Call> calls = selector.getCalls().iterator(); calls.hasNext(); ) {
      Call call = calls.next();
      String connectionId = call.channel.id();
      ByteBuffer buffer = call.response;
      if (buffer != null) {
        calls.remove();
        receiver.handleResponse(connectionId, parseResponse(call, buffer), buffer);
      } else if (call.hasIoFailed
          || selector.isDisconnected(call)
          || call.measureSilenceNanos(lastPollNanos) > requestTimeoutNanos) {
        calls.remove();
        if (!selector.isDisconnected(call)) {
          client.disconnect(connectionId);
        }
        metadata.requestUpdate(false);
        receiver.handleResponse(connectionId, null, NO_BUFFER);
      }
    }
    metadata.maybeThrowAnyException();
  }

  private boolean needsClientPoll() {
    return hasPendingIo
        || System.nanoTime() - lastClientPollNanos > CLIENT_POLL_INTERVAL_NANOS
        || client.inFlightRequestCount() > 0
        || metadata.updateRequested()
        || !selector.canReceiveDirectly();
  }

  private void pollClient(long timeoutMillis) {
    List<ClientResponse> responses = client.poll(timeoutMillis, TIME.milliseconds());
    hasPendingIo = false;
    lastClientPollNanos = System.nanoTime();
    // Metadata and version responses were parsed into copies.
    selector.completedReceives().forEach(receive -> buffers.release(receive.payload()));
    selector.clearCompletedReceives();
    responses.forEach(prober::handleResponse);
  }

  /** A broker that enforces a quota expects no request on the connection for the stated time. */
  private AbstractResponse parseResponse(Call call, ByteBuffer buffer) {
    var response = NetworkClient.parseResponse(buffer, call.header);
    if (response.throttleTimeMs() > 0 && response.shouldClientThrottle(call.header.apiVersion())) {
      throttleEndNanosByConnection.put(
          call.channel.id(), lastPollNanos + MILLISECONDS.toNanos(response.throttleTimeMs()));
    }
    return response;
  }

  /** Describes a response that the latest poll refused for its size, or returns null. */
  @Nullable String getSizeRefusal() {
    return buffers.getRefusal();
  }

  /** Frees the buffers that a failed poll has lost. No response may be queued or in flight. */
  void releaseLostBuffers() {
    buffers.releaseLargeBuffers();
  }

  void releaseBuffer(ByteBuffer buffer) {
    buffers.release(buffer);
  }

  /** Cancels the requests to a broker without responses. The next connection has no backoff. */
  void closeConnection(String brokerId) {
    client.close(brokerId);
    selector.getCalls().removeIf(call -> call.channel.id().equals(brokerId));
  }

  void wakeUp() {
    client.wakeup();
  }

  @Override
  public void close() {
    try (metrics) {
      client.close();
    } finally {
      buffers.releaseLargeBuffers();
    }
  }

  private MetadataRequest.Builder createMetadataRequest() {
    return new MetadataRequest.Builder(List.of(topicName), /* allowAutoTopicCreation= */ false);
  }

  private Metadata createMetadata(ConsumerConfig config, LogContext logContext) {
    return new Metadata(
        config.getLong(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG),
        config.getLong(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG),
        config.getLong(CommonClientConfigs.METADATA_MAX_AGE_CONFIG),
        logContext,
        new ClusterResourceListeners()) {
      @Override
      protected MetadataRequest.Builder newMetadataRequestBuilder() {
        return createMetadataRequest();
      }

      @Override
      public synchronized void update(
          int requestVersion, MetadataResponse response, boolean isPartial, long nowMillis) {
        super.update(requestVersion, response, isPartial, nowMillis);
        retainsLeaderEpochs = true;
      }

      // An update ends by dropping the last seen epochs of topics for which this is false.
      @Override
      protected boolean retainTopic(String topic, boolean isInternal, long nowMillis) {
        return retainsLeaderEpochs;
      }

      @Override
      protected boolean retainTopic(String topic, Uuid id, boolean isInternal, long nowMillis) {
        return true;
      }
    };
  }
}
