package io.keyflow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.Progress;
import java.net.URLEncoder;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code keyflow drain}. */
@Command(
    name = "drain",
    description = "Moves a worker's key groups to the others and returns when they serve them.")
public final class DrainCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(paramLabel = "WORKER", description = "The worker's name or address.")
  private String worker = "";

  @Override
  public void run() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      Progress.runWithProgress(
          "Draining " + worker,
          () ->
              client.postJson(
                  "/v1/workers/" + URLEncoder.encode(worker, UTF_8) + "/drain", Map.of()));
      System.out.println(worker + " owns no key group and can be stopped.");
    }
  }
}
