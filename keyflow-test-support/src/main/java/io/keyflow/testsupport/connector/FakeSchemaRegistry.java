package io.keyflow.testsupport.connector;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of Confluent's schema registry API that serializers use, on loopback. Thread-safe. */
public final class FakeSchemaRegistry implements AutoCloseable {
  private static final Codec<Map<String, Object>> JSON = Codecs.mapOf(Codecs.of(Object.class));
  private static final int FIRST_ID = 100_001;

  private record Version(String subject, Map<String, Object> body) {}

  private final HttpServer server;
  private final List<Version> versions = new CopyOnWriteArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile CountDownLatch resumption = new CountDownLatch(0);
  private volatile int forcedStatus;
  private volatile @Nullable String requiredAuthorization;

  public FakeSchemaRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns {@code payload} with the prefix of schema {@code id}. */
  public static byte[] frameRecord(int id, byte[] payload) {
    return ByteBuffer.allocate(5 + payload.length).put((byte) 0).putInt(id).put(payload).array();
  }

  /** Returns the value of a header that names schema {@code id} by its GUID. */
  public static byte[] encodeGuidHeader(int id, byte... messageIndexes) {
    return ByteBuffer.allocate(17 + messageIndexes.length)
        .put((byte) 1)
        .putLong(1)
        .putLong(id)
        .put(messageIndexes)
        .array();
  }

  /**
   * Adds a version that imports the first version of each referenced subject, and returns its ID.
   * {@code subject@2} refers to the second version.
   */
  public synchronized int addSchema(
      String subject, String type, String text, String... referencedSubjects) {
    int id = FIRST_ID + versions.size();
    Map<String, Object> body =
        new HashMap<>(Map.of("id", id, "guid", new UUID(1, id).toString(), "schema", text));
    if (!type.equals("AVRO")) {
      body.put("schemaType", type);
    }
    if (referencedSubjects.length > 0) {
      body.put(
          "references",
          Stream.of(referencedSubjects)
              .map(reference -> reference.split("@", -1))
              .map(
                  parts ->
                      Map.of(
                          "name",
                          parts[0],
                          "subject",
                          parts[0],
                          "version",
                          parts.length == 1 ? 1 : Integer.parseInt(parts[1])))
              .toList());
    }
    versions.add(new Version(subject, body));
    return id;
  }

  /** Returns the method and the URI of each request so far. */
  public List<String> getRequests() {
    return List.copyOf(requests);
  }

  /** Makes every request fail with {@code status}, or none if it is 0. */
  public void forceStatus(int status) {
    forcedStatus = status;
  }

  public void requireAuthorization(String header) {
    requiredAuthorization = header;
  }

  public void pauseReplies() {
    resumption = new CountDownLatch(1);
  }

  public void resumeReplies() {
    resumption.countDown();
  }

  @Override
  public void close() {
    resumeReplies();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
    try (exchange) {
      resumption.await();
      boolean isAuthorized =
          Objects.equals(
              requiredAuthorization, exchange.getRequestHeaders().getFirst("Authorization"));
      Optional<Version> version =
          forcedStatus == 0 && isAuthorized
              ? findVersion(
                  String.valueOf(exchange.getRequestURI().getPath()).split("/", -1),
                  exchange.getRequestBody().readAllBytes())
              : Optional.empty();
      int status =
          version.isPresent() ? 200 : forcedStatus != 0 ? forcedStatus : isAuthorized ? 404 : 401;
      var json = new ByteWriter();
      JSON.writeJson(
          version.map(Version::body).orElse(Map.of("error_code", status * 100 + 1)),
          new JsonWriter(json));
      exchange.sendResponseHeaders(status, json.getPosition());
      exchange.getResponseBody().write(json.toByteArray());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<Version> findVersion(String[] path, byte[] requestBody) {
    if (path[1].equals("schemas")) {
      return versions.stream()
          .filter(
              version ->
                  String.valueOf(version.body().get(path[2].equals("guids") ? "guid" : "id"))
                      .equals(path[3]))
          .findFirst();
    }
    List<Version> ofSubject =
        versions.stream().filter(version -> version.subject().equals(path[2])).toList();
    if (requestBody.length == 0) {
      return path[4].equals("latest")
          ? ofSubject.reversed().stream().findFirst()
          : ofSubject.stream().skip(Long.parseLong(path[4]) - 1).findFirst();
    }
    Map<String, Object> request =
        new JsonReader().readDocument(JSON, requestBody, 0, requestBody.length);
    String text = String.valueOf(request.get("schema"));
    Optional<Version> existing =
        ofSubject.stream().filter(version -> text.equals(version.body().get("schema"))).findFirst();
    return existing.isPresent() || path.length == 3
        ? existing
        : Optional.of(
            versions.get(
                addSchema(path[2], String.valueOf(request.get("schemaType")), text) - FIRST_ID));
  }
}
