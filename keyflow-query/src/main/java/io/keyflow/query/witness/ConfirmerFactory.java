package io.keyflow.query.witness;

import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.BootId;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.process.ExecutorScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DatagramChannel;
import java.net.InetSocketAddress;

/**
 * Creates the {@link LeaseConfirmer} of each event loop.
 *
 * @param bindHost the local address of the clock requests
 */
public record ConfirmerFactory(
    WitnessedLease lease, NodeConfig node, String bindHost, MeterRegistry registry) {
  /** Call it on {@code eventLoop}, which closes the unbound {@code channel} when it shuts down. */
  public LeaseConfirmer createConfirmer(EventLoop eventLoop, DatagramChannel channel) {
    var transport = new DatagramWitnessTransport(channel);
    channel.pipeline().addLast(transport);
    // Both complete at once on the channel's own event loop.
    eventLoop.register(channel).syncUninterruptibly();
    channel.bind(new InetSocketAddress(bindHost, 0)).syncUninterruptibly();
    return new LeaseConfirmer(
        lease,
        node.getAdvertisedAddress().getRespEndpoint(),
        BootId.LOCAL,
        transport,
        new ExecutorScheduler(eventLoop),
        registry);
  }
}
