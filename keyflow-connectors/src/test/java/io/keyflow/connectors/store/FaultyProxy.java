package io.keyflow.connectors.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A loopback TCP proxy that replaces selected HTTP requests with a fault. */
final class FaultyProxy implements Closeable {
  enum Fault {
    SLOW_DOWN,
    RESET,
    STALL
  }

  private record Rule(String requestPrefix, Fault fault) {}

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Rule> rules = new ConcurrentLinkedQueue<>();
  private final int targetPort;

  FaultyProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    startThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Applies {@code fault} once, after the faults that were injected before it. */
  void injectFault(String requestPrefix, Fault fault) {
    rules.add(new Rule(requestPrefix, fault));
  }

  /** Removes the faults that have not been applied, and returns their count. */
  int clearFaults() {
    int remainingCount = rules.size();
    rules.clear();
    return remainingCount;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() throws IOException {
    while (!listener.isClosed()) {
      Socket client = listener.accept();
      startThread(() -> forwardConnection(client));
    }
  }

  private void forwardConnection(Socket client) throws IOException {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      startThread(() -> server.getInputStream().transferTo(client.getOutputStream()));
      byte[] buffer = new byte[64 * 1024];
      for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
        Rule rule = rules.peek();
        if (rule != null && new String(buffer, 0, length, UTF_8).startsWith(rule.requestPrefix())) {
          applyFault(rules.remove().fault(), client);
          return;
        }
        server.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private static void applyFault(Fault fault, Socket client) throws IOException {
    if (fault == Fault.RESET) {
      client.setSoLinger(true, 0);
      return;
    }
    if (fault == Fault.SLOW_DOWN) {
      String body =
          "<Error><Code>SlowDown</Code><Message>Reduce your request rate</Message></Error>";
      String head =
          "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: " + body.length();
      client.getOutputStream().write((head + "\r\n\r\n" + body).getBytes(UTF_8));
    }
    client.getInputStream().transferTo(OutputStream.nullOutputStream());
  }

  private interface SocketTask {
    void runTask() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.runTask();
          } catch (IOException _) {
            // One side has closed its socket.
          }
        });
  }
}
