package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PeerConnectionsTest implements ConnectionHandler {
  private final List<String> peerEvents = new ArrayList<>();

  /** The peer binds its link once it has the greeting, so a close would fail its attempt. */
  @Test
  void keepsAConnectionWhoseGreetingIsAnsweredLate() {
    var events = new EventQueue();
    var network = new SimulatedNetwork(events);
    var process = new SimulatedProcess(events, network, "worker-0");
    var peer =
        WorkerDescriptor.newBuilder().setIncarnation(2).setHost("worker-1").setPort(7000).build();
    int port = new NodeAddress(peer.getHost(), peer.getPort()).getInternalEndpoint().port();
    new SimulatedProcess(events, network, peer.getHost())
        .createTransport("shuffle")
        .listen(port, _ -> this);
    Transport transport = process.createTransport("shuffle");
    var context =
        new PeerConnection.Context(
            1,
            new ShuffleCodec(UnpooledByteBufAllocator.DEFAULT, new BatchPool()),
            process.getClock(),
            new RoundClock(),
            TableSynchronizer.NONE,
            process.getMeterRegistry().summary("sent"));
    var connections = new PeerConnections(transport, context, List::of, () -> {});
    connections.startListening(port);

    connections.startEpoch(
        new OwnershipEpoch(1),
        Map.of(2L, new PeerLink(1, 1, peer, LinkKind.DIRECT, _ -> {}, () -> {})),
        Set.of(1L, 2L));
    events.runFor(Duration.ofSeconds(10));

    assertThat(peerEvents).containsExactly("greeting");
  }

  @Override
  public void onFrame(ByteBuf frame) {
    peerEvents.add("greeting");
  }

  @Override
  public void onClosed(String cause) {
    peerEvents.add(cause);
  }
}
