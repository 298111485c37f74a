package io.keyflow.tests.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Kafka, three coordinators and some workers as real processes, with a checkpoint every second.
 * Pass a {@code @TempDir(cleanup = ON_SUCCESS)}, so that a failed test keeps the logs.
 */
public final class ClusterFixture implements AutoCloseable {
  public static final int PARTITION_COUNT = 4;
  private static final Workload WORKLOAD =
      new Workload(1, 2_000, PARTITION_COUNT, 1_000, 100, 2, 100, Workload.Skew.NONE, null);

  private final TestCluster cluster;
  private LoadGenerator load;

  /** Runs the parcel job, unless {@code settings} name another, and returns when it serves. */
  public ClusterFixture(Path directory, int workerCount, Map<String, String> settings)
      throws IOException {
    this(directory, workerCount, settings, new NodeCustomizer() {});
  }

  public ClusterFixture(
      Path directory, int workerCount, Map<String, String> settings, NodeCustomizer customizer)
      throws IOException {
    var allSettings = new HashMap<>(settings);
    if (allSettings.putIfAbsent("checkpoint.interval", "1s") == null) {
      allSettings.putIfAbsent("checkpoint.save-interval", "400ms");
    }
    cluster =
        TestCluster.startCluster(
            RunDirectory.createDirectory(directory.resolve("cluster")),
            workerCount,
            /* basePort= */ 0,
            PARTITION_COUNT,
            allSettings,
            customizer);
  }

  /** Signals, kills, restarts and adds nodes, and has their addresses and the {@code --dir}. */
  public LocalCluster getProcesses() {
    return cluster.getProcesses();
  }

  /** Reads the status, and waits for a status or a checkpoint. */
  public AdminView getAdmin() {
    return cluster.getAdmin();
  }

  public KeyflowClient createClient() {
    return KeyflowClient.builder(
            getProcesses().getNodes(NodeRole.COORDINATOR).stream()
                .map(LocalNode::respAddress)
                .collect(joining(",")))
        .timeout(AdminView.WAIT_TIMEOUT)
        .build();
  }

  public KafkaProducer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            getProcesses().getClusterFile().kafkaBootstrap(),
            "max.request.size",
            8 << 20),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** Starts light, checked traffic for the parcel job. */
  public LoadGenerator startLoad() {
    load =
        new LoadGenerator(WORKLOAD, Shard.ALL, cluster.createLoadTarget(), HistoryWriter.DISABLED);
    load.startScans();
    load.startQueries();
    return load;
  }

  /**
   * Stops the load and the cluster, and asserts that every parcel equals the oracle and P1-P6 held.
   */
  public void verifyPromises() throws IOException, InterruptedException {
    var violations = new Violations();
    violations.addSummary(
        load.finishRun(new Interval(LoadClock.getMillis(), LoadClock.getMillis())).violations());
    cluster.stopAndCheckFiles(violations);
    assertThat(violations.getSummary().examples()).isEmpty();
  }

  @Override
  public void close() {
    try (cluster;
        var _ = load) {
      load = null;
    }
  }
}
