package io.keyflow.cli.local;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow local}. */
@Command(
    name = "local",
    description = "Manages a cluster of processes on this machine, Kafka included.",
    subcommands = LocalStartCommand.class)
public final class LocalCommand {
  /** The {@code --dir} option. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's directory.")
    Path directory = Path.of("");
  }

  @Command(name = "stop", description = "Stops every process and keeps the data.")
  void stopCluster(@Mixin DirectoryOption option) {
    LocalCluster.open(option.directory).stopAllNodes();
    System.out.println("Stopped.");
  }

  @Command(name = "restart", description = "Kills one node if it is running and starts it again.")
  void restartNode(
      @Mixin DirectoryOption option, @Parameters(paramLabel = "NODE_NAME") String nodeName) {
    reportStart(LocalCluster.open(option.directory).restartNode(nodeName));
  }

  @Command(
      name = "add-worker",
      description = "Starts one more worker, which then takes its share of the key groups.")
  void addWorker(@Mixin DirectoryOption option) {
    reportStart(LocalCluster.open(option.directory).addWorker());
  }

  private static void reportStart(LocalNode node) {
    NodeProcesses.waitUntilListening(node);
    System.out.printf(
        "Started %s at %s as process %d.%n", node.name(), node.respAddress(), node.pid());
  }
}
