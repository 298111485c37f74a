package io.keyflow.connectors.kafka;

import io.keyflow.api.format.TopicRecord;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Passes output records to a producer that has an open transaction.
 *
 * <p>Thread ownership: that of the publisher.
 */
final class RecordSender {
  /**
   * The producer sizes a large record's batch with this much spare capacity for a key and a value.
   */
  private static final int MAX_SPARE_BATCH_BYTES = 10;

  /** Lower than any usual {@code max.message.bytes}. */
  private static final int LARGE_RECORD_BYTES = 16 << 10;

  private static final Header[] NO_HEADERS = {};

  private final Producer<byte[], byte[]> producer;
  private final String topicName;
  private final boolean isUncompressed;
  private boolean hasUnflushedLargeRecord;

  RecordSender(Producer<byte[], byte[]> producer, String topicName, boolean isUncompressed) {
    this.producer = producer;
    this.topicName = topicName;
    this.isUncompressed = isUncompressed;
  }

  /** Sends one of many records to the partition of its key, or to any if it has none. */
  void publishRecord(
      TopicRecord<byte[], byte[]> record, @Nullable OpenBatches openBatches, Callback callback) {
    isolateLargeRecords(RefusalFinder.getSizeBytes(record));
    if (openBatches == null) {
      callProducer(record, null, callback);
    } else if (!openBatches.tryAppend(record, callback)) {
      callProducer(record, openBatches.selectPartition(record.key()), callback);
    }
  }

  /** Sends {@code record} to {@code partition}, or to the producer's choice if that is null. */
  void sendRecord(
      TopicRecord<byte[], byte[]> record, @Nullable Integer partition, Callback callback) {
    isolateLargeRecords(RefusalFinder.getSizeBytes(record));
    callProducer(record, partition, callback);
  }

  static Header[] convertHeaders(TopicRecord<byte[], byte[]> record) {
    return record.headers().isEmpty()
        ? NO_HEADERS
        : record.headers().stream()
            .map(header -> new RecordHeader(header.name(), header.value()))
            .toArray(Header[]::new);
  }

  private void callProducer(
      TopicRecord<byte[], byte[]> record, @Nullable Integer partition, Callback callback) {
    Long timestamp = record.timestamp() == TopicRecord.NO_TIMESTAMP ? null : record.timestamp();
    var converted =
        new ProducerRecord<byte[], byte[]>(
            topicName,
            partition,
            timestamp,
            record.key(),
            record.value(),
            List.of(convertHeaders(record)));
    checkSend(producer.send(converted, callback));
  }

  /**
   * A send that has waited {@code max.block.ms} for metadata returns a failed future, and every
   * further send would wait as long again. {@code commitTransaction} reports later failures.
   */
  static void checkSend(Future<?> result) {
    if (result.state() == Future.State.FAILED) {
      throw new KafkaException(result.exceptionNow());
    }
  }

  /**
   * Keeps the next record out of a large record's batch. If the broker refused that batch, the
   * producer would split it into the same batch until its timeout, and never name the record.
   */
  private void isolateLargeRecords(long nextRecordBytes) {
    if (hasUnflushedLargeRecord && nextRecordBytes <= MAX_SPARE_BATCH_BYTES) {
      producer.flush();
      hasUnflushedLargeRecord = false;
    }
    hasUnflushedLargeRecord |= isUncompressed && nextRecordBytes >= LARGE_RECORD_BYTES;
  }
}
