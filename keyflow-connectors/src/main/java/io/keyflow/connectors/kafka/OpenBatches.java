package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.format.TopicRecord;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.clients.producer.internals.ProducerBatch;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to batches that {@code KafkaProducer.send} has opened. That method repeats for
 * each record, under three locks, what only a batch's first record needs: it looks up the metadata,
 * adds the partition to the transaction and checks for errors. The producer still sends, retries,
 * splits and fails these batches. See journal/nexmark.md.
 *
 * <p>Invariant: a batch in the producer's queues belongs to the open transaction, because a commit
 * or an abort returns only when those queues are empty.
 *
 * <p>Thread ownership: that of the publisher. A queue is guarded by its monitor, as in the
 * producer.
 */
final class OpenBatches {
  private final KafkaProducer<byte[], byte[]> producer;
  private final RecordAccumulator accumulator;
  private final String topicName;
  private final List<@Nullable Deque<ProducerBatch>> queuesByPartition = new ArrayList<>();
  private int partitionCount;
  private int keylessIndex = -1;
  private int keylessPartition = -1;
  private long nowMillis;

  private OpenBatches(KafkaProducer<byte[], byte[]> producer, String topicName) {
    this.producer = producer;
    this.topicName = topicName;
    try {
      Field field = KafkaProducer.class.getDeclaredField("accumulator");
      field.setAccessible(true);
      accumulator = (RecordAccumulator) requireNonNull(field.get(producer));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot use the accumulator of this version of Kafka's producer", e);
    }
  }

  /** Returns null if {@code properties} have a setting that {@code send} applies to each record. */
  static @Nullable OpenBatches createIfPossible(
      KafkaProducer<byte[], byte[]> producer, String topicName, Map<String, Object> properties) {
    boolean needsSend =
        properties.keySet().stream()
                .anyMatch(
                    name ->
                        name.startsWith("partitioner.")
                            || name.equals(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG)
                            || name.equals(ProducerConfig.BUFFER_MEMORY_ALLOCATION_STRATEGY_CONFIG))
            || KafkaSinkPublisher.getIntSetting(properties, ProducerConfig.MAX_REQUEST_SIZE_CONFIG)
                < 2L
                    * KafkaSinkPublisher.getIntSetting(
                        properties, ProducerConfig.BATCH_SIZE_CONFIG);
    return needsSend ? null : new OpenBatches(producer, topicName);
  }

  /** Returns false if the record's partition has no open batch with room for it. */
  boolean tryAppend(TopicRecord<byte[], byte[]> record, Callback callback) {
    if (partitionCount == 0) {
      return false;
    }
    byte[] key = record.key();
    Deque<ProducerBatch> queue = findQueue(key == null ? keylessPartition : hashKey(key));
    if (queue == null) {
      return false;
    }
    long timestamp =
        record.timestamp() == TopicRecord.NO_TIMESTAMP ? nowMillis : record.timestamp();
    Header[] headers = RecordSender.convertHeaders(record);
    synchronized (queue) {
      ProducerBatch batch = queue.peekLast();
      return batch != null
          && batch.tryAppend(timestamp, key, record.value(), headers, callback, nowMillis) != null;
    }
  }

  /**
   * Returns the partition for a record that {@link #tryAppend} has refused. A key has the partition
   * that the producer would give it. Other records fill one batch of each available partition in
   * turn.
   */
  int selectPartition(byte @Nullable [] key) {
    List<PartitionInfo> partitions = producer.partitionsFor(topicName);
    partitionCount = partitions.size();
    nowMillis = System.currentTimeMillis();
    if (key != null) {
      return hashKey(key);
    }
    for (int triedCount = 0; triedCount < partitionCount; triedCount++) {
      keylessIndex = (keylessIndex + 1) % partitionCount;
      if (partitions.get(keylessIndex).leader() != null) {
        break;
      }
    }
    keylessPartition = partitions.get(keylessIndex).partition();
    return keylessPartition;
  }

  private int hashKey(byte[] key) {
    return BuiltInPartitioner.partitionForKey(key, partitionCount);
  }

  /** The producer creates a partition's queue for its first record, and then keeps it. */
  private @Nullable Deque<ProducerBatch> findQueue(int partition) {
    if (partition < 0) {
      return null;
    }
    while (queuesByPartition.size() <= partition) {
      queuesByPartition.add(null);
    }
    if (queuesByPartition.get(partition) == null) {
      queuesByPartition.set(
          partition, accumulator.getDeque(new TopicPartition(topicName, partition)));
    }
    return queuesByPartition.get(partition);
  }
}
