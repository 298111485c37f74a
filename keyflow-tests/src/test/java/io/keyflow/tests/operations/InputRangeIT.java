package io.keyflow.tests.operations;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.OutputTag;
import io.keyflow.api.SourceStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.window.Windows;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.client.KeyflowClient;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.tests.jobs.CommittedOutput;
import io.keyflow.tests.process.ClusterFixture;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starting offsets, bounded input and side outputs with Kafka and files (R5, K15). */
@Tag("long")
class InputRangeIT {
  private static final int PARTITION_COUNT = ClusterFixture.PARTITION_COUNT;
  private static final int NUMBER_COUNT = 20_000;
  private static final int FIRST_NUMBER_OF_GROUP = 4000;
  private static final int FIRST_NUMBER_OF_TIME = 15_000;
  private static final int LINE_COUNT = 2500;
  private static final int KEY_COUNT = 10;
  private static final int WINDOW_MILLIS = 1000;
  private static final List<String> TOPIC_SOURCES = List.of("by-group", "by-time", "latest");

  private final long startMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

  /**
   * Counts each source's numbers, which are also their event times, in windows that only the end of
   * the input closes. The parameter {@code group} adds all sources but the first.
   */
  public static final class RangeJob implements Job {
    private static final OutputTag<Long> ACCEPTED = new OutputTag<>("accepted", Long.class);
    private static final ValueStateDescriptor<Long> COUNT =
        new ValueStateDescriptor<>("count", Codecs.LONG);

    @Override
    public void define(JobBuilder job) {
      addStages(job, "events", StartingOffsets.latest());
      String group = job.getParameter("group", "", text -> text);
      if (!group.isEmpty()) {
        long timeMillis = job.getParameter("time", 0L, Long::parseLong);
        addStages(job, "by-group", StartingOffsets.committed(group));
        addStages(job, "by-time", StartingOffsets.timestamp(Instant.ofEpochMilli(timeMillis)));
        addStages(job, "latest", StartingOffsets.latest());
        addStages(job, "lines", StartingOffsets.earliest());
      }
    }

    private static void addStages(JobBuilder job, String name, StartingOffsets start) {
      SourceStream<Long> numbers =
          job.readJson(name, Long.class)
              .withEventTime(EventTime.of(Long::longValue, Duration.ofHours(1)))
              .withStartingOffsets(start);
      if (job.getParameter("bounded", true, Boolean::parseBoolean)) {
        numbers.withBoundedInput();
      }
      Stage<Void> counts =
          numbers
              .keyBy(Codecs.LONG, number -> String.valueOf(number % KEY_COUNT))
              .process(
                  name + "-count",
                  (Long number, KeyedContext<Void> key) -> {
                    LockSupport.parkNanos(1_000_000); // The faults must precede the end.
                    key.get(COUNT).set(key.get(COUNT).getOrDefault(0L) + 1);
                    key.output(ACCEPTED, number);
                  })
              .withState(COUNT)
              .withView(name, COUNT);
      counts
          .getSideOutput(ACCEPTED)
          .keyBy(Codecs.LONG, number -> String.valueOf(number % KEY_COUNT))
          .aggregateWindows(
              name + "-windows",
              Windows.ofTumbling(Duration.ofMillis(WINDOW_MILLIS)),
              Codecs.LONG,
              () -> 0L,
              (count, _) -> count + 1)
          .map(
              window ->
                  name + " " + window.key() + " " + window.windowStart() + " " + window.value())
          .writeJson("windows", String.class, text -> text);
    }
  }

  @Test
  void readsExactlyTheRangesOfItsFirstStartDespiteALostWorkerAndLeader(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Path jar = CounterCluster.writeJobJar(directory, RangeJob.class);
    Path lines = directory.resolve("lines.jsonl");
    var settings = Map.of("job.jar", jar.toString(), "job.class-name", RangeJob.class.getName());
    try (var cluster = new ClusterFixture(directory, 3, settings)) {
      LocalCluster processes = cluster.getProcesses();
      Path clusterDirectory = processes.getDirectory();
      String bootstrapServers = processes.getClusterFile().kafkaBootstrap();
      createHistory(cluster, bootstrapServers);
      appendLines(lines);
      assertThat(deployJob(clusterDirectory, jar, lines, "absent").assertFailure())
          .contains("source by-group", "consumer group 'absent' has no offset");

      deployJob(clusterDirectory, jar, lines, "flink").assertSuccess();
      produceNumbers(cluster);
      appendLines(lines);
      ClusterStatus status = cluster.getAdmin().getStatus();
      assertThat(status.finished()).isFalse();
      processes.killNode(status.workers().getFirst().name());
      processes.killNode(status.leader());

      verifyFinishedJob(cluster, bootstrapServers);
      assertThat(runKeyflow("status", "--dir", clusterDirectory).assertSuccess())
          .contains("The job has finished");
      assertThat(
              runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=bounded=false")
                  .assertFailure())
          .contains("every further event of source events would be late");

      String savepoint = "file:" + directory.resolve("finished");
      runKeyflow("savepoint", "--dir", clusterDirectory, savepoint).assertSuccess();
      runKeyflow("restore", "--dir", clusterDirectory, savepoint).assertSuccess();
      cluster.getAdmin().waitForNewCheckpoint();
      verifyFinishedJob(cluster, bootstrapServers);

      // An empty state keeps the starts. Its new ends include the second production.
      runKeyflow("restore", "--dir", clusterDirectory, "--empty", "--yes").assertSuccess();
      cluster.getAdmin().waitForStatus("the second end", ClusterStatus::finished);
      assertCount(cluster, "by-group", 2 * NUMBER_COUNT - FIRST_NUMBER_OF_GROUP);
      assertCount(cluster, "lines", 2 * LINE_COUNT);
      assertCount(cluster, "latest", NUMBER_COUNT);
    }
  }

  private KeyflowProgram.Result deployJob(Path clusterDirectory, Path jar, Path lines, String group)
      throws Exception {
    List<Object> arguments = new ArrayList<>(List.of("deploy", "--dir", clusterDirectory, jar));
    TOPIC_SOURCES.forEach(name -> arguments.add("--source=" + name + "=kafka:history"));
    arguments.add("--source=lines=" + lines.toUri());
    arguments.add("--parameter=group=" + group);
    arguments.add("--parameter=time=" + (startMillis + FIRST_NUMBER_OF_TIME));
    return runKeyflow(arguments.toArray());
  }

  private void createHistory(ClusterFixture cluster, String bootstrapServers) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
      admin.createTopics(List.of(new NewTopic("history", PARTITION_COUNT, (short) 1))).all().get();
      produceNumbers(cluster);
      var offset = new OffsetAndMetadata(FIRST_NUMBER_OF_GROUP / PARTITION_COUNT);
      Map<TopicPartition, OffsetAndMetadata> offsets =
          IntStream.range(0, PARTITION_COUNT)
              .boxed()
              .collect(toMap(partition -> new TopicPartition("history", partition), _ -> offset));
      admin.alterConsumerGroupOffsets("flink", offsets).all().get();
    }
  }

  private void produceNumbers(ClusterFixture cluster) {
    try (var producer = cluster.createProducer()) {
      for (int number = 0; number < NUMBER_COUNT; number++) {
        byte[] value = String.valueOf(number).getBytes(UTF_8);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "history", number % PARTITION_COUNT, startMillis + number, null, value));
      }
    }
  }

  private static void appendLines(Path file) throws IOException {
    Files.write(
        file, IntStream.range(0, LINE_COUNT).mapToObj(String::valueOf).toList(), CREATE, APPEND);
  }

  private static void verifyFinishedJob(ClusterFixture cluster, String bootstrapServers) {
    cluster.getAdmin().waitForStatus("the end of the job", ClusterStatus::finished);
    List<String> expected =
        Stream.of(
                listWindows("by-group", FIRST_NUMBER_OF_GROUP, NUMBER_COUNT),
                listWindows("by-time", FIRST_NUMBER_OF_TIME, NUMBER_COUNT),
                listWindows("lines", 0, LINE_COUNT))
            .flatMap(List::stream)
            .toList();
    try (var output = new CommittedOutput(bootstrapServers, "windows")) {
      assertThat(output.readValues()).containsExactlyInAnyOrderElementsOf(expected);
    }
    assertCount(cluster, "by-group", NUMBER_COUNT - FIRST_NUMBER_OF_GROUP);
    ClusterStatus status =
        cluster.getAdmin().waitForStatus("no lag", current -> current.lagMs() < 1000);
    assertThat(status.rejectedRecordCount()).isZero();
  }

  private static void assertCount(ClusterFixture cluster, String sourceName, long numberCount) {
    try (KeyflowClient client = cluster.createClient()) {
      assertThat(client.getView(sourceName, Long.class).get("7").getValue().orElse(0L))
          .as(sourceName)
          .isEqualTo(numberCount / KEY_COUNT);
    }
  }

  private static List<String> listWindows(String sourceName, long start, long end) {
    return LongStream.range(start, end)
        .boxed()
        .collect(
            groupingBy(
                number -> number % KEY_COUNT + " " + (number - number % WINDOW_MILLIS), counting()))
        .entrySet()
        .stream()
        .map(window -> "\"%s %s %d\"".formatted(sourceName, window.getKey(), window.getValue()))
        .toList();
  }
}
