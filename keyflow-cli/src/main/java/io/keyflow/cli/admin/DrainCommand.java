package io.keyflow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.Progress;
import io.keyflow.runtime.config.ConfigException;
import java.net.URLEncoder;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow drain}. */
@Command(
    name = "drain",
    description =
        "Moves the key groups of a worker or a machine to the others and returns when they serve them.")
public final class DrainCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(arity = "0..1", paramLabel = "WORKER", description = "The worker's name or address.")
  private String worker = "";

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description = "Drains all workers with this worker.machine in one handoff.")
  private String machine = "";

  @Override
  public void run() {
    if (worker.isEmpty() == machine.isEmpty()) {
      throw new ConfigException("Give exactly one of WORKER and --machine NAME");
    }
    String name = machine.isEmpty() ? worker : machine;
    String path =
        "/v1/%s/%s/drain"
            .formatted(
                machine.isEmpty() ? "workers" : "machines",
                URLEncoder.encode(name, UTF_8).replace("+", "%20"));
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      Progress.runWithProgress("Draining " + name, () -> client.postUntilComplete(path, TIMEOUT));
      System.out.println(name + " owns no key group and can be stopped.");
    }
  }
}
