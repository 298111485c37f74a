package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.keyflow.query.backend.ReadRefusedException;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.net.Socket;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose
  private final FakeNode node =
      new FakeNode(
          Map.of("thread-count", "1", "view-timeout", "1m", "max-queue-delay", "1m"),
          NodeSecurity.DISABLED);

  @AutoClose private RawConnection connection;
  @AutoClose private RawConnection http;

  @BeforeEach
  void connect() throws IOException {
    connection = new RawConnection(node.getAddress().getRespEndpoint());
    http = new RawConnection(node.getAddress().getHttpEndpoint());
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void pushesCurrentEnvelopeAndEachChangeUntilUnsubscribed(String protocol) throws IOException {
    String type = protocol.equals("2") ? "*" : ">";
    connection.executeCommand("HELLO", protocol);

    assertThat(connection.executeCommand("SSUBSCRIBE", "k"))
        .isEqualTo(type + "[ssubscribe, k, :1]");
    assertThat(connection.readReply())
        .startsWith(type + "[smessage, k, {")
        .contains("\"version\":42");
    for (int version = 43; version < 50; version++) {
      node.changeAllKeys();
      assertThat(connection.readReply()).contains("\"version\":" + version);
    }
    assertThat(connection.executeCommand("PING"))
        .isEqualTo(protocol.equals("2") ? "*[pong, ]" : "+PONG");
    assertThat(connection.executeCommand("SUNSUBSCRIBE")).isEqualTo(type + "[sunsubscribe, k, :0]");
    assertThat(node.getWatchCount()).isZero();
  }

  @Test
  void sharesOneWatchAndRemovesItWhenClientsDisconnect() throws IOException {
    connection.executeCommand("KF.SUBSCRIBE", "k", "length", "cluster", "1");
    openEventStream("/v1/state/length/k");
    assertThat(node.getWatchCount()).isEqualTo(1);

    connection.close();
    http.close();
    await().atMost(TIMEOUT).until(() -> node.getWatchCount() == 0);
  }

  @Test
  void followsItsViewByNameOrAsTheDefaultThroughADeployment() throws IOException {
    node.setLargeValueLength(3);
    subscribeToKey();
    openEventStream("/v1/state/length/k");
    assertThat(readEvent()).contains("\"key_length\":1");

    node.setViewNames("added", "length");
    assertThat(connection.executeCommand("PING")).isEqualTo("*[pong, ]");
    node.changeAllKeys();

    assertThat(connection.readReply()).contains("\"version\":43", "\"key_length\":1");
    assertThat(readEvent()).contains("\"version\":43", "\"value\":\"xxx\"");
    assertThat(node.getWatchCount()).isEqualTo(2);
  }

  @Test
  void reportsARemovedViewAndContinuesWhenItReturns() throws IOException {
    openEventStream("/v1/state/length/k");
    assertThat(readEvent()).contains("\"version\":42");

    node.setViewNames("other");
    assertThat(readEvent()).contains("Unknown view", "[other]");
    node.changeAllKeys();
    node.setViewNames("length");

    assertThat(readEvent()).contains("\"version\":43");
  }

  @Test
  void endsSubscriptionsOfStoppedJob() throws IOException {
    subscribeToKey();
    node.suspendJob();

    assertThat(connection.readReply()).isEqualTo("*[sunsubscribe, k, :0]");
  }

  @Test
  void closesTheConnectionOfAChannelThatHasNoOtherOwner() throws IOException {
    var endpoint = node.getAddress().getRespEndpoint();
    try (var socket = new Socket(endpoint.host(), endpoint.port())) {
      new RawConnection(socket).executeCommand("SSUBSCRIBE", "k");
      node.suspendJob();

      assertThatCode(() -> socket.getInputStream().readAllBytes()).doesNotThrowAnyException();
    }
  }

  @Test
  void subscribesToKeysOfSeveralSlots() throws IOException {
    assertThat(connection.executeCommand("SSUBSCRIBE", "a", "b")).isEqualTo("*[ssubscribe, a, :1]");
    assertThat(connection.readReply()).isEqualTo("*[ssubscribe, b, :2]");
    assertThat(connection.readReply()).startsWith("*[smessage, a, {");
    assertThat(connection.readReply()).startsWith("*[smessage, b, {");
  }

  @ParameterizedTest
  @CsvSource({"4096,4", "9000,4", "4000,36"})
  void subscribesToMoreKeysThanARequestHolds(int keyCount, int keyLength) throws IOException {
    List<String> keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> ("%0" + keyLength + "d").formatted(index))
            .toList();
    String[] command = Stream.concat(Stream.of("ssubscribe"), keys.stream()).toArray(String[]::new);
    connection.sendBytes(RawConnection.encodeCommand(command) + "PING\n");

    List<String> replies = new ArrayList<>();
    for (int index = 0; index <= 2 * keyCount; index++) {
      replies.add(connection.readReply());
    }

    replies.removeIf(reply -> reply.startsWith("*[smessage, "));
    assertThat(replies.removeLast()).isEqualTo("*[pong, ]");
    assertThat(replies)
        .isEqualTo(
            IntStream.range(0, keyCount)
                .mapToObj(index -> "*[ssubscribe, %s, :%d]".formatted(keys.get(index), index + 1))
                .toList());
  }

  /** Lettuce only logs the error of its resubscription, and repeats it on a new connection. */
  @Test
  void closesARedirectedConnectionOnlyWhenItsSlotArrives() throws IOException {
    try (var other = new FakeNode();
        var unaffected = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.setTable(FakeNode.createTable("cluster", 2, other));
      assertThat(unaffected.executeCommand("SSUBSCRIBE", "b")).startsWith("-MOVED");
      assertThat(connection.executeCommand("SSUBSCRIBE", "a")).startsWith("-MOVED");

      node.setTable(FakeNode.createTable("cluster", 3, other, node));

      assertThat(connection.readUntilClosed()).isEmpty();
      assertThat(unaffected.executeCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void endsTheKeysOfSeveralSlotsThatAnotherNodeOwns() throws IOException {
    try (var other = new FakeNode()) {
      node.setTable(FakeNode.createTable("cluster", 2, other, node));

      assertThat(connection.executeCommand("SSUBSCRIBE", "{b}1", "{b}2"))
          .isEqualTo("-MOVED 3300 " + other.getAddress());
      assertThat(connection.executeCommand("SSUBSCRIBE", "b", "a"))
          .isEqualTo("*[ssubscribe, b, :1]");
      assertThat(connection.readReply()).isEqualTo("*[ssubscribe, a, :2]");
      assertThat(connection.readReply()).isEqualTo("*[sunsubscribe, b, :1]");
      assertThat(connection.readReply()).startsWith("*[smessage, a, {");
    }
  }

  @Test
  void endsANewSubscriptionWithoutATable() throws IOException {
    node.suspendJob();
    node.isolate();

    assertThat(connection.executeCommand("SSUBSCRIBE", "k")).isEqualTo("*[ssubscribe, k, :1]");
    assertThat(connection.readReply()).isEqualTo("*[sunsubscribe, k, :0]");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100_000})
  void pushesValueThatTableRowHasChanged(int valueLength) throws IOException {
    node.enableTableLookups();
    node.useLargeValueInDefaultView();
    node.setLargeValueLength(valueLength);
    subscribeToKey();

    for (int length = valueLength + 1; length <= valueLength + 2; length++) {
      node.setLargeValueLength(length);
      assertThat(connection.readReply()).contains("\"version\":42", '"' + "x".repeat(length) + '"');
    }
  }

  @Test
  void pushesNewAttemptWithoutChange() throws IOException {
    subscribeToKey();
    node.setTable(FakeNode.createTable("cluster", 2, node));

    assertThat(connection.readReply()).contains("\"attempt\":2,\"version\":42");
  }

  @Test
  void pushesOnlyLatestChangeWhenLeaseReturns() throws IOException {
    subscribeToKey();
    node.setReady(false);
    for (int count = 0; count < 10; count++) {
      node.changeAllKeys();
      assertThat(connection.executeCommand("PING")).isEqualTo("*[pong, ]");
    }
    node.setReady(true);

    assertThat(connection.readReply()).contains("\"version\":52");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsSubscriptionsOfDeposedOwnerWithoutPush(boolean knowsSuccessor) throws IOException {
    subscribeToKey();
    openEventStream("/v1/state/length/k");
    readEvent();
    try (var successor = new FakeNode()) {
      if (knowsSuccessor) {
        node.setTable(FakeNode.createTable("cluster", 2, successor));
      } else {
        node.isolate();
      }
      node.changeAllKeys();

      assertThat(connection.readReply()).isEqualTo("*[sunsubscribe, k, :0]");
      assertThat(readEvent()).startsWith("event: end\ndata: {\"error\":");
      assertThat(http.readUntilClosed()).isEmpty();
    }
  }

  @Test
  void keepsSubscriptionWhenARepetitionIsRefused() throws IOException {
    subscribeToKey();
    subscribeToKey();

    String invalidKey = "{k}" + (char) 0xFF;
    assertThat(connection.executeCommand("SSUBSCRIBE", "{k}new", invalidKey, "k"))
        .contains("not valid UTF-8");

    assertThat(node.getWatchCount()).isOne();
    node.changeAllKeys();
    assertThat(connection.readReply()).startsWith("*[smessage, k, ").contains("\"version\":43");
  }

  @Test
  void acceptsSubscriptionForArrivingKeyGroup() throws IOException {
    try (var oldOwner = new FakeNode()) {
      node.setTable(FakeNode.createTable("cluster", 1, oldOwner));
      node.setKeyGroupsArriving(true);
      assertThat(connection.executeCommand("SSUBSCRIBE", "k")).isEqualTo("*[ssubscribe, k, :1]");
      node.setKeyGroupsArriving(true);
      assertThat(connection.executeCommand("PING")).isEqualTo("*[pong, ]");

      node.setTable(FakeNode.createTable("cluster", 2, node));
      node.setKeyGroupsArriving(false);

      assertThat(connection.readReply()).startsWith("*[smessage, k, {");
    }
  }

  @Test
  void reportsFailingViewOnceAndResumes() throws IOException {
    subscribeToKey();
    node.setReadListener(
        _ -> {
          throw new IllegalStateException("line\r\nbreak");
        });
    node.changeAllKeys();
    assertThat(connection.readReply())
        .startsWith("*[smessage, k, {\"error\":")
        .contains("line\\r\\nbreak");

    node.changeAllKeys();
    await().atMost(TIMEOUT).until(() -> node.getCount("keyflow.queries", "outcome", "failed") > 1);
    node.setReadListener(_ -> {});
    node.changeAllKeys();
    assertThat(connection.readReply()).contains("key_length");
  }

  @Test
  void reportsLastingRefusalOnceAndResumes() throws IOException {
    subscribeToKey();
    node.setReadListener(
        _ -> {
          throw new ReadRefusedException("The index is being filled.");
        });
    node.changeAllKeys();
    assertThat(connection.readReply())
        .isEqualTo("*[smessage, k, {\"error\":\"The index is being filled.\"}]");

    long refusalCount = node.getCount("keyflow.queries", "outcome", "pending");
    await()
        .atMost(TIMEOUT)
        .until(() -> node.getCount("keyflow.queries", "outcome", "pending") > refusalCount + 1);
    node.setReadListener(_ -> {});
    assertThat(connection.readReply()).contains("\"version\":43");
  }

  @ParameterizedTest
  @ValueSource(ints = {50_000, 500_000})
  void sendsLatestValueToClientThatHasNotRead(int valueLength) throws IOException {
    node.setLargeValueLength(valueLength);
    assertThat(connection.executeCommand("KF.SUBSCRIBE", "k", "large", "cluster", "7"))
        .isEqualTo("+OK");
    try (var fastClient = new RawConnection(node.getAddress().getRespEndpoint())) {
      fastClient.executeCommand("SSUBSCRIBE", "k");
      for (int version = 42; version < 342; version++) {
        assertThat(fastClient.readReply()).contains("\"version\":" + version);
        node.changeAllKeys();
      }
    }

    int pushCount = 0;
    for (String push = ""; !push.contains("\"version\":342"); pushCount++) {
      push = connection.readReply();
      assertThat(push).startsWith("*[smessage, 7, {").endsWith("x\"}]");
    }
    assertThat(pushCount).isLessThan(150);
  }

  @Test
  void keepsLargePushesAndRepliesWhole() throws IOException {
    connection.executeCommand("HELLO", "3");
    connection.executeCommand("KF.SUBSCRIBE", "k", "large", "cluster", "7");
    connection.sendBytes("HGET k large\nMGET {t}1 {t}2\n".repeat(50));

    for (int replyCount = 0; replyCount < 100; ) {
      String message = connection.readReply();
      if (message.startsWith(">")) {
        assertThat(message).startsWith(">[smessage, 7, {").endsWith("x\"}]");
      } else {
        assertThat(message).endsWith(replyCount++ % 2 == 0 ? "x\"}" : "4}}]");
        node.changeAllKeys();
      }
    }
  }

  @Test
  void continuesAfterPushWhoseReadLeftEventLoop() throws IOException {
    var release = new CompletableFuture<Boolean>();
    node.setReadListener(
        key -> {
          if (key.equals("{t}1")) {
            release.join();
          }
        });
    connection.sendBytes("SSUBSCRIBE {t}1 {t}2\n");
    await().atMost(TIMEOUT).until(() -> !node.getViewProblems().isEmpty());
    assertThat(http.executeHttp("GET /v1/state/length/k")).startsWith("HTTP/1.1 200");
    release.complete(true);

    assertThat(connection.readReply()).isEqualTo("*[ssubscribe, {t}1, :1]");
    assertThat(connection.readReply()).isEqualTo("*[ssubscribe, {t}2, :2]");
    assertThat(connection.readReply()).startsWith("*[smessage, {t}1, {\"key\":\"{t}1\"");
    assertThat(connection.readReply()).startsWith("*[smessage, {t}2, {\"key\":\"{t}2\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"length", "large"})
  void streamsEventsAndHeartbeatsOverHttp(String view) throws IOException {
    openEventStream("/v1/state/" + view + "?key=..");

    assertThat(readEvent())
        .startsWith("data: {\"key\":\"..\",\"attempt\":1,\"version\":42")
        .endsWith("}");
    node.changeAllKeys();
    assertThat(readEvent()).contains("\"version\":43");
    assertThat(http.readUntil("\n\n")).isEqualTo(":");
  }

  @Test
  void refusesUnknownViewAndCursor() throws IOException {
    assertThat(http.executeHttp("GET /v1/state/other/k", "Accept: text/event-stream"))
        .startsWith("HTTP/1.1 400");
    assertThat(
            connection.executeCommand(
                "KF.SUBSCRIBE", "k", "large@0123456789abcdef", "cluster", "1"))
        .startsWith("-ERR")
        .contains("first page");
    assertThat(
            connection.executeCommand("KF.SUBSCRIBE", "k", "large?isolation=saved", "cluster", "1"))
        .contains("takes neither");
    assertThat(connection.executeCommand("HGET", "k", "large@")).contains("malformed cursor");
  }

  private void subscribeToKey() throws IOException {
    connection.executeCommand("SSUBSCRIBE", "k");
    assertThat(connection.readReply()).contains("\"attempt\":1,\"version\":42");
  }

  private void openEventStream(String target) throws IOException {
    http.sendBytes("GET " + target + " HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n");
    assertThat(http.readUntil("\r\n\r\n")).contains("200 OK", "Content-Type: text/event-stream");
    assertThat(readEvent()).isEqualTo("retry: 250");
  }

  private String readEvent() throws IOException {
    String event = http.readUntil("\n\n");
    return event.equals(":") ? readEvent() : event;
  }
}
