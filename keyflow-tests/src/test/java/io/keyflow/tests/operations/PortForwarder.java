package io.keyflow.tests.operations;

import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards one loopback port's TCP connections, and no datagrams, as a load balancer does. */
final class PortForwarder implements AutoCloseable {
  private final ServerSocket listener;
  private final Endpoint target;
  private final AtomicInteger connectionCount = new AtomicInteger();

  PortForwarder(int port, Endpoint target) {
    this.target = target;
    try {
      listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        connectionCount.incrementAndGet();
        Thread.startVirtualThread(() -> forwardConnection(client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  @SuppressWarnings("AddressSelection")
  private void forwardConnection(Socket client) {
    try (client;
        var server = new Socket(target.host(), target.port())) {
      Thread.startVirtualThread(() -> copyBytes(client, server));
      copyBytes(server, client);
    } catch (IOException _) {
      // The target has refused the connection, which the client sees as a close.
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    try (destination) {
      destination.setTcpNoDelay(true);
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }
}
