package io.keyflow.query;

import com.sun.management.UnixOperatingSystemMXBean;
import io.keyflow.query.limits.ConnectionSlot;
import io.keyflow.query.limits.ConnectionSlots;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies TLS and the connection limit to the connections of both listeners. Thread-safe. */
final class ConnectionAcceptor {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);

  /** For refusals, probes, and the node's own files and connections. */
  private static final long RESERVED_DESCRIPTOR_COUNT = 2_048;

  /** The part of the reserved descriptors that one listener's refusals may hold. */
  private static final int RESERVE_PER_REFUSAL_RATIO = 8;

  /** With TLS, a connection holds up to this much outside the {@code BufferBudget}. */
  private static final int BYTES_PER_CONNECTION = 64 << 10;

  /** A closed connection keeps its descriptor for this long if its client does not read. */
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 10;

  private final Duration authenticationTimeout;
  private final NodeSecurity security;
  private final ChannelGroup openChannels;
  private final ConnectionSlots slots;
  private final long maxPendingRefusalCount;
  private final String refusalMessage;
  private final Counter refusedConnections;

  ConnectionAcceptor(
      QueryConfig config,
      NodeSecurity security,
      ChannelGroup openChannels,
      MeterRegistry registry) {
    this.openChannels = openChannels;
    this.security = security;
    long descriptorLimit = getDescriptorLimit();
    long reservedCount = Math.min(RESERVED_DESCRIPTOR_COUNT, descriptorLimit / 2);
    authenticationTimeout = config.requestTimeout();
    long heapBytes = Runtime.getRuntime().maxMemory();
    long supportedCount =
        Math.min(descriptorLimit - reservedCount, heapBytes / BYTES_PER_CONNECTION);
    int limit = (int) Math.min(config.maxConnections(), supportedCount);
    if (limit < config.maxConnections()) {
      LOG.warn(
          "query.max-connections is lowered to {}, for a limit of {} open files and a heap of {} MiB",
          limit,
          descriptorLimit,
          heapBytes >> 20);
    }
    maxPendingRefusalCount = reservedCount / RESERVE_PER_REFUSAL_RATIO;
    refusalMessage =
        "The node has reached query.max-connections (%d). Retry with backoff.".formatted(limit);
    refusedConnections =
        Counter.builder("keyflow.query.connections.refused")
            .description("Connections refused because of query.max-connections")
            .register(registry);
    Counter reclaimedConnections =
        Counter.builder("keyflow.query.connections.reclaimed")
            .description("Idle connections closed to admit new ones at query.max-connections")
            .register(registry);
    slots = new ConnectionSlots(limit, reclaimedConnections::increment);
    Gauge.builder("keyflow.query.connections", slots::getCount)
        .description("Open RESP and HTTP connections")
        .register(registry);
    security.addTokenListener(() -> openChannels.forEach(this::closeIfTokenWithdrawn));
  }

  /** RESP connections and event streams present their token only once. */
  private void closeIfTokenWithdrawn(Channel channel) {
    try {
      channel
          .eventLoop()
          .execute(
              () ->
                  ConnectionSlot.getSlot(channel)
                      .closeIfTokenWithdrawn(
                          token -> security.authenticate(token).includes(Permission.READ)));
    } catch (RejectedExecutionException _) {
      // The server is closing all connections.
    }
  }

  /**
   * Returns a listener's child handler.
   *
   * @param protocol adds the protocol's handlers to an accepted channel
   * @param refusal adds handlers that reply with the message and soon close the channel
   */
  ChannelHandler createInitializer(
      Consumer<Channel> protocol, BiConsumer<Channel, String> refusal) {
    var pendingRefusals = new PendingRefusals();
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        openChannels.add(channel);
        security
            .getTls()
            .ifPresent(
                tls -> channel.pipeline().addLast(tls.queryServer().newHandler(channel.alloc())));
        if (channel.pipeline().last() instanceof SslHandler tls) {
          tls.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
        }
        if (slots.tryAdmit(channel, System.nanoTime())) {
          if (security.isEnabled()) {
            ConnectionSlot.getSlot(channel).requireAuthentication(authenticationTimeout);
          }
          protocol.accept(channel);
        } else {
          refusedConnections.increment();
          pendingRefusals.addChannel(channel);
          refusal.accept(channel, refusalMessage);
        }
      }
    };
  }

  private static long getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /** One listener's connections beyond the limit. The newest, which may be a probe, is kept. */
  private final class PendingRefusals {
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    synchronized void addChannel(Channel channel) {
      channels.add(channel);
      var _ = channel.closeFuture().addListener(_ -> removeChannel(channel));
      if (channels.size() > maxPendingRefusalCount) {
        var _ = channels.removeFirst().close();
      }
    }

    private synchronized void removeChannel(Channel channel) {
      channels.remove(channel);
    }
  }
}
