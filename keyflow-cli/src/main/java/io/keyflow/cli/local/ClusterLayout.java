package io.keyflow.cli.local;

import static java.util.stream.Collectors.joining;

import io.keyflow.cli.CommandException;
import io.keyflow.protocol.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Chooses the names, ports and default settings of a local cluster. */
final class ClusterLayout {
  private ClusterLayout() {}

  /** Returns the recorded cluster, or a new one, extended to what {@code options} ask for. */
  static ClusterFile planCluster(LocalClusterOptions options) {
    Path directory = options.directory();
    ClusterFile file = new ClusterFile(ClusterFile.FORMAT_VERSION, "", "", List.of(), Map.of());
    var missingRoles = new ArrayList<NodeRole>();
    if (ClusterFile.existsIn(directory)) {
      file = ClusterFile.readFrom(directory);
      checkSettingsCanApply(file, options);
    } else {
      missingRoles.addAll(Collections.nCopies(options.coordinatorCount(), NodeRole.COORDINATOR));
      missingRoles.addAll(
          Collections.nCopies(options.customizer().getBrokerCount(), NodeRole.KAFKA));
    }
    missingRoles.addAll(
        Collections.nCopies(
            Math.max(0, options.workerCount() - file.selectNodes(NodeRole.WORKER).size()),
            NodeRole.WORKER));
    for (NodeRole role : missingRoles) {
      file =
          file.withNode(planNode(file, role, options.basePort(), directory, options.customizer()));
    }
    var settings =
        new TreeMap<>(
            Map.of(
                "cluster.coordinators",
                    file.selectNodes(NodeRole.COORDINATOR).stream()
                        .map(LocalNode::respAddress)
                        .collect(joining(",")),
                "kafka.bootstrap.servers", file.kafkaBootstrap(),
                "checkpoint.uri", directory.resolve("checkpoints").toUri().toString()));
    settings.putAll(file.settings());
    settings.putAll(options.settings());
    return file.withJob(file.topic(), settings);
  }

  /** Running nodes would keep their old settings, and differ from those that start later. */
  private static void checkSettingsCanApply(ClusterFile file, LocalClusterOptions options) {
    var changedSettings = new TreeMap<>(options.settings());
    changedSettings.entrySet().removeAll(file.settings().entrySet());
    if (!changedSettings.isEmpty()
        && file.nodes().stream()
            .anyMatch(node -> node.role() != NodeRole.KAFKA && node.findProcess().isPresent())) {
      throw new CommandException(
          "Cannot change %s while nodes are running. First run: keyflow local stop --dir %s"
              .formatted(changedSettings.keySet(), options.directory()));
    }
  }

  /**
   * Returns the next node of {@code role}. {@code basePort} applies to a cluster's first node; 0
   * chooses one.
   */
  static LocalNode planNode(
      ClusterFile file, NodeRole role, int basePort, Path directory, NodeCustomizer customizer) {
    String name = chooseName(role, file.selectNodes(role), directory);
    int port;
    if (file.nodes().isEmpty() && basePort == 0) {
      port = PortAllocator.reserveFreeBlock();
    } else if (file.nodes().isEmpty()) {
      port = basePort;
      // The start reports a port that is in use.
      PortAllocator.tryReserveBlock(basePort);
    } else {
      port =
          PortAllocator.reserveFreeBlock(
              file.nodes().getLast().getAddress().port() + PortAllocator.PORTS_PER_NODE);
    }
    return LocalNode.create(name, role, new NodeAddress(customizer.getHost(name), port), directory);
  }

  /** Continues from the last node's number, because earlier nodes may have been replaced. */
  private static String chooseName(NodeRole role, List<LocalNode> nodes, Path directory) {
    if (role == NodeRole.KAFKA) {
      return nodes.isEmpty() ? "kafka" : "kafka-" + nodes.size();
    }
    String prefix = role + "-";
    if (nodes.isEmpty()) {
      return prefix + 0;
    }
    int index = Integer.parseInt(nodes.getLast().name().substring(prefix.length())) + 1;
    // A removed coordinator leaves its disk, which a new member must not have.
    while (role == NodeRole.COORDINATOR && Files.exists(directory.resolve(prefix + index))) {
      index++;
    }
    return prefix + index;
  }
}
