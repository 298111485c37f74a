package io.keyflow.connectors.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Responses that are late, or whose status does not tell the outcome. */
class S3ResponseTest {
  private static final String UPLOAD_CREATED =
      "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";

  private HttpServer server;
  private CheckpointStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    store = createStore(5);
  }

  private CheckpointStore createStore(int readTimeoutSeconds) {
    return S3Store.create(
        "bucket",
        Map.of(
            "read-timeout-seconds",
            Integer.toString(readTimeoutSeconds),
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
              case "uploads" -> UPLOAD_CREATED;
              case "uploadId=1" ->
                  "  <Error><Code>InternalError</Code><Message>Assembly failed</Message></Error>";
              default -> "";
            });

    assertThatIOException()
        .isThrownBy(() -> store.writeObject("object", new byte[S3Upload.PART_SIZE_BYTES + 1]))
        .withMessageContaining("Assembly failed");
  }

  @Test
  @Tag("long")
  @ExpectedFailure(bug = "224", message = "a read of a slow store")
  void readSucceedsIfEveryReplyIsSlowerThanTheReadTimeout() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          new CompletableFuture<Void>().completeOnTimeout(null, 1500, TimeUnit.MILLISECONDS).join();
          sendBody(exchange, 206, "a");
        });

    try (CheckpointStore slowStore = createStore(1)) {
      assertThatNoException()
          .as("a read of a slow store")
          .isThrownBy(() -> slowStore.openRange("object", 0, 1).close());
    }
  }

  @Test
  void writeSucceedsIfEveryReplyIsSlowerThanTheReadTimeout() {
    server.createContext(
        "/",
        exchange -> {
          new CompletableFuture<Void>().completeOnTimeout(null, 6, TimeUnit.SECONDS).join();
          sendBody(exchange, "");
        });

    assertThatNoException().isThrownBy(() -> store.writeObject("object", new byte[1]));
  }

  @Test
  void writeThatProgressesOutlastsItsTimeoutWithoutARetry() throws IOException {
    var requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          // 2 MiB/s for 3 s; the remainder may be in socket buffers, where no progress is visible.
          for (int chunkIndex = 0; chunkIndex < 24; chunkIndex++) {
            exchange.getRequestBody().readNBytes(256 << 10);
            new CompletableFuture<Void>()
                .completeOnTimeout(null, 125, TimeUnit.MILLISECONDS)
                .join();
          }
          sendBody(exchange, "");
        });

    try (CheckpointStore shortTimeoutStore = createStore(1)) {
      shortTimeoutStore.writeObject("object", new byte[S3Upload.PART_SIZE_BYTES]);
      assertThat(shortTimeoutStore.getWrittenBytes()).isEqualTo(S3Upload.PART_SIZE_BYTES);
    }
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void readContinuesAtTheOffsetAtWhichEachResponseBreaksOff() throws IOException {
    byte[] content = "0123456789".getBytes(UTF_8);
    server.createContext(
        "/",
        exchange -> {
          int offset =
              Integer.parseInt(
                  exchange.getRequestHeaders().getFirst("Range").replaceAll("bytes=|-.*", ""));
          exchange.sendResponseHeaders(206, content.length - offset);
          exchange.getResponseBody().write(content, offset, 2);
          exchange.getResponseBody().flush();
          throw new IOException("The server closes the connection after 2 bytes");
        });

    try (var input = store.openRange("object", 0, content.length)) {
      assertThat(input.readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void multipartUploadSucceedsIfTheReplyToItsCompletionIsLost() throws IOException {
    AtomicInteger completionCount = loseFirstCompletionReply(UnaryOperator.identity());

    store.writeObject("object", new byte[S3Upload.PART_SIZE_BYTES + 1]);

    assertThat(completionCount).hasValueGreaterThan(1);
  }

  @Test
  void earlierObjectOfTheSameNameDoesNotCountAsTheCompletedUpload() {
    loseFirstCompletionReply(_ -> "token-of-an-earlier-upload");

    assertThatIOException()
        .isThrownBy(() -> store.writeObject("object", new byte[S3Upload.PART_SIZE_BYTES + 1]))
        .withMessageContaining("No such upload");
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

  /** {@code storedToken} maps the upload's token to the object's. Returns the completion count. */
  private AtomicInteger loseFirstCompletionReply(UnaryOperator<String> storedToken) {
    String tokenHeader = "x-amz-meta-keyflow-upload";
    var token = new AtomicReference<String>();
    var completionCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getQuery()) {
            case "POST uploads" -> {
              token.set(exchange.getRequestHeaders().getFirst(tokenHeader));
              sendBody(exchange, UPLOAD_CREATED);
            }
            case "POST uploadId=1" -> {
              if (completionCount.getAndIncrement() == 0) {
                throw new IOException("The server closes the connection without a reply");
              }
              sendBody(
                  exchange,
                  404,
                  "<Error><Code>NoSuchUpload</Code><Message>No such upload</Message></Error>");
            }
            case "HEAD null" -> {
              exchange.getResponseHeaders().add(tokenHeader, storedToken.apply(token.get()));
              exchange.sendResponseHeaders(200, -1);
            }
            default -> sendBody(exchange, "");
          }
        });
    return completionCount;
  }

  private void respondByQuery(UnaryOperator<String> bodyFactory) {
    server.createContext(
        "/",
        exchange -> sendBody(exchange, bodyFactory.apply(exchange.getRequestURI().getQuery())));
  }

  private static void sendBody(HttpExchange exchange, String body) throws IOException {
    sendBody(exchange, 200, body);
  }

  private static void sendBody(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "md5, Content-MD5, JfnnlDI7RTiF9RgfG2JNCw==",
    "crc32c, x-amz-checksum-crc32c, 4waSgw=="
  })
  void writesCarryTheirChecksumAndEncryption(
      String algorithm, String headerName, String expectedChecksum) throws IOException {
    List<Headers> requests = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestHeaders());
          String query = String.valueOf(exchange.getRequestURI().getQuery());
          sendBody(
              exchange,
              query.equals("uploads")
                  ? UPLOAD_CREATED
                  : query.equals("uploadId=1") ? "<CompleteMultipartUploadResult/>" : "");
        });
    byte[] content = "123456789".getBytes(UTF_8);
    try (CheckpointStore encrypted =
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
                "test-secret",
                "checksum",
                algorithm,
                "kms-key-id",
                "key-1"))) {
      encrypted.writeObject("small", content);
      encrypted.writeObject(
          "large",
          ByteBuffer.allocate(S3Upload.PART_SIZE_BYTES + content.length)
              .put(S3Upload.PART_SIZE_BYTES, content)
              .array());
    }

    // The PUT, then the creation, two parts and the completion of the multipart upload.
    assertThat(requests).hasSize(5);
    assertThat(List.of(requests.get(0), requests.get(3)))
        .extracting(headers -> headers.getFirst(headerName))
        .containsOnly(expectedChecksum);
    assertThat(requests.subList(0, 2))
        .extracting(
            headers ->
                headers.getFirst("x-amz-server-side-encryption")
                    + " "
                    + headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
        .containsOnly("aws:kms key-1");
  }

  /** The fourth attempt has a timeout of 16 s. The server answers only the requests after it. */
  @Test
  @Tag("long")
  void repeatsADroppedWriteWhenAProbeShowsTheEndOfAnOutage() throws IOException {
    var writeCount = new AtomicInteger();
    var lateProbeCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            if (writeCount.incrementAndGet() > 4) {
              sendBody(exchange, "");
            }
          } else if (writeCount.get() == 4 && lateProbeCount.incrementAndGet() > 2) {
            exchange.sendResponseHeaders(403, -1);
          }
        });

    try (CheckpointStore returningStore = createStore(1)) {
      returningStore.writeObject("object", new byte[1]);
    }

    assertThat(lateProbeCount).as("probes, of about 70 until the timeout").hasValueBetween(3, 50);
  }
}
