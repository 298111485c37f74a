package io.keyflow.cli.local;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.PrivateFiles;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.server.ConnectorBindings;
import io.keyflow.server.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The content of {@code cluster.json}.
 *
 * @param settings the configuration that all nodes share
 */
public record ClusterFile(
    int formatVersion,
    String kafkaBootstrap,
    String topic,
    List<LocalNode> nodes,
    Map<String, String> settings) {
  static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "cluster.json";

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  public static ClusterFile readFrom(Path directory) {
    if (!existsIn(directory)) {
      throw new CommandException(
          "%s has no %s. Start a cluster with: keyflow local start --dir %s"
              .formatted(directory, FILE_NAME, directory));
    }
    ClusterFile file = Json.MAPPER.readValue(directory.resolve(FILE_NAME), ClusterFile.class);
    if (file.formatVersion != FORMAT_VERSION) {
      throw new CommandException(
          "%s has format_version %d, expected %d"
              .formatted(directory.resolve(FILE_NAME), file.formatVersion, FORMAT_VERSION));
    }
    return file;
  }

  void writeTo(Path directory) {
    PrivateFiles.replaceFile(directory.resolve(FILE_NAME), Json.MAPPER.writeValueAsString(this));
  }

  /** Creates the topics that {@code uris} name and the local Kafka lacks. Returns whether any. */
  public boolean createMissingTopics(List<String> uris) {
    List<LocalNode> brokers = selectRunningNodes(NodeRole.KAFKA);
    List<String> topics = ConnectorBindings.selectTopics(uris.stream()).toList();
    return !brokers.isEmpty() && !topics.isEmpty() && LocalKafka.addTopics(brokers, topics, topic);
  }

  public List<LocalNode> selectNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public ClusterAccess createAccess() {
    return createAccess(selectNodes(NodeRole.COORDINATOR));
  }

  /** Names running workers instead if no listed coordinator runs, as after their replacement. */
  public ClusterAccess createLiveAccess() {
    List<LocalNode> workers = selectRunningNodes(NodeRole.WORKER);
    return workers.isEmpty() || !selectRunningNodes(NodeRole.COORDINATOR).isEmpty()
        ? createAccess()
        : createAccess(workers);
  }

  private List<LocalNode> selectRunningNodes(NodeRole role) {
    return selectNodes(role).stream().filter(node -> node.findProcess().isPresent()).toList();
  }

  private ClusterAccess createAccess(List<LocalNode> entryNodes) {
    return new ClusterAccess(
        entryNodes.stream().map(LocalNode::getAddress).toList(),
        Optional.ofNullable(settings.get("security.ca-file")).map(Path::of),
        Optional.ofNullable(settings.get("security.admin-token-file")).map(Path::of));
  }

  /** Returns a copy in which {@code node} replaces the node of the same name, or is appended. */
  ClusterFile withNode(LocalNode node) {
    var newNodes = new ArrayList<>(nodes);
    newNodes.replaceAll(other -> other.name().equals(node.name()) ? node : other);
    if (!newNodes.contains(node)) {
      newNodes.add(node);
    }
    String bootstrap =
        node.role() == NodeRole.KAFKA
            ? newNodes.stream()
                .filter(other -> other.role() == NodeRole.KAFKA)
                .map(LocalNode::respAddress)
                .collect(Collectors.joining(","))
            : kafkaBootstrap;
    return new ClusterFile(formatVersion, bootstrap, topic, List.copyOf(newNodes), settings);
  }

  ClusterFile withoutNode(String name) {
    return new ClusterFile(
        formatVersion,
        kafkaBootstrap,
        topic,
        nodes.stream().filter(node -> !node.name().equals(name)).toList(),
        settings);
  }

  ClusterFile withJob(String newTopic, Map<String, String> newSettings) {
    return new ClusterFile(formatVersion, kafkaBootstrap, newTopic, nodes, newSettings);
  }
}
