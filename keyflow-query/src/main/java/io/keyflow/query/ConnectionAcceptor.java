package io.keyflow.query;

import io.keyflow.protocol.security.NodeSecurity;
import io.keyflow.query.limits.ConnectionRefusal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Applies TLS and the connection limit to the connections of both listeners. Thread-safe. */
final class ConnectionAcceptor {
  /** Refusals in progress also hold file descriptors. Further connections are closed at once. */
  private static final int MAX_PENDING_REFUSALS = 256;

  private final int maxConnections;
  private final NodeSecurity security;
  private final ChannelGroup openChannels;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger pendingRefusalCount = new AtomicInteger();
  private final Counter refusedConnections;

  ConnectionAcceptor(
      int maxConnections,
      NodeSecurity security,
      ChannelGroup openChannels,
      MeterRegistry registry) {
    this.openChannels = openChannels;
    this.maxConnections = maxConnections;
    this.security = security;
    this.refusedConnections =
        Counter.builder("keyflow.query.connections.refused")
            .description("Connections refused because of query.max-connections")
            .register(registry);
    Gauge.builder("keyflow.query.connections", connectionCount::get)
        .description("Open RESP and HTTP connections")
        .register(registry);
  }

  /**
   * Returns a listener's child handler.
   *
   * @param protocol adds the protocol's handlers to an accepted channel
   * @param refusalFormat encodes an error message in that protocol
   */
  ChannelHandler createInitializer(
      Consumer<Channel> protocol, UnaryOperator<String> refusalFormat) {
    String refusal =
        refusalFormat.apply(
            "The node has reached query.max-connections (%d). Retry with backoff."
                .formatted(maxConnections));
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        openChannels.add(channel);
        security
            .getTls()
            .ifPresent(
                tls -> channel.pipeline().addLast(tls.queryServer().newHandler(channel.alloc())));
        if (tryAcquire(connectionCount, maxConnections, channel)) {
          protocol.accept(channel);
          return;
        }
        refusedConnections.increment();
        if (tryAcquire(pendingRefusalCount, MAX_PENDING_REFUSALS, channel)) {
          channel.pipeline().addLast(new ConnectionRefusal(refusal));
        } else {
          var _ = channel.close();
        }
      }
    };
  }

  /** Counts {@code channel} until it closes, unless {@code count} has reached {@code limit}. */
  private static boolean tryAcquire(AtomicInteger count, int limit, Channel channel) {
    if (count.getAndUpdate(current -> Math.min(current + 1, limit)) == limit) {
      return false;
    }
    var _ = channel.closeFuture().addListener(_ -> count.decrementAndGet());
    return true;
  }
}
