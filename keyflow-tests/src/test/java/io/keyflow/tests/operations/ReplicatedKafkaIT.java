package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.KafkaCluster;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a job on three brokers with three replicas. The source uses internal classes of
 * kafka-clients, so this test must pass before that library is upgraded.
 */
@Tag("long")
class ReplicatedKafkaIT {
  private static final TopicPartition FIRST = new TopicPartition("events", 0);
  private static final TopicPartition SECOND = new TopicPartition("events", 1);
  private static final TopicPartition TRUNCATED = new TopicPartition("events", 2);

  /** The sink may create it while a broker is down. */
  private static final TopicPartition PROGRESS = new TopicPartition("copies.keyflow-progress", 0);

  /** The partition that the test truncates gets no load. */
  private static final Map<Integer, List<Integer>> INPUT_REPLICAS =
      Map.of(0, List.of(1, 2, 3), 1, List.of(2, 3, 1), 2, List.of(3, 2, 1));

  private KafkaCluster kafka;
  private CounterCluster cluster;
  private CounterTraffic traffic;

  @BeforeEach
  void startClusters(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    kafka = new KafkaCluster(directory);
    kafka.createTopic("events", INPUT_REPLICAS);
    kafka.createTopic("copies", Map.of(0, List.of(1, 2, 3), 1, List.of(2, 3, 1)));
    var settings = Map.of("kafka.bootstrap.servers", kafka.getBootstrapServers());
    cluster = new CounterCluster(directory.resolve("keyflow"), 1, 2, settings);
    traffic = new CounterTraffic(kafka.getBootstrapServers());
  }

  @AfterEach
  void stopClusters() {
    try (var _ = kafka;
        var _ = cluster) {
      if (traffic != null) {
        traffic.close();
      }
    }
  }

  @Test
  void resultsStayExactThroughBrokerFaults() throws Exception {
    try (var _ = traffic.startLoad();
        KeyflowClient client = cluster.createClient()) {
      awaitProgress(client);
      restartLeader(client);
      loseWorkerWhileALeaderIsSilent(client);
    }
    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();

    truncatePartitionByAnUncleanElection();
    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();
  }

  private void restartLeader(KeyflowClient client) {
    long attempt = getAttempt();
    kafka.stopBroker(1);
    awaitProgress(client);
    kafka.startNode(1);
    kafka.electLeader(1, FIRST, ElectionType.PREFERRED);
    awaitProgress(client);
    assertThat(getAttempt()).as("attempt after two leader changes").isEqualTo(attempt);
  }

  private void loseWorkerWhileALeaderIsSilent(KeyflowClient client) {
    kafka.sendSignal(2, "STOP");
    cluster.awaitStatus(
        status -> status.path("wait_reasons").toString().contains(kafka.getAddress(2)));
    kafka.awaitPartition(1, SECOND, partition -> partition.leader().id() != 2);
    awaitProgress(client);
    cluster.getProcesses().killNode("worker-0");
    awaitProgress(client);
    kafka.sendSignal(2, "CONT");
    kafka.electLeader(2, SECOND, ElectionType.PREFERRED);
    awaitProgress(client);
  }

  private void truncatePartitionByAnUncleanElection() throws Exception {
    kafka.setTopicSetting("events", "min.insync.replicas", "1");
    traffic.getInputTopic().moveReplicas(TRUNCATED.partition(), List.of(2, 3));
    traffic.produceEvents(TRUNCATED.partition());
    kafka.awaitPartition(1, PROGRESS, partition -> partition.isr().size() == 3);
    kafka.stopBroker(2);
    traffic.produceEvents(TRUNCATED.partition());
    traffic.awaitExactOutput();
    kafka.stopBroker(3);
    kafka.startNode(2);
    kafka.electLeader(2, TRUNCATED, ElectionType.UNCLEAN);
    traffic.produceEvents(TRUNCATED.partition());
    traffic.produceEvents(TRUNCATED.partition());

    String lostRange = "that the job read at offsets 100 to 199";
    assertThat(cluster.awaitWaitReason("SOURCE_DATA_LOST")).contains("events-2", lostRange);
    long attempt = getAttempt();
    cluster.restartNodes(NodeRole.WORKER);
    cluster.awaitStatus(status -> status.path("attempt").asLong() > attempt);
    assertThat(cluster.awaitWaitReason("SOURCE_DATA_LOST")).contains("events-2", lostRange);
    assertThat(cluster.runCommand("restore").exitCode()).isOne();
    assertThat(cluster.runCommand("restore", "--skip-missing-input").assertSuccess())
        .contains(lostRange, "the unread records start at offset 100");
  }

  private long getAttempt() {
    return cluster.awaitStatus(_ -> true).path("attempt").asLong();
  }

  /** Waits for ten more events per key, and until the state is behind by at most one of them. */
  private void awaitProgress(KeyflowClient client) {
    long minCount = traffic.getEventCount() / CounterTraffic.KEY_COUNT + 10;
    await()
        .atMost(CounterCluster.TIMEOUT)
        .until(
            () -> {
              long producedCount = traffic.getEventCount() / CounterTraffic.KEY_COUNT;
              return CounterTraffic.fetchCount(client, "0")
                  >= Math.max(minCount, producedCount - 1);
            });
  }
}
