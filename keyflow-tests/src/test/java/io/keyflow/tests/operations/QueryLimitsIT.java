package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.query.RawConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One worker with a heap of 256 MiB, which lowers its read size limit to under 16 MiB. */
@Tag("long")
class QueryLimitsIT {
  private static final int ELEMENT_LENGTH = 1 << 20;
  private static final Map<String, Integer> SIZE_BY_KEY =
      Map.of("small", 1, "blocked", 1, "large", 12, "oversized", 160);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  @AutoClose private static CounterCluster cluster;
  @AutoClose private static KeyflowClient client;
  private static LocalNode worker;

  /** Each event appends one element to its key's list. */
  public static final class ListJob implements Job {
    private static final ListStateDescriptor<String> LIST =
        new ListStateDescriptor<>("list", Codecs.STRING, 1_000);

    public record Event(String key) {}

    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Event.class)
          .keyBy(Event.class, Event::key)
          .process(
              "lists",
              (Event _, KeyedContext<Void> context) ->
                  context.get(LIST).add("x".repeat(ELEMENT_LENGTH)))
          .withState(LIST)
          .withView("size", Codecs.LONG, state -> (long) state.get(LIST).size())
          .withView("list", Codecs.listOf(Codecs.STRING), state -> state.get(LIST).toList())
          .withView(
              "expanded",
              Codecs.listOf(Codecs.STRING),
              _ -> Collections.nCopies(1_000_000, "x".repeat(1_000)))
          .withView("blocking", Codecs.LONG, ListJob::blockOneKey);
    }

    private static Long blockOneKey(StateReader state) {
      while (state.getKey().equals("blocked")) {
        LockSupport.parkNanos(1_000_000);
        Thread.interrupted();
      }
      return 1L;
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new CounterCluster(
            directory.resolve("cluster"),
            1,
            1,
            Map.of(
                "job.jar",
                CounterCluster.writeJobJar(directory, ListJob.class).toString(),
                "job.class-name",
                ListJob.class.getName(),
                "checkpoint.interval",
                "1h",
                "checkpoint.save-interval",
                "1h"),
            new NodeCustomizer() {
              @Override
              public List<String> getJvmOptions(LocalNode node) {
                return node.role() == NodeRole.WORKER ? List.of("-Xmx256m") : List.of();
              }
            });
    worker = cluster.getProcesses().getNodes(NodeRole.WORKER).getFirst();
    client = cluster.createClient();
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      String topic = cluster.getProcesses().getClusterFile().topic();
      SIZE_BY_KEY.forEach(
          (key, size) -> {
            for (int index = 0; index < size; index++) {
              var _ =
                  producer.send(
                      new ProducerRecord<>(topic, ("{\"key\":\"" + key + "\"}").getBytes(UTF_8)));
            }
          });
    }
    SIZE_BY_KEY.forEach(
        (key, size) ->
            await()
                .atMost(CounterCluster.TIMEOUT)
                .until(() -> readValue("size", key).equals(size.toString())));
  }

  @Test
  void answersConcurrentLargeReadsWhole() {
    List<KeyflowClient> clients = Stream.generate(cluster::createClient).limit(8).toList();
    try {
      assertThat(
              clients.stream()
                  .map(other -> other.getView("list", String[].class).getAsync("large"))
                  .toList())
          .map(CompletableFuture::join)
          .map(answer -> Stream.of(answer.getValue().orElseThrow()).mapToInt(String::length).sum())
          .containsOnly(12 * ELEMENT_LENGTH);
    } finally {
      clients.forEach(KeyflowClient::close);
    }
  }

  @Test
  void namesLimitForOversizedStateAndOversizedJson() throws IOException {
    for (List<String> target :
        List.of(List.of("list", "oversized"), List.of("expanded", "small"))) {
      assertThatThrownBy(() -> readValue(target.getFirst(), target.getLast()))
          .isExactlyInstanceOf(KeyflowException.class)
          .hasMessageContaining("query.max-read-size");
    }
    try (var http = new RawConnection(worker.getAddress().getHttpEndpoint())) {
      assertThat(http.executeHttp("GET /v1/state/list/oversized"))
          .startsWith("HTTP/1.1 500")
          .contains("query.max-read-size");
    }

    assertThat(readValue("size", "oversized")).isEqualTo("160");
    assertThat(cluster.getProcesses().getAdminClient().getStatus().path("attempt").asLong())
        .isEqualTo(1);
  }

  @Test
  void servesOtherKeysAndNamesViewThatNeverReturns() {
    for (int index = 0; index < 20; index++) {
      assertThatThrownBy(() -> readValue("blocking", "blocked"))
          .hasMessageContaining("query.view-timeout");
      assertThat(readValue("blocking", "small")).isEqualTo("1");
    }

    await()
        .atMost(CounterCluster.TIMEOUT)
        .until(() -> cluster.awaitWaitReason("SLOW_VIEW").contains("View blocking"));
  }

  @Test
  void ignoresHangUpOfProcessGroup() throws IOException {
    cluster.getProcesses().sendSignal(worker.name(), "HUP");

    assertThat(readValue("size", "small")).isEqualTo("1");
    assertThat(Files.readString(worker.getLogFile())).doesNotContain("SIGHUP");
  }

  private static String readValue(String view, String key) {
    return client.getRawView(view).get(key).getValue().orElse("");
  }
}
