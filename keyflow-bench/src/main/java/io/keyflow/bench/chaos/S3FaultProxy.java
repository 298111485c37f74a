package io.keyflow.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A loopback TCP proxy for a plain-HTTP S3 server. Requests always reach the server and only
 * responses fail, so every failed write has an unknown outcome. Each direction has its own virtual
 * thread.
 */
final class S3FaultProxy implements Closeable {
  private static final String SLOW_DOWN_BODY = "<Error><Code>SlowDown</Code></Error>";
  private static final byte[] SLOW_DOWN_RESPONSE =
      ("HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: "
              + SLOW_DOWN_BODY.length()
              + "\r\n\r\n"
              + SLOW_DOWN_BODY)
          .getBytes(UTF_8);
  private static final long THROTTLED_BYTES_PER_SECOND = 256_000;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final String RESPONSE_PREFIX = "HTTP/1.1 ";

  /** What happens to responses. */
  enum Mode {
    FORWARD,
    SLOW_DOWN,
    RESET,
    STALL,
    /** Responses are forwarded, and requests share {@link #THROTTLED_BYTES_PER_SECOND}. */
    THROTTLE
  }

  /** Receives each chunk before it is forwarded, and may delay it. Thread-safe. */
  @FunctionalInterface
  interface Traffic {
    void acceptChunk(boolean isRequest, byte[] chunk, int length) throws InterruptedException;
  }

  private final URI server;
  private final ServerSocket listener =
      new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Lock throttleLock = new ReentrantLock(/* fair= */ true);
  private final Traffic traffic;
  private volatile Mode mode = Mode.FORWARD;

  S3FaultProxy(URI server) throws IOException {
    this(server, (_, _, _) -> {});
  }

  S3FaultProxy(URI server, Traffic traffic) throws IOException {
    this.traffic = traffic;
    this.server = server;
    var _ =
        executor.submit(
            () -> {
              while (true) {
                Socket client = listener.accept();
                var _ = executor.submit(() -> relayConnection(client));
              }
            });
  }

  String getEndpoint() {
    return "http://%s:%d"
        .formatted(InetAddress.getLoopbackAddress().getHostAddress(), listener.getLocalPort());
  }

  void setMode(Mode mode) {
    this.mode = mode;
  }

  /** Returns the mode in which the connection ended. An I/O error just closes both sockets. */
  private Mode relayConnection(Socket client) throws IOException, InterruptedException {
    try (client;
        var upstream = new Socket(server.getHost(), server.getPort())) {
      client.setTcpNoDelay(true);
      upstream.setTcpNoDelay(true);
      var _ =
          executor.submit(
              () -> {
                try (upstream) {
                  return relayRequests(client, upstream);
                }
              });
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = upstream.getInputStream().read(buffer)) >= 0; ) {
        while (mode == Mode.STALL) {
          Thread.sleep(10);
        }
        if (mode == Mode.RESET) {
          client.setSoLinger(true, 0);
          return Mode.RESET;
        }
        if (mode == Mode.SLOW_DOWN
            && new String(buffer, 0, RESPONSE_PREFIX.length(), UTF_8).equals(RESPONSE_PREFIX)) {
          client.getOutputStream().write(SLOW_DOWN_RESPONSE);
          return Mode.SLOW_DOWN;
        }
        traffic.acceptChunk(false, buffer, length);
        client.getOutputStream().write(buffer, 0, length);
      }
      return Mode.FORWARD;
    }
  }

  /** Returns the number of bytes that {@code client} sent. */
  private long relayRequests(Socket client, Socket upstream)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[1 << 13];
    long byteCount = 0;
    for (int length; (length = client.getInputStream().read(buffer)) >= 0; byteCount += length) {
      if (mode == Mode.THROTTLE) {
        throttleLock.lock();
        try {
          Thread.sleep(Duration.ofSeconds(length).dividedBy(THROTTLED_BYTES_PER_SECOND));
        } finally {
          throttleLock.unlock();
        }
      }
      traffic.acceptChunk(true, buffer, length);
      upstream.getOutputStream().write(buffer, 0, length);
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    listener.close();
  }
}
