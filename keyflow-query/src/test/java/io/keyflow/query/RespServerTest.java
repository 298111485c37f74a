package io.keyflow.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** The key {@code bar} is in slot 5061, which {@code node} owns; {@code foo} is in slot 12182. */
@ParameterizedClass
@ValueSource(strings = {"nio", "epoll"})
class RespServerTest {
  @AutoClose private final FakeNode node;
  @AutoClose private final FakeNode otherNode = new FakeNode();
  @AutoClose private RawConnection connection;

  RespServerTest(String socketApi) {
    node =
        new FakeNode(
            Map.of("socket-api", socketApi, "max-queue-delay", "1m"), NodeSecurity.DISABLED);
  }

  @BeforeEach
  void openConnection() throws IOException {
    node.setTable(FakeNode.createTable("cluster", 3, node, otherNode));
    connection = new RawConnection(node.getAddress().getRespEndpoint());
  }

  @Test
  void answersWithEnvelope() throws IOException {
    assertThat(connection.executeCommand("get", "bar"))
        .isEqualTo(
            "{\"key\":\"bar\",\"attempt\":3,\"version\":42,\"lag_ms\":5,\"value\":{\"key_length\":3}}")
        .isEqualTo(connection.executeCommand("HGET", "bar", "length"))
        .isEqualTo(connection.executeCommand("KF.GET", "bar", "", "cluster"));
  }

  @Test
  void deniesAViewOnlyWhileItRunsTheJob() throws IOException {
    assertThat(connection.executeCommand("HGET", "bar", "deployed"))
        .startsWith("-ERR Unknown view");

    node.setReady(false);

    assertThat(connection.executeCommand("HGET", "bar", "deployed")).startsWith("-TRYAGAIN");
    assertThat(connection.executeCommand("HGET", "foo", "deployed")).startsWith("-MOVED");
  }

  @Test
  void closesOnlyAConnectionWhoseListOfRecordsIsOutdated() throws IOException {
    node.setJobRecords("Parcel(id)");
    try (var javaClient = new RawConnection(node.getAddress().getRespEndpoint())) {
      assertThat(javaClient.executeCommand("KF.RECORDS")).isEqualTo("Parcel(id)");
      node.setViewNames("length");
      assertThat(javaClient.executeCommand("PING")).isEqualTo("+PONG");

      node.setJobRecords("Parcel(id)", "Parcel(id,weight)");

      assertThat(javaClient.readUntilClosed()).isEmpty();
    }
    assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
  }

  @Test
  void returnsAnyKeyAsJsonText() throws IOException {
    String key = "{bar}\"\\\r\n\0é📦";

    String reply = connection.executeCommand("GET", new String(key.getBytes(UTF_8), ISO_8859_1));

    assertThat(JsonMapper.shared().readTree(reply).get("key").asString()).isEqualTo(key);
  }

  @Test
  void redirectsOrRefusesInsteadOfReportingAbsence() throws IOException {
    assertThat(connection.executeCommand("GET", "foo"))
        .isEqualTo("-MOVED 12182 " + otherNode.getAddress());
    node.setReady(false);
    assertThat(connection.executeCommand("GET", "bar")).startsWith("-TRYAGAIN ");
    assertThat(connection.executeCommand("KF.GET", "bar", "", "cluster"))
        .isEqualTo("+RECOVERING 3 cluster");
  }

  @Test
  void isolatedNodeNeitherRedirectsNorServesItsTable() throws IOException {
    node.isolate();

    assertThat(connection.executeCommand("GET", "foo")).startsWith("-CLUSTERDOWN ");
    assertThat(connection.executeCommand("CLUSTER", "NODES")).startsWith("-CLUSTERDOWN ");
  }

  @Test
  void doesNotAnswerQueryForAnotherCluster() throws IOException {
    assertThat(connection.executeCommand("KF.GET", "bar", "", "another"))
        .isEqualTo("+READY 3 cluster");
  }

  @Test
  void keepsConnectionUsableAfterInvalidCommands() throws IOException {
    assertThat(connection.executeCommand("HGET", "bar", "typo"))
        .contains("-ERR", "[length, large, failing]");
    assertThat(connection.executeCommand("HGET", "bar", "failing"))
        .contains("-ERR", "+second line");
    assertThat(connection.executeCommand("GET", "\377")).contains("not valid UTF-8");
    assertThat(connection.executeCommand("GET", "k".repeat(65_536))).contains("limit is 65535");
    assertThat(connection.executeCommand("SET\r\n+OK", "bar", "1"))
        .contains("-ERR unknown command", "read-only");
    assertThat(connection.executeCommand("GET")).contains("wrong number of arguments");
    assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*4097\r\n$4\r\nMGET\r\n",
        "*1\r\n$999999999\r\n",
        "*-1\r\n",
        "*1\r\n:1\r\n",
        "*1\r\n$1\r\nabc"
      })
  void closesConnectionAfterProtocolError(String request) throws IOException {
    connection.sendBytes("PING\r\n" + request);

    assertThat(connection.readUntilClosed()).startsWith("+PONG\r\n-ERR Protocol error: ");
  }

  @Test
  void answersWholePipelineAfterClientShutsDownItsOutput() throws IOException {
    connection.sendBytes("HGET bar large\n\r\n".repeat(300));
    connection.shutDownOutput();

    for (int index = 0; index < 300; index++) {
      assertThat(connection.readReply()).hasSizeGreaterThan(100_000);
    }
    assertThat(connection.readUntilClosed()).isEmpty();
  }

  @Test
  void answersPipelineOfReadsAndOtherCommandsInOrder() throws IOException {
    var requests = new StringBuilder();
    for (int index = 0; index < 500; index++) {
      requests.append("GET {bar}").append(index).append('\n');
      if (index % 170 == 3) {
        requests.append("ECHO text\nHGET bar large\nKF.GET bar length another\nGET foo\n");
      }
    }
    connection.sendBytes(requests + "*1\r\n:1\r\nGET bar\n");

    for (int index = 0; index < 500; index++) {
      assertThat(connection.readReply()).startsWith("{\"key\":\"{bar}" + index + "\"");
      if (index % 170 == 3) {
        assertThat(connection.readReply()).isEqualTo("text");
        assertThat(connection.readReply()).hasSizeGreaterThan(100_000);
        assertThat(connection.readReply()).isEqualTo("+READY 3 cluster");
        assertThat(connection.readReply()).startsWith("-MOVED");
      }
    }
    assertThat(connection.readUntilClosed()).isEqualTo("-ERR Protocol error: expected '$'\r\n");
  }

  @Test
  void answersPipelineLongerThanOneReadAfterClientShutsDownItsOutput() throws IOException {
    connection.sendBytes("HGET bar large\n".repeat(100) + "GET bar\n".repeat(4_000));
    connection.shutDownOutput();

    for (int index = 0; index < 4_100; index++) {
      assertThat(connection.readReply()).startsWith("{\"key\":\"bar\"");
    }
    assertThat(connection.readUntilClosed()).isEmpty();
  }

  @Test
  void describesCurrentTopologyAndCountsLookups() throws IOException {
    assertThat(connection.executeCommand("CLUSTER", "SLOTS"))
        .contains("*[:8192, :16383, *[127.0.0.1, :" + otherNode.getAddress().port());
    assertThat(connection.executeCommand("CLUSTER", "SHARDS"))
        .startsWith("*[*[slots, *[:0, :8191], nodes");
    assertThat(connection.executeCommand("HELLO", "3")).startsWith("%[").contains("proto, :3");
    assertThat(connection.executeCommand("CLUSTER", "SHARDS"))
        .startsWith("*[%[slots, *[:0, :8191], nodes");
    assertThat(connection.executeCommand("CLUSTER", "NODES"))
        .contains("myself,master - 0 0 3 connected 0-8191\n");

    node.setTable(FakeNode.createTable("cluster", 4, otherNode));

    assertThat(connection.executeCommand("CLUSTER", "NODES"))
        .contains("connected 0-16383\n", "myself,master - 0 0 4 connected\n");
    assertThat(node.getCount("keyflow.location.lookups")).isEqualTo(5);
  }

  @Test
  void pushesOneStatusChangePerWatch() throws IOException {
    connection.executeCommand("HELLO", "3");
    assertThat(connection.executeCommand("KF.WATCH")).isEqualTo("+READY 3 cluster");
    node.setTable(FakeNode.createTable("cluster", 4, node));
    assertThat(connection.readReply()).isEqualTo(">[kf.status, +READY 4 cluster]");

    node.setReady(false);
    assertThat(connection.executeCommand("KF.WATCH")).isEqualTo("+RECOVERING 4 cluster");
    node.setReady(true);
    assertThat(connection.readReply()).isEqualTo(">[kf.status, +READY 4 cluster]");
  }
}
