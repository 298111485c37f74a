package io.keyflow.tests.operations;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.Page;
import io.keyflow.client.StateView;
import io.keyflow.tests.process.ClusterFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.type.TypeReference;

/** The first answer of an added, changed or restored index must be complete (Q7). */
@Tag("long")
class IndexIT {
  private static final int KEY_COUNT = 60_000;

  /**
   * Indexes each number by its remainder. The divisor 0 omits the index, 7 changes its type, and 11
   * fails for one key.
   */
  public static final class RemainderJob implements Job {
    private static final ValueStateDescriptor<Long> NUMBER =
        new ValueStateDescriptor<>("number", Codecs.LONG);

    @Override
    public void define(JobBuilder job) {
      int divisor = job.getParameter("divisor", 0, Integer::parseInt);
      Stage<Void> stage =
          job.readJson("events", Long.class)
              .keyBy(Codecs.LONG, String::valueOf)
              .process(
                  "numbers", (Long number, KeyedContext<Void> key) -> key.get(NUMBER).set(number))
              .withState(NUMBER)
              .withView("number", NUMBER);
      if (divisor == 7) {
        stage.withIndex(
            "remainder",
            Codecs.LONG,
            Codecs.STRING,
            key -> createEntry(key.get(NUMBER).get(), divisor, "text"));
      } else if (divisor > 0) {
        stage.withIndex(
            "remainder",
            Codecs.LONG,
            Codecs.INT,
            key -> createEntry(key.get(NUMBER).get(), divisor, divisor));
      }
    }

    private static <V> IndexEntry<Long, V> createEntry(long number, int divisor, V value) {
      if (divisor == 11 && number == 12) {
        throw new IllegalStateException("Injected fault");
      }
      return new IndexEntry<>(String.valueOf(number % divisor), number, value);
    }
  }

  @Test
  void fillsIndexAfterDeploymentsALostOwnerAndRestores(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Path jar = CounterCluster.writeJobJar(directory, RemainderJob.class);
    var settings =
        Map.of("job.jar", jar.toString(), "job.class-name", RemainderJob.class.getName());
    try (var cluster = new ClusterFixture(directory, 3, settings);
        KeyflowClient client = cluster.createClient()) {
      LocalCluster processes = cluster.getProcesses();
      Path clusterDirectory = processes.getDirectory();
      produceNumbers(cluster);
      String withoutIndex = "file:" + directory.resolve("without-index");
      String withIndex = "file:" + directory.resolve("with-index");
      runKeyflow("savepoint", "--dir", clusterDirectory, withoutIndex).assertSuccess();

      runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=divisor=3").assertSuccess();
      assertComplete(client, 3);
      runKeyflow("savepoint", "--dir", clusterDirectory, withIndex).assertSuccess();

      runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=divisor=5").assertSuccess();
      processes.killNode(
          processes.getAdminClient().getJson("/v1/locations/1").get("worker").asString());
      assertComplete(client, 5);

      runKeyflow("restore", "--dir", clusterDirectory, withIndex).assertSuccess();
      assertComplete(client, 5);

      runKeyflow(
              "deploy", "--dir", clusterDirectory, jar, "--parameter=divisor=11", "--skip-warm-up")
          .assertSuccess();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(runKeyflow("status", "--dir", clusterDirectory).assertSuccess())
                      .contains("INDEX_FAILING", "key '12'"));

      runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=divisor=7").assertSuccess();
      assertComplete(client, 7);
      for (String savepoint : List.of(withIndex, withoutIndex)) {
        runKeyflow("restore", "--dir", clusterDirectory, savepoint).assertSuccess();
        assertComplete(client, 7);
      }
    }
  }

  private static void produceNumbers(ClusterFixture cluster) throws Exception {
    try (var producer = cluster.createProducer();
        KeyflowClient client = cluster.createClient()) {
      for (int number = 0; number < KEY_COUNT; number++) {
        byte[] event = String.valueOf(number).getBytes(UTF_8);
        var _ = producer.send(new ProducerRecord<>("events", 0, null, event));
      }
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  client
                      .getRawView("number")
                      .get(String.valueOf(KEY_COUNT - 1))
                      .getValue()
                      .isPresent());
    }
  }

  private static void assertComplete(KeyflowClient client, int divisor) {
    StateView<Page<Page.IndexItem<Long, Object>>> view =
        client
            .getView("remainder", new TypeReference<Page<Page.IndexItem<Long, Object>>>() {})
            .withParameter("limit", "5000");
    List<Long> expected =
        LongStream.range(0, KEY_COUNT).filter(number -> number % divisor == 1).boxed().toList();
    Page<Page.IndexItem<Long, Object>> page = view.get("1").getValue().orElseThrow();
    assertThat(page.size()).isEqualTo(expected.size());
    List<Page.IndexItem<Long, Object>> items = new ArrayList<>(page.items());
    while (page.nextCursor() != null) {
      page = view.withCursor(page.nextCursor()).get("1").getValue().orElseThrow();
      items.addAll(page.items());
    }
    assertThat(items.stream().map(Page.IndexItem::sortKey).toList()).isEqualTo(expected);
  }
}
