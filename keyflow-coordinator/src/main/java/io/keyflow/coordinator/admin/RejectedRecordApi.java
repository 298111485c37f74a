package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.rejected.LatestRecordReader;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordService;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.HttpRoute;
import io.keyflow.runtime.security.Permission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The routes of the admin API for rejected records, held records and refused output. */
public record RejectedRecordApi(
    CoordinatorOperations coordinator,
    RejectedRecordService service,
    LatestRecordReader latestRecords,
    BackgroundOperations operations,
    Executor blockingExecutor) {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final Set<String> LIST_PARAMETERS =
      Set.of("ids", "kind", "source", "stage", "sink", "key", "cause", "cursor", "limit", "full");

  /** The body of a command. Without a condition it needs {@code all}, so that a mistake is safe. */
  record SelectionRequest(
      boolean all,
      @Nullable List<String> ids,
      @Nullable String kind,
      @Nullable String source,
      @Nullable String stage,
      @Nullable String sink,
      @Nullable String key,
      @Nullable String cause) {
    RecordSelection createSelection() {
      if (ids != null && (ids.isEmpty() || ids.stream().anyMatch(Objects::isNull))) {
        throw new IllegalArgumentException("ids is empty or contains null, expected record IDs");
      }
      if ("".equals(cause)) {
        throw new IllegalArgumentException("cause is empty, expected part of a cause");
      }
      var selection =
          new RecordSelection(
              ids == null ? Set.of() : Set.copyOf(ids), kind, source, stage, sink, key, cause);
      if (all != selection.equals(RecordSelection.ALL)) {
        throw new IllegalArgumentException(
            "Give either all, or at least one of ids, kind, source, stage, sink, key and cause");
      }
      return selection;
    }
  }

  @FunctionalInterface
  private interface RecordCommand {
    RejectedRecordService.Result runCommand(RecordSelection selection, OperationProgress progress)
        throws IOException;
  }

  public List<HttpRoute> createRoutes(LeaderRoutes routes) {
    return List.of(
        routes.createGetRoute("/v1/rejected", this::getLatestRecords),
        routes.createGetRoute("/v1/rejected/records", Permission.ADMIN, this::listRecords),
        routes.createPostRoute(
            "/v1/rejected/replay", request -> startCommand(request, service::resubmitRecords)),
        routes.createPostRoute(
            "/v1/rejected/delete", request -> startCommand(request, service::deleteRecords)),
        routes.createPostRoute(
            "/v1/rejected/set-aside", request -> startCommand(request, service::setAsideRecords)));
  }

  private CompletableFuture<?> getLatestRecords(ApiRequest request) {
    return latestRecords
        .getLatestRecords(coordinator.getMetadata())
        .thenApply(
            records ->
                request.permission() == Permission.ADMIN
                    ? records
                    : records.stream().map(RejectedRecordApi::removeContent).toList())
        .thenApply(records -> Map.of("records", records));
  }

  /** A raw record can hold fields that no view shows, so a read token gets only its origin. */
  private static JsonNode removeContent(JsonNode record) {
    return ((ObjectNode) record.deepCopy())
        .retain("id", "kind", "source", "stage", "sink", "partition", "offset", "cause");
  }

  private CompletableFuture<?> listRecords(ApiRequest request) {
    Map<String, String> query = request.queryParameters();
    for (String name : query.keySet()) {
      if (!LIST_PARAMETERS.contains(name)) {
        throw new IllegalArgumentException(
            "Unknown parameter '%s', expected one of %s"
                .formatted(name, new TreeSet<>(LIST_PARAMETERS)));
      }
    }
    String ids = query.get("ids");
    var selection =
        new RecordSelection(
            ids == null ? Set.of() : Set.copyOf(Arrays.asList(ids.split(",", -1))),
            query.get("kind"),
            query.get("source"),
            query.get("stage"),
            query.get("sink"),
            query.get("key"),
            query.get("cause"));
    int limit = parseLimit(query.get("limit"));
    return coordinator
        .getStatus()
        .thenApplyAsync(
            _ -> {
              try {
                return service.listRecords(
                    selection, query.get("cursor"), limit, "true".equals(query.get("full")));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            blockingExecutor);
  }

  private CompletableFuture<?> startCommand(ApiRequest request, RecordCommand command) {
    RecordSelection selection =
        LeaderRoutes.parseBody(request, SelectionRequest.class).createSelection();
    return coordinator
        .getStatus()
        .thenApply(
            _ -> operations.startOperation(progress -> command.runCommand(selection, progress)));
  }

  private static int parseLimit(@Nullable String text) {
    int limit =
        text == null ? DEFAULT_PAGE_SIZE : text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (limit < 1 || limit > RejectedRecordService.MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "limit is '%s', expected 1 to %d".formatted(text, RejectedRecordService.MAX_PAGE_SIZE));
    }
    return limit;
  }
}
