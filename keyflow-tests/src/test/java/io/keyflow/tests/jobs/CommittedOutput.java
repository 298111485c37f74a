package io.keyflow.tests.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Accumulates the values that a {@code read_committed} consumer sees in a topic. */
public final class CommittedOutput implements AutoCloseable {
  static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  private final KafkaConsumer<String, String> consumer;
  private final List<ConsumerRecord<String, String>> records = new ArrayList<>();

  public CommittedOutput(String bootstrapServers, String topic) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                "20"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .toList());
  }

  /** Returns all values up to the current last stable offsets. */
  public List<String> readValues() {
    return readRecords().stream().map(ConsumerRecord::value).toList();
  }

  List<ConsumerRecord<String, String>> readRecords() {
    consumer
        .endOffsets(consumer.assignment())
        .forEach(
            (partition, endOffset) -> {
              while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(50)).forEach(records::add);
              }
            });
    return List.copyOf(records);
  }

  void waitForValueCount(int minCount) {
    await()
        .atMost(WAIT_TIMEOUT)
        .pollInSameThread()
        .untilAsserted(
            () ->
                assertThat(readValues().size())
                    .as("committed record count")
                    .isGreaterThanOrEqualTo(minCount));
  }

  @Override
  public void close() {
    consumer.close();
  }
}
