package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.client.KeyflowClient;
import io.keyflow.server.Json;
import io.keyflow.tests.connectors.TopicEditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.JsonNode;

/** Produces the input of {@link CounterJob}, and checks its state and output against that input. */
final class CounterTraffic implements AutoCloseable {
  static final int KEY_COUNT = 100;

  private final String bootstrapServers;
  private final TopicEditor inputTopic;
  private final List<Long> expectedIds = new ArrayList<>();
  private final AtomicLong nextId = new AtomicLong();

  CounterTraffic(String bootstrapServers) {
    this.bootstrapServers = bootstrapServers;
    this.inputTopic = new TopicEditor(bootstrapServers, "events");
  }

  TopicEditor getInputTopic() {
    return inputTopic;
  }

  /** Appends one event for each key, and returns their IDs. */
  List<Long> produceEvents(int partition) throws Exception {
    List<Long> ids = allocateIds();
    inputTopic.appendValues(partition, ids.stream().map(CounterTraffic::formatEvent).toList());
    expectedIds.addAll(ids);
    return ids;
  }

  /**
   * Produces about 1,000 events a second to alternating partitions until the result is closed,
   * which waits for all acknowledgements. Meanwhile only {@link #getEventCount} may be called.
   */
  AutoCloseable startLoad() {
    var isStopped = new AtomicBoolean();
    var load = new FutureTask<>(() -> produceUntil(isStopped));
    Thread.ofPlatform().daemon().start(load);
    return () -> {
      isStopped.set(true);
      expectedIds.addAll(load.get());
    };
  }

  /** Returns the number of events whose production has started. */
  long getEventCount() {
    return nextId.get();
  }

  static long fetchCount(KeyflowClient client, String key) {
    String counter = client.getRawView("counter").get(key).getValue().orElse("{}");
    return Json.MAPPER.readTree(counter).path("count").asLong(0);
  }

  /** Appends events that were produced elsewhere, as a mirror does. */
  void copyEvents(int partition, List<Long> ids) throws Exception {
    inputTopic.appendValues(partition, ids.stream().map(CounterTraffic::formatEvent).toList());
    expectedIds.addAll(ids);
  }

  /** Expects the effects of events that were produced elsewhere, and that this topic lacks. */
  void includeEvents(List<Long> ids) {
    expectedIds.addAll(ids);
  }

  /** Declares events as deliberately lost. */
  void excludeEvents(List<Long> ids) {
    expectedIds.removeAll(ids);
  }

  /** Waits until every key reflects each expected event exactly once. */
  void awaitExactState(CounterCluster cluster) {
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(Integer::toString).toList();
    try (KeyflowClient client = cluster.createClient()) {
      await()
          .atMost(CounterCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                for (var answer : client.getRawView("counter").getAll(keys)) {
                  var expected =
                      expectedIds.stream()
                          .mapToLong(id -> id)
                          .filter(id -> id % KEY_COUNT == Long.parseLong(answer.getKey()))
                          .summaryStatistics();
                  JsonNode counter = Json.MAPPER.readTree(answer.getValue().orElse("{}"));
                  assertThat(counter.path("count").asLong(0)).isEqualTo(expected.getCount());
                  assertThat(counter.path("id_sum").asLong(0)).isEqualTo(expected.getSum());
                }
              });
    }
  }

  /** Waits until the sink has every expected event, and asserts that it has none twice. */
  void awaitExactOutput() {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, CounterCluster.PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition("copies", index))
              .toList());
      List<Long> ids = new ArrayList<>();
      await()
          .atMost(CounterCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                var records = consumer.poll(Duration.ofMillis(500));
                records.forEach(
                    record -> ids.add(Json.MAPPER.readTree(record.value()).path("id").asLong()));
                return records.isEmpty() && ids.containsAll(expectedIds);
              });
      assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @Override
  public void close() {
    inputTopic.close();
  }

  private List<Long> allocateIds() {
    long firstId = nextId.getAndAdd(KEY_COUNT);
    return LongStream.range(firstId, firstId + KEY_COUNT).boxed().toList();
  }

  private List<Long> produceUntil(AtomicBoolean isStopped) throws Exception {
    List<Long> ids = new ArrayList<>();
    try (var producer =
        inputTopic.createProducer(
            Map.of("request.timeout.ms", "3000", "compression.type", "zstd"))) {
      for (int round = 0; !isStopped.get(); round++) {
        List<Future<RecordMetadata>> results = new ArrayList<>();
        for (long id : allocateIds()) {
          ids.add(id);
          results.add(
              producer.send(
                  new ProducerRecord<>(
                      "events", round % CounterCluster.PARTITION_COUNT, null, formatEvent(id))));
        }
        for (Future<RecordMetadata> result : results) {
          result.get();
        }
        Thread.sleep(100);
      }
    }
    return ids;
  }

  static String formatEvent(long id) {
    return "{\"key\":\"%d\",\"id\":%d}".formatted(id % KEY_COUNT, id);
  }
}
