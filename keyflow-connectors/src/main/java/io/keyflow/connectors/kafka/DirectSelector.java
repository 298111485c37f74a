package io.keyflow.connectors.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.internals.ConsumerUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests on the connections of a {@code NetworkClient}, which does not see them. That
 * client opens, authenticates and closes the connections, but its poll costs more than a small
 * fetch itself, and each of its requests takes two. See journal/exchange-rounds.md.
 *
 * <p>Thread ownership: confined to the reader's thread, except for {@link #wakeup}.
 */
final class DirectSelector extends Selector {
  /** Far above the IDs of Kafka's client, and below those that it reserves for SASL. */
  private static final int MIN_CORRELATION_ID = 1 << 30;

  private static final int CORRELATION_ID_MASK = (1 << 29) - 1;

  /** A request in flight. A connection has at most one. */
  static final class Call {
    final KafkaChannel channel;
    final RequestHeader header;

    private final NetworkSend send;
    @Nullable ByteBuffer response;
    boolean hasIoFailed;
    int receivedBytes;
    private long progressNanos = System.nanoTime();

    private Call(KafkaChannel channel, RequestHeader header, NetworkSend send) {
      this.channel = channel;
      this.header = header;
      this.send = send;
    }

    /** Returns the time since the request, or since the latest bytes of its response. */
    long measureSilenceNanos(long nowNanos) {
      NetworkReceive receive = channel.currentReceive();
      if (receive != null && receive.bytesRead() != receivedBytes) {
        receivedBytes = receive.bytesRead();
        progressNanos = nowNanos;
      }
      return nowNanos - progressNanos;
    }
  }

  private final String clientId;
  private final List<Call> calls = new ArrayList<>();
  private int callCount;

  DirectSelector(
      ConsumerConfig config,
      Metrics metrics,
      ChannelBuilder channelBuilder,
      MemoryPool buffers,
      LogContext logContext) {
    super(
        NetworkReceive.UNLIMITED, // The buffer pool checks the size.
        config.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
        metrics,
        MonotonicTime.INSTANCE,
        ConsumerUtils.CONSUMER_METRIC_GROUP_PREFIX,
        Map.of(),
        /* metricsPerConnection= */ false,
        /* recordTimePerConnection= */ false,
        channelBuilder,
        buffers,
        logContext);
    clientId = config.getString(CommonClientConfigs.CLIENT_ID_CONFIG);
  }

  /** Returns the calls in flight, from which the caller removes those that have ended. */
  List<Call> getCalls() {
    return calls;
  }

  @Nullable Call findCall(String connectionId) {
    for (int index = 0; index < calls.size(); index++) {
      if (calls.get(index).channel.id().equals(connectionId)) {
        return calls.get(index);
      }
    }
    return null;
  }

  /** Returns whether Kafka's client has closed the connection of {@code call}. */
  @SuppressWarnings("ReferenceEquality") // A new channel with the same ID is equal.
  boolean isDisconnected(Call call) {
    String id = call.channel.id();
    return channel(id) != call.channel && closingChannel(id) != call.channel;
  }

  /** Writes {@code request} to a ready connection. {@link #poll} writes whatever remains. */
  void sendRequest(String connectionId, EncodedRequest request) {
    int correlationId = MIN_CORRELATION_ID + (callCount++ & CORRELATION_ID_MASK);
    var header = new RequestHeader(request.apiKey(), request.version(), clientId, correlationId);
    var send = new NetworkSend(connectionId, request.createSend(correlationId));
    var call = new Call(channel(connectionId), header, send);
    calls.add(call);
    send(send);
    try {
      if (!isDisconnected(call)
          && !call.channel.maybeBeginClientReauthentication(System::nanoTime)) {
        call.channel.write();
        call.channel.maybeCompleteSend();
      }
    } catch (IOException _) {
      call.hasIoFailed = true;
    }
  }

  /**
   * Waits up to {@code timeoutMillis} for responses, and reads them. Requires {@link
   * #canReceiveDirectly}.
   *
   * @return false if some other I/O is ready, which needs a {@link #poll}
   */
  boolean receiveDirectly(long timeoutMillis) {
    if (timeoutMillis == 0 && calls.size() == 1) {
      return tryReadResponse(calls.getFirst());
    }
    var nioSelector = calls.getFirst().channel.selectionKey().selector();
    try {
      int _ = timeoutMillis == 0 ? nioSelector.selectNow() : nioSelector.select(timeoutMillis);
    } catch (IOException _) {
      return false;
    }
    Set<SelectionKey> readyKeys = nioSelector.selectedKeys();
    int handledKeyCount = 0;
    for (Call call : calls) {
      if (readyKeys.contains(call.channel.selectionKey()) && tryReadResponse(call)) {
        handledKeyCount++;
      }
    }
    boolean areAllHandled = handledKeyCount == readyKeys.size();
    readyKeys.clear();
    return areAllHandled;
  }

  /** Returns whether there are calls, and all wait only for their sockets to become readable. */
  boolean canReceiveDirectly() {
    for (Call call : calls) {
      KafkaChannel channel = call.channel;
      if (!channel.selectionKey().isValid()
          || !channel.ready()
          || channel.hasSend()
          || channel.isMuted()
          || channel.hasBytesBuffered()) {
        return false;
      }
    }
    return !calls.isEmpty();
  }

  /** Hides the calls from the caller, which knows only its own requests. */
  @Override
  public void poll(long timeoutMillis) throws IOException {
    super.poll(timeoutMillis);
    for (Call call : calls) {
      completedSends().remove(call.send);
    }
    completedReceives().removeIf(this::tryTakeResponse);
  }

  /** A channel takes one send at a time. A request behind a slow response would time out. */
  @Override
  public boolean isChannelReady(String connectionId) {
    Call call = findCall(connectionId);
    return super.isChannelReady(connectionId)
        && (call == null || (call.send.completed() && call.receivedBytes == 0));
  }

  private boolean tryTakeResponse(NetworkReceive receive) {
    Call call = findCall(receive.source());
    ByteBuffer payload = receive.payload();
    if (call == null
        || payload.limit() < Integer.BYTES
        || payload.getInt(0) != call.header.correlationId()) {
      return false;
    }
    call.response = payload.rewind();
    return true;
  }

  /** Returns false if the response must wait for memory, which only {@link #poll} tracks. */
  private boolean tryReadResponse(Call call) {
    KafkaChannel channel = call.channel;
    try {
      long readBytes;
      NetworkReceive receive;
      do {
        readBytes = channel.read();
        receive = channel.maybeCompleteReceive();
      } while (receive == null && readBytes > 0 && channel.hasBytesBuffered());
      if (receive != null) {
        call.response = receive.payload();
      }
    } catch (IOException | KafkaException _) {
      call.hasIoFailed = true;
      return true;
    }
    if (channel.isMuted()) {
      unmute(channel.id());
      return false;
    }
    return true;
  }
}
