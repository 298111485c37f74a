package io.keyflow.connectors.kafka;

import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Publishes each checkpoint in one transaction.
 *
 * <p>Invariant: the last published ID is read only after {@code initTransactions} has fenced all
 * earlier producers of the transactional ID and resolved their transaction. It can then change only
 * through this producer, or through a later one, which fences this one.
 *
 * <p>Thread ownership: see {@link SinkPublisher}.
 */
final class KafkaSinkPublisher implements SinkPublisher {
  private final TopicClient topic;
  private final String topicName;
  private final SinkProgress progress;
  private final KafkaProducer<byte[], byte[]> producer;
  private OptionalLong lastPublishedId = OptionalLong.empty();

  KafkaSinkPublisher(
      TopicClient topic, String topicName, String transactionalId, Map<String, Object> properties)
      throws IOException {
    this.topic = topic;
    this.topicName = topicName;
    this.progress = new SinkProgress(topicName, transactionalId, properties);
    Map<String, Object> producerProperties = new HashMap<>(properties);
    producerProperties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    try {
      this.producer =
          new KafkaProducer<>(
              producerProperties, new ByteArraySerializer(), new ByteArraySerializer());
    } catch (KafkaException e) {
      throw topic.convertFailure("create a producer for", e);
    }
  }

  @Override
  public void publish(long checkpointId, SinkBatch batch) throws IOException {
    try {
      if (lastPublishedId.isEmpty()) {
        producer.initTransactions();
        lastPublishedId = OptionalLong.of(progress.readLastPublishedId());
      }
      if (checkpointId > lastPublishedId.getAsLong()) {
        commitBatch(checkpointId, batch);
        lastPublishedId = OptionalLong.of(checkpointId);
      }
    } catch (KafkaException e) {
      throw topic.convertFailure("publish checkpoint " + checkpointId + " to", e);
    }
  }

  private void commitBatch(long checkpointId, SinkBatch batch) throws IOException {
    producer.beginTransaction();
    batch.forEachRecord(
        (key, value) ->
            sendRecord(new ProducerRecord<>(topicName, key.length == 0 ? null : key, value)));
    sendRecord(progress.createRecord(checkpointId));
    producer.commitTransaction();
  }

  /**
   * A send that has waited {@code max.block.ms} for metadata returns a failed future, and every
   * further send would wait as long again. {@code commitTransaction} reports later failures.
   */
  private void sendRecord(ProducerRecord<byte[], byte[]> record) {
    var result = producer.send(record);
    if (result.state() == Future.State.FAILED) {
      throw new KafkaException(result.exceptionNow());
    }
  }

  /** Leaves an open transaction to the next publisher, which aborts it. */
  @Override
  public void close() {
    try (topic) {
      producer.close(Duration.ZERO);
    }
  }
}
