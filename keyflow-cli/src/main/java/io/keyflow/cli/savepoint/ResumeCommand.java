package io.keyflow.cli.savepoint;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.Progress;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code keyflow resume}. */
@Command(
    name = "resume",
    description =
        "Continues a job that `keyflow savepoint --stop` has stopped, and returns when it serves.")
public final class ResumeCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the job to serve. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  private String lastObservation = "";

  @Override
  public void run() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      client.postJson("/v1/resume", Map.of());
      if (!Progress.runWithProgress(
          "Waiting for the job", () -> Polling.waitUntil(timeout, () -> isRunning(client)))) {
        throw new CommandException(
            "The job is no longer stopped, but it does not serve yet. It starts by itself when it can.\n"
                + lastObservation);
      }
    }
    System.out.println("The job is running.");
  }

  private boolean isRunning(AdminClient client) {
    try {
      JsonNode status = client.getStatus();
      lastObservation =
          String.join("\n", status.path("wait_reasons").findValuesAsString("message"));
      return status.path("state").asString().equals("RUNNING");
    } catch (CommandException e) {
      lastObservation = String.valueOf(e.getMessage());
      return false;
    }
  }
}
