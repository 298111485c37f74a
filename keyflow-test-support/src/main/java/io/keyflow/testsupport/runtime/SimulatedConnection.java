package io.keyflow.testsupport.runtime;

import static java.util.Objects.requireNonNull;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection. The peer receives a prefix of the sent frames. */
final class SimulatedConnection implements Connection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedTransport transport;
  private final Endpoint serverEndpoint;
  private final Pipe outbound;
  private @Nullable ConnectionHandler handler;
  private @Nullable SimulatedConnection peer;
  private boolean isOpen = true;
  private boolean discardsFrames;

  private SimulatedConnection(
      SimulatedTransport transport,
      String peerHost,
      Endpoint serverEndpoint,
      long earliestSendNanos) {
    this.serverEndpoint = serverEndpoint;
    this.transport = transport;
    this.outbound =
        transport
            .network()
            .createPipe(
                transport.process().getHost(),
                peerHost,
                () -> peer == null,
                () -> transport.network().isServerBlocked(serverEndpoint),
                earliestSendNanos);
    transport.process().getConnections().add(this);
  }

  static Connection openConnection(
      SimulatedTransport transport, Endpoint endpoint, ConnectionHandler handler) {
    SimulatedConnection client = new SimulatedConnection(transport, endpoint.host(), endpoint, 0);
    client.handler = handler;
    transport.network().countOpenedConnection();
    client.outbound.sendPacket(
        () ->
            transport
                .network()
                .findListener(endpoint)
                .ifPresentOrElse(client::acceptBy, client::resetConnection));
    transport
        .scheduler()
        .schedule(
            CONNECT_TIMEOUT,
            () -> {
              if (client.peer == null) {
                client.resetConnection();
              }
            });
    return client;
  }

  @Override
  public void send(ByteBuf frame) {
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    transport.network().countFrame();
    if (isOpen && transport.process().isAlive()) {
      outbound.sendPacket(() -> requireNonNull(peer).receiveFrame(bytes));
    }
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public Optional<InetSocketAddress> findRemoteAddress() {
    return Optional.ofNullable(peer)
        .map(
            remote ->
                InetSocketAddress.createUnresolved(
                    remote.transport.process().getHost(), serverEndpoint.port()));
  }

  @Override
  public void close() {
    if (!isOpen) {
      return;
    }
    isOpen = false;
    transport.process().getConnections().remove(this);
    if (peer != null && transport.network().getTiming() == Timing.JITTER) {
      peer.resetConnection();
    }
    outbound.sendPacket(
        () -> {
          if (peer != null) {
            peer.close();
          }
        });
    transport
        .scheduler()
        .execute(
            () -> {
              discardsFrames = true;
              requireNonNull(handler).onClosed("the connection was closed");
            });
  }

  void resetConnection() {
    if (isOpen) {
      outbound.discardPackets();
      close();
    } else if (peer == null) {
      outbound.discardPackets();
    }
  }

  private void acceptBy(SimulatedNetwork.Listener listener) {
    String host = transport.process().getHost();
    SimulatedConnection server =
        new SimulatedConnection(
            listener.transport(),
            host,
            serverEndpoint,
            transport.network().computeFirstReplyNanos(host, serverEndpoint));
    server.peer = this;
    peer = server;
    listener
        .transport()
        .scheduler()
        .execute(() -> server.handler = listener.acceptor().apply(server));
  }

  private void receiveFrame(byte[] bytes) {
    if (!transport.process().isAlive()) {
      // The machine has restarted, and its kernel does not know the connection.
      resetConnection();
      return;
    }
    transport
        .scheduler()
        .execute(
            () -> {
              ByteBuf frame = Unpooled.wrappedBuffer(bytes);
              try {
                if (!discardsFrames) {
                  requireNonNull(handler).onFrame(frame);
                }
              } catch (IOException _) {
                discardsFrames = true;
                close();
              } finally {
                frame.release();
              }
            });
  }
}
