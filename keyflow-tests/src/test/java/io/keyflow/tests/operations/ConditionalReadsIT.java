package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import io.keyflow.tests.process.ClusterFixture;
import io.lettuce.core.cluster.RedisClusterClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads after a position (Q5) and saved reads (Q6), through each interface of real workers. */
@Tag("long")
class ConditionalReadsIT {
  /** Counts the numbers that are not negative, each by itself and then all under {@code all}. */
  public static final class CountJob implements Job {
    private static final ValueStateDescriptor<Long> COUNT =
        new ValueStateDescriptor<>("count", Codecs.LONG);

    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Long.class)
          .filter(number -> number >= 0)
          .keyBy(Codecs.LONG, String::valueOf)
          .process("numbers", CountJob::countNumber)
          .withState(COUNT)
          .withView("count", Codecs.LONG, key -> key.get(COUNT).get())
          .keyBy(Codecs.LONG, _ -> "all")
          .process("totals", CountJob::countNumber)
          .withState(COUNT)
          .withView("total", Codecs.LONG, key -> key.get(COUNT).get());
    }

    private static void countNumber(Long number, KeyedContext<Long> key) {
      key.get(COUNT).set(key.get(COUNT).getOrDefault(0L) + 1);
      key.emit(number);
    }
  }

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();

  @AutoClose private KafkaProducer<byte[], byte[]> producer;
  private String httpPrefix;
  private long totalCount;

  @Test
  void readsOwnWritesThroughEachInterfaceAndKeepsASavedAnswerAfterALoss(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    var settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, CountJob.class).toString(),
            "job.class-name", CountJob.class.getName(),
            "checkpoint.backups", "false");
    try (var cluster = new ClusterFixture(directory, 3, settings);
        KeyflowClient client = cluster.createClient()) {
      producer = cluster.createProducer();
      LocalNode seed = cluster.getProcesses().getNodes(NodeRole.COORDINATOR).getFirst();
      httpPrefix = "http://" + seed.httpAddress() + "/v1/state/";
      StateView<Long> totals = client.getView("total", Long.class);

      for (int number = 0; number < 30; number++) {
        RecordMetadata record = sendNumber(number);
        assertThat(
                totals.after("events", record.partition(), record.offset()).get("all").getValue())
            .contains(totalCount);
      }
      checkStockClients(seed.respAddress());

      RecordMetadata record = sendNumber(0);
      var saved = totals.after("events", record.partition(), record.offset()).saved().get("all");
      assertThat(saved.getValue()).contains(totalCount);
      // Without Kafka, the new owner can have the count only from the saved checkpoint.
      cluster
          .getProcesses()
          .killNode(cluster.getProcesses().getNodes(NodeRole.KAFKA).getFirst().name());
      cluster
          .getProcesses()
          .killNode(
              cluster
                  .getProcesses()
                  .getAdminClient()
                  .getJson("/v1/locations/all")
                  .get("worker")
                  .asString());
      var recovered = totals.saved().get("all");
      assertThat(recovered.getAttempt()).isGreaterThan(saved.getAttempt());
      assertThat(recovered.getValue()).contains(totalCount);
    }
  }

  private void checkStockClients(String seedAddress) throws Exception {
    try (var redis = RedisClusterClient.create("redis://" + seedAddress);
        var connection = redis.connect()) {
      for (int number = 100; number < 130; number++) {
        String key = Integer.toString(number);
        assertThat(connection.sync().hget(key, "count?" + formatOption(sendNumber(number))))
            .endsWith("\"value\":1}");
        assertThat(sendGet("count/" + key + "?" + formatOption(sendNumber(number))).body())
            .endsWith("\"value\":2}");
      }
      String savedOptions = "?isolation=saved&" + formatOption(sendNumber(0));
      assertThat(connection.sync().hget("all", "total" + savedOptions)).endsWith(totalCount + "}");
      for (String droppedRecord : List.of("-1", "{malformed")) {
        assertThat(
                sendGet("total/all?isolation=saved&" + formatOption(sendText(droppedRecord)))
                    .body())
            .endsWith(totalCount + "}");
      }
      assertThatThrownBy(() -> connection.sync().hget("all", "total?after=other:0:0"))
          .hasMessageContaining("Its sources are [events]");
    }
    HttpResponse<String> future = sendGet("total/all?after=events:0:1000000&timeout_ms=200");
    assertThat(future.statusCode()).isEqualTo(503);
    assertThat(future.body()).contains("events:0:1000000", "has applied only the offsets below");
    assertThat(sendGet("total/all?after=events:99:0&timeout_ms=0").body())
        .contains("whose partition the source does not have");
  }

  private RecordMetadata sendNumber(int number) throws Exception {
    totalCount++;
    return sendText(Integer.toString(number));
  }

  private RecordMetadata sendText(String text) throws Exception {
    int partition = (int) (totalCount % ClusterFixture.PARTITION_COUNT);
    return producer
        .send(new ProducerRecord<>("events", partition, null, text.getBytes(UTF_8)))
        .get();
  }

  private HttpResponse<String> sendGet(String target) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(httpPrefix + target)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String formatOption(RecordMetadata record) {
    return "after=events:" + record.partition() + ":" + record.offset();
  }
}
