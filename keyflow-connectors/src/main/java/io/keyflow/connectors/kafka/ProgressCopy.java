package io.keyflow.connectors.kafka;

import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second record of a sink's last published ID, for the case that the topic of {@link
 * SinkProgress} is deleted. It is the offset of a consumer group without members, for partition 0
 * of the output, and commits with the output. A client without the permissions publishes without
 * it.
 *
 * <p>Thread ownership: that of its publisher.
 */
final class ProgressCopy {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressCopy.class);

  private final TopicClient topic;
  private final TopicPartition partition;
  private final String groupId;
  private boolean isAuthorized = true;

  ProgressCopy(TopicClient topic, String topicName, String transactionalId) {
    this.topic = topic;
    this.partition = new TopicPartition(topicName, 0);
    this.groupId = transactionalId;
  }

  /** Call it first. The producer does not survive an offset for a topic that it may not read. */
  void checkTopicPermission() throws IOException {
    if (!topic.isReadAuthorized()) {
      disableCopy();
    }
  }

  /**
   * Stops keeping the copy if {@code failure} of {@link #sendId} is a lack of permission, and
   * returns whether it has.
   */
  boolean disableIfUnauthorized(KafkaException failure) {
    if (!isAuthorized
        || !(failure instanceof AuthorizationException
            || failure.getCause() instanceof AuthorizationException)) {
      return false;
    }
    disableCopy();
    return true;
  }

  /** Adds {@code checkpointId} to the open transaction. The offset is the next ID. */
  @SuppressWarnings(
      "removal") // The alternative is a consumer, which exists only to name its group.
  void sendId(Producer<byte[], byte[]> producer, long checkpointId) {
    if (isAuthorized) {
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(checkpointId + 1)),
          new ConsumerGroupMetadata(groupId));
    }
  }

  /** Returns the ID of the last checkpoint with published records, or -1. */
  long readId() throws IOException {
    try {
      return Math.max(0, topic.fetchGroupOffset(groupId, partition)) - 1;
    } catch (IOException e) {
      if (!TopicClient.hasCause(e, AuthorizationException.class)) {
        throw e;
      }
      disableCopy();
      return -1;
    }
  }

  private void disableCopy() {
    isAuthorized = false;
    LOG.warn(
        "Cannot keep a copy of the sink's progress. Grant Read on Kafka topic '{}' and on group '{}'",
        partition.topic(),
        groupId);
  }
}
