package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Named.named;

import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Requests that take much more memory, or more threads, than their size on the wire suggests. */
class RequestMemoryTest {
  private static final int CONNECTION_COUNT = 400;

  private final List<RawConnection> connections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (RawConnection connection : connections) {
      connection.close();
    }
  }

  static List<Named<String>> listHttpInputs() {
    return List.of(
        named("short headers", "GET /healthz HTTP/1.1\r\n" + "a:\r\n".repeat(16_000)),
        named(
            "short trailers",
            "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + "a:\r\n".repeat(15_000)),
        named("an answered long line", "GET /" + "a".repeat(190_000) + " HTTP/1.1\r\n\r\n"),
        named(
            "requests behind unread replies",
            ("GET /v1/state/large/k HTTP/1.1\r\n" + "a:\r\n".repeat(99) + "\r\n").repeat(100)));
  }

  @ParameterizedTest
  @MethodSource("listHttpInputs")
  void keepsServingUnderSmallHeap(String input, @TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("node.log");
    Process process = NodeProcess.startProcess(1_024, 0, logFile);
    try {
      int port = Integer.parseInt(process.inputReader(UTF_8).readLine());
      var httpAddress = new Endpoint("127.0.0.1", port + 1);
      RawConnection regular = openConnection(new Endpoint("127.0.0.1", port));
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        try {
          openConnection(httpAddress).sendBytes(input);
        } catch (SocketException _) {
          // The node has refused the request before its end.
        }
      }

      // Each reply takes an iteration of the event loop, which reads 4 KiB of each connection.
      for (int index = 0; index < 200; index++) {
        assertThat(regular.executeCommand("GET", "key")).contains("key_length");
      }
      assertThat(Files.readString(logFile)).doesNotContain("OutOf");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void refusesSubscriptionsBeyondEighthOfHeap(@TempDir Path directory) throws Exception {
    Process process = NodeProcess.startProcess(1_024, 0, directory.resolve("node.log"));
    try {
      int port = Integer.parseInt(process.inputReader(UTF_8).readLine());
      RawConnection connection = openConnection(new Endpoint("127.0.0.1", port));
      int count = 0;
      while (connection.executeCommand("SSUBSCRIBE", "k".repeat(1_000) + count++).startsWith("*")) {
        assertThat(connection.readReply()).startsWith("*[smessage");
      }

      assertThat(count).isBetween(1_000, 2_000);
      assertThat(connection.executeCommand("SSUBSCRIBE", "x".repeat(1_010)))
          .startsWith("-TRYAGAIN");
      for (String protocol : new String[] {"2", "3"}) {
        RawConnection reconnected = openConnection(new Endpoint("127.0.0.1", port));
        reconnected.executeCommand("HELLO", protocol);
        assertThat(reconnected.executeCommand("SSUBSCRIBE", "x".repeat(1_010)))
            .startsWith("-TRYAGAIN");
        assertThat(reconnected.readUntilClosed()).isEmpty();
      }
      connection.executeCommand("SUNSUBSCRIBE", "k".repeat(1_000) + 0);
      assertThat(connection.executeCommand("SSUBSCRIBE", "x".repeat(1_000))).startsWith("*");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void refusesRequestWithOverHundredHeaders() throws IOException {
    try (var node = new FakeNode()) {
      RawConnection connection = openConnection(node.getAddress().getHttpEndpoint());
      String head = "GET /healthz HTTP/1.1\r\n" + "a: b\r\n".repeat(100);
      connection.sendBytes((head + "\r\n").repeat(2) + head + "Connection: close\r\n\r\n");

      assertThat(connection.readUntilClosed())
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 431", "100 lines");
    }
  }

  @Test
  void boundsRunningAndWaitingRequestsOfSlowRoute() throws IOException {
    var startedCount = new AtomicInteger();
    var response = new CompletableFuture<ApiResponse>();
    var route =
        HttpRoute.get(
            "/slow",
            Permission.READ,
            _ -> {
              startedCount.incrementAndGet();
              return response;
            });
    try (var node = new FakeNode(Map.of("thread-count", "1"), NodeSecurity.DISABLED, route)) {
      Endpoint address = node.getAddress().getHttpEndpoint();
      RawConnection regular = openConnection(node.getAddress().getRespEndpoint());
      List<RawConnection> slowConnections = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        slowConnections.add(openConnection(address));
        slowConnections
            .getLast()
            .sendBytes("GET /slow?a=" + "b".repeat(100_000) + " HTTP/1.0\r\n\r\n");
        for (int iteration = 0; iteration < 50; iteration++) {
          assertThat(regular.executeCommand("PING")).isEqualTo("+PONG");
        }
      }
      assertThat(openConnection(address).executeHttp("GET /metrics")).startsWith("HTTP/1.1 200");
      await().atMost(Duration.ofMinutes(1)).until(() -> startedCount.get() >= 4);
      assertThat(startedCount).hasValue(4);
      assertThat(slowConnections.getLast().readUntilClosed()).contains("503", "/slow");

      response.complete(ApiResponse.ofJson(200, "{}".getBytes(UTF_8)));
      for (RawConnection connection : slowConnections.subList(0, 10)) {
        assertThat(connection.readUntilClosed()).startsWith("HTTP/1.1 200");
      }
    }
  }

  private RawConnection openConnection(Endpoint address) throws IOException {
    connections.add(new RawConnection(address));
    return connections.getLast();
  }
}
