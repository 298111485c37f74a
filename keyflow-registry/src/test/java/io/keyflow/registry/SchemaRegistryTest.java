package io.keyflow.registry;

import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static io.keyflow.testsupport.connector.FormatCalls.encodeValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryTest {
  record Scan(String parcelId) {}

  @AutoClose private final FakeSchemaRegistry server = new FakeSchemaRegistry();
  private final SchemaRegistry registry = SchemaRegistry.of(server.getUrl() + "/");
  private final byte[] record =
      FakeSchemaRegistry.frameRecord(server.addSchema("scans-value", "AVRO", "text"), new byte[0]);

  SchemaRegistryTest() throws IOException {}

  @Test
  void requestsEachSchemaOnceForAllDecoders() {
    SourceFormat<String> format = createFormat(registry);
    assertThat(decodeRecord(format, record)).isEqualTo("text");
    server.close();

    assertThat(decodeRecord(format, record)).isEqualTo("text");
    assertThat(server.getRequests()).containsExactly("GET /schemas/ids/100001");
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 429, 503})
  void failingRegistryIsAnOutageAndIsNotFlooded(int status) {
    server.forceStatus(status);
    for (int count = 0; count < 1000; count++) {
      assertOutage(registry);
    }
    assertThat(server.getRequests()).hasSizeLessThan(100);

    server.forceStatus(0);
    waitForSchema(registry);
  }

  @Test
  void slowReplyServesALaterRetry() {
    server.pauseReplies();
    assertOutage(registry);
    assertOutage(registry);

    server.resumeReplies();

    waitForSchema(registry);
    assertThat(server.getRequests()).hasSize(1);
  }

  @Test
  void usesTheNextUrlAndItsCredentials() throws IOException {
    try (var failing = new FakeSchemaRegistry()) {
      failing.forceStatus(500);
      SchemaRegistry replicated = SchemaRegistry.of(failing.getUrl() + ", " + server.getUrl());
      server.requireAuthorization("Basic dXNlcjpzZWNyZXQ=");
      assertOutage(replicated);
      waitForSchema(replicated.withBasicAuthentication("user", "secret"));
      server.requireAuthorization("Bearer token");
      waitForSchema(replicated.withBearerToken(() -> "token"));
    }
  }

  @Test
  void stripsATokenAndReportsAnInvalidOneWithoutItsValue() {
    server.requireAuthorization("Bearer token");
    SchemaRegistry secured = SchemaRegistry.of(server.getUrl());
    assertThatThrownBy(() -> secured.withBearerToken(() -> "secret\ntoken").fetchSchema(1, "AVRO"))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageNotContaining("secret");
    waitForSchema(secured.withBearerToken(() -> "token\n"));
  }

  @Test
  void leavesAReplicaThatLacksTheSchema() throws IOException {
    try (var behind = new FakeSchemaRegistry()) {
      waitForUsableReply(SchemaRegistry.of(behind.getUrl() + "," + server.getUrl()));
    }
  }

  @Test
  void staysWithTheFirstUrlAfterItsUsualNotFoundReply() throws IOException {
    try (var standby = new FakeSchemaRegistry()) {
      SchemaRegistry replicated = SchemaRegistry.of(server.getUrl() + "," + standby.getUrl());
      encodeValue(replicated.createJsonEncoder("output", "{}", Scan.class), new Scan("A"));
      assertThat(standby.getRequests()).isEmpty();
    }
  }

  @Test
  void leavesAUrlThatServesAPageInsteadOfJson() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", HttpHandlers.of(200, Headers.of(), "<html>Maintenance</html>"));
    proxy.start();
    try {
      waitForUsableReply(
          SchemaRegistry.of(
              "http://127.0.0.1:" + proxy.getAddress().getPort() + "," + server.getUrl()));
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void requestsAnUnusableReplyAgain() {
    server.forceStatus(200);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> registry.fetchSchema(100_001, "AVRO"))
                    .hasMessageContaining("invalid reply"));

    server.forceStatus(0);
    waitForUsableReply(registry);
  }

  @Test
  void unknownSchemaIsNoDataErrorButAMissingPrefixIs() {
    assertThatThrownBy(
            () ->
                decodeRecord(
                    createFormat(registry), FakeSchemaRegistry.frameRecord(7, new byte[0])))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("does not have /schemas/ids/7");
    assertThatThrownBy(() -> decodeRecord(createFormat(registry), "{}".getBytes(UTF_8)))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("[7b 7d]");
  }

  @Test
  void registersAJsonSchemaOnceAndWritesItsId() {
    ValueEncoder<Scan> encoder = registry.createJsonEncoder("output value", "{}", Scan.class);
    encodeValue(encoder, new Scan("A"));
    byte[] output = encodeValue(encoder, new Scan("A"));

    assertThat(output)
        .isEqualTo(
            FakeSchemaRegistry.frameRecord(100_002, "{\"parcel_id\":\"A\"}".getBytes(UTF_8)));
    assertThat(decodeRecord(Formats.json(Codecs.of(Scan.class)), output)).isEqualTo(new Scan("A"));
    assertThat(server.getRequests())
        .startsWith("POST /subjects/output%20value")
        .containsOnlyOnce("POST /subjects/output%20value/versions");
  }

  private void assertOutage(SchemaRegistry client) {
    assertThatThrownBy(() -> createFormat(client).createDecoder().decode(record, 0, record.length))
        .hasCauseInstanceOf(ConnectException.class);
  }

  private static void waitForUsableReply(SchemaRegistry client) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> client.fetchSchema(100_001, "AVRO").text().equals("text"));
  }

  private void waitForSchema(SchemaRegistry client) {
    assertThat(decodeRecord(createFormat(client), record)).isEqualTo("text");
  }

  private static SourceFormat<String> createFormat(SchemaRegistry client) {
    return SchemaRegistry.frameFormat(
        id -> {
          String text = client.fetchSchema(id, "AVRO").text();
          return () -> (_, _, _) -> text;
        });
  }
}
