package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivingKeyGroupTest {
  @AutoClose private final FakeNode oldOwner = new FakeNode();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersQueriesThatPrecedeTheRelease(boolean hasNewTable) throws IOException {
    try (var node = new FakeNode();
        var single = new RawConnection(node.getAddress().getRespEndpoint());
        var multiple = new RawConnection(node.getAddress().getRespEndpoint());
        var http = new RawConnection(node.getAddress().getHttpEndpoint())) {
      node.setReady(false);
      node.setTable(FakeNode.createTable("cluster", 1, hasNewTable ? node : oldOwner));
      node.setKeyGroupsArriving(true);
      single.sendBytes("GET a\nPING\n");
      multiple.sendBytes("EXISTS {a}1 {a}2\n");
      http.sendBytes(
          "GET /v1/state/length/a HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
      await().until(() -> node.getArrivingQueryCount() >= 3);

      node.setTable(FakeNode.createTable("cluster", 2, node));
      node.setReady(true);
      node.setKeyGroupsArriving(false);

      assertThat(single.readReply()).startsWith("{\"key\":\"a\"");
      assertThat(single.readReply()).isEqualTo("+PONG");
      assertThat(multiple.readReply()).isEqualTo(":2");
      assertThat(http.readUntilClosed()).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void delaysAQueryWhoseReadARecoveryInterrupts() throws IOException {
    try (var node = new FakeNode();
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.startRecoveryAtNextRead();
      connection.sendBytes("GET a\n");
      await().until(() -> node.getArrivingQueryCount() > 0);

      node.setReady(true);
      node.setKeyGroupsArriving(false);

      assertThat(connection.readReply()).startsWith("{\"key\":\"a\"");
    }
  }

  @Test
  void readsAllKeysAgainIfARecoveryBeginsBetweenTwo() throws IOException {
    try (var node = new FakeNode();
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.setReadListener(_ -> node.setTable(FakeNode.createTable("cluster", 2, node)));
      assertThat(connection.executeCommand("MGET", "{a}1", "{a}2", "{a}3"))
          .containsSubsequence("{a}1", "{a}2", "{a}3")
          .containsOnlyOnce("{a}1")
          .containsOnlyOnce("{a}3")
          .doesNotContain("\"attempt\":1");

      node.setReadListener(_ -> node.setTable(FakeNode.createTable("cluster", 3, node)));
      assertThat(connection.executeCommand("EXISTS", "{a}1", "{a}2", "{a}3")).isEqualTo(":3");
    }
  }

  /** R4. */
  @Test
  void delaysOnlyTheReadsOfAKeyThatIsReplayed() throws IOException {
    try (var node = new FakeNode(Map.of("max-queue-delay", "1m"), NodeSecurity.DISABLED);
        var stock = new RawConnection(node.getAddress().getRespEndpoint());
        var subscriber = new RawConnection(node.getAddress().getRespEndpoint());
        var java = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.setTable(FakeNode.createTable("cluster", 2, node));
      node.setReplayedKey("{a}changed");

      stock.sendBytes("MGET {a}1 {a}2\nMGET {a}1 {a}changed\n");
      assertThat(stock.readReply()).contains("\"{a}1\"", "\"{a}2\"");
      assertThat(java.executeCommand("KF.GET", "{a}changed", "", "cluster"))
          .isEqualTo("+RECOVERING 2 cluster");
      assertThat(java.executeCommand("KF.GET", "{a}1", "", "cluster"))
          .startsWith("{\"key\":\"{a}1\"");
      subscriber.executeCommand("SSUBSCRIBE", "{a}changed");
      subscriber.executeCommand("SSUBSCRIBE", "{a}1");
      assertThat(subscriber.readReply()).startsWith("*[smessage, {a}1, {");

      node.setReplayedKey("");

      assertThat(stock.readReply()).contains("\"{a}1\"", "\"{a}changed\"");
      assertThat(subscriber.readReply()).startsWith("*[smessage, {a}changed, {");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 10_000})
  void refusesWholePipelineAfterOneTimeout(int queryCount) throws IOException {
    try (var node = new FakeNode(Map.of("max-queue-delay", "100ms"), NodeSecurity.DISABLED);
        var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      node.setReady(false);
      node.setKeyGroupsArriving(true);

      connection.sendBytes("GET a\n".repeat(queryCount));

      for (int index = 0; index < queryCount; index++) {
        assertThat(connection.readReply()).startsWith("-TRYAGAIN");
        // Each query is checked before its read and at its refusal, and once more after a wait.
        assertThat(node.getArrivingQueryCount()).isLessThan(3L * queryCount);
      }
    }
  }
}
