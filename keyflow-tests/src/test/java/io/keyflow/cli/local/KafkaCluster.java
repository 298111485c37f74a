package io.keyflow.cli.local;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;

/** A KRaft controller and the brokers 1 to 3, with three replicas of which two must be in sync. */
public final class KafkaCluster implements AutoCloseable {
  public static final int BROKER_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** By node ID. The controller has ID 0. */
  private final List<LocalNode> nodes = new ArrayList<>();

  public KafkaCluster(Path directory) throws IOException {
    for (int id = 0; id <= BROKER_COUNT; id++) {
      nodes.add(
          LocalNode.create("kafka-" + id, NodeRole.KAFKA, FreePorts.findNodeAddress(), directory));
    }
    for (int id = 0; id <= BROKER_COUNT; id++) {
      if (id > 0) {
        copyClusterId(id);
      }
      LocalKafka.prepareBroker(nodes.get(id), List.of(nodes.get(id)), createProperties(id));
    }
    IntStream.rangeClosed(0, BROKER_COUNT).forEach(this::startNode);
  }

  public String getBootstrapServers() {
    return nodes.stream().skip(1).map(LocalNode::respAddress).collect(joining(","));
  }

  public String getAddress(int brokerId) {
    return nodes.get(brokerId).respAddress();
  }

  /** {@code replicas} lists each partition's brokers, with the preferred leader first. */
  public void createTopic(String topic, Map<Integer, List<Integer>> replicas) throws Exception {
    try (Admin admin = createAdmin(1)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> admin.describeCluster().nodes().get().size() == BROKER_COUNT);
      admin.createTopics(List.of(new NewTopic(topic, replicas))).all().get();
    }
  }

  public void startNode(int id) {
    LocalNode node = nodes.get(id);
    nodes.set(id, node.withPid(NodeProcesses.startProcess(node, 0, new NodeCustomizer() {})));
  }

  /** Shuts a broker down in order, which first moves its leaderships. */
  public void stopBroker(int brokerId) {
    sendSignal(brokerId, "TERM");
    await().atMost(TIMEOUT).until(() -> nodes.get(brokerId).findProcess().isEmpty());
  }

  public void sendSignal(int brokerId, String signalName) {
    NodeProcesses.sendSignal(List.of(nodes.get(brokerId)), signalName);
  }

  /** Waits until the metadata of the running broker {@code brokerId} meets {@code condition}. */
  public void awaitPartition(
      int brokerId, TopicPartition partition, Predicate<TopicPartitionInfo> condition) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> condition.test(describePartition(brokerId, partition)));
  }

  /** Repeats an election until the running broker {@code brokerId} leads {@code partition}. */
  public void electLeader(int brokerId, TopicPartition partition, ElectionType type) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              try (Admin admin = createAdmin(brokerId)) {
                admin.electLeaders(type, Set.of(partition)).partitions().get();
              }
              return describePartition(brokerId, partition).leader().id() == brokerId;
            });
  }

  public void setTopicSetting(String topic, String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    try (Admin admin = createAdmin(1)) {
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
          .all()
          .get();
    }
  }

  @Override
  public void close() {
    NodeProcesses.killProcesses(nodes);
  }

  private TopicPartitionInfo describePartition(int brokerId, TopicPartition partition)
      throws Exception {
    try (Admin admin = createAdmin(brokerId)) {
      var topics = admin.describeTopics(List.of(partition.topic())).allTopicNames().get();
      return topics.get(partition.topic()).partitions().get(partition.partition());
    }
  }

  /** The short request timeout lets the client leave a paused broker. */
  private Admin createAdmin(int brokerId) {
    return Admin.create(
        Map.of("bootstrap.servers", getAddress(brokerId), "request.timeout.ms", "2000"));
  }

  /** Formats a broker's storage without starting another JVM. */
  private void copyClusterId(int brokerId) throws IOException {
    String identity =
        Files.readString(Path.of(nodes.getFirst().dataDirectory(), "meta.properties"))
            .replace("node.id=0", "node.id=" + brokerId)
            .replaceFirst("directory.id=.*", "directory.id=" + Uuid.randomUuid());
    Path dataDirectory = Files.createDirectories(Path.of(nodes.get(brokerId).dataDirectory()));
    Files.writeString(dataDirectory.resolve("meta.properties"), identity);
  }

  private Map<String, String> createProperties(int id) {
    String controllerAddress = nodes.getFirst().httpAddress();
    return Map.of(
        "node.id", Integer.toString(id),
        "process.roles", id == 0 ? "controller" : "broker",
        "listeners",
            id == 0 ? "CONTROLLER://" + controllerAddress : "PLAINTEXT://" + getAddress(id),
        "controller.quorum.voters", "0@" + controllerAddress,
        "auto.leader.rebalance.enable", "false",
        "min.insync.replicas", "2",
        "offsets.topic.replication.factor", "3",
        "transaction.state.log.replication.factor", "3",
        "transaction.state.log.min.isr", "2");
  }
}
