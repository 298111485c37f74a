package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerLimitsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void refusesConnectionsOverLimitAndAcceptsAgainLater() throws IOException {
    try (var node = new FakeNode(Map.of("max-connections", "1"), NodeSecurity.DISABLED)) {
      try (var first = new RawConnection(node.getAddress().getRespEndpoint())) {
        assertThat(first.executeCommand("PING")).isEqualTo("+PONG");
        assertThat(sendPing(node)).startsWith("-TRYAGAIN").contains("query.max-connections");
      }
      await().atMost(TIMEOUT).until(() -> sendPing(node).equals("+PONG"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nio", "epoll"})
  void stopsExecutingForClientThatDoesNotRead(String socketApi) throws IOException {
    try (var node =
            new FakeNode(
                Map.of("thread-count", "1", "socket-api", socketApi, "max-queue-delay", "1m"),
                NodeSecurity.DISABLED);
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes("HGET k large\n".repeat(2_000));
      await().atMost(TIMEOUT).until(() -> node.getCount("keyflow.queries", "outcome", "found") > 0);
      for (int iteration = 0; iteration < 400; iteration++) {
        assertThat(sendPing(node)).isEqualTo("+PONG");
      }

      assertThat(node.getCount("keyflow.queries", "outcome", "found")).isLessThan(300);
      for (int index = 0; index < 2_000; index++) {
        assertThat(connection.readReply()).endsWith("x\"}");
      }
    }
  }

  @Test
  void kernelQueuesFewRepliesForClientThatDoesNotRead() throws IOException {
    assumeTrue(Epoll.isAvailable(), "requires epoll");
    try (var node =
            new FakeNode(
                Map.of("thread-count", "1", "max-queue-delay", "1m"), NodeSecurity.DISABLED);
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.setLargeValueLength(10_000);
      connection.sendBytes("HGET k large\n".repeat(2_000));
      await().atMost(TIMEOUT).until(() -> node.getCount("keyflow.queries", "outcome", "found") > 0);
      for (int iteration = 0; iteration < 400; iteration++) {
        assertThat(sendPing(node)).isEqualTo("+PONG");
      }

      // 1 MB covers the node's buffer, the kernel's queue and the client's receive buffer.
      assertThat(node.getCount("keyflow.queries", "outcome", "found")).isLessThan(100);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nio", "epoll"})
  void closesConnectionsWithUnreadRepliesOnShutdown(String socketApi) throws IOException {
    for (int iteration = 0; iteration < 30; iteration++) {
      var node =
          new FakeNode(
              Map.of("socket-api", socketApi, "max-queue-delay", "1m"), NodeSecurity.DISABLED);
      try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
        try (node) {
          connection.sendBytes("HGET k large\n".repeat(300));
          assertThat(connection.readReply()).endsWith("x\"}");
        }

        assertThat(connection.readUntilClosed().length()).isLessThan(299 * 100_000);
      }
    }
  }

  @Test
  void closesLargestConnectionsWhenBufferBudgetIsExceeded() throws IOException {
    List<RawConnection> connections = new ArrayList<>();
    try (var node =
            new FakeNode(
                Map.of("thread-count", "1", "max-buffered-size", "1MiB"), NodeSecurity.DISABLED);
        var regular = new RawConnection(node.getAddress().getRespEndpoint())) {
      for (int index = 0; index < 20; index++) {
        connections.add(new RawConnection(node.getAddress().getRespEndpoint()));
        connections.getLast().sendBytes("*1\r\n$100000\r\n" + "x".repeat(60_000));
      }

      await().atMost(TIMEOUT).until(() -> node.getCount("keyflow.query.connections.evicted") > 0);
      assertThat(regular.executeCommand("PING")).isEqualTo("+PONG");
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void shedsQueriesThatWaitedTooLong() throws IOException {
    try (var node = new FakeNode(Map.of("max-queue-delay", "0.000001ms"), NodeSecurity.DISABLED);
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes("GET k\n".repeat(100) + "QUIT\n");

      assertThat(connection.readUntilClosed())
          .startsWith("$")
          .contains("-TRYAGAIN The query waited");
    }
  }

  @Test
  void closesHttpConnectionWithIncompleteRequest() throws IOException {
    try (var node = new FakeNode(Map.of("request-timeout", "1s"), NodeSecurity.DISABLED);
        var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes("GET /hea");

      assertThat(connection.readUntilClosed()).isEmpty();
    }
  }

  @Test
  void namesPortThatIsInUse() {
    try (var node = new FakeNode()) {
      var nodeConfig =
          Settings.bind(
              NodeConfig.class, Map.of("port", Integer.toString(node.getAddress().port())));
      var config = Settings.bind(QueryConfig.class, Map.of());

      assertThatThrownBy(
              () ->
                  QueryServer.start(
                      config,
                      nodeConfig,
                      NodeSecurity.DISABLED,
                      new SimpleMeterRegistry(),
                      node,
                      List.of()))
          .hasMessageContainingAll(node.getAddress().toString(), "node.port");
    }
  }

  private static String sendPing(FakeNode node) throws IOException {
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      return connection.executeCommand("PING");
    }
  }
}
