package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultiKeyReadTest {
  @AutoClose
  private final FakeNode node =
      new FakeNode(Map.of("view-timeout", "1m", "max-queue-delay", "1m"), NodeSecurity.DISABLED);

  @AutoClose private RawConnection connection;

  @BeforeEach
  void connect() throws IOException {
    connection = new RawConnection(node.getAddress().getRespEndpoint());
  }

  @Test
  void returnsEnvelopesInKeyOrderWithinPipeline() throws IOException {
    var keys = IntStream.range(0, 4_095).mapToObj(index -> "{t}" + index).toList();
    String[] command = Stream.concat(Stream.of("MGET"), keys.stream()).toArray(String[]::new);
    connection.sendBytes("GET a\n" + RawConnection.encodeCommand(command) + "MGET absent\nPING\n");

    assertThat(connection.readReply()).startsWith("{\"key\":\"a\"");
    assertThat(connection.readReply())
        .isEqualTo("*" + keys.stream().map(MultiKeyReadTest::formatEnvelope).toList());
    assertThat(connection.readReply()).endsWith("\"value\":null}]");
    assertThat(connection.readReply()).isEqualTo("+PONG");
  }

  @Test
  void countsKeysThatHaveValue() throws IOException {
    assertThat(connection.executeCommand("EXISTS", "{absent}1", "absent", "{absent}1"))
        .isEqualTo(":2");
    assertThat(connection.executeCommand("EXISTS", "absent")).isEqualTo(":0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET", "EXISTS"})
  void refusesKeysOfTwoSlotsAndRedirectsThoseOfAnotherOwner(String command) throws IOException {
    assertThat(connection.executeCommand(command, "a", "b")).startsWith("-CROSSSLOT");
    try (var other = new FakeNode()) {
      node.setTable(FakeNode.createTable("cluster", 2, other));

      assertThat(connection.executeCommand(command, "{foo}1", "{foo}2"))
          .isEqualTo("-MOVED 12182 " + other.getAddress());
    }
  }

  @Test
  void returnsOneErrorIfRecoveryStartsBetweenTwoKeys() throws IOException {
    node.setReadListener(
        _ -> {
          node.setReady(false);
          node.setTable(FakeNode.createTable("cluster", 2, node));
        });

    assertThat(connection.executeCommand("MGET", "{t}1", "{t}2", "{t}3")).startsWith("-TRYAGAIN");
    assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
  }

  @Test
  void continuesAfterReadThatLeftEventLoop() throws IOException {
    var release = new CompletableFuture<Boolean>();
    node.setReadListener(
        key -> {
          if (key.equals("{t}2")) {
            release.join();
          }
        });
    connection.sendBytes("MGET {t}1 {t}2 {t}3\n");
    await().atMost(Duration.ofMinutes(1)).until(() -> !node.getViewProblems().isEmpty());
    release.complete(true);

    assertThat(connection.readReply())
        .isEqualTo(
            "*" + Stream.of("{t}1", "{t}2", "{t}3").map(MultiKeyReadTest::formatEnvelope).toList());
  }

  @Test
  void answersOrRefusesConcurrentLargeRepliesAndReleasesTheirMemory() throws IOException {
    int keyCount = 1500;
    String key = "k".repeat(60);
    String command =
        RawConnection.encodeCommand(("MGET" + (" " + key).repeat(keyCount)).split(" ", -1));
    List<RawConnection> clients = new ArrayList<>();
    try (var limited =
        new FakeNode(
            Map.of("thread-count", "1", "max-buffered-size", "16MiB", "max-queue-delay", "2s"),
            NodeSecurity.DISABLED)) {
      limited.setLargeValueLength(2000);
      limited.useLargeValueInDefaultView();
      for (int index = 0; index < 24; index++) {
        clients.add(new RawConnection(limited.getAddress().getRespEndpoint()));
        clients.getLast().sendBytes(command);
      }

      for (RawConnection client : clients) {
        assertThat(client.readReply().substring(0, 9)).isIn("*[{\"key\":", "-TRYAGAIN");
      }
      for (RawConnection client : clients) {
        await()
            .pollDelay(Duration.ZERO)
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> {
                  client.sendBytes(command);
                  return client.readReply().length() > keyCount * 2000;
                });
      }
    } finally {
      for (RawConnection client : clients) {
        client.close();
      }
    }
  }

  @Test
  void readsLargeValuesWhileItsReservationFillsReplyLimit() throws IOException {
    int valueLength = 1_500_000;
    try (var limited =
            new FakeNode(
                Map.of("max-buffered-size", "4MiB", "view-timeout", "1m", "max-queue-delay", "10s"),
                NodeSecurity.DISABLED);
        var client = new RawConnection(limited.getAddress().getRespEndpoint())) {
      limited.useLargeValueInDefaultView();
      limited.setLargeValueLength(valueLength);

      String reply = client.executeCommand("MGET", "{t}1", "{t}2");

      assertThat(reply.replace('"' + "x".repeat(valueLength) + '"', "{\"key_length\":4}"))
          .isEqualTo("*" + List.of(formatEnvelope("{t}1"), formatEnvelope("{t}2")));
    }
  }

  @Test
  void waitsForMemoryOfUnreadReply() throws IOException {
    try (var limited =
            new FakeNode(
                Map.of(
                    "max-buffered-size",
                    "1MiB",
                    "thread-count",
                    "1",
                    "max-read-size",
                    "32MiB",
                    "max-queue-delay",
                    "1m",
                    "request-timeout",
                    "1m"),
                NodeSecurity.DISABLED);
        var client = new RawConnection(limited.getAddress().getRespEndpoint())) {
      limited.useLargeValueInDefaultView();
      limited.setLargeValueLength(24 << 20);
      try (var nonReader = new RawConnection(limited.getAddress().getRespEndpoint())) {
        nonReader.sendBytes("GET k\n");
        waitForAnswerCount(limited, 1);
        limited.setLargeValueLength(100_000);
        client.sendBytes("MGET {t}1 {t}2\nPING\n");
        waitForAnswerCount(limited, 2);
      }

      assertThat(client.readReply().replace('"' + "x".repeat(100_000) + '"', "{\"key_length\":4}"))
          .isEqualTo("*" + List.of(formatEnvelope("{t}1"), formatEnvelope("{t}2")));
      assertThat(client.readReply()).isEqualTo("+PONG");
    }
  }

  @Test
  void answersWhileUnreadLargeRepliesFillTheirLimit() throws IOException {
    try (var server =
            new FakeNode(
                Map.of("view-timeout", "1m", "max-queue-delay", "5s", "request-timeout", "1m"),
                NodeSecurity.DISABLED);
        var nonReader = new RawConnection(server.getAddress().getRespEndpoint());
        var client = new RawConnection(server.getAddress().getRespEndpoint())) {
      server.useLargeValueInDefaultView();
      server.setLargeValueLength(49 << 20);
      nonReader.sendBytes("GET k\n");
      waitForAnswerCount(server, 1);
      server.setLargeValueLength(10_000);

      assertThat(client.executeCommand("MGET", "{t}1", "{t}2")).startsWith("*[{\"key\":");
    }
  }

  @Test
  void answersWhileLargerMultiKeyRepliesWaitForMemory() throws IOException {
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "{t}" + (10 + index)).toList();
    try (var server =
            new FakeNode(
                Map.of(
                    "max-buffered-size",
                    "2MiB",
                    "thread-count",
                    "1",
                    "view-timeout",
                    "1m",
                    "max-queue-delay",
                    "1m",
                    "request-timeout",
                    "2m"),
                NodeSecurity.DISABLED);
        var largeClient = new RawConnection(server.getAddress().getRespEndpoint());
        var smallClient = new RawConnection(server.getAddress().getRespEndpoint())) {
      server.useLargeValueInDefaultView();
      server.setLargeValueLength(24 << 20);
      try (var nonReader = new RawConnection(server.getAddress().getRespEndpoint())) {
        nonReader.sendBytes("GET k\n");
        waitForAnswerCount(server, 1);
        server.setLargeValueLength(10_000);
        assertThat(smallClient.executeCommand("MGET", "{t}1", "{t}2")).startsWith("*[{\"key\":");
        largeClient.sendBytes("MGET " + String.join(" ", keys) + "\n");
        waitForAnswerCount(server, 3 + 27); // 27 envelopes exceed 256 KiB.

        for (int index = 0; index < 3; index++) {
          assertThat(smallClient.executeCommand("MGET", "{t}1", "{t}2")).startsWith("*[{\"key\":");
        }
      }

      assertThat(
              largeClient.readReply().replace('"' + "x".repeat(10_000) + '"', "{\"key_length\":5}"))
          .isEqualTo("*" + keys.stream().map(MultiKeyReadTest::formatEnvelope).toList());
    }
  }

  @Test
  void acceptsTrackingOnlyIfNothingIsCached() throws IOException {
    assertThat(connection.executeCommand("CLIENT", "TRACKING", "ON", "OPTIN")).isEqualTo("+OK");
    assertThat(connection.executeCommand("CLIENT", "CACHING", "YES")).startsWith("-ERR");
    assertThat(connection.executeCommand("CLIENT", "TRACKING", "ON")).startsWith("-ERR");
  }

  private static String formatEnvelope(String key) {
    return "{\"key\":\"%s\",\"attempt\":1,\"version\":42,\"lag_ms\":5,\"value\":{\"key_length\":%d}}"
        .formatted(key, key.length());
  }

  private static void waitForAnswerCount(FakeNode server, int count) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.getCount("keyflow.queries", "outcome", "found") == count);
  }
}
