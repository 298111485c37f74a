package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeReplyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Exceeds the socket buffers of both ends. */
  private static final int LARGE_LENGTH = 24 << 20;

  @AutoClose private FakeNode node;

  @ParameterizedTest
  @ValueSource(ints = {70_000, 900_000, 8_000_000})
  void sendsWholeRepliesToManyClientsBeyondBufferBudget(int length) throws Exception {
    startNode(length, "1m", "1m");
    List<Callable<String>> clients = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      clients.add(this::readOverResp);
      clients.add(this::readOverHttp);
    }

    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<String> reply : executor.invokeAll(clients)) {
        assertThat(countValueChars(reply.get())).isEqualTo(length);
      }
    }
    assertThat(node.getCount("keyflow.query.connections.evicted")).isZero();
  }

  @Test
  void namesLimitForOversizedValue() throws IOException {
    startNode((32 << 20) + 1, "1m", "1m");

    assertThat(readOverResp()).startsWith("-ERR").contains("query.max-read-size (33554432 bytes)");
    assertThat(readOverHttp()).startsWith("HTTP/1.1 500").contains("query.max-read-size");
    await().atMost(TIMEOUT).until(() -> node.getViewProblems().toString().contains("View large"));
  }

  @Test
  void sendsStatusPushAndLaterRepliesAfterWholeReply() throws IOException {
    startNode(LARGE_LENGTH, "1m", "1m");
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.executeCommand("HELLO", "3");
      connection.executeCommand("KF.WATCH");
      connection.sendBytes("HGET key large\nPING\n");
      connection.shutDownOutput();
      waitUntilAnswered();
      node.setTable(FakeNode.createTable("cluster", 2, node));

      // The push precedes the reply if the status changes before the first chunk.
      assertThat(List.of(connection.readReply(), connection.readReply(), connection.readReply()))
          .map(reply -> reply.startsWith("{") ? "" + countValueChars(reply) : reply)
          .containsExactlyInAnyOrder("" + LARGE_LENGTH, ">[kf.status, +READY 2 cluster]", "+PONG");
    }
  }

  @Test
  void refusesLargeReadsUntilUnreadReplyIsReleased() throws IOException {
    startNode(LARGE_LENGTH, "2s", "1m");
    try (var nonReader = new RawConnection(node.getAddress().getRespEndpoint())) {
      nonReader.sendBytes("HGET key large\n");
      waitUntilAnswered();

      assertThat(readOverResp()).startsWith("-TRYAGAIN").contains("query.max-buffered-size");
    }

    await().atMost(TIMEOUT).until(() -> readOverResp().endsWith("x\"}"));
  }

  @Test
  void releasesReplyOfClientThatNeverReads() throws IOException {
    startNode(LARGE_LENGTH, "1m", "3s");
    try (var nonReader = new RawConnection(node.getAddress().getRespEndpoint())) {
      nonReader.sendBytes("HGET key large\n");
      waitUntilAnswered();

      assertThat(countValueChars(readOverResp())).isEqualTo(LARGE_LENGTH);
    }
  }

  @Test
  void reusesHeapAcrossLargeReads() throws IOException {
    startNode(LARGE_LENGTH, "1m", "1m");
    int replyBytes = readOverResp().length();
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    var endpoint = node.getAddress().getRespEndpoint();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    try (var socket = new Socket(endpoint.host(), endpoint.port())) {
      new RawConnection(socket).sendBytes("HGET key large\n".repeat(10));
      var buffer = new byte[64 << 10];
      for (long index = 0; index < 10L * replyBytes / buffer.length; index++) {
        assertThat(socket.getInputStream().readNBytes(buffer, 0, buffer.length))
            .isEqualTo(buffer.length);
      }
    }

    assertThat(threads.getTotalThreadAllocatedBytes() - startBytes)
        .as("heap bytes allocated by 10 large reads")
        .isLessThan(5L * replyBytes);
  }

  private void startNode(int valueLength, String maxQueueDelay, String requestTimeout) {
    node =
        new FakeNode(
            Map.of(
                "thread-count",
                "1",
                "max-buffered-size",
                "1MiB",
                "max-read-size",
                "32MiB",
                "max-queue-delay",
                maxQueueDelay,
                "request-timeout",
                requestTimeout),
            NodeSecurity.DISABLED);
    node.setLargeValueLength(valueLength);
  }

  private void waitUntilAnswered() {
    await().atMost(TIMEOUT).until(() -> node.getCount("keyflow.queries", "outcome", "found") == 1);
  }

  private String readOverResp() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      return connection.executeCommand("HGET", "key", "large");
    }
  }

  private String readOverHttp() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      return connection.executeHttp("GET /v1/state/large/key");
    }
  }

  private static long countValueChars(String reply) {
    assertThat(reply.endsWith("x\"}")).as("the reply is complete").isTrue();
    return reply.chars().filter(character -> character == 'x').count();
  }
}
