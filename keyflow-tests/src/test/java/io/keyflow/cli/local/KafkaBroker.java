package io.keyflow.cli.local;

import io.keyflow.protocol.transport.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The broker of a local cluster, started alone for connector tests. */
public final class KafkaBroker implements AutoCloseable {
  private LocalNode node;

  public KafkaBroker(Path directory) {
    var address = new NodeAddress("127.0.0.1", PortAllocator.findFreeBlock());
    node = LocalNode.create("kafka", NodeRole.KAFKA, address, directory);
    startBroker();
  }

  /** Starts the broker, also after {@link #close}, and waits until it answers. */
  public void startBroker() {
    LocalKafka.prepareBroker(node, Map.of());
    node = node.withPid(NodeProcesses.startProcess(node, new NodeCustomizer() {}));
    LocalKafka.createTopics(node, List.of(), 1);
  }

  public void createTopic(String topic, int partitionCount) {
    LocalKafka.createTopics(node, List.of(topic), partitionCount);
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
