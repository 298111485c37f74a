package io.keyflow.query.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.keyflow.http.ApiRequest;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.TableEncoding;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import io.keyflow.runtime.security.Permission;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** The routes that every node serves, besides state queries. */
public final class StandardRoutes {
  private static final String LOCATIONS_PATH = "/v1/locations";
  private static final String HEALTH_PATH = "/healthz";
  private static final String READINESS_PATH = "/readyz";
  private static final String ETAG = "ETag";
  private static final ApiResponse OK =
      ApiResponse.ofJson(200, "{\"status\":\"ok\"}".getBytes(UTF_8));

  private StandardRoutes() {}

  public static List<HttpRoute> createRoutes(
      LocationService locations, BooleanSupplier readiness, MeterRegistry registry) {
    TableEncoding<AttemptLocations, ApiResponse> encoding =
        new TableEncoding<>(StandardRoutes::encodeLocations);
    return List.of(
        HttpRoute.get(
            LOCATIONS_PATH,
            Permission.READ,
            request -> completedFuture(getLocations(request, locations, encoding))),
        HttpRoute.get(
            LOCATIONS_PATH + "/{key}",
            Permission.READ,
            request -> completedFuture(getOwner(request.getPathParameter("key"), locations))),
        HttpRoute.get(
            "/v1/coordinator-addresses",
            Permission.READ,
            _ -> completedFuture(getCoordinators(locations))),
        HttpRoute.get("/metrics", Permission.READ, _ -> completedFuture(getMetrics(registry))),
        HttpRoute.get(HEALTH_PATH, Permission.NONE, _ -> completedFuture(OK)),
        HttpRoute.get(
            READINESS_PATH, Permission.NONE, _ -> completedFuture(getReadiness(readiness))),
        HttpRoute.get(
            "/openapi.json", Permission.NONE, _ -> completedFuture(getOpenApiDescription())));
  }

  public static boolean isProbePath(String rawPath) {
    return rawPath.equals(HEALTH_PATH) || rawPath.equals(READINESS_PATH);
  }

  static boolean isLocationsTarget(String target) {
    return (new QueryStringDecoder(target).rawPath() + "/").startsWith(LOCATIONS_PATH + "/");
  }

  private static ApiResponse getReadiness(BooleanSupplier readiness) {
    return readiness.getAsBoolean()
        ? OK
        : ApiResponse.ofError(
            503, "The node is starting, recovering or out of contact with the leader.");
  }

  private static ApiResponse getMetrics(MeterRegistry registry) {
    return registry instanceof PrometheusMeterRegistry prometheus
        ? ApiResponse.of(
            200, "text/plain; version=0.0.4; charset=utf-8", prometheus.scrape().getBytes(UTF_8))
        : ApiResponse.ofError(404, "This node was started without a Prometheus registry.");
  }

  private static ApiResponse getOpenApiDescription() {
    try (InputStream input =
        Objects.requireNonNull(StandardRoutes.class.getResourceAsStream("openapi.json"))) {
      return ApiResponse.ofJson(200, input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the resource openapi.json", e);
    }
  }

  private static ApiResponse getLocations(
      ApiRequest request,
      LocationService locations,
      TableEncoding<AttemptLocations, ApiResponse> encoding) {
    String key = request.queryParameters().get("key");
    if (key != null) {
      return getOwner(key, locations);
    }
    AttemptLocations table = locations.lookUpAttemptLocations();
    if (table == null) {
      return ApiResponse.ofError(503, LocationService.ISOLATED_MESSAGE);
    }
    ApiResponse response = encoding.encode(table);
    String etag = Objects.requireNonNull(response.getHeaders().get(ETAG));
    // The codec omits the body of a 304 response; its Content-Length must be that of the 200.
    return request.headers().getOrDefault("if-none-match", "").contains(etag)
        ? ApiResponse.ofJson(304, response.getBody()).withHeader(ETAG, etag)
        : response;
  }

  private static ApiResponse getCoordinators(LocationService locations) {
    CoordinatorAddresses coordinators = locations.getCoordinators();
    if (coordinators == null) {
      return ApiResponse.ofError(503, LocationService.NO_COORDINATORS_MESSAGE);
    }
    return ApiResponse.ofJson(
        200,
        encodeObject(
            json -> {
              json.writeStringProperty("cluster_id", coordinators.clusterId());
              json.writeNumberProperty("version", coordinators.version());
              json.writeArrayPropertyStart("members");
              coordinators.members().forEach(member -> json.writeString(member.toString()));
              json.writeEndArray();
            }));
  }

  private static ApiResponse getOwner(String key, LocationService locations) {
    LocationTable table = locations.lookUpTable();
    if (table == null) {
      return ApiResponse.ofError(503, LocationService.ISOLATED_MESSAGE);
    }
    int keyGroup = KeyGroups.getKeyGroup(key);
    WorkerLocation owner = table.getOwner(keyGroup);
    return ApiResponse.ofJson(
        200,
        encodeObject(
            json -> {
              json.writeNumberProperty("key_group", keyGroup);
              json.writeStringProperty("worker", owner.name());
              writeAddresses(json, owner);
            }));
  }

  private static ApiResponse encodeLocations(AttemptLocations locations) {
    LocationTable table = locations.table();
    byte[] body =
        encodeObject(
            json -> {
              json.writeStringProperty("cluster_id", table.getClusterId());
              json.writeNumberProperty("attempt", locations.attempt());
              json.writeNumberProperty("ownership_epoch", table.getEpoch());
              json.writeNumberProperty("key_group_count", table.getKeyGroupCount());
              json.writeArrayPropertyStart("workers");
              table.getWorkers().forEach(worker -> writeWorker(json, worker));
              json.writeEndArray();
            });
    return ApiResponse.ofJson(200, body)
        .withHeader(ETAG, "\"" + UUID.nameUUIDFromBytes(body) + "\"");
  }

  private static byte[] encodeObject(Consumer<JsonGenerator> properties) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json =
        new JsonFactory().createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartObject();
      properties.accept(json);
      json.writeEndObject();
    }
    return output.toByteArray();
  }

  private static void writeAddresses(JsonGenerator json, WorkerLocation worker) {
    json.writeStringProperty("resp_address", worker.respAddress().toString());
    json.writeStringProperty("http_address", worker.httpAddress().toString());
  }

  private static void writeWorker(JsonGenerator json, WorkerLocation worker) {
    json.writeStartObject();
    json.writeStringProperty("name", worker.name());
    writeAddresses(json, worker);
    json.writeBooleanProperty("registered", worker.registered());
    json.writeArrayPropertyStart("key_groups");
    for (KeyGroupRange range : worker.ranges()) {
      json.writeStartObject()
          .writeNumberProperty("first", range.start())
          .writeNumberProperty("last", range.end() - 1)
          .writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }
}
