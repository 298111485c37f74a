package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view does not return for keys that start with {@code loop} or {@code block}. */
class StalledViewTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicInteger stalledReadCount = new AtomicInteger();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  @AutoClose private FakeNode node;

  @AfterEach
  void releaseReads() {
    release.complete(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"epoll", "nio"})
  void servesOtherKeysDuringFirstCallAndDeliversItsResultInOrder(String socketApi)
      throws IOException {
    startNode(socketApi, "1m");
    try (var neighbor = openRespConnection();
        var resp = openRespConnection();
        var http = new RawConnection(node.getAddress().getHttpEndpoint())) {
      assertThat(neighbor.executeCommand("PING")).isEqualTo("+PONG");
      resp.sendBytes("GET first\nGET loop\nGET third\nQUIT\n");
      http.sendBytes("GET /v1/state/length/block HTTP/1.1\r\n\r\n");
      await().atMost(TIMEOUT).until(() -> stalledReadCount.get() == 2);

      assertThat(resp.readReply()).startsWith("{\"key\":\"first\"");
      assertThat(neighbor.executeCommand("GET", "other")).startsWith("{\"key\":\"other\"");
      assertThat(executeHttp("GET /healthz")).startsWith("HTTP/1.1 200");

      releaseReads();
      assertThat(resp.readReply()).startsWith("{\"key\":\"loop\"").endsWith(":4}}");
      assertThat(resp.readReply()).startsWith("{\"key\":\"third\"");
      assertThat(resp.readUntilClosed()).isEqualTo("+OK\r\n");
      assertThat(http.executeHttp("GET /v1/state/length/second"))
          .containsSubsequence("200 OK", "\"key\":\"block\"", "200 OK", "\"key\":\"second\"");
      assertThat(stalledReadCount).hasValue(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop", "block"})
  void failsRepeatedQueriesWithOneThreadAndRecovers(String key) throws IOException {
    startNode("epoll", "300ms");
    try (var connection = openRespConnection()) {
      for (int index = 0; index < 50; index++) {
        assertThat(connection.executeCommand("GET", key))
            .startsWith("-ERR View length")
            .contains(key, "query.view-timeout");
        assertThat(connection.executeCommand("GET", "other")).startsWith("{\"key\":\"other\"");
      }
      assertThat(executeHttp("GET /v1/state/length/" + key))
          .startsWith("HTTP/1.1 500")
          .contains("query.view-timeout");
      assertThat(stalledReadCount).hasValue(1);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(node.getViewProblems())
                      .singleElement()
                      .asString()
                      .contains("View length", key, "holds a thread"));

      releaseReads();
      await().atMost(TIMEOUT).until(() -> connection.executeCommand("GET", key).startsWith("{"));
    }
  }

  @Test
  void boundsThreadsOfViewThatBlocksForEveryKey() throws IOException {
    startNode("epoll", "300ms");
    try (var connection = openRespConnection()) {
      for (int index = 0; index < 40; index++) {
        assertThat(connection.executeCommand("GET", "block-" + index))
            .startsWith("-ERR View length");
        assertThat(connection.executeCommand("HGET", "other", "large")).endsWith("x\"}");
      }

      assertThat(stalledReadCount).hasValue(8);
    }
  }

  @Test
  void doesNotAttributeAWaitForTheWriterToTheView() throws IOException {
    startNode("epoll", "300ms", 1, "3s");
    node.setWaitingForWriter(true);
    try (var first = openRespConnection();
        var second = openRespConnection()) {
      first.sendBytes("GET block\n");
      await().atMost(TIMEOUT).until(() -> stalledReadCount.get() == 1);

      assertThat(second.executeCommand("GET", "block")).startsWith("-TRYAGAIN").contains("a write");
      assertThat(node.getViewProblems()).isEmpty();
      releaseReads();
      assertThat(first.readReply()).startsWith("{\"key\":\"block\"");
    }
  }

  @Test
  void closesServerWhileViewBlocks() throws IOException {
    startNode("epoll", "1m");
    try (var connection = openRespConnection()) {
      connection.sendBytes("GET block\n");
      await().atMost(TIMEOUT).until(() -> stalledReadCount.get() == 1);

      node.close();

      assertThat(connection.readUntilClosed()).isEmpty();
    }
  }

  /**
   * Fast reads end the watchdog's samples, and those of the other loop keep postponing its timer.
   */
  @Test
  void findsAStallWhileAnotherLoopServesFastReads() throws IOException {
    startNode("epoll", "300ms", 2);
    try (var stalled = openRespConnection();
        var busy = openRespConnection()) {
      long endNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
      while (System.nanoTime() < endNanos) {
        stalled.executeCommand("GET", "other");
        busy.executeCommand("GET", "other");
      }

      stalled.sendBytes("GET block\n");

      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (node.getViewProblems().isEmpty()) {
        assertThat(System.nanoTime()).isLessThan(deadlineNanos);
        assertThat(busy.executeCommand("GET", "other")).startsWith("{");
      }
      assertThat(stalled.readReply()).contains("query.view-timeout");
    }
  }

  private void startNode(String socketApi, String viewTimeout) {
    startNode(socketApi, viewTimeout, 1);
  }

  private void startNode(String socketApi, String viewTimeout, int threadCount) {
    startNode(socketApi, viewTimeout, threadCount, "1m");
  }

  private void startNode(
      String socketApi, String viewTimeout, int threadCount, String maxQueueDelay) {
    node =
        new FakeNode(
            Map.of(
                "thread-count",
                Integer.toString(threadCount),
                "socket-api",
                socketApi,
                "max-queue-delay",
                maxQueueDelay,
                "view-timeout",
                viewTimeout),
            NodeSecurity.DISABLED);
    node.setReadListener(
        key -> {
          if (key.startsWith("loop")) {
            stalledReadCount.incrementAndGet();
            while (!release.isDone()) {
              Thread.onSpinWait();
            }
          } else if (key.startsWith("block")) {
            stalledReadCount.incrementAndGet();
            release.join();
          }
        });
  }

  private RawConnection openRespConnection() throws IOException {
    return new RawConnection(node.getAddress().getRespEndpoint());
  }

  private String executeHttp(String request) throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      return connection.executeHttp(request);
    }
  }
}
