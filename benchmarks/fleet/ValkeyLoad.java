import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends open-loop GET requests to random valkey-server processes, without TLS, and prints the
 * latency from the scheduled send time. The first half of the requests is a warm-up.
 *
 * <p>Usage: java ValkeyLoad.java QUERIES_PER_SECOND SECONDS FIRST_PORT SERVERS_PER_HOST HOST...
 */
final class ValkeyLoad {
  /** As long as an answer of the view {@code location}. */
  private static final String VALUE = "x".repeat(290);

  private static final int REPLY_BYTES = "$290\r\n\r\n".length() + VALUE.length();

  private static final class Server {
    final Queue<Long> scheduledNanos = new ConcurrentLinkedQueue<>();
    final SocketChannel channel;
    int receivedBytes;

    Server(InetSocketAddress address, Selector selector) throws IOException {
      channel = SocketChannel.open(address).setOption(StandardSocketOptions.TCP_NODELAY, true);
      sendCommand("SET parcel " + VALUE);
      channel.socket().getInputStream().skipNBytes("+OK\r\n".length());
      channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    }

    void sendCommand(String command) {
      try {
        channel.write(US_ASCII.encode(command + "\r\n"));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    int queriesPerSecond = Integer.parseInt(arguments[0]);
    int queryCount = queriesPerSecond * Integer.parseInt(arguments[1]);
    int firstPort = Integer.parseInt(arguments[2]);
    Selector selector = Selector.open();
    List<Server> servers = new ArrayList<>();
    for (String host : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        servers.add(new Server(new InetSocketAddress(host, firstPort + index), selector));
      }
    }
    Thread.ofPlatform().daemon().start(() -> sendQueries(servers, queriesPerSecond, queryCount));
    double[] millis =
        Arrays.stream(readLatencies(selector, queryCount)).skip(queryCount / 2).sorted().toArray();
    System.out.printf(
        "p50_ms=%.2f p99_ms=%.2f p999_ms=%.2f%n",
        millis[millis.length / 2],
        millis[(int) (millis.length * 0.99)],
        millis[(int) (millis.length * 0.999)]);
  }

  private static void sendQueries(List<Server> servers, int queriesPerSecond, int queryCount) {
    var random = new Random();
    long startNanos = System.nanoTime();
    for (int index = 0; index < queryCount; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / queriesPerSecond;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      Server server = servers.get(random.nextInt(servers.size()));
      server.scheduledNanos.add(dueNanos);
      server.sendCommand("GET parcel");
    }
  }

  private static double[] readLatencies(Selector selector, int queryCount) throws IOException {
    double[] millis = new double[queryCount];
    ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 16);
    for (int replyCount = 0; replyCount < queryCount; selector.selectedKeys().clear()) {
      if (selector.select(10_000) == 0) {
        throw new IOException("No server has replied for 10 s");
      }
      for (SelectionKey key : selector.selectedKeys()) {
        var server = (Server) key.attachment();
        int byteCount = server.channel.read(buffer.clear());
        if (byteCount < 0) {
          throw new IOException(server.channel.getRemoteAddress() + " closed the connection");
        }
        for (server.receivedBytes += byteCount;
            server.receivedBytes >= REPLY_BYTES;
            server.receivedBytes -= REPLY_BYTES) {
          millis[replyCount++] = (System.nanoTime() - server.scheduledNanos.remove()) / 1e6;
        }
      }
    }
    return millis;
  }
}
