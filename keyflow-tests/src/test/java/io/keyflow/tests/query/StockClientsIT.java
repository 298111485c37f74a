package io.keyflow.tests.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.tests.process.ClusterFixture;
import io.keyflow.tests.query.StockClient.KeyReader;
import io.keyflow.tests.query.StockClient.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Each client instance stays open, on a secured cluster, while one worker is killed and another is
 * lost silently. Every parcel gets one more scan before each verification.
 */
@Tag("long")
class StockClientsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARCEL_COUNT = 30;

  @TempDir private Path directory;
  @AutoClose private ClusterFixture cluster;
  private final BitSet foundParcels = new BitSet();
  private ClusterAccess access;
  private long maxReceivedAttempt;
  private int scanCount;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new ClusterFixture(
            directory,
            3,
            ClusterCredentials.provideLoopbackSettings(directory.resolve("security")));
    access = cluster.getProcesses().getClusterFile().createAccess();
  }

  @Test
  void lettuceJedisAndSpringReadAcrossWorkerLosses() throws Exception {
    try (var lettuce = StockClient.startLettuce(access);
        var jedis = StockClient.startJedis(access);
        var spring = StockClient.startSpringDataRedis(access)) {
      verifyReadsAcrossWorkerLosses(List.of(lettuce, jedis, spring));
    }
  }

  @Test
  @Tag("external")
  void ioredisRedisPyAndRedisCliReadAcrossWorkerLosses() throws Exception {
    try (var ioredis = StockClient.startIoredis(access);
        var redisPy = StockClient.startRedisPy(access);
        var redisCli = StockClient.startRedisCli(access)) {
      verifyReadsAcrossWorkerLosses(List.of(ioredis, redisPy, redisCli));
    }
  }

  private void verifyReadsAcrossWorkerLosses(List<StockClient> clients) throws Exception {
    produceAndVerifyScans(clients, 1);
    cluster.getProcesses().killNode("worker-0");
    produceAndVerifyScans(clients, 2);
    cluster.getProcesses().sendSignal("worker-1", "STOP");
    produceAndVerifyScans(clients, 3);
    produceAndVerifyScans(clients, 3); // Only a subscription that has moved receives these.
  }

  /** Produces one scan for each parcel, whose index is the scan's ID. */
  static void produceScans(ClusterFixture cluster, List<String> parcelIds) {
    try (var producer = cluster.createProducer()) {
      for (int index = 0; index < parcelIds.size(); index++) {
        String scan =
            """
            {"parcel_id":"%s","scan_id":%d,"event_time":1,"facility":"YYC","status":"ARRIVED","lat":1,"lon":2}
            """
                .formatted(parcelIds.get(index), index);
        var _ = producer.send(new ProducerRecord<>("scans", scan.getBytes(UTF_8)));
      }
    }
  }

  private void produceAndVerifyScans(List<StockClient> clients, long minAttempt) {
    produceScans(
        cluster, IntStream.range(0, PARCEL_COUNT).mapToObj(StockClientsIT::getParcelId).toList());
    scanCount++;
    for (StockClient client : clients) {
      new TreeMap<>(client.readers())
          .forEach((operation, reader) -> verifyAllParcels(client, operation, reader, minAttempt));
    }
  }

  private void verifyAllParcels(
      StockClient client, Operation operation, KeyReader reader, long minAttempt) {
    for (int index = 0; index < PARCEL_COUNT; index++) {
      int parcelIndex = index;
      String key = getParcelId(index);
      var condition =
          await(client.name() + " " + operation + " " + key)
              .atMost(TIMEOUT)
              .pollDelay(Duration.ZERO)
              .ignoreExceptionsInstanceOf(Exception.class);
      if (operation == Operation.EXISTS) {
        // Only an error is retried, not a wrong count.
        String counts =
            condition.until(
                () -> reader.readKey(key) + reader.readKey(key + "-absent"),
                replies -> replies.matches("\\d+"));
        assertThat(counts).as("%s EXISTS %s", client.name(), key).isEqualTo("10");
      } else {
        // Survivors answer from the previous attempt until the coordinator starts the next.
        condition.until(
            () -> verifyEnvelope(reader.readKey(key), operation, parcelIndex),
            reply ->
                reply.at("/value/scan_count").asInt(0) == scanCount
                    && reply.get("attempt").asLong() >= minAttempt);
      }
    }
  }

  /** Checks every answer, whatever its attempt. A parcel that was found must remain present. */
  private JsonNode verifyEnvelope(String text, Operation operation, int index) {
    JsonNode envelope = JsonMapper.shared().readTree(text);
    long attempt = envelope.required("attempt").asLong();
    // The latest push may have arrived before the previous read.
    if (operation != Operation.SSUBSCRIBE) {
      assertThat(attempt).as("%s", envelope).isGreaterThanOrEqualTo(maxReceivedAttempt);
    }
    maxReceivedAttempt = Math.max(maxReceivedAttempt, attempt);
    if (envelope.hasNonNull("value") || foundParcels.get(index)) {
      foundParcels.set(index);
      int count = envelope.at("/value/scan_count").asInt(-1);
      assertThat(count).as("%s", envelope).isBetween(1, scanCount);
      assertThat(envelope.at("/value/scan_checksum").asInt(-1))
          .as("%s", envelope)
          .isEqualTo(count * index);
    }
    return envelope;
  }

  private static String getParcelId(int index) {
    return "1Z999AA1%010d".formatted(index);
  }
}
