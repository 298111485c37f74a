package io.keyflow.bench.nexmark;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads the committed values of one partition from its start. Thread ownership: one thread. */
final class PartitionReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicPartition partition;
  private long lastOffset = -1;

  PartitionReader(String bootstrapServers, TopicPartition partition) {
    this.partition = partition;
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "enable.metrics.push",
                "false",
                "max.poll.records",
                "10000",
                "receive.buffer.bytes",
                "-1"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(List.of(partition));
  }

  void pollValues(Consumer<byte[]> valueHandler) {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
      valueHandler.accept(record.value());
      lastOffset = record.offset();
    }
  }

  /** Reads all that is committed at the time of the call. */
  void readToEnd(Consumer<byte[]> valueHandler) {
    long endOffset = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
    while (consumer.position(partition) < endOffset) {
      pollValues(valueHandler);
    }
  }

  /** Returns the offset of the last value that was read, or -1. */
  long getLastOffset() {
    return lastOffset;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
