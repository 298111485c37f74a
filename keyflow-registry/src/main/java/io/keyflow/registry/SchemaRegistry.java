package io.keyflow.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonNameStyle;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A schema registry with Confluent's HTTP API, and its framing of records: a zero byte and a
 * big-endian 32-bit schema ID precede the payload.
 *
 * <p>Creating it performs no I/O. Each schema is requested once, when a record first needs it.
 * Until the reply arrives, that record fails and is retried; an outage never rejects one.
 *
 * <p>Thread ownership: thread-safe.
 */
public final class SchemaRegistry {
  private static final int PREFIX_BYTES = 5;
  private static final int MAX_CACHED_SCHEMA_COUNT = 4096;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  @JsonNameStyle(JsonNameStyle.Style.CAMEL_CASE)
  private record SchemaBody(
      String schema,
      @Nullable String schemaType,
      @Nullable List<RegisteredSchema.Reference> references) {}

  private record IdBody(int id) {}

  private final RegistryClient client;

  private SchemaRegistry(RegistryClient client) {
    this.client = client;
  }

  /**
   * Returns the registry at one URL, or at several that commas separate and that are tried in turn.
   */
  public static SchemaRegistry of(String urls) {
    List<String> baseUrls =
        Stream.of(urls.split(",", -1)).map(url -> url.strip().replaceFirst("/+$", "")).toList();
    if (!baseUrls.stream().allMatch(url -> url.matches("https?://[^@\\s]+"))) {
      throw new IllegalArgumentException(
          "The schema registry's URL must be an http or https URL without credentials. Pass those to withBasicAuthentication.");
    }
    return new SchemaRegistry(
        new RegistryClient(baseUrls, request -> request, () -> createClientBuilder().build()));
  }

  /** Returns this registry with a user and a password, or an API key and its secret. */
  public SchemaRegistry withBasicAuthentication(String user, String password) {
    String header =
        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
    return new SchemaRegistry(
        client.withAuthenticator(request -> request.header("Authorization", header)));
  }

  /** Returns this registry with the token that {@code tokenSupplier} returns for each request. */
  public SchemaRegistry withBearerToken(Supplier<String> tokenSupplier) {
    return new SchemaRegistry(
        client.withAuthenticator(
            request -> request.header("Authorization", "Bearer " + tokenSupplier.get().strip())));
  }

  /** Returns this registry with a private certificate authority or a client certificate. */
  public SchemaRegistry withSslContext(SSLContext context) {
    return new SchemaRegistry(
        client.withClientFactory(() -> createClientBuilder().sslContext(context).build()));
  }

  /**
   * Returns the encoder of JSON with the ID of {@code jsonSchema}, against which values are not
   * validated. {@link Formats#json} reads such records without a registry.
   */
  public <T> ValueEncoder<T> createJsonEncoder(String subject, String jsonSchema, Class<T> type) {
    return frameEncoder(
        () -> registerSchema(subject, "JSON", jsonSchema), Formats.jsonEncoder(Codecs.of(type)));
  }

  /**
   * Returns the format of framed records.
   *
   * @param payloadFormats returns the format for a schema ID. Its results are cached
   */
  public static <T> SourceFormat<T> frameFormat(IntFunction<SourceFormat<T>> payloadFormats) {
    Map<Integer, SourceFormat<T>> formats = new ConcurrentHashMap<>();
    IntFunction<RecordDecoder<T>> decoderFactory =
        id -> getCached(formats, id, payloadFormats).createDecoder();
    return () -> {
      Map<Integer, RecordDecoder<T>> decoders = new HashMap<>();
      return (array, offset, length) -> {
        if (length < PREFIX_BYTES || array[offset] != 0) {
          throw new DecodeException(
              "Expected a zero byte and a schema ID, found the bytes [%s]"
                  .formatted(
                      HexFormat.ofDelimiter(" ")
                          .formatHex(array, offset, offset + Math.min(length, PREFIX_BYTES))));
        }
        return getCached(decoders, ByteBuffer.wrap(array).getInt(offset + 1), decoderFactory)
            .decode(array, offset + PREFIX_BYTES, length - PREFIX_BYTES);
      };
    };
  }

  /**
   * Returns the encoder of framed records.
   *
   * @param schemaIdSupplier is called until it has returned once
   */
  public static <T> ValueEncoder<T> frameEncoder(
      IntSupplier schemaIdSupplier, ValueEncoder<T> payloadEncoder) {
    var schemaId = new AtomicInteger(-1);
    return (value, output) -> {
      if (schemaId.get() < 0) {
        schemaId.set(schemaIdSupplier.getAsInt());
      }
      output.writeByte(0);
      output.writeInt(Integer.reverseBytes(schemaId.get()));
      payloadEncoder.encode(value, output);
    };
  }

  /**
   * Returns the schema with {@code id}. That of Protocol Buffers is a file descriptor in Base64.
   *
   * @throws DecodeException if it does not have {@code expectedType}
   */
  public RegisteredSchema fetchSchema(int id, String expectedType) {
    RegisteredSchema schema =
        fetchPath(
            "/schemas/ids/" + id + (expectedType.equals("PROTOBUF") ? "?format=serialized" : ""));
    if (!schema.type().equals(expectedType)) {
      throw new DecodeException(
          "Schema %d has the type %s, expected %s".formatted(id, schema.type(), expectedType));
    }
    return schema;
  }

  /** Returns the referenced schema, even if its subject is soft-deleted. */
  public RegisteredSchema fetchSchema(RegisteredSchema.Reference reference) {
    return fetchPath(
        getSubjectPath(reference.subject()) + "/versions/" + reference.version() + "?deleted=true");
  }

  /** Returns the ID of a schema. Only if {@code subject} lacks it does this need write access. */
  public int registerSchema(String subject, String type, String text) {
    var json = new ByteWriter();
    Codecs.of(SchemaBody.class).writeJson(new SchemaBody(text, type, null), new JsonWriter(json));
    String body = new String(json.toByteArray(), UTF_8);
    RegistryClient.Reply existing = client.sendRequest(getSubjectPath(subject), body);
    return (existing.status() == RegistryClient.NOT_FOUND
            ? sendRequest(getSubjectPath(subject) + "/versions", body)
            : existing)
        .parseBody(IdBody.class)
        .id();
  }

  /** Returns the ID of the latest version that {@code subject} had recently. */
  public int fetchLatestSchemaId(String subject) {
    return sendRequest(getSubjectPath(subject) + "/versions/latest", null)
        .parseBody(IdBody.class)
        .id();
  }

  private RegisteredSchema fetchPath(String path) {
    SchemaBody body = sendRequest(path, null).parseBody(SchemaBody.class);
    return new RegisteredSchema(
        requireNonNullElse(body.schemaType(), "AVRO"),
        body.schema(),
        requireNonNullElse(body.references(), List.of()));
  }

  /** An unknown schema rejects no record: the URL may be wrong, or a replica may be behind. */
  private RegistryClient.Reply sendRequest(String path, @Nullable String body) {
    RegistryClient.Reply reply = client.sendRequest(path, body);
    if (reply.status() == RegistryClient.NOT_FOUND) {
      throw new IllegalStateException(
          "The schema registry %s does not have %s".formatted(client, path));
    }
    return reply;
  }

  /** Unlike {@code computeIfAbsent}, it holds no lock while {@code factory} waits for a reply. */
  private static <V> V getCached(Map<Integer, V> cache, int id, IntFunction<V> factory) {
    V value = cache.get(id);
    if (value == null) {
      value = factory.apply(id);
      if (cache.size() >= MAX_CACHED_SCHEMA_COUNT) {
        cache.clear();
      }
      cache.put(id, value);
    }
    return value;
  }

  private static String getSubjectPath(String subject) {
    return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  private static HttpClient.Builder createClientBuilder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(CONNECT_TIMEOUT);
  }
}
