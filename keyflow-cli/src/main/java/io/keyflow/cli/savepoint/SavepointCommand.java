package io.keyflow.cli.savepoint;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.coordinator.savepoint.SavepointRequest;
import io.keyflow.runtime.config.ConfigException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code keyflow savepoint}. */
@Command(
    name = "savepoint",
    description = "Writes a self-contained copy of the job's state and input positions.",
    subcommands = ImportCommand.class)
public final class SavepointCommand implements Runnable {
  private static final String STOPPED_MESSAGE =
      "The job is stopped. `keyflow resume` continues it.";

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "URI",
      description = "An empty directory or s3://BUCKET/PREFIX that the coordinators can write.")
  private String uri = "";

  @Option(names = "--stop", description = "Stops the job at the savepoint, until `keyflow resume`.")
  private boolean stop;

  @Override
  public void run() {
    if (uri.isEmpty()) {
      throw new ConfigException("Missing required parameter: 'URI'");
    }
    var request = new SavepointRequest(RemoteOperation.resolveUri(uri), stop);
    JsonNode result;
    try {
      result = RemoteOperation.runOperation(clusterOptions, "/v1/savepoints", request);
    } catch (CommandException e) {
      throw stop ? new CommandException(e.getMessage() + "\n" + describeJobState(), e) : e;
    }
    System.out.printf(
        "Wrote checkpoint %d (%d bytes) to %s%n",
        result.path("checkpoint_id").asLong(), result.path("size_bytes").asLong(), request.uri());
    if (stop) {
      System.out.println(STOPPED_MESSAGE);
    }
  }

  /** A savepoint can fail after it has stopped the job. */
  private String describeJobState() {
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      return client.getStatus().path("state").asString().equals("SUSPENDED")
          ? STOPPED_MESSAGE
          : "The job is not stopped.";
    } catch (CommandException _) {
      return "`keyflow status` shows whether the job is stopped.";
    }
  }
}
