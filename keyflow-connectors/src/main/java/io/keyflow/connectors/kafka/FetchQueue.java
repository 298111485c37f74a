package io.keyflow.connectors.kafka;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The fetched batches that are not delivered yet, in order of arrival. Delivering them advances the
 * positions of their partitions.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class FetchQueue {
  /** The batches of one partition and response share a {@code filter}. */
  record Batch(PartitionState partition, RecordBatch records, TransactionFilter filter) {}

  /** The {@code batches} are views of {@code buffer}. */
  private record Response(String brokerId, ByteBuffer buffer, Queue<Batch> batches) {}

  private final Queue<Response> responses = new ArrayDeque<>();
  private final BatchDecoder decoder;
  private final Consumer<ByteBuffer> bufferRelease;
  private boolean isBatchOpen;

  FetchQueue(boolean checksCrcs, Consumer<ByteBuffer> bufferRelease) {
    this.decoder = new BatchDecoder(checksCrcs);
    this.bufferRelease = bufferRelease;
  }

  /** Takes ownership of {@code buffer} and {@code batches}. */
  void addResponse(String brokerId, ByteBuffer buffer, Queue<Batch> batches) {
    if (batches.isEmpty()) {
      bufferRelease.accept(buffer);
    } else {
      responses.add(new Response(brokerId, buffer, batches));
    }
  }

  boolean isEmpty() {
    return responses.isEmpty();
  }

  int countResponses(String brokerId) {
    int responseCount = 0;
    for (Response response : responses) {
      responseCount += response.brokerId().equals(brokerId) ? 1 : 0;
    }
    return responseCount;
  }

  /**
   * Delivers up to {@code maxRecordCount} records and returns their count.
   *
   * @throws IOException if a batch is corrupt. The queue must then be cleared.
   */
  int deliverRecords(RecordHandler handler, int maxRecordCount) throws IOException {
    int recordCount = 0;
    while (recordCount < maxRecordCount && !responses.isEmpty()) {
      Queue<Batch> batches = responses.element().batches();
      Batch batch = batches.element();
      try {
        openBatch(batch);
        recordCount += deliverBatch(batch.partition(), handler, maxRecordCount - recordCount);
      } catch (IOException | KafkaException | DecodeException e) {
        throw new IOException(
            "Cannot read Kafka partition %s from offset %d: %s"
                .formatted(
                    batch.partition().getPartition(),
                    batch.partition().getPosition(),
                    e.getMessage()),
            e);
      }
      if (recordCount < maxRecordCount) {
        // Compaction keeps the last offset of a batch even if it removes that record.
        batch.partition().advancePosition(batch.records().nextOffset());
        closeBatch();
        batches.remove();
        if (batches.isEmpty()) {
          bufferRelease.accept(responses.remove().buffer());
        }
      }
    }
    return recordCount;
  }

  void clear() {
    closeBatch();
    while (!responses.isEmpty()) {
      bufferRelease.accept(responses.remove().buffer());
    }
  }

  private void openBatch(Batch batch) {
    if (!isBatchOpen) {
      decoder.verifyBatch(batch.records());
      if (batch.filter().acceptBatch(batch.records())) {
        decoder.openBatch(batch.records());
      }
      isBatchOpen = true;
    }
  }

  private void closeBatch() {
    decoder.closeBatch();
    isBatchOpen = false;
  }

  private int deliverBatch(PartitionState partition, RecordHandler handler, int maxRecordCount)
      throws IOException {
    int recordCount = 0;
    while (recordCount < maxRecordCount && decoder.readRecordFrom(partition.getPosition())) {
      decoder.deliverRecord(partition.getSplitIndex(), handler);
      partition.advancePosition(decoder.getOffset() + 1);
      recordCount++;
    }
    return recordCount;
  }
}
