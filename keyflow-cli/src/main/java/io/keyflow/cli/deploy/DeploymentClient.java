package io.keyflow.cli.deploy;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.coordinator.admin.DeploymentApi;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.runtime.SafeText;
import io.keyflow.server.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Starts a deployment and follows it to its end. If a new leader does not know the deployment, it
 * has had no effect, and is started again.
 */
public final class DeploymentClient {
  /** A job whose code ends the leader's process must not be tried without a limit. */
  private static final int MAX_START_COUNT = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final int NOT_FOUND = 404;

  private final AdminClient client;
  private final Duration timeout;
  private final Consumer<String> progressListener;

  public DeploymentClient(AdminClient client, Duration timeout, Consumer<String> progressListener) {
    this.client = client;
    this.timeout = timeout;
    this.progressListener = progressListener;
  }

  public static String createId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  /**
   * Returns the status in a final phase.
   *
   * @param file the jar, unless the request has a URI
   * @throws CommandException after the timeout, or if the leader accepts no deployment
   */
  public DeploymentStatus deployJob(DeploymentRequest request, Optional<Path> file) {
    client.waitForLeader();
    var _ = client.getStatus();
    var execution = new Execution(request, file);
    if (!Polling.waitUntil(timeout, POLL_INTERVAL, execution::pollHasEnded)) {
      throw new CommandException(execution.describeTimeout());
    }
    return requireNonNull(execution.status);
  }

  private static JsonNode getSuccessfulBody(AdminClient.Reply reply) {
    if (reply.statusCode() / 100 != 2) {
      throw new CommandException(
          "%s (HTTP %d)".formatted(reply.body().path("error").asString(""), reply.statusCode()));
    }
    return reply.body();
  }

  private final class Execution {
    private final DeploymentRequest request;
    private final Optional<Path> file;
    private final String path;
    private @Nullable DeploymentStatus status;
    private int startCount;
    private long reportNanos = System.nanoTime();

    Execution(DeploymentRequest request, Optional<Path> file) {
      this.request = request;
      this.file = file;
      path = "/v1/deployments/" + request.id();
    }

    boolean pollHasEnded() {
      Optional<AdminClient.Reply> reply = client.exchangeWithLeader(path, null);
      if (reply.isEmpty()) {
        return false;
      }
      if (reply.get().statusCode() == NOT_FOUND) {
        startDeployment();
        return false;
      }
      DeploymentStatus latest =
          Json.MAPPER.treeToValue(getSuccessfulBody(reply.get()), DeploymentStatus.class);
      reportProgress(latest);
      status = latest;
      return latest.phase().isFinal();
    }

    String describeTimeout() {
      if (status != null && status.phase() == DeploymentPhase.STARTING) {
        return "The new job has replaced the old one, but does not serve after %d s. `keyflow status` shows the cause, and deploying the previous jar returns to it."
            .formatted(timeout.toSeconds());
      }
      return "Deployment %s has not ended after %d s, and may still continue: check `keyflow status`. %s"
          .formatted(request.id(), timeout.toSeconds(), status == null ? "" : status.message())
          .strip();
    }

    private void startDeployment() {
      if (++startCount > MAX_START_COUNT) {
        throw new CommandException(
            "The leader has lost the deployment %d times. Check `keyflow status` and the coordinators' logs."
                .formatted(MAX_START_COUNT));
      }
      if (file.isEmpty() || uploadJar(file.get())) {
        var _ = postRequest("/v1/deployments", request);
      }
    }

    private boolean uploadJar(Path jar) {
      try (InputStream input = Files.newInputStream(jar)) {
        for (long offset = 0; ; ) {
          byte[] content = input.readNBytes(DeploymentApi.MAX_PART_BYTES);
          var part = new DeploymentApi.JarPart(offset, Base64.getEncoder().encodeToString(content));
          if (!postRequest(path + "/jar", part)) {
            return false;
          }
          if (content.length < DeploymentApi.MAX_PART_BYTES) {
            return true;
          }
          offset += content.length;
        }
      } catch (IOException e) {
        throw new CommandException("Cannot read %s: %s".formatted(jar, e), e);
      }
    }

    /** Returns false if the leader has changed, or has lost the upload. */
    private boolean postRequest(String target, Object body) {
      return client
          .exchangeWithLeader(target, body)
          .filter(reply -> reply.statusCode() != NOT_FOUND)
          .map(DeploymentClient::getSuccessfulBody)
          .isPresent();
    }

    private void reportProgress(DeploymentStatus latest) {
      boolean isNewPhase = status == null || status.phase() != latest.phase();
      if (!isNewPhase && System.nanoTime() - reportNanos < REPORT_INTERVAL.toNanos()) {
        return;
      }
      reportNanos = System.nanoTime();
      String activity =
          switch (latest.phase()) {
            case LOADING -> "Checking the job";
            case PREPARING -> "Loading and warming up the job on the workers";
            case SWITCHING -> "Taking the old job's last checkpoint";
            case STARTING -> "Starting the new job";
            case CHECKED, DEPLOYED, REPLACED, REFUSED -> "";
          };
      if (!activity.isEmpty()) {
        String detail = isNewPhase ? "" : SafeText.escapeLine(latest.message());
        progressListener.accept((activity + "... " + detail).strip());
      }
    }
  }
}
