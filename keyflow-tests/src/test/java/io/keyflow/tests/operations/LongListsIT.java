package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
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
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.type.TypeReference;

/** Real workers keep the old part of long lists on disk (K14). */
@Tag("long")
class LongListsIT {
  private static final int KEY_COUNT = 4;
  private static final int MAX_LENGTH = 50_000;
  private static final long NUMBER_COUNT = KEY_COUNT * 70_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Appends each number to one of the lists. A negative one stores the sum of its list instead. */
  public static final class ListJob implements Job {
    private static final ListStateDescriptor<Long> NUMBERS =
        new ListStateDescriptor<>("numbers", Codecs.LONG, MAX_LENGTH);
    private static final ValueStateDescriptor<Long> SUM =
        new ValueStateDescriptor<>("sum", Codecs.LONG);

    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Long.class)
          .keyBy(Codecs.LONG, number -> "k" + Math.floorMod(number, KEY_COUNT))
          .process(
              "lists",
              (Long number, KeyedContext<Void> key) -> {
                if (number >= 0) {
                  key.get(NUMBERS).add(number);
                } else {
                  key.get(SUM).set(key.get(NUMBERS).toList().stream().reduce(0L, Long::sum));
                }
              })
          .withState(NUMBERS, SUM)
          .withPagedView("pages", NUMBERS, 1000)
          .withView("whole", Codecs.listOf(Codecs.LONG), key -> key.get(NUMBERS).toList())
          .withView("sum", Codecs.LONG, key -> key.get(SUM).get());
    }
  }

  @Test
  void queriesAndCallsReadWholeListsAfterTheLossOfAWorker(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    var settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, ListJob.class).toString(),
            "job.class-name", ListJob.class.getName(),
            "worker.state-memory", "64KiB");
    try (var cluster = new ClusterFixture(directory, 3, settings);
        var producer = cluster.createProducer();
        KeyflowClient client = cluster.createClient()) {
      LongStream.range(0, NUMBER_COUNT / 2).forEach(number -> sendNumber(producer, number));
      waitUntilListsAreCold(cluster);
      LongStream.range(NUMBER_COUNT / 2, NUMBER_COUNT)
          .forEach(number -> sendNumber(producer, number));
      cluster.getProcesses().killNode("worker-1");

      StateView<List<Long>> whole = client.getView("whole", new TypeReference<>() {});
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = "k" + index;
        List<Long> expected = listNumbers(index);
        await()
            .atMost(TIMEOUT)
            .until(() -> whole.get(key).getValue().filter(expected::equals).isPresent());
      }
      waitUntilListsAreCold(cluster);
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = "k" + index;
        assertThat(readPages(client, key)).isEqualTo(listNumbers(index));
        sendNumber(producer, index - KEY_COUNT);
        StateView<Long> sum = client.getView("sum", Long.class);
        await().atMost(TIMEOUT).until(() -> sum.get(key).getValue().isPresent());
        assertThat(sum.get(key).getValue())
            .isEqualTo(listNumbers(index).stream().reduce(Long::sum));
      }
    }
  }

  private static void waitUntilListsAreCold(ClusterFixture cluster) {
    var _ =
        cluster
            .getAdmin()
            .waitForStatus(
                "over 200 KB of lists in segments",
                status ->
                    status.workers().stream().mapToLong(worker -> worker.coldBytes()).sum()
                        > 200_000);
  }

  private static List<Long> readPages(KeyflowClient client, String key) {
    StateView<Page<Long>> view = client.getView("pages", new TypeReference<>() {});
    Page<Long> page = view.get(key).getValue().orElseThrow();
    List<Long> numbers = new ArrayList<>(page.items());
    while (page.nextCursor() != null) {
      page = view.withCursor(page.nextCursor()).get(key).getValue().orElseThrow();
      if (page.first()) {
        numbers.clear();
      }
      numbers.addAll(page.items());
    }
    return numbers;
  }

  private static List<Long> listNumbers(int keyIndex) {
    return LongStream.range(NUMBER_COUNT - KEY_COUNT * MAX_LENGTH, NUMBER_COUNT)
        .filter(number -> number % KEY_COUNT == keyIndex)
        .boxed()
        .toList();
  }

  /** One partition keeps the order. */
  private static void sendNumber(Producer<byte[], byte[]> producer, long number) {
    var _ =
        producer.send(
            new ProducerRecord<>("events", 0, null, Long.toString(number).getBytes(UTF_8)));
  }
}
