package io.keyflow.cli.admin;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.config.ConfigException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code keyflow coordinators}. */
@Command(
    name = "coordinators",
    description = "Lists, adds and removes coordinators while the cluster runs.",
    subcommands = {
      CoordinatorsCommand.ListCommand.class,
      CoordinatorsCommand.AddCommand.class,
      CoordinatorsCommand.RemoveCommand.class
    })
public final class CoordinatorsCommand {
  private static String formatMembers(JsonNode members) {
    String message = members.path("message").asString("");
    return ReportCommand.formatFields(
            members.path("coordinators"),
            List.of("name", "node_name", "address", "zone", "state", "voter", "change"))
        + (message.isEmpty() ? "" : "\n" + message + "\n");
  }

  @Command(name = "list", description = "Lists the coordinators, and any change in progress.")
  static final class ListCommand extends ReportCommand {
    @Override
    JsonNode fetchReport(AdminClient client) {
      return new MemberCommands(client).listCoordinators();
    }

    @Override
    String formatReport(JsonNode report) {
      return formatMembers(report);
    }
  }

  @Command(
      name = "add",
      description =
          "Adds a coordinator, and returns when it votes. Start it first, with an empty node.data-directory and the present members in cluster.coordinators.")
  static final class AddCommand extends ChangeCommand {
    @Override
    String changeMember(MemberCommands commands, NodeAddress address) {
      return "Added %s.\n\n%s".formatted(address, formatMembers(commands.addCoordinator(address)));
    }
  }

  @Command(
      name = "remove",
      description =
          "Removes a coordinator, whether it runs or not, or cancels its addition. Returns when it can be stopped.")
  static final class RemoveCommand extends ChangeCommand {
    @Override
    String changeMember(MemberCommands commands, NodeAddress address) {
      return "Removed %s. It can be stopped.\n\n%s"
          .formatted(address, formatMembers(commands.removeCoordinator(address)));
    }
  }

  abstract static class ChangeCommand implements Runnable {
    @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

    @Parameters(
        paramLabel = "HOST:PORT",
        description = "The coordinator's node.advertised-host and node.port.")
    private String address = "";

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        defaultValue = "10m",
        description = "How long to wait. The change continues afterwards. Default: 10m.")
    private Duration timeout = Duration.ZERO;

    /** Returns the text to print. */
    abstract String changeMember(MemberCommands commands, NodeAddress address);

    @Override
    public final void run() {
      NodeAddress parsed;
      try {
        parsed = NodeAddress.parse(address);
      } catch (IllegalArgumentException e) {
        throw new ConfigException(String.valueOf(e.getMessage()), e);
      }
      try (var client = new AdminClient(clusterOptions.resolveAccess())) {
        System.out.print(
            changeMember(new MemberCommands(client, timeout, System.err::println), parsed));
      }
    }
  }
}
