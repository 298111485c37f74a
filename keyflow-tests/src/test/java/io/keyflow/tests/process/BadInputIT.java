package io.keyflow.tests.process;

import static io.keyflow.bench.cluster.AdminView.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.bench.Json;
import io.keyflow.bench.check.LocationAnswer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Tag("long")
class BadInputIT {
  private static final int PARTITION = 2;
  private static final String VALID_SCAN =
      """
      {"parcel_id":"P1","scan_id":7,"event_time":1,"facility":"YYC","status":"ARRIVED","lat":1.5,"lon":2.5}""";

  /** Each character stands for one byte. */
  private static final List<String> BAD_RECORDS =
      List.of(
          "",
          "not JSON",
          "[]",
          "null",
          VALID_SCAN.substring(0, 40),
          VALID_SCAN + VALID_SCAN,
          VALID_SCAN.replace("\"P1\"", "null"),
          VALID_SCAN.replace(":7,", ":-7,"),
          VALID_SCAN.replace(":7,", ":\"seven\","),
          VALID_SCAN.replace("YYC", "ÿþ"),
          VALID_SCAN.replace("YYC", "x".repeat(2 << 20)),
          VALID_SCAN.replace(
              "}", ",\"unknown\":" + "[".repeat(100_000) + "]".repeat(100_000) + "}"));

  @Test
  void keepsEachBadRecordOnceAndAppliesTheOthersAcrossACrash(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (var cluster = new ClusterFixture(directory, 1, Map.of());
        var producer = cluster.createProducer();
        var client = cluster.createClient()) {
      for (String record : BAD_RECORDS) {
        producer
            .send(new ProducerRecord<>("scans", PARTITION, null, record.getBytes(ISO_8859_1)))
            .get();
        producer
            .send(new ProducerRecord<>("scans", PARTITION, null, VALID_SCAN.getBytes(ISO_8859_1)))
            .get();
      }
      // A tombstone is not a bad record. The scan after it proves that it has been read.
      producer.send(new ProducerRecord<>("scans", PARTITION, new byte[] {1}, null)).get();
      producer
          .send(new ProducerRecord<>("scans", PARTITION, null, VALID_SCAN.getBytes(ISO_8859_1)))
          .get();
      int expectedScanCount = BAD_RECORDS.size() + 1;
      var view = client.getRawView("location");
      await()
          .atMost(WAIT_TIMEOUT)
          .until(
              () ->
                  LocationAnswer.parseJson(view.get("P1").getEnvelope()).getScanCount()
                      >= expectedScanCount);

      cluster.getProcesses().restartNode("worker-0");
      String clusterId = cluster.getAdmin().waitForNewCheckpoint().clusterId();

      assertThat(LocationAnswer.parseJson(view.get("P1").getEnvelope()).getScanCount())
          .isEqualTo(expectedScanCount);
      assertThat(cluster.getAdmin().waitForNewCheckpoint().rejectedRecordCount())
          .isEqualTo(BAD_RECORDS.size());
      cluster
          .getAdmin()
          .waitForStatus(
              "publication of the rejected records",
              status -> status.unpublishedRecordCount() == 0);
      List<JsonNode> rejected =
          readRejectedRecords(
              cluster.getProcesses().getDirectory().resolve("checkpoints/rejected/" + clusterId));
      assertThat(rejected.size()).isEqualTo(BAD_RECORDS.size());
      for (int index = 0; index < rejected.size(); index++) {
        JsonNode record = rejected.get(index);
        assertThat(record.path("partition").asString()).endsWith(Integer.toString(PARTITION));
        assertThat(record.path("offset").asLong()).isEqualTo(2L * index);
        assertThat(record.path("cause").asString()).isNotBlank();
        assertThat(getContent(record)).isEqualTo(BAD_RECORDS.get(index));
      }
    }
  }

  private static String getContent(JsonNode record) {
    if (record.has("value_base64")) {
      return new String(
          Base64.getDecoder().decode(record.path("value_base64").asString()), ISO_8859_1);
    }
    return record.hasNonNull("value") ? record.path("value").asString() : null;
  }

  private static List<JsonNode> readRejectedRecords(Path directory) throws IOException {
    List<JsonNode> records = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        Files.readAllLines(file).forEach(line -> records.add(Json.MAPPER.readTree(line)));
      }
    }
    return records;
  }
}
