package io.keyflow.tests.operations;

import static io.keyflow.tests.process.KeyflowProgram.runKeyflow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.cli.local.LocalCluster;
import io.keyflow.tests.jobs.CommittedOutput;
import io.keyflow.tests.process.ClusterFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka output of windows and joins is exact through a SIGKILL, a handoff and a deployment. */
@Tag("long")
class WindowsIT {
  private static final long SIZE_MILLIS = 5000;
  private static final long SLIDE_MILLIS = 1000;
  private static final long GAP_MILLIS = 200;
  private static final long JOIN_MILLIS = 500;
  private static final int DISORDER_MILLIS = 300;

  /** Without the parameter {@code merger}, its sliding windows are as in release 0.2.1. */
  public static final class WindowJob implements Job {
    /** The ID 0 only advances the watermark. */
    record Event(String key, long time, long id) {
      boolean isLeft() {
        return id % 37 == 0;
      }
    }

    @Override
    public void define(JobBuilder job) {
      EventStream<Event> events =
          job.readJson("events", Event.class)
              .withEventTime(
                  EventTime.of(Event::time, ofMillis(DISORDER_MILLIS))
                      .withIdleTimeout(Duration.ofHours(1)))
              .filter(event -> event.id() > 0);
      KeyedStream<Long> ids = events.keyBy(Event::key, Long.class, Event::id);
      Windows sliding = Windows.ofSliding(ofMillis(SIZE_MILLIS), ofMillis(SLIDE_MILLIS));
      Windows tumbling = Windows.ofTumbling(ofMillis(SLIDE_MILLIS));
      EventStream<WindowResult<Long>> sums =
          job.getParameter("merger", false, Boolean::parseBoolean)
              ? sumValues("sliding", ids, sliding)
              : ids.aggregateWindows("sliding", sliding, Codecs.LONG, () -> 0L, Long::sum);
      long gapMillis = job.getParameter("gap", GAP_MILLIS, Long::parseLong);
      KeyedStream<Event> left = events.filter(Event::isLeft).keyBy(Event.class, Event::key);
      KeyedStream<Event> right = events.keyBy(Event.class, Event::key);
      List.of(
              formatResults("sliding", sums),
              formatResults(
                  "chained",
                  sumValues(
                      "chained",
                      sums.keyBy(_ -> "all", Long.class, WindowResult::value),
                      tumbling)),
              formatResults(
                  "session", sumValues("session", ids, Windows.ofSession(ofMillis(gapMillis)))),
              formatResults(
                  "processing",
                  sumValues(
                      "processing", ids, tumbling.withTimeDomain(TimeDomain.PROCESSING_TIME))),
              left.intervalJoin(right)
                  .between(ofMillis(-JOIN_MILLIS), ofMillis(JOIN_MILLIS))
                  .apply(
                      "interval", (first, second) -> "interval " + first.id() + " " + second.id()),
              left.join(right)
                  .window(tumbling)
                  .apply("join", (first, second) -> "join " + first.id() + " " + second.id()))
          .forEach(lines -> lines.writeJson("results", String.class, line -> line));
    }

    private static EventStream<WindowResult<Long>> sumValues(
        String name, KeyedStream<Long> values, Windows windows) {
      return values.aggregateWindows(name, windows, Codecs.LONG, () -> 0L, Long::sum, Long::sum);
    }

    private static EventStream<String> formatResults(
        String name, EventStream<WindowResult<Long>> results) {
      return results.map(
          result ->
              "%s %s %d %d %d"
                  .formatted(
                      name,
                      result.key(),
                      result.windowStart(),
                      result.windowEnd(),
                      result.value()));
    }
  }

  @Test
  void publishesExactResultsThroughAKillAHandoffAndADeployment(
      @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    Path jar = CounterCluster.writeJobJar(directory, WindowJob.class);
    var settings =
        Map.of(
            "job.jar",
            jar.toString(),
            "job.class-name",
            WindowJob.class.getName(),
            "source.time-jump-delay",
            "1s");
    var isProducing = new AtomicBoolean(true);
    try (var cluster = new ClusterFixture(directory, 3, settings);
        var producer = cluster.createProducer()) {
      LocalCluster processes = cluster.getProcesses();
      Path clusterDirectory = processes.getDirectory();
      var input =
          CompletableFuture.supplyAsync(
              () -> produceEvents(producer, isProducing), Thread.ofPlatform()::start);
      try {
        cluster.getAdmin().waitForNewCheckpoint();
        cluster.getAdmin().waitUntilStable(List.of("worker-0", "worker-1", "worker-2"), true);
        processes.killNode(
            processes.getAdminClient().getJson("/v1/locations/hot").get("worker").asString());
        cluster.getAdmin().waitForNewCheckpoint();

        assertThat(
                runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=gap=1")
                    .toString())
            .contains("--drop-state session/sessions-gap-200-retention-0");
        runKeyflow("deploy", "--dir", clusterDirectory, jar, "--parameter=merger=true")
            .assertSuccess();

        runKeyflow(
                "drain",
                "--dir",
                clusterDirectory,
                processes.getAdminClient().getJson("/v1/locations/hot").get("worker").asString())
            .assertSuccess();
        cluster.getAdmin().waitForNewCheckpoint();
      } finally {
        isProducing.set(false);
      }
      List<WindowJob.Event> events = input.join();

      List<String> expected = computeResults(events).stream().sorted().toList();
      long expectedSum = events.stream().mapToLong(WindowJob.Event::id).sum();
      try (var output =
          new CommittedOutput(processes.getClusterFile().kafkaBootstrap(), "results")) {
        await()
            .atMost(AdminView.WAIT_TIMEOUT)
            .pollInterval(ofSeconds(1))
            .pollInSameThread()
            .until(
                () ->
                    listResults(output, false).count() >= expected.size()
                        && sumProcessingTimeResults(output) >= expectedSum);
        cluster.getAdmin().waitForNewCheckpoint();
        assertThat(listResults(output, false).sorted()).isEqualTo(expected);
        assertThat(sumProcessingTimeResults(output)).isEqualTo(expectedSum);
      }
      System.out.printf("%d events gave %d results%n", events.size(), expected.size());
    }
  }

  /** Every tenth event has one key, whose events match more than one call can read. */
  private static List<WindowJob.Event> produceEvents(
      KafkaProducer<byte[], byte[]> producer, AtomicBoolean isProducing) {
    var random = new SplittableRandom(1);
    long startMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
    List<WindowJob.Event> events = new ArrayList<>();
    for (long id = 1; isProducing.get(); id++) {
      var event =
          new WindowJob.Event(
              id % 10 == 0 ? "hot" : "key-" + random.nextInt(200),
              startMillis + id - random.nextInt(DISORDER_MILLIS),
              id);
      events.add(event);
      sendEvent(producer, random.nextInt(ClusterFixture.PARTITION_COUNT), event);
      LockSupport.parkNanos(500_000);
    }
    for (int partition = 0; partition < ClusterFixture.PARTITION_COUNT; partition++) {
      sendEvent(
          producer,
          partition,
          new WindowJob.Event("", startMillis + events.size() + 2 * SIZE_MILLIS, 0));
    }
    producer.flush();
    return events;
  }

  private static void sendEvent(
      KafkaProducer<byte[], byte[]> producer, int partition, WindowJob.Event event) {
    String json =
        "{\"key\":\"%s\",\"time\":%d,\"id\":%d}".formatted(event.key(), event.time(), event.id());
    var _ = producer.send(new ProducerRecord<>("events", partition, null, json.getBytes(UTF_8)));
  }

  private static Stream<String> listResults(CommittedOutput output, boolean isProcessingTime) {
    return output.readValues().stream()
        .map(json -> json.replace("\"", ""))
        .filter(line -> line.startsWith("processing") == isProcessingTime);
  }

  private static long sumProcessingTimeResults(CommittedOutput output) {
    return listResults(output, true)
        .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static List<String> computeResults(List<WindowJob.Event> events) {
    Map<String, Long> sums = new HashMap<>();
    for (WindowJob.Event event : events) {
      for (long start = event.time() / SLIDE_MILLIS * SLIDE_MILLIS;
          start + SIZE_MILLIS > event.time();
          start -= SLIDE_MILLIS) {
        long end = start + SIZE_MILLIS;
        sums.merge("sliding " + event.key() + " " + start + " " + end, event.id(), Long::sum);
        sums.merge("chained all " + (end - SLIDE_MILLIS) + " " + end, event.id(), Long::sum);
      }
    }
    List<String> results = new ArrayList<>();
    sums.forEach((window, sum) -> results.add(window + " " + sum));
    events.stream()
        .sorted(Comparator.comparingLong(WindowJob.Event::time))
        .collect(Collectors.groupingBy(WindowJob.Event::key))
        .values()
        .forEach(
            keyEvents -> {
              addSessions(keyEvents, results);
              addPairs(keyEvents, results);
            });
    return results;
  }

  private static void addSessions(List<WindowJob.Event> events, List<String> results) {
    int firstIndex = 0;
    long sum = 0;
    for (int index = 0; index < events.size(); index++) {
      WindowJob.Event event = events.get(index);
      sum += event.id();
      if (index + 1 == events.size() || events.get(index + 1).time() - event.time() >= GAP_MILLIS) {
        results.add(
            "session %s %d %d %d"
                .formatted(
                    event.key(), events.get(firstIndex).time(), event.time() + GAP_MILLIS, sum));
        firstIndex = index + 1;
        sum = 0;
      }
    }
  }

  private static void addPairs(List<WindowJob.Event> events, List<String> results) {
    for (WindowJob.Event left : events.stream().filter(WindowJob.Event::isLeft).toList()) {
      for (WindowJob.Event right : events) {
        if (Math.abs(left.time() - right.time()) <= JOIN_MILLIS) {
          results.add("interval " + left.id() + " " + right.id());
        }
        if (left.time() / SLIDE_MILLIS == right.time() / SLIDE_MILLIS) {
          results.add("join " + left.id() + " " + right.id());
        }
      }
    }
  }
}
