package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.EventLogChecker;
import io.keyflow.bench.check.Violations;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.client.KeyflowClient;
import io.keyflow.tests.query.StockClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each client instance reads continuously, over TLS and with a read token, while a cluster under
 * load goes through every kind of planned move.
 */
@Tag("long")
class HandoffIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private CounterCluster cluster;
  @AutoClose private CounterTraffic traffic;
  private final List<CounterReader> readers = new ArrayList<>();
  private ClusterAccess access;

  @BeforeEach
  void startSecuredCluster() throws Exception {
    var settings = ClusterCredentials.provideLoopbackSettings(directory.resolve("security"));
    cluster = new CounterCluster(directory.resolve("cluster"), 1, 2, settings);
    traffic = new CounterTraffic(cluster.getBootstrapServers());
    ClusterAccess adminAccess = cluster.getAccess();
    access =
        new ClusterAccess(
            adminAccess.coordinators(),
            adminAccess.caFile(),
            Optional.of(Path.of(settings.get("security.read-token-file"))));
  }

  @Test
  void javaClientsLettuceAndJedisFollowEveryMove() throws Exception {
    try (var loader =
            new ReleasedCluster("0.1.0/4909ef5", directory.resolve("release"))
                .createClientLoader();
        var released = ReleasedCluster.createClient(loader, access);
        KeyflowClient current = access.createClient();
        var lettuce = StockClient.startLettuce(access);
        var jedis = StockClient.startJedis(access)) {
      readers.add(
          new CounterReader(
              "the released client", key -> ReleasedCluster.queryKey(released, "counter", key)));
      readers.add(CounterReader.create(current));
      readers.add(CounterReader.withRetries(lettuce));
      readers.add(CounterReader.withRetries(jedis));
      verifyMoves();
    }
  }

  @Test
  @Tag("external")
  void ioredisAndRedisCliFollowEveryMove() throws Exception {
    try (var ioredis = StockClient.startIoredis(access);
        var redisCli = StockClient.startRedisCli(access)) {
      readers.add(CounterReader.withRetries(ioredis));
      readers.add(CounterReader.withRetries(redisCli));
      verifyMoves();
    }
  }

  private void verifyMoves() throws Exception {
    LocalCluster processes = cluster.getProcesses();
    long attempt = processes.getAdminClient().getStatus().required("attempt").asLong();
    readers.forEach(reader -> reader.start(attempt));
    try {
      try (var _ = traffic.startLoad()) {
        waitForCurrentAnswers();

        cluster.runCommand("drain", "worker-0").assertSuccess();
        waitForCurrentAnswers();

        processes.addWorker();
        processes.waitUntilReady(CounterCluster.TIMEOUT);
        waitForCurrentAnswers();

        processes.sendSignal("worker-1", "TERM");
        await()
            .atMost(CounterCluster.TIMEOUT)
            .until(() -> processes.getNode("worker-1").findProcess().isEmpty());
        waitForCurrentAnswers();

        traffic.getInputTopic().increasePartitionCount(CounterCluster.PARTITION_COUNT + 1);
        cluster.awaitStatus(
            status ->
                status.path("workers").findValues("split_count").stream()
                        .mapToInt(count -> count.asInt())
                        .sum()
                    > CounterCluster.PARTITION_COUNT);
      }
      traffic.produceEvents(CounterCluster.PARTITION_COUNT);
      waitForCurrentAnswers();
    } finally {
      readers.forEach(CounterReader::close);
    }

    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();
    assertThat(processes.getAdminClient().getStatus().required("attempt").asLong())
        .isEqualTo(attempt);
    List<Event> events = Event.readLogs(List.of(processes.getDirectory()));
    assertThat(events)
        .filteredOn(event -> event.type().equals("handoff_switched"))
        .hasSizeGreaterThanOrEqualTo(4);
    var violations = new Violations();
    EventLogChecker.checkEvents(events, violations);
    assertThat(violations.getSummary().examples()).isEmpty();
  }

  /** Waits until every client has read, for every key, the events that were produced so far. */
  private void waitForCurrentAnswers() {
    long count = traffic.getEventCount() / CounterTraffic.KEY_COUNT;
    readers.forEach(reader -> reader.waitForCount(count));
  }
}
