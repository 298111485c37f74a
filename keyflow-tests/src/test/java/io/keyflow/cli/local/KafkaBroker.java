package io.keyflow.cli.local;

import io.keyflow.protocol.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;

/** The broker of a local cluster, started alone for connector tests. */
public final class KafkaBroker implements AutoCloseable {
  private final Map<String, String> properties;
  private final List<String> jvmOptions;
  private LocalNode node;

  public KafkaBroker(Path directory) {
    this(directory, _ -> Map.of());
  }

  /** {@code propertiesFactory} maps the broker's port block to additional broker properties. */
  public KafkaBroker(Path directory, Function<NodeAddress, Map<String, String>> propertiesFactory) {
    this(directory, propertiesFactory, List.of());
  }

  public KafkaBroker(
      Path directory,
      Function<NodeAddress, Map<String, String>> propertiesFactory,
      List<String> jvmOptions) {
    this.jvmOptions = jvmOptions;
    NodeAddress address = FreePorts.findNodeAddress();
    properties = propertiesFactory.apply(address);
    node = LocalNode.create("kafka", NodeRole.KAFKA, address, directory);
    startBroker();
  }

  /** Starts the broker, also after {@link #close}, and waits until it answers. */
  public void startBroker() {
    LocalKafka.prepareBroker(node, List.of(node), properties);
    node =
        node.withPid(
            NodeProcesses.startProcess(
                node,
                0,
                new NodeCustomizer() {
                  @Override
                  public List<String> getJvmOptions(LocalNode broker) {
                    return jvmOptions;
                  }
                }));
    LocalKafka.createTopics(List.of(node), List.of(), 1);
  }

  /** Starts a second broker of this broker's cluster, in the rack {@code second}. */
  public KafkaBroker startSecondBroker(Path directory) throws IOException {
    String identity =
        Files.readString(Path.of(node.dataDirectory(), "meta.properties"))
            .replace("node.id=1", "node.id=2")
            .replaceFirst("directory.id=.*", "directory.id=" + Uuid.randomUuid());
    Files.writeString(
        Files.createDirectories(directory.resolve("kafka")).resolve("meta.properties"), identity);
    return new KafkaBroker(
        directory,
        address ->
            Map.of(
                "node.id",
                "2",
                "broker.rack",
                "second",
                "process.roles",
                "broker",
                "listeners",
                "PLAINTEXT://" + address,
                "controller.quorum.voters",
                "1@" + node.httpAddress()));
  }

  public void createTopic(String topic, int partitionCount) {
    LocalKafka.createTopics(List.of(node), List.of(topic), partitionCount);
  }

  public Path getPartitionDirectory(String topic, int partition) {
    return Path.of(node.dataDirectory(), topic + "-" + partition);
  }

  public String getBootstrapServers() {
    return node.respAddress();
  }

  /** Kills the broker and keeps its data. */
  @Override
  public void close() {
    NodeProcesses.killProcesses(List.of(node));
  }
}
