package io.keyflow.connectors.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.api.connector.CheckpointStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Responses with status 200 that are not a complete success. */
class S3ResponseTest {
  private HttpServer server;
  private CheckpointStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    store =
        S3Store.create(
            "bucket",
            Map.of(
                "endpoint",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "region",
                "us-east-1",
                "access-key-id",
                "test-id",
                "secret-access-key",
                "test-secret"));
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    server.stop(0);
  }

  @Test
  void errorInTheBodyOfAMultipartCompletionFailsTheWrite() {
    respondByQuery(
        query ->
            switch (query) {
              case "uploads" ->
                  "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
              case "uploadId=1" ->
                  "  <Error><Code>InternalError</Code><Message>Assembly failed</Message></Error>";
              default -> "";
            });

    assertThatIOException()
        .isThrownBy(() -> store.writeObject("object", new byte[S3Upload.PART_SIZE_BYTES + 1]))
        .withMessageContaining("Assembly failed");
  }

  @Test
  void listingContinuesAfterAnEmptyPage() throws IOException {
    respondByQuery(
        query ->
            "<ListBucketResult>%s</ListBucketResult>"
                .formatted(
                    query.contains("continuation-token=next")
                        ? "<Contents><Key>object</Key><Size>1</Size></Contents>"
                        : "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"));

    assertThat(store.listAllObjects(""))
        .containsExactly(new CheckpointStore.ObjectInfo("object", 1));
  }

  @Test
  void truncatedListingWithoutATokenIsAnError() {
    respondByQuery(_ -> "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>");

    assertThatIOException()
        .isThrownBy(() -> store.listAllObjects(""))
        .withMessageContaining("ListObjectsV2");
  }

  private void respondByQuery(UnaryOperator<String> bodyFactory) {
    server.createContext(
        "/",
        exchange -> sendBody(exchange, bodyFactory.apply(exchange.getRequestURI().getQuery())));
  }

  private static void sendBody(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
