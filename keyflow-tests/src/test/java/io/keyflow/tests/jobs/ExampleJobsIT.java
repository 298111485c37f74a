package io.keyflow.tests.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.Page;
import io.keyflow.tests.jobs.ScanFeed.SentScan;
import io.keyflow.tests.process.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/**
 * Runs each example on real processes while nodes are killed, and compares it with an oracle that
 * shares no code with it.
 */
@Tag("long")
class ExampleJobsIT {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void facilityInventoryEqualsOracle() throws Exception {
    try (var cluster = startCluster("FacilityInventoryJob", Map.of());
        var feed = new ScanFeed(cluster.createProducer(), ClusterFixture.PARTITION_COUNT)) {
      killWorkersAndLeader(cluster, () -> {});

      assertInventory(cluster, feed.stopProducing());
    }
  }

  @Test
  void facilityInventoryFromGrowingFilesEqualsOracle() throws Exception {
    Path inputDirectory = Files.createDirectory(directory.resolve("input"));
    var random = new SplittableRandom(1);
    List<SentScan> scans = new ArrayList<>();
    Runnable appendScans =
        () -> {
          appendScans(inputDirectory.resolve("growing.jsonl"), scans, random);
          appendScans(inputDirectory.resolve("part-" + scans.size() + ".jsonl"), scans, random);
        };
    try (var cluster =
        startCluster(
            "FacilityInventoryJob", Map.of("sources.scans", inputDirectory.toUri().toString()))) {
      killWorkersAndLeader(cluster, appendScans);

      assertInventory(cluster, scans);
    }
  }

  @Test
  void alertsAppearOnceAcrossOutageLongerThanTransactionTimeout() throws Exception {
    var settings =
        Map.of(
            "job.parameters.hours",
            "1",
            // The feed is a backfill, and its last scan must raise no alert.
            "job.parameters.advance-while-idle",
            "false",
            "kafka.transaction.timeout.ms",
            Long.toString(TRANSACTION_TIMEOUT.toMillis()));
    try (var cluster = startCluster("OverdueParcelAlertJob", settings);
        var output = openOutput(cluster, "parcel-alerts");
        var feed = new ScanFeed(cluster.createProducer(), ClusterFixture.PARTITION_COUNT)) {
      killWorkersAndLeader(cluster, () -> output.waitForValueCount(output.readValues().size() + 1));
      LocalCluster processes = cluster.getProcesses();
      List<String> nodes =
          processes.getClusterFile().nodes().stream()
              .filter(node -> node.role() != NodeRole.KAFKA)
              .map(LocalNode::name)
              .toList();
      // With the broker paused, the output of the next checkpoints is durable but cannot be
      // published.
      String broker = processes.getNodes(NodeRole.KAFKA).getFirst().name();
      processes.sendSignal(broker, "STOP");
      cluster.getAdmin().waitForNewCheckpoint();
      cluster.getAdmin().waitForNewCheckpoint();
      nodes.forEach(processes::killNode);
      processes.sendSignal(broker, "CONT");
      Thread.sleep(TRANSACTION_TIMEOUT.multipliedBy(2));
      nodes.forEach(processes::restartNode);

      List<SentScan> scans = feed.stopProducing();
      advanceWatermark(
          cluster, scans.getLast().eventTime() + 2 * HOUR_MILLIS, ClusterFixture.PARTITION_COUNT);
      assertOutput(cluster, output, computeAlerts(scans));
    }
  }

  @Test
  void hourlyCountsEqualOracleWithAnIdlePartition() throws Exception {
    int activePartitionCount = ClusterFixture.PARTITION_COUNT - 1;
    try (var cluster = startCluster("HourlyScanCountJob", Map.of());
        var output = openOutput(cluster, "hourly-scan-counts");
        var feed = new ScanFeed(cluster.createProducer(), activePartitionCount);
        KeyflowClient client = cluster.createClient()) {
      output.waitForValueCount(1);
      killWorkersAndLeader(cluster, () -> {});

      List<SentScan> scans = feed.stopProducing();
      long openHour = scans.getLast().eventTime() / HOUR_MILLIS + 3;
      advanceWatermark(cluster, openHour * HOUR_MILLIS, activePartitionCount);
      List<String> expected = computeHourlyCounts(scans);
      assertOutput(cluster, output, expected);
      assertThat(client.getRawView("hourly").get("end").getValue().orElse(null))
          .isEqualTo("[" + formatWindow("end", openHour, activePartitionCount) + "]");
      String lastWindow =
          expected.stream().filter(window -> window.contains("\"facility-0\"")).toList().getLast();
      assertThat(client.getRawView("hourly").get("facility-0").getValue().orElse(null))
          .endsWith(lastWindow + "]");
    }
  }

  @Test
  void truckIndexIsPagedCompletelyAcrossLossOfItsOwner() throws Exception {
    List<String> parcelIds =
        IntStream.range(0, 5_000).mapToObj(index -> "p" + index).sorted().toList();
    try (var cluster =
            startCluster(
                "TruckIndexJob",
                ClusterCredentials.provideLoopbackSettings(directory.resolve("security")));
        var producer = cluster.createProducer();
        KeyflowClient client =
            cluster.getProcesses().getClusterFile().createAccess().createClient()) {
      for (String parcelId : parcelIds) {
        String loading =
            "{\"parcel_id\":\"%s\",\"truck_id\":\"T\",\"event_time\":1}".formatted(parcelId);
        var _ = producer.send(new ProducerRecord<>("loadings", loading.getBytes(UTF_8)));
      }
      var count = new AtomicInteger();
      var view =
          client.getView("parcels", new TypeReference<Page<Page.IndexItem<Long, JsonNode>>>() {});
      var _ =
          view.subscribe("T", answer -> answer.getValue().map(Page::size).ifPresent(count::set));
      await().atMost(CommittedOutput.WAIT_TIMEOUT).until(() -> count.get() == parcelIds.size());
      cluster.getAdmin().waitForNewCheckpoint();
      cluster.getAdmin().waitForNewCheckpoint();
      var page = view.get("T", CommittedOutput.WAIT_TIMEOUT).getValue().orElseThrow();
      assertThat(page.items()).hasSize(100);

      LocalCluster processes = cluster.getProcesses();
      processes.killNode(
          processes.getAdminClient().getJson("/v1/locations/T").get("worker").asString());

      List<String> readIds =
          new ArrayList<>(page.items().stream().map(Page.IndexItem::key).toList());
      while (page.nextCursor() != null) {
        page =
            view.withCursor(page.nextCursor())
                .get("T", CommittedOutput.WAIT_TIMEOUT)
                .getValue()
                .orElseThrow();
        assertThat(page.first()).as("the cursor survives the recovery").isFalse();
        page.items().forEach(entry -> readIds.add(entry.key()));
      }
      assertThat(readIds).isEqualTo(parcelIds);
    }
  }

  private ClusterFixture startCluster(String jobName, Map<String, String> settings)
      throws IOException {
    var allSettings = new HashMap<>(settings);
    allSettings.put("job.class-name", "io.keyflow.examples." + jobName);
    return new ClusterFixture(directory, 3, allSettings);
  }

  private static CommittedOutput openOutput(ClusterFixture cluster, String topic) {
    return new CommittedOutput(cluster.getProcesses().getClusterFile().kafkaBootstrap(), topic);
  }

  /** Kills and restarts a worker, then the leader, then both. */
  private static void killWorkersAndLeader(ClusterFixture cluster, Runnable beforeEachFault) {
    for (List<String> targets :
        List.of(List.of("worker-0"), List.of("leader"), List.of("worker-1", "leader"))) {
      String leader = cluster.getAdmin().waitForNewCheckpoint().leader();
      beforeEachFault.run();
      List<String> nodes =
          targets.stream().map(name -> name.equals("leader") ? leader : name).toList();
      nodes.forEach(cluster.getProcesses()::killNode);
      nodes.forEach(cluster.getProcesses()::restartNode);
      cluster.getAdmin().waitForNewCheckpoint();
      cluster.getProcesses().waitUntilReady(CommittedOutput.WAIT_TIMEOUT);
    }
  }

  private static void appendScans(Path file, List<SentScan> scans, SplittableRandom random) {
    List<SentScan> added =
        IntStream.range(scans.size(), scans.size() + 5_000)
            .mapToObj(index -> ScanFeed.createScan(index, random))
            .toList();
    try {
      Files.write(
          file,
          added.stream().map(SentScan::toJson).toList(),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scans.addAll(added);
  }

  /** Sends a scan of parcel and facility {@code end} to each partition. */
  private static void advanceWatermark(ClusterFixture cluster, long eventTime, int partitionCount)
      throws Exception {
    byte[] scan = new SentScan("end", 0, eventTime, "end").toJson().getBytes(UTF_8);
    try (var producer = cluster.createProducer()) {
      for (int partition = 0; partition < partitionCount; partition++) {
        producer.send(new ProducerRecord<>("scans", partition, null, scan)).get();
      }
    }
  }

  private static void assertInventory(ClusterFixture cluster, List<SentScan> scans) {
    Map<String, String> facilitiesByParcel = new HashMap<>();
    scans.stream()
        .sorted(Comparator.comparingLong(SentScan::eventTime).thenComparingLong(SentScan::scanId))
        .forEach(scan -> facilitiesByParcel.put(scan.parcelId(), scan.facility()));
    Map<String, Long> expectedCounts =
        facilitiesByParcel.values().stream().collect(groupingBy(facility -> facility, counting()));
    try (KeyflowClient client = cluster.createClient()) {
      Runnable assertCounts =
          () ->
              expectedCounts.forEach(
                  (facility, count) ->
                      assertThat(
                              client.getRawView("inventory").get(facility).getValue().orElse(null))
                          .as(facility)
                          .isEqualTo("{\"parcel_count\":" + count + "}"));
      await().atMost(CommittedOutput.WAIT_TIMEOUT).untilAsserted(assertCounts::run);
    }
  }

  private static void assertOutput(
      ClusterFixture cluster, CommittedOutput output, List<String> expected) {
    output.waitForValueCount(expected.size());
    // A duplicate could follow the last expected record.
    cluster.getAdmin().waitForNewCheckpoint();
    cluster.getAdmin().waitForNewCheckpoint();
    Map<String, Integer> excessCounts = new TreeMap<>();
    output.readValues().forEach(value -> excessCounts.merge(value, 1, Integer::sum));
    expected.forEach(value -> excessCounts.merge(value, -1, Integer::sum));
    excessCounts.values().removeIf(count -> count == 0);
    assertThat(excessCounts)
        .as("actual minus expected count, of %d expected records", expected.size())
        .isEmpty();
  }

  private static List<String> computeAlerts(List<SentScan> scans) {
    List<String> alerts = new ArrayList<>();
    scans.stream()
        .collect(groupingBy(SentScan::parcelId))
        .forEach(
            (parcelId, parcelScans) -> {
              long[] times = parcelScans.stream().mapToLong(SentScan::eventTime).sorted().toArray();
              for (int index = 0; index < times.length; index++) {
                if (index == times.length - 1 || times[index + 1] - times[index] > HOUR_MILLIS) {
                  alerts.add(
                      "{\"parcel_id\":\"%s\",\"last_scan_time\":%d}"
                          .formatted(parcelId, times[index]));
                }
              }
            });
    return alerts;
  }

  private static List<String> computeHourlyCounts(List<SentScan> scans) {
    List<String> windows = new ArrayList<>();
    scans.stream()
        .collect(
            groupingBy(
                scan -> scan.eventTime() / HOUR_MILLIS,
                TreeMap::new,
                groupingBy(SentScan::facility, counting())))
        .forEach(
            (hour, counts) ->
                counts.forEach(
                    (facility, count) -> windows.add(formatWindow(facility, hour, count))));
    return windows;
  }

  private static String formatWindow(String facility, long hour, long count) {
    return "{\"key\":\"%s\",\"window_start\":%d,\"window_end\":%d,\"value\":%d}"
        .formatted(facility, hour * HOUR_MILLIS, (hour + 1) * HOUR_MILLIS, count);
  }
}
