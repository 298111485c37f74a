package io.keyflow.tests.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.query.FakeNode;
import io.keyflow.query.FakeWait;
import io.keyflow.query.RawConnection;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.SecurityConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.security.CredentialMonitor;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import io.keyflow.runtime.security.TokenFile;
import io.keyflow.testsupport.ExpectedFailure;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TLS and tokens on a real query server, with the files that {@code keyflow init} creates. */
class QuerySecurityTest {
  @TempDir private Path directory;
  @AutoClose private FakeNode node;
  private SecurityConfig config;
  private String readToken;

  @BeforeEach
  void startNode() {
    config = createCredentials(directory);
    readToken = TokenFile.readTokens(config.readTokenFile().orElseThrow()).getFirst();
    node =
        new FakeNode(
            Map.of(),
            NodeSecurity.load(config),
            HttpRoute.post(
                "/admin",
                Permission.ADMIN,
                request ->
                    CompletableFuture.completedFuture(
                        ApiResponse.of(200, "text/plain", request.toString().getBytes(UTF_8)))));
  }

  @Test
  void javaClientNeedsValidTokenAndTrustedCertificate() {
    Path otherAuthority = createCredentials(directory.resolve("other")).caFile().orElseThrow();

    assertThat(readValue(readToken, config.caFile().orElseThrow())).contains("key_length");
    assertThatThrownBy(() -> readValue("wrong-secret", config.caFile().orElseThrow()))
        .isExactlyInstanceOf(KeyflowException.class)
        .hasMessageContaining("WRONGPASS")
        .hasMessageNotContaining("wrong-secret");
    assertThatThrownBy(() -> readValue(readToken, otherAuthority))
        .isExactlyInstanceOf(KeyflowException.class)
        .hasMessageContaining("not trusted");
  }

  @Test
  @ExpectedFailure(bug = "221", message = "the reply after the token's removal")
  void endsAWaitingHttpReadOfAWithdrawnToken() throws IOException {
    node.close();
    NodeSecurity security = NodeSecurity.load(config);
    node = new FakeNode(Map.of(), security);
    var wait = new FakeWait(node, "k");
    try (var connection = openTlsConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          "GET /v1/state/length/k?isolation=saved&timeout_ms=60000 HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer "
              + readToken
              + "\r\n\r\n");
      await().until(() -> wait.getWaitingKeyCount() == 1);
      Files.writeString(config.readTokenFile().orElseThrow(), "the-next-read-token");
      var monitor = new CredentialMonitor(security, List.of(), false, InstantSource.system());
      await()
          .pollInSameThread()
          .until(
              () -> {
                monitor.checkCredentials();
                return security.authenticate(readToken) == Permission.NONE;
              });

      wait.endWait();

      assertThat(connection.readUntilClosed())
          .as("the reply after the token's removal")
          .doesNotContain("key_length");
    }
  }

  @Test
  void respServesNothingBeforeAuthentication() throws IOException {
    try (var connection = openTlsConnection(node.getAddress().getRespEndpoint())) {
      for (String command :
          List.of(
              "GET k",
              "KF.GET k length cluster",
              "CLUSTER SLOTS",
              "KF.LOCATIONS",
              "KF.WATCH",
              "HELLO 3")) {
        assertThat(connection.executeCommand(command.split(" ", -1))).startsWith("-NOAUTH");
      }
      assertThat(connection.executeCommand("AUTH", "")).startsWith("-WRONGPASS");
      assertThat(connection.executeCommand("AUTH", readToken)).isEqualTo("+OK");
      assertThat(connection.executeCommand("GET", "k")).contains("key_length");
    }
  }

  @Test
  void httpSeparatesReadAndAdminPermissions() throws IOException {
    String adminToken = TokenFile.readTokens(config.adminTokenFile().orElseThrow()).getFirst();

    for (String request : List.of("GET /v1/state/length/k", "GET /v1/locations", "GET /metrics")) {
      assertThat(executeHttp(request, "")).startsWith("HTTP/1.1 401");
      assertThat(executeHttp(request, readToken)).startsWith("HTTP/1.1 200");
    }
    assertThat(executeHttp("GET /healthz", "")).startsWith("HTTP/1.1 200");
    assertThat(executeHttp("POST /admin", readToken)).startsWith("HTTP/1.1 403");
    assertThat(executeHttp("POST /admin", adminToken))
        .startsWith("HTTP/1.1 200")
        .doesNotContain(adminToken);
  }

  @Test
  void closesOnlyTheConnectionsAndEventStreamsOfAWithdrawnToken() throws IOException {
    node.close();
    NodeSecurity security = NodeSecurity.load(config);
    node = new FakeNode(Map.of(), security);
    String adminToken = TokenFile.readTokens(config.adminTokenFile().orElseThrow()).getFirst();
    try (var withdrawn = openTlsConnection(node.getAddress().getRespEndpoint());
        var renewed = openTlsConnection(node.getAddress().getRespEndpoint());
        var stream = openTlsConnection(node.getAddress().getHttpEndpoint())) {
      assertThat(withdrawn.executeCommand("AUTH", readToken)).isEqualTo("+OK");
      assertThat(renewed.executeCommand("AUTH", readToken)).isEqualTo("+OK");
      assertThat(renewed.executeCommand("AUTH", adminToken)).isEqualTo("+OK");
      stream.sendBytes(
          "GET /v1/state/length/k HTTP/1.1\r\nAccept: text/event-stream\r\nAuthorization: Bearer "
              + readToken
              + "\r\n\r\n");
      assertThat(stream.readUntil("key_length")).startsWith("HTTP/1.1 200");

      Files.writeString(config.readTokenFile().orElseThrow(), "the-next-read-token");
      var monitor = new CredentialMonitor(security, List.of(), false, InstantSource.system());
      await()
          .pollInSameThread()
          .until(
              () -> {
                monitor.checkCredentials();
                return security.authenticate(readToken) == Permission.NONE;
              });

      assertThat(withdrawn.readUntilClosed()).isEmpty();
      assertThat(stream.readUntilClosed()).doesNotContain("key_length");
      assertThat(renewed.executeCommand("GET", "k")).contains("key_length");
    }
    assertThat(executeHttp("GET /v1/state/length/k", readToken)).startsWith("HTTP/1.1 401");
    assertThat(readValue("the-next-read-token", config.caFile().orElseThrow()))
        .contains("key_length");
  }

  @Test
  void servesNothingWithoutTls() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getRespEndpoint())) {
      connection.sendBytes("AUTH " + readToken + "\r\nGET k\r\n");

      assertThat(connection.readUntilClosed()).doesNotContain("+OK", "key_length");
    }
  }

  @Test
  void servesClientsAndProbesBeyondConnectionsThatNeverStartTls() throws IOException {
    node.close();
    node = new FakeNode(Map.of("max-connections", "20"), NodeSecurity.load(config));
    List<RawConnection> connections = new ArrayList<>();
    try {
      while (connections.size() < 100) {
        connections.add(new RawConnection(node.getAddress().getRespEndpoint()));
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  node.getCount("keyflow.query.connections.reclaimed")
                          + node.getCount("keyflow.query.connections.refused")
                      > 0);

      assertThat(readValue(readToken, config.caFile().orElseThrow())).contains("key_length");
      assertThat(executeHttp("GET /healthz", "")).startsWith("HTTP/1.1 200");
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void replacesConnectionsThatRepeatRequestsWithoutToken() throws IOException {
    node.close();
    node = new FakeNode(Map.of("max-connections", "20"), NodeSecurity.load(config));
    List<RawConnection> connections = new ArrayList<>();
    try {
      while (connections.size() < 20) {
        connections.add(openTlsConnection(node.getAddress().getHttpEndpoint()));
        for (RawConnection connection : connections) {
          assertRefusedWithoutToken(connection);
        }
      }

      assertThat(executeHttp("GET /v1/locations", readToken)).startsWith("HTTP/1.1 200");
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void closesOnlyConnectionWithoutTokenAtRequestTimeout() throws IOException {
    assertThat(executeHttp("GET /healthz", "")).startsWith("HTTP/1.1 200"); // Loads the classes.
    node.close();
    node = new FakeNode(Map.of("request-timeout", "3s"), NodeSecurity.load(config));
    try (var authenticated = openTlsConnection(node.getAddress().getRespEndpoint())) {
      assertThat(authenticated.executeCommand("AUTH", readToken)).isEqualTo("+OK");
      try (var anonymous = openTlsConnection(node.getAddress().getHttpEndpoint())) {
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> assertRefusedWithoutToken(anonymous))
                        .isInstanceOf(IOException.class));
      }
      assertThat(authenticated.executeCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void javaClientReadsLargestValueOverTls() {
    int length = (64 << 20) - 2;
    node.setLargeValueLength(length);
    try (var client = createClient(readToken, config.caFile().orElseThrow())) {
      assertThat(client.getView("large", String.class).get("k").getValue().orElseThrow().length())
          .isEqualTo(length);

      node.setLargeValueLength(length + 1);
      assertThatThrownBy(() -> client.getRawView("large").get("k"))
          .isExactlyInstanceOf(KeyflowException.class)
          .hasMessageContaining("query.max-read-size");
    }
  }

  private static void assertRefusedWithoutToken(RawConnection connection) throws IOException {
    connection.sendBytes("HEAD /v1/locations HTTP/1.1\r\n\r\n");
    assertThat(connection.readUntil("\r\n\r\n")).startsWith("HTTP/1.1 401");
  }

  private static SecurityConfig createCredentials(Path directory) {
    return Settings.bind(
        SecurityConfig.class,
        Settings.selectSection(ClusterCredentials.provideLoopbackSettings(directory), "security"));
  }

  private String readValue(String token, Path authority) {
    try (var client = createClient(token, authority)) {
      return client.getRawView("").get("k").getValue().orElseThrow();
    }
  }

  private KeyflowClient createClient(String token, Path authority) {
    return KeyflowClient.builder(node.getAddress().toString())
        .token(token)
        .trustedCertificates(authority)
        .timeout(Duration.ofMinutes(1))
        .build();
  }

  private String executeHttp(String request, String token) throws IOException {
    try (var connection = openTlsConnection(node.getAddress().getHttpEndpoint())) {
      return connection.executeHttp(request, "Authorization: Bearer " + token);
    }
  }

  private RawConnection openTlsConnection(Endpoint address) throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(config.caFile().orElseThrow().toFile())
                .build();
    return new RawConnection(
        tls.context().getSocketFactory().createSocket(address.host(), address.port()));
  }
}
