package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.Installation;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.store.FileSystemStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class AdminApiIT {
  private static CounterCluster cluster;
  private static AdminClient admin;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster =
        new CounterCluster(directory, 3, 1, Map.of("sinks.rejected-records", "kafka:dead-letters"));
    admin = cluster.getProcesses().getAdminClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void localStartRefusesToChangeTheSettingsOfRunningNodes() throws Exception {
    var result = cluster.runCommand("local", "start", "--set", "checkpoint.interval=7s");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("[checkpoint.interval]", "keyflow local stop");
  }

  @Test
  void everyCoordinatorLeadsAClientToTheStatusAndOneReportsClusterMetrics() {
    try (var http = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                var metrics = new StringBuilder();
                for (LocalNode node : cluster.getProcesses().getNodes(NodeRole.COORDINATOR)) {
                  var request =
                      HttpRequest.newBuilder(
                              URI.create("http://" + node.httpAddress() + "/v1/status"))
                          .build();
                  assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                      .contains("\"state\":\"RUNNING\"");
                  metrics.append(admin.getText(node.getAddress().getHttpEndpoint(), "/metrics"));
                }
                assertThat(metrics)
                    .containsOnlyOnce("keyflow_coordinator_leader 1.0")
                    .containsOnlyOnce("keyflow_cluster_state{state=\"RUNNING\"} 1.0");
              });
    }
  }

  @Test
  void exampleAlertsUseExistingMetrics() throws IOException {
    // Only the leader has the metrics of the operators.
    String metrics =
        await()
            .atMost(CounterCluster.TIMEOUT)
            .until(
                () ->
                    Stream.of("coordinator-0", "coordinator-1", "coordinator-2", "worker-0")
                        .map(name -> cluster.getProcesses().getNode(name).getAddress())
                        .map(address -> admin.getText(address.getHttpEndpoint(), "/metrics"))
                        .collect(joining()),
                text -> text.contains("keyflow_operator_"));
    String alerts = Files.readString(Installation.getHome().resolve("deploy/alerts.yaml"));

    // SecureClusterIT checks the metrics of credentials, which only a secured cluster has.
    assertThat(
            Pattern.compile("keyflow(?!_certificate|_credentials)(_[a-z]+)+\\b")
                .matcher(alerts)
                .results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
  }

  @Test
  void statusListsTheCoordinatorsAndWaitNamesTheMissingBackups() throws Exception {
    cluster.awaitStatus(status -> status.path("redundancy_gaps").size() == 1);

    var wait = cluster.runCommand("wait", "--timeout", "1s");

    assertThat(wait.exitCode()).isEqualTo(1);
    assertThat(wait.output())
        .contains("16384 key groups have no backup, because the job has only one worker");
    assertThat(cluster.runCommand("status").output())
        .containsPattern("coordinator-2 +coordinator-2 +\\S+:\\d+ +(LEADER|FOLLOWER)");
  }

  @Test
  void refusesToDrainTheOnlyMachine() throws Exception {
    String machine = admin.getStatus().path("workers").path(0).path("machine").asString();

    assertThat(cluster.runCommand("drain", "--machine", machine).output())
        .contains("Cannot drain machine " + machine);
    assertThat(cluster.runCommand("drain", "--machine", "rack 1/a").output())
        .contains("No worker is on the machine 'rack 1/a'");
  }

  @Test
  void refusesInvalidRequestsWithTheirCause() {
    assertThatThrownBy(() -> admin.postJson("/v1/savepoints", Map.of()))
        .hasMessageContaining("uri is missing");
    assertThatThrownBy(() -> admin.postJson("/v1/restore", Map.of("url", "x")))
        .hasMessageContaining("url");
    assertThatThrownBy(
            () -> admin.postJson("/v1/restore", Map.of("empty", true, "checkpoint_id", 1)))
        .hasMessageContaining("exclude each other");
    assertThatThrownBy(() -> admin.postJson("/v1/workers/absent/drain", Map.of()))
        .hasMessageContaining("'absent'");
  }

  @Test
  void validatesEachOfThousandsOfPositions() {
    List<Map<String, Object>> positions = new ArrayList<>();
    for (int partition = 0; partition < 10_000; partition++) {
      positions.add(Map.of("source", "events", "partition", partition, "offset", 0));
    }
    positions.add(Map.of("source", "events", "partition", "events-0", "offset", 1.5));

    assertThatThrownBy(() -> admin.postJson("/v1/restore", Map.of("positions", positions)))
        .hasMessageContaining("offset is 1.5");
  }

  @Test
  void keepsARejectedRecordThatIsTooLargeForTheDeadLetterTopic() throws Exception {
    String largeValue = "x".repeat(3_000_000);
    try (var traffic = new CounterTraffic(cluster.getBootstrapServers());
        var producer =
            traffic.getInputTopic().createProducer(Map.of("max.request.size", "4000000"))) {
      producer.send(new ProducerRecord<>("events", 0, null, largeValue)).get();
      producer.send(new ProducerRecord<>("events", 0, null, "not json")).get();
      traffic.produceEvents(0);

      traffic.awaitExactOutput();
    }

    cluster.awaitStatus(status -> status.path("unpublished_record_count").asLong() == 0);
    JsonNode records = admin.getJson("/v1/rejected").path("records");
    assertThat(records.findValuesAsString("offset")).containsExactly("1", "0");
    assertThat(records.path(0).path("value").asString()).isEqualTo("not json");
    assertThat(records.path(1).path("truncated").asBoolean()).isTrue();
    var store = new FileSystemStore(cluster.getStoreDirectory());
    String stored =
        new String(store.readObject(store.listAllObjects("rejected/").getFirst().name()), UTF_8);
    assertThat(stored.contains(largeValue)).as("the store has the whole value").isTrue();
  }
}
