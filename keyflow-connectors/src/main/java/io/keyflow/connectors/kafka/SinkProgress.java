package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * The ID of a sink's last published checkpoint, kept under its transactional ID in partition 0 of
 * the compacted topic {@code TOPIC.keyflow-progress}. Consumer group offsets would need no topic,
 * but they expire, and a checkpoint would then be published twice.
 *
 * <p>Thread ownership: that of its publisher.
 */
final class SinkProgress {
  static final String TOPIC_SUFFIX = ".keyflow-progress";

  private static final String FENCE_KEY = "fence";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration DELETION_CHECK_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_EMPTY_POLL_COUNT = 600;

  /** The number of offsets before the end that are read first, and its growth for each miss. */
  private static final long INITIAL_WINDOW_SIZE = 256;

  private static final int WINDOW_GROWTH_FACTOR = 16;

  private record TopicLayout(Optional<Integer> partitionCount, Map<String, String> settings) {}

  private static final Map<String, String> REQUIRED_SETTINGS =
      Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);

  /**
   * In order of preference. Small segments only let compaction start earlier, and further
   * partitions stay empty, so a broker's policy may refuse both.
   */
  private static final List<TopicLayout> LAYOUTS =
      List.of(
          new TopicLayout(
              Optional.of(1),
              Map.of(
                  TopicConfig.CLEANUP_POLICY_CONFIG,
                  TopicConfig.CLEANUP_POLICY_COMPACT,
                  TopicConfig.SEGMENT_BYTES_CONFIG,
                  "4194304")),
          new TopicLayout(Optional.of(1), REQUIRED_SETTINGS),
          new TopicLayout(Optional.empty(), REQUIRED_SETTINGS));

  private final TopicPartition partition;
  private final String transactionalId;
  private final Map<String, Object> properties;
  private Uuid topicId = Uuid.ZERO_UUID;

  SinkProgress(
      String outputTopicName, String transactionalId, Map<String, Object> clientProperties) {
    this.partition = new TopicPartition(outputTopicName + TOPIC_SUFFIX, 0);
    this.transactionalId = transactionalId;
    this.properties = new HashMap<>(clientProperties);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    // The default, latest, would skip the progress records after an out-of-range fetch.
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    properties.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, "1");
    // A deposed leader answers fetches without an error, so only new metadata replaces it.
    properties.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, "1000");
  }

  ProducerRecord<byte[], byte[]> createRecord(long checkpointId) {
    return new ProducerRecord<>(
        partition.topic(),
        partition.partition(),
        transactionalId.getBytes(UTF_8),
        Long.toString(checkpointId).getBytes(UTF_8));
  }

  /**
   * Throws if the topic is known to be deleted since the last read, so that no publication starts
   * whose outcome would be unknown.
   */
  void checkTopicExists(TopicClient client) throws IOException {
    if (client.isTopicDeleted(partition.topic(), topicId, DELETION_CHECK_TIMEOUT)) {
      throw new IOException("Kafka topic '%s' was deleted".formatted(partition.topic()));
    }
  }

  IOException createLossException(long checkpointId) {
    return new IOException(
        ("Kafka topic '%s' has lost the sink's progress, so it is unknown whether the output up to checkpoint %d was published."
                + " Produce a record with the key %s to partition 0 of that topic: the value %2$d skips all of it, a lower ID skips only the output up to that checkpoint, and the value 0 publishes all that is unconfirmed")
            .formatted(partition.topic(), checkpointId, transactionalId));
  }

  /**
   * Returns the last committed ID, or empty if there is no record. Creates the topic if it is
   * absent.
   *
   * @param producer has fenced all earlier ones, and has no open transaction
   */
  OptionalLong readLastPublishedId(Producer<byte[], byte[]> producer, int minReplicaCount)
      throws IOException {
    try (var topic = new TopicClient(partition.topic(), properties)) {
      createTopicIfAbsent(topic, minReplicaCount);
      topicId = topic.describeTopic().topicId();
      String cleanupPolicy = topic.fetchTopicSetting(TopicConfig.CLEANUP_POLICY_CONFIG);
      if (!cleanupPolicy.equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
        throw new IOException(
            "Kafka topic '%s' has cleanup.policy=%s, which can delete the sink's progress. Set cleanup.policy=compact."
                .formatted(partition.topic(), cleanupPolicy));
      }
      try {
        return readUpToOffset(commitFence(producer));
      } catch (KafkaException | NumberFormatException e) {
        throw topic.convertFailure("read", e);
      }
    }
  }

  private static void createTopicIfAbsent(TopicClient topic, int minReplicaCount)
      throws IOException {
    for (TopicLayout layout : LAYOUTS) {
      try {
        topic.createTopicIfAbsent(layout.partitionCount(), minReplicaCount, layout.settings());
        return;
      } catch (IOException e) {
        if (!TopicClient.isRefusedByPolicy(e)) {
          throw e;
        }
        if (layout.equals(LAYOUTS.getLast())) {
          throw new IOException(
              e.getMessage()
                  + ". Create that topic with cleanup.policy=compact and the settings that the broker requires",
              e);
        }
      }
    }
  }

  /**
   * Appends a record and returns the offset after it. A deposed broker still reports its old end
   * offset, but can neither acknowledge this write nor serve the log up to it.
   */
  private long commitFence(Producer<byte[], byte[]> producer) {
    producer.beginTransaction();
    Future<RecordMetadata> result =
        producer.send(
            new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                FENCE_KEY.getBytes(UTF_8),
                transactionalId.getBytes(UTF_8)));
    producer.commitTransaction();
    return result.resultNow().offset() + 1;
  }

  /** Reads windows from the end, so that the cost does not depend on how much is compacted. */
  private OptionalLong readUpToOffset(long endOffset) throws IOException {
    var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    try {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long startOffset = consumer.position(partition);
      long windowEnd = endOffset;
      for (long size = INITIAL_WINDOW_SIZE; windowEnd > startOffset; size *= WINDOW_GROWTH_FACTOR) {
        long windowStart = Math.max(startOffset, windowEnd - size);
        consumer.seek(partition, windowStart);
        ConsumerRecord<String, String> record = findLastRecord(consumer, windowEnd);
        if (record != null) {
          return record.value() == null
              ? OptionalLong.empty()
              : OptionalLong.of(Long.parseLong(record.value().strip()));
        }
        windowEnd = windowStart;
      }
      return OptionalLong.empty();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /**
   * Returns this sink's last record from the consumer's position to {@code endOffset} or beyond.
   */
  private @Nullable ConsumerRecord<String, String> findLastRecord(
      KafkaConsumer<String, String> consumer, long endOffset) throws IOException {
    ConsumerRecord<String, String> lastRecord = null;
    int emptyPollCount = 0;
    while (consumer.position(partition) < endOffset) {
      List<ConsumerRecord<String, String>> records = consumer.poll(POLL_TIMEOUT).records(partition);
      if (records.isEmpty() && ++emptyPollCount > MAX_EMPTY_POLL_COUNT) {
        throw new IOException(
            "Cannot read Kafka topic '%s' up to offset %d: a broker is unavailable, or another sink's transaction is still open"
                .formatted(partition.topic(), endOffset));
      }
      for (ConsumerRecord<String, String> record : records) {
        if (transactionalId.equals(record.key())) {
          lastRecord = record;
        }
      }
    }
    return lastRecord;
  }
}
