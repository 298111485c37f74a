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
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A schema registry with Confluent's HTTP API, and its framing of records: a zero byte and a
 * big-endian 32-bit schema ID precede the payload, or a header names the schema.
 *
 * <p>Creating it performs no I/O. Each schema is requested once, when a record first needs it.
 * Until the reply arrives, that record fails and is retried; an outage never rejects one.
 *
 * <p>Thread ownership: thread-safe.
 */
public final class SchemaRegistry {
  /** How long an ID from a header may be unknown, as on a replica that is behind. */
  private static final Duration UNKNOWN_ID_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_CACHED_SCHEMA_COUNT = 4096;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  @JsonNameStyle(JsonNameStyle.Style.CAMEL_CASE)
  private record SchemaBody(
      String schema,
      @Nullable String schemaType,
      @Nullable List<RegisteredSchema.Reference> references) {}

  private record IdBody(int id) {}

  private final RegistryClient client;
  private final Map<SchemaId, Long> firstMissNanosById = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  private SchemaRegistry(RegistryClient client) {
    this(client, System::nanoTime);
  }

  private SchemaRegistry(RegistryClient client, LongSupplier nanoClock) {
    this.client = client;
    this.nanoClock = nanoClock;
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

  SchemaRegistry withClock(LongSupplier newClock) {
    return new SchemaRegistry(client, newClock);
  }

  /**
   * Returns the encoder of JSON with the ID of {@code jsonSchema}, against which values are not
   * validated. {@link Formats#json} reads such records without a registry.
   */
  public <T> ValueEncoder<T> createJsonEncoder(String subject, String jsonSchema, Class<T> type) {
    return frameEncoder(
        () -> registerSchema(subject, "JSON", jsonSchema), Formats.jsonEncoder(Codecs.of(type)));
  }

  /** Like {@link #frameFormatBySchemaId}, but rejects a record that has no 32-bit schema ID. */
  public static <T> SourceFormat<T> frameFormat(IntFunction<SourceFormat<T>> payloadFormats) {
    return frameFormatBySchemaId(
        id -> {
          if (id instanceof SchemaId.Numeric numeric) {
            return payloadFormats.apply(numeric.id());
          }
          throw new DecodeException(
              "The record's header names schema %s, expected a 32-bit ID".formatted(id));
        });
  }

  /**
   * Returns the format of records whose schema ID is in a prefix or in a header.
   *
   * @param payloadFormats returns the format for a schema ID. Its results are cached
   */
  public static <T> SourceFormat<T> frameFormatBySchemaId(
      Function<SchemaId, SourceFormat<T>> payloadFormats) {
    Map<SchemaId, SourceFormat<T>> formats = new ConcurrentHashMap<>();
    Function<SchemaId, RecordDecoder<T>> decoderFactory =
        id -> getCached(formats, id, payloadFormats).createDecoder();
    return () -> {
      Map<SchemaId, RecordDecoder<T>> decoders = new HashMap<>();
      return new FramedDecoder<>(id -> getCached(decoders, id, decoderFactory));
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
    return fetchSchema(new SchemaId.Numeric(id), expectedType);
  }

  /**
   * Like {@link #fetchSchema(int, String)}. Apicurio's API does not tell a schema's type.
   *
   * @throws DecodeException also if the registry has not known a GUID or an Apicurio ID for 10 s
   */
  public RegisteredSchema fetchSchema(SchemaId id, String expectedType) {
    String query = expectedType.equals("PROTOBUF") ? "?format=serialized" : "";
    RegisteredSchema schema =
        switch (id) {
          case SchemaId.Numeric _ -> fetchPath("/schemas/ids/" + id + query);
          case SchemaId.Guid _ -> parseSchema(requestHeaderId(id, "/schemas/guids/" + id + query));
          case SchemaId.Apicurio apicurio ->
              new RegisteredSchema(
                  expectedType, requestHeaderId(id, getApicurioPath(apicurio)).body(), List.of());
        };
    if (!schema.type().equals(expectedType)) {
      throw new DecodeException(
          "Schema %s has the type %s, expected %s".formatted(id, schema.type(), expectedType));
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
    return parseSchema(sendRequest(path, null));
  }

  private static RegisteredSchema parseSchema(RegistryClient.Reply reply) {
    SchemaBody body = reply.parseBody(SchemaBody.class);
    return new RegisteredSchema(
        requireNonNullElse(body.schemaType(), "AVRO"),
        body.schema(),
        requireNonNullElse(body.references(), List.of()));
  }

  /** Its Confluent API takes either kind of ID, by a server's setting, so it cannot be asked. */
  private String getApicurioPath(SchemaId.Apicurio id) {
    if (!client.isApicurio()) {
      throw new DecodeException(
          "The record's header names schema %s, but the registry's URL %s does not end with /apis/ccompat/VERSION"
              .formatted(id, client));
    }
    return RegistryClient.APICURIO_API_PATH
        + (id.isGlobal()
            ? "/ids/globalIds/" + id.id() + "?dereference=true"
            : "/ids/contentIds/" + id.id());
  }

  /** Many registries lack the API for these IDs, so an unknown one must not block forever. */
  private RegistryClient.Reply requestHeaderId(SchemaId id, String path) {
    RegistryClient.Reply reply = client.sendRequest(path, null);
    if (reply.status() != RegistryClient.NOT_FOUND) {
      return reply;
    }
    long firstMissNanos = getCached(firstMissNanosById, id, _ -> nanoClock.getAsLong());
    String cause =
        "The schema registry %s does not have schema %s, which the record's header names"
            .formatted(client, id);
    throw nanoClock.getAsLong() - firstMissNanos < UNKNOWN_ID_TIMEOUT.toNanos()
        ? new IllegalStateException(cause)
        : new DecodeException(cause);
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
  private static <V> V getCached(
      Map<SchemaId, V> cache, SchemaId id, Function<SchemaId, V> factory) {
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
