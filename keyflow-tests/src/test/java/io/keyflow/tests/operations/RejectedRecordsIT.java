package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.local.NodeRole;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.server.Json;
import io.keyflow.tests.connectors.TopicEditor;
import io.keyflow.tests.jobs.CommittedOutput;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class RejectedRecordsIT {
  private static final String ESCAPE = Character.toString(0x1B);
  private static final String CONTROL_SEQUENCE_INTRODUCER = Character.toString(0x9B);

  @Test
  void managesRejectedRecordsAndRefusedOutputAcrossFailovers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var cluster =
            new CounterCluster(directory, 3, 1, Map.of("source.max-record-size", "10B"));
        var traffic = new CounterTraffic(cluster.getBootstrapServers())) {
      resubmitRejectedRecords(cluster, traffic);
      listAndDeleteMalformedRecord(cluster, traffic);
      setAsideAndResubmitOutput(cluster, traffic);
    }
  }

  private static void resubmitRejectedRecords(CounterCluster cluster, CounterTraffic traffic)
      throws Exception {
    cluster.awaitStatus(status -> status.path("completed_checkpoint_id").asLong() > 4);
    traffic.produceEvents(0);
    assertThat(cluster.awaitWaitReason("INPUT_REJECTED")).contains("100%");
    awaitRecordCount(cluster, CounterTraffic.KEY_COUNT);
    assertThat(cluster.runCommand("rejected", "replay").exitCode()).isEqualTo(2);
    assertThat(cluster.runCommand("rejected", "replay", "--all").assertFailure())
        .contains("replayed: 0. Failed again: 100.");
    assertThat(listRecords(cluster)).as("rejected again, once").hasSize(CounterTraffic.KEY_COUNT);

    cluster.killNodes(NodeRole.WORKER);
    cluster
        .runCommand("savepoint", "--stop", cluster.getStoreDirectory().resolveSibling("savepoint"))
        .assertSuccess();
    assertThat(cluster.runCommand("rejected", "replay", "--source", "events").assertFailure())
        .contains("queued: 100.", "not known yet");
    restartLeader(cluster);
    cluster.overrideSetting("source.max-record-size", "1MiB");
    cluster.restartNodes(NodeRole.WORKER);
    cluster.runCommand("resume").assertSuccess();
    assertThat(cluster.runCommand("rejected", "replay", "--all").assertSuccess())
        .contains("replayed: 0.");
    traffic.awaitExactState(cluster);
    traffic.awaitExactOutput();
  }

  private static void listAndDeleteMalformedRecord(CounterCluster cluster, CounterTraffic traffic)
      throws Exception {
    String value = ESCAPE + "[2J" + CONTROL_SEQUENCE_INTRODUCER;
    var record = new ProducerRecord<>("events", 1, 12_345L, "the key", value);
    record.headers().add("trace", new byte[] {(byte) 0xFF});
    try (var producer = traffic.getInputTopic().createProducer(Map.of())) {
      producer.send(record).get();
    }
    JsonNode listed = awaitRecordCount(cluster, 1).get(0);
    assertThat(listed.toString())
        .contains(
            "\"timestamp\":12345,\"key\":\"the key\",\"headers\":[{\"name\":\"trace\",\"value_base64\":\"/w==\"}]");
    assertThat(listed.path("value").asString()).isEqualTo(value);
    assertThat(cluster.runCommand("rejected", "list", "--key", "the key").assertSuccess())
        .contains("u001b[2J")
        .doesNotContain(ESCAPE, CONTROL_SEQUENCE_INTRODUCER);

    assertThat(
            cluster.runCommand("rejected", "delete", listed.path("id").asString()).assertSuccess())
        .contains("deleted: 1.");
    assertThat(new FileSystemStore(cluster.getStoreDirectory()).listAllObjects("rejected/"))
        .isEmpty();
  }

  private static void setAsideAndResubmitOutput(CounterCluster cluster, CounterTraffic traffic)
      throws Exception {
    try (var copies = new TopicEditor(cluster.getBootstrapServers(), "copies")) {
      copies.setMaxMessageBytes(10_000);
      String key =
          new Random(1)
              .ints(50_000, 'a', 'z')
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      traffic.getInputTopic().appendValues(0, List.of("{\"key\":\"%s\",\"id\":-1}".formatted(key)));
      assertThat(cluster.awaitWaitReason("SINK_UNAVAILABLE"))
          .contains("Sink 'copies' refuses", key.substring(0, 20));
      traffic.produceEvents(0);
      traffic.awaitExactState(cluster);
      assertThat(listRecords(cluster).findValuesAsString("kind")).containsExactly("refused");
      assertThat(cluster.runCommand("rejected", "replay", "--kind", "refused").assertFailure())
          .contains("retried: 1. Of those, failed again: 1.");

      assertThat(cluster.runCommand("rejected", "set-aside", "--sink", "copies").assertSuccess())
          .contains("set aside: 1.");
      traffic.awaitExactOutput();
      assertThat(cluster.runCommand("rejected", "replay", "--kind", "output").assertFailure())
          .contains("replayed: 0. Failed again: 1.");
      assertThat(awaitRecordCount(cluster, 1).get(0).path("key").asString())
          .as("set aside again")
          .isEqualTo(key);

      copies.setMaxMessageBytes(1_000_000);
      restartLeader(cluster);
      cluster.runCommand("rejected", "replay", "--all").assertSuccess();
      cluster.awaitStatus(status -> status.path("unpublished_record_count").asLong() == 0);
      try (var output = new CommittedOutput(cluster.getBootstrapServers(), "copies")) {
        await()
            .atMost(CounterCluster.TIMEOUT)
            .pollInSameThread()
            .untilAsserted(
                () ->
                    assertThat(output.readValues())
                        .hasSize(2 * CounterTraffic.KEY_COUNT + 1)
                        .doesNotHaveDuplicates());
      }
      assertThat(listRecords(cluster)).isEmpty();
    }
  }

  private static void restartLeader(CounterCluster cluster) {
    JsonNode before = cluster.awaitStatus(_ -> true);
    String leader = before.path("leader").asString();
    cluster.getProcesses().killNode(leader);
    cluster.awaitStatus(status -> status.path("term").asLong() > before.path("term").asLong());
    cluster.getProcesses().restartNode(leader);
    await()
        .atMost(CounterCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                cluster
                    .getProcesses()
                    .getAdminClient()
                    .getText(
                        cluster.getProcesses().getNode(leader).getAddress().getHttpEndpoint(),
                        "/readyz"));
  }

  private static JsonNode awaitRecordCount(CounterCluster cluster, int recordCount) {
    return await()
        .atMost(CounterCluster.TIMEOUT)
        .until(
            () -> listRecords(cluster),
            records ->
                records.size() == recordCount
                    && !records.findValuesAsString("kind").contains("refused"));
  }

  private static JsonNode listRecords(CounterCluster cluster) throws Exception {
    return Json.MAPPER
        .readTree(cluster.runCommand("rejected", "list", "--all", "--json").assertSuccess())
        .path("records");
  }
}
