package io.keyflow.cli.savepoint;

import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keyflow resume}. */
@Command(
    name = "resume",
    description = "Continues a job that `keyflow savepoint --stop` has stopped.")
public final class ResumeCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public void run() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      client.postJson("/v1/resume", Map.of());
    }
    System.out.println("The job continues from its latest checkpoint.");
  }
}
