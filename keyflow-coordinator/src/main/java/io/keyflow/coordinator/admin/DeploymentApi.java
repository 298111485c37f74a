package io.keyflow.coordinator.admin;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.JarUploads;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.HttpRoute;
import io.keyflow.runtime.security.Permission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The routes that deploy a job. docs/admin-api.md describes them. */
public record DeploymentApi(
    Coordinator coordinator, JarUploads uploads, Executor blockingExecutor) {
  /** In Base64, a part fits into the greatest body that the other routes accept. */
  public static final int MAX_PART_BYTES = 1 << 20;

  /** One part of a jar. JSON has {@code content} in Base64. */
  public record JarPart(long offset, String content) {}

  public List<HttpRoute> createRoutes(LeaderRoutes routes) {
    return List.of(
        routes
            .createPostRoute("/v1/deployments/{id}/jar", this::appendPart)
            .withMaxBodyBytes(2 * MAX_PART_BYTES),
        routes.createPostRoute("/v1/deployments", this::startDeployment),
        routes.createGetRoute("/v1/deployments/{id}", Permission.ADMIN, this::getDeployment));
  }

  private CompletableFuture<?> appendPart(ApiRequest request) {
    String id = request.getPathParameter("id");
    // Only the leader answers this lookup, so a follower redirects instead of storing the part.
    return coordinator
        .getDeployment(id)
        .thenApplyAsync(
            _ -> {
              JarPart part = LeaderRoutes.parseBody(request, JarPart.class);
              byte[] content = Base64.getDecoder().decode(requireNonNullElse(part.content(), ""));
              try {
                return Map.of("size_bytes", uploads.appendPart(id, part.offset(), content));
              } catch (IOException e) {
                throw new UncheckedIOException("Cannot write the jar to the leader's disk", e);
              }
            },
            blockingExecutor);
  }

  private CompletableFuture<?> startDeployment(ApiRequest request) {
    DeploymentRequest body = LeaderRoutes.parseBody(request, DeploymentRequest.class);
    return coordinator
        .getDeployment(body.id())
        .thenComposeAsync(
            known ->
                known.isPresent()
                    ? CompletableFuture.completedFuture(known.get())
                    : coordinator.deployJob(body, uploads.findJar(body)),
            blockingExecutor);
  }

  private CompletableFuture<?> getDeployment(ApiRequest request) {
    String id = request.getPathParameter("id");
    return coordinator
        .getDeployment(id)
        .thenApply(
            status ->
                status.orElseThrow(
                    () ->
                        new OperationException(
                            OperationException.Reason.NOT_FOUND,
                            "The leader knows no deployment %s, and the job is not its job."
                                .formatted(id))));
  }
}
