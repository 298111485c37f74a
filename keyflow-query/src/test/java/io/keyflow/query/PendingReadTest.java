package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Reads of a key that must first be loaded from the disk (K11). */
class PendingReadTest {
  private static final String COLD_KEY = "{a}cold";

  private final CompletableFuture<Void> load = new CompletableFuture<>();
  private final AtomicInteger pendingReadCount = new AtomicInteger();

  @Test
  void answersEveryInterfaceInOrderAfterTheLoadWithoutBlockingTheEventLoop() throws IOException {
    try (var node = createNode("1m");
        var single = new RawConnection(node.getAddress().getRespEndpoint());
        var multiple = new RawConnection(node.getAddress().getRespEndpoint());
        var subscriber = new RawConnection(node.getAddress().getRespEndpoint());
        var other = new RawConnection(node.getAddress().getRespEndpoint());
        var http = new RawConnection(node.getAddress().getHttpEndpoint())) {
      single.sendBytes("GET {a}cold\nPING\n");
      multiple.sendBytes("MGET {a}1 {a}cold {a}2\n");
      subscriber.executeCommand("SSUBSCRIBE", COLD_KEY);
      http.sendBytes(
          "GET /v1/state/length/%7Ba%7Dcold HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
      await().until(() -> pendingReadCount.get() >= 4);
      assertThat(other.executeCommand("GET", "hot")).startsWith("{\"key\":\"hot\"");

      load.complete(null);

      assertThat(single.readReply()).startsWith("{\"key\":\"{a}cold\"");
      assertThat(single.readReply()).isEqualTo("+PONG");
      assertThat(multiple.readReply()).containsSubsequence("{a}1", COLD_KEY, "{a}2");
      assertThat(subscriber.readReply()).startsWith("*[smessage, {a}cold, {");
      assertThat(http.readUntilClosed()).startsWith("HTTP/1.1 200");
    }
  }

  /** L4. */
  @Test
  void refusesIfTheLeaseEndsDuringTheLoad() throws IOException {
    try (var node = createNode("1m");
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes("GET {a}cold\n");
      await().until(() -> pendingReadCount.get() > 0);

      node.setReady(false);
      load.complete(null);

      assertThat(connection.readReply()).startsWith("-TRYAGAIN");
    }
  }

  @Test
  void refusesAfterTheMaxQueueDelayIfTheLoadStalls() throws IOException {
    try (var node = createNode("300ms");
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      assertThat(connection.executeCommand("GET", COLD_KEY)).startsWith("-").contains("Retry");
    }
  }

  @Test
  void refusesIfTheLoadFails() throws IOException {
    try (var node = createNode("1m");
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes("GET {a}cold\n");
      await().until(() -> pendingReadCount.get() > 0);

      load.completeExceptionally(new IOException("The store is down"));

      assertThat(connection.readReply()).startsWith("-").contains("the disk or the store");
    }
  }

  private FakeNode createNode(String maxQueueDelay) {
    var node =
        new FakeNode(
            Map.of("thread-count", "1", "max-queue-delay", maxQueueDelay), NodeSecurity.DISABLED);
    node.setReadListener(
        key -> {
          if (key.equals(COLD_KEY) && !load.isDone()) {
            pendingReadCount.incrementAndGet();
            throw new ReadPendingException(load);
          }
        });
    return node;
  }
}
