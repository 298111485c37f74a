package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.restore.RestoreProcedure;
import io.keyflow.coordinator.restore.RestoreRequest;
import io.keyflow.coordinator.savepoint.SavepointProcedure;
import io.keyflow.coordinator.savepoint.SavepointRequest;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.HttpRoute;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The routes of the admin API. docs/admin-api.md describes them. */
public record AdminApi(
    CoordinatorOperations coordinator,
    SavepointProcedure savepoints,
    RestoreProcedure restores,
    BackgroundOperations operations) {
  /** Admits the positions of about 20,000 partitions. */
  private static final int MAX_RESTORE_BODY_BYTES = 2 << 20;

  public List<HttpRoute> createRoutes(LeaderRoutes routes) {
    return List.of(
        routes.createLeaderRoute("/v1/leader"),
        routes.createGetRoute("/v1/status", _ -> coordinator.getStatus()),
        routes.createGetRoute("/v1/checkpoints", _ -> getCheckpoints()),
        routes.createGetRoute("/v1/operations/{id}", this::getOperation),
        routes.createGetRoute("/v1/feature-level", _ -> coordinator.getFeatureLevel()),
        routes.createPostRoute("/v1/feature-level/raise", _ -> coordinator.raiseFeatureLevel()),
        routes.createPostRoute("/v1/workers/{name}/drain", this::drainWorker),
        routes.createPostRoute("/v1/machines/{name}/drain", this::drainMachine),
        routes.createPostRoute("/v1/savepoints", this::startSavepoint),
        routes
            .createPostRoute("/v1/restore", this::startRestore)
            .withMaxBodyBytes(MAX_RESTORE_BODY_BYTES),
        routes.createPostRoute("/v1/resume", _ -> resumeJob()));
  }

  private CompletableFuture<?> getCheckpoints() {
    return coordinator.getCheckpoints().thenApply(list -> Map.of("checkpoints", list));
  }

  private CompletableFuture<?> drainWorker(ApiRequest request) {
    String worker = request.getPathParameter("name");
    return coordinator.drainWorker(worker).thenApply(_ -> Map.of("drained", worker));
  }

  private CompletableFuture<?> drainMachine(ApiRequest request) {
    String machine = request.getPathParameter("name");
    return coordinator
        .drainMachine(machine)
        .thenApply(workers -> Map.of("drained", machine, "workers", workers));
  }

  private CompletableFuture<?> resumeJob() {
    return coordinator.resumeJob().thenApply(_ -> Map.of("resumed", true));
  }

  private CompletableFuture<?> startSavepoint(ApiRequest request) {
    SavepointRequest body = LeaderRoutes.parseBody(request, SavepointRequest.class);
    return startOnLeader(progress -> savepoints.writeSavepoint(body, progress));
  }

  private CompletableFuture<?> startRestore(ApiRequest request) {
    RestoreRequest body = LeaderRoutes.parseBody(request, RestoreRequest.class);
    return startOnLeader(progress -> restores.restoreState(body, progress));
  }

  private CompletableFuture<?> startOnLeader(BackgroundOperations.Procedure procedure) {
    return coordinator.getStatus().thenApply(_ -> operations.startOperation(procedure));
  }

  private CompletableFuture<?> getOperation(ApiRequest request) {
    return CompletableFuture.completedFuture(request.getPathParameter("id"))
        .thenApply(operations::getStatus);
  }
}
