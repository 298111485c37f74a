package io.keyflow.cli.savepoint;

import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.coordinator.savepoint.SavepointRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code keyflow savepoint}. */
@Command(
    name = "savepoint",
    description = "Writes a self-contained copy of the job's state and input positions.")
public final class SavepointCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(
      paramLabel = "URI",
      description = "An empty directory or s3://BUCKET/PREFIX that the coordinators can write.")
  private String uri = "";

  @Option(names = "--stop", description = "Stops the job at the savepoint, until `keyflow resume`.")
  private boolean stop;

  @Override
  public void run() {
    var request = new SavepointRequest(RemoteOperation.resolveUri(uri), stop);
    JsonNode result = RemoteOperation.runOperation(clusterOptions, "/v1/savepoints", request);
    System.out.printf(
        "Wrote checkpoint %d (%d bytes) to %s%n",
        result.path("checkpoint_id").asLong(), result.path("size_bytes").asLong(), request.uri());
    if (stop) {
      System.out.println("The job is stopped. `keyflow resume` continues it.");
    }
  }
}
