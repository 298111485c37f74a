package io.keyflow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.protocol.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The leader changes before or during a POST request. */
class AdminClientTest {
  /** In place of a status code: the server closes the connection. */
  private static final int DISCONNECT = 0;

  private final Queue<Integer> postStatusCodes = new ConcurrentLinkedQueue<>();
  private final HttpServer server;
  private final AdminClient client;

  AdminClientTest() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    server = HttpServer.create(new InetSocketAddress(host, 0), 0, "/", this::handleRequest);
    server.start();
    var address = new NodeAddress(host.getHostAddress(), server.getAddress().getPort() - 1);
    client =
        new AdminClient(new ClusterAccess(List.of(address), Optional.empty(), Optional.empty()));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  @Test
  void repeatsARedirectedRequest() {
    postStatusCodes.addAll(List.of(307, 200));

    assertThat(client.postJson("/v1/resume", Map.of()).path("code").asInt()).isEqualTo(200);
  }

  @Test
  void lostConnectionNeitherRepeatsARestoreNorSuggestsTls() {
    postStatusCodes.addAll(List.of(DISCONNECT, 200));

    assertThatThrownBy(() -> client.postJson("/v1/restore", Map.of()))
        .hasMessageNotContaining("--ca-file");
    assertThat(postStatusCodes).containsExactly(200);
  }

  @Test
  void repeatsAnIdempotentRequestUntilANewLeaderCompletesIt() {
    postStatusCodes.addAll(List.of(DISCONNECT, 503, 200));

    assertThat(client.postUntilComplete("/drain", Duration.ofMinutes(1)).path("code").asInt())
        .isEqualTo(200);
  }

  @Test
  void reportsTheRefusalOfAnIdempotentRequest() {
    postStatusCodes.addAll(List.of(409, 200));

    assertThatThrownBy(() -> client.postUntilComplete("/drain", Duration.ofMinutes(1)))
        .hasMessageContaining("HTTP 409");
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      int statusCode = exchange.getRequestMethod().equals("POST") ? postStatusCodes.remove() : 200;
      if (statusCode != DISCONNECT) {
        byte[] body = "{\"leader\":\"a\",\"code\":%d}".formatted(statusCode).getBytes(UTF_8);
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
