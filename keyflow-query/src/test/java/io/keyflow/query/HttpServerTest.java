package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"nio", "epoll"})
class HttpServerTest {
  private static final String ALLOWED_ORIGIN = "https://app.example";

  private final AtomicInteger adminCallCount = new AtomicInteger();

  @AutoClose private final FakeNode node;

  HttpServerTest(String socketApi) {
    node =
        new FakeNode(
            Map.of(
                "socket-api", socketApi, "cors-origins", ALLOWED_ORIGIN, "max-queue-delay", "1m"),
            NodeSecurity.DISABLED,
            HttpRoute.post(
                "/admin/{name}",
                Permission.ADMIN,
                request -> {
                  adminCallCount.incrementAndGet();
                  return CompletableFuture.supplyAsync(
                      () ->
                          ApiResponse.of(
                              202, "text/plain", request.getPathParameter("name").getBytes(UTF_8)));
                }));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /v1/state/length/bar            | 200 | "value":{"key_length":3}}
      GET /v1/state/length/a+b/%C3%A9%3F  | 200 | {"key":"a+b/é?"
      GET /v1/state/length/absent         | 404 | "attempt":1,"version":42,"lag_ms":5,"value":null}
      GET /v1/state/length?key={bar};1    | 200 | {"key":"{bar};1"
      GET /v1/locations?key=;{foo}        | 200 | "key_group":12182
      GET http://localhost/v1/state/length/bar | 200 | "value":{"key_length":3}}
      GET /v1/state/typo/bar              | 400 | Unknown view
      GET /v1/state/length/%FF            | 400 | not valid UTF-8
      GET /v1/state/length/%F             | 400 | error
      GET /v1/state/length                | 400 | no key
      GET /v1/state/failing/bar           | 500 | View failing failed
      PUT /v1/state/length/bar            | 405 | read-only
      GET /v1/locations/foo               | 200 | "key_group":12182,"worker":"worker-0"
      GET /admin/name                     | 405 | Allow: POST
      POST /admin/a%20b                   | 202 | a b
      GET /unknown                        | 404 | no such path
      GET /metrics                        | 200 | keyflow_location_lookups_total
      GET /openapi.json                   | 200 | /v1/state/{view}/{key}
      GET /readyz                         | 200 | ok
      """)
  void answersRequest(String request, int expectedStatus, String expectedText) throws IOException {
    assertThat(executeHttp(request))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void redirectsToOwner() throws IOException {
    try (var owner = new FakeNode()) {
      node.setTable(FakeNode.createTable("cluster", 2, owner));

      assertThat(executeHttp("GET /v1/state/length/a%0D%0Ab"))
          .startsWith("HTTP/1.1 307")
          .contains(
              "Location: http://"
                  + owner.getAddress().getHttpEndpoint()
                  + "/v1/state/length/a%0D%0Ab\r\n");
    }
  }

  @Test
  void refusesWithRetryAfterWhileRecovering() throws IOException {
    node.setReady(false);

    assertThat(executeHttp("GET /v1/state/length/bar"))
        .startsWith("HTTP/1.1 503")
        .contains("Retry-After: 1");
    assertThat(executeHttp("GET /readyz")).startsWith("HTTP/1.1 503");
    assertThat(executeHttp("GET /healthz")).startsWith("HTTP/1.1 200");
  }

  @Test
  void changesEtagWithTable() throws IOException {
    String condition =
        executeHttp("GET /v1/locations")
            .lines()
            .filter(line -> line.startsWith("ETag"))
            .findFirst()
            .orElseThrow()
            .replace("ETag", "If-None-Match");
    assertThat(executeHttp("GET /v1/locations", condition))
        .startsWith("HTTP/1.1 304")
        .endsWith("\r\n\r\n");

    node.setTable(FakeNode.createTable("cluster", 2, node));

    assertThat(executeHttp("GET /v1/locations", condition))
        .contains("\"attempt\":2", "{\"first\":0,\"last\":16383}");
  }

  @Test
  void reportsAttemptAndEpochOfLocationsSeparately() throws IOException {
    node.setHandoffCount(2);
    node.setTable(FakeNode.createTable("cluster", 3, node));

    assertThat(executeHttp("GET /v1/locations")).contains("\"attempt\":1,\"ownership_epoch\":3");
  }

  @Test
  void sendsContinueAfterEarlierResponses() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          """
          GET /v1/state/large/bar HTTP/1.1\r
          \r
          POST /admin/first HTTP/1.1\r
          \r
          POST /admin/second HTTP/1.1\r
          Content-Length: 2\r
          Expect: 100-continue\r
          \r
          """);
      assertThat(connection.readUntil("HTTP/1.1 100 Continue\r\n\r\n")).endsWith("first");

      connection.sendBytes("{}");
      assertThat(connection.executeHttp("HEAD /healthz"))
          .contains("secondHTTP/1.1 200")
          .endsWith("\r\n\r\n");
    }
  }

  @Test
  void answersWholePipelineAfterClientShutsDownItsOutput() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          "GET /v1/state/length/bar HTTP/1.1\r\n\r\n".repeat(500)
              + "POST /admin/last HTTP/1.1\r\n\r\n");
      connection.shutDownOutput();

      String responses = connection.readUntilClosed();
      assertThat(responses.split("200 OK", -1)).hasSize(501);
      assertThat(responses).endsWith("last");
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          "POST /admin/first HTTP/1.1\r\n\r\nGET /v1/state/length/second HTTP/1.1\r\n\r\nHEAD /v1/state/length/omitted HTTP/1.1\r\n\r\n");

      assertThat(connection.executeHttp("POST /admin/third"))
          .containsSubsequence("first", "second", "third")
          .doesNotContain("omitted");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Origin: https://other.example",
        "Origin: " + ALLOWED_ORIGIN,
        "Origin: null",
        "Sec-Fetch-Site: same-site",
        "Host: rebound.example:7001"
      })
  void keepsAdminRoutesFromOtherSites(String header) throws IOException {
    assertThat(executeHttp("POST /admin/name", header))
        .startsWith("HTTP/1.1 403")
        .doesNotContain("Access-Control");
    assertThat(adminCallCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:7001", "127.0.0.1:7001", "[::1]:7001"})
  void servesAdminRoutesToSameOrigin(String host) throws IOException {
    assertThat(executeHttp("POST /admin/name", "Host: " + host, "Origin: http://" + host))
        .startsWith("HTTP/1.1 202");
  }

  @Test
  void servesStateOnlyToConfiguredOrigins() throws IOException {
    String allowHeader = "Access-Control-Allow-Origin: " + ALLOWED_ORIGIN;

    assertThat(executeHttp("GET /v1/state/length/bar", "Origin: " + ALLOWED_ORIGIN))
        .contains("200 OK", allowHeader);
    assertThat(executeHttp("GET /v1/locations/bar", "Origin: " + ALLOWED_ORIGIN))
        .contains("200 OK", allowHeader);
    assertThat(executeHttp("OPTIONS /v1/state/length/bar", "Origin: " + ALLOWED_ORIGIN))
        .contains("204", allowHeader, "Authorization");
    assertThat(executeHttp("GET /v1/state/length/bar", "Origin: https://other.example"))
        .startsWith("HTTP/1.1 403");
    assertThat(executeHttp("GET /v1/state/length/bar", "Host: rebound.example"))
        .startsWith("HTTP/1.1 403");
  }

  @Test
  void refusesOversizedBodyBeforeReceivingIt() throws IOException {
    assertThat(executeHttp("POST /admin/name", "Content-Length: 1000000"))
        .startsWith("HTTP/1.1 413");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Connection: close", "Expect: 100-continue"})
  void refusesOversizedBodyAfterAnsweringEarlierRequests(String header) throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          "GET /v1/state/length/bar HTTP/1.1\r\n\r\n"
              + "POST /admin/name HTTP/1.1\r\nContent-Length: 100000\r\n"
              + header
              + "\r\n\r\n");

      assertThat(connection.readUntilClosed()).startsWith("HTTP/1.1 200").contains("HTTP/1.1 413");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 100000\r\n\r\n%s",
        "Transfer-Encoding: chunked\r\n\r\n186a0\r\n%s\r\n0\r\n\r\n"
      })
  void discardsOversizedBodyAndAnswersNextRequest(String framing) throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      connection.sendBytes(
          "GET /v1/state/length/bar HTTP/1.1\r\n\r\nPOST /admin/name HTTP/1.1\r\n"
              + framing.formatted("x".repeat(100_000)));

      assertThat(connection.executeHttp("GET /v1/state/length/absent"))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 413", "HTTP/1.1 404");
      assertThat(adminCallCount).hasValue(0);
    }
  }

  private String executeHttp(String methodAndTarget, String... headers) throws IOException {
    try (var connection = new RawConnection(node.getAddress().getHttpEndpoint())) {
      return connection.executeHttp(methodAndTarget, headers);
    }
  }
}
