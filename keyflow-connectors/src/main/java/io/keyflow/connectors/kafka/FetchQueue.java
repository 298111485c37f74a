package io.keyflow.connectors.kafka;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The fetched batches that are not delivered yet, in order of arrival. Delivering them advances the
 * positions of their partitions.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class FetchQueue {
  /** A delivery ends after the record with which it has decompressed this much. */
  static final int MAX_DELIVERY_BYTES = 4 << 20;

  /** The batches of one partition and response share a {@code filter}. */
  record Batch(PartitionState partition, FetchedBatch records, TransactionFilter filter) {}

  /** The {@code batches} are views of {@code buffer}. */
  private record Response(String brokerId, ByteBuffer buffer, Queue<Batch> batches) {}

  private final Queue<Response> responses = new ArrayDeque<>();
  private final BatchDecoder decoder;
  private final RecordSampler sampler = new RecordSampler();
  private final Consumer<ByteBuffer> bufferRelease;
  private boolean isBatchOpen;
  private int remainingRecordCount;
  private long remainingBytes;
  private long maxDeliveryBytes = MAX_DELIVERY_BYTES;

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

  void limitDeliverySize(long maxBytes) {
    maxDeliveryBytes = Math.clamp(maxBytes, 1, MAX_DELIVERY_BYTES);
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
   * Delivers up to {@code maxRecordCount} records and returns their count. A corrupt batch becomes
   * the failure of its partition, which fetches it again. If it was fetched only to validate the
   * position, the next fetch starts after it.
   */
  int deliverRecords(RecordHandler handler, int maxRecordCount) {
    remainingRecordCount = maxRecordCount;
    remainingBytes = maxDeliveryBytes;
    while (canDeliver() && !responses.isEmpty()) {
      Queue<Batch> batches = responses.element().batches();
      Batch batch = batches.element();
      try {
        if (deliverBatch(batch, handler)) {
          closeBatch();
          batches.remove();
          if (batches.isEmpty()) {
            bufferRelease.accept(responses.remove().buffer());
          }
        }
      } catch (IOException | KafkaException | DecodeException e) {
        discardPartition(batch.partition());
        if (precedesPosition(batch)) {
          batch.partition().rewindToPosition();
          batch.partition().setValidation(PartitionState.Validation.EPOCH);
        } else {
          batch.partition().recordCorruptBatch(e);
        }
      }
    }
    return maxRecordCount - remainingRecordCount;
  }

  void clear() {
    closeBatch();
    while (!responses.isEmpty()) {
      bufferRelease.accept(responses.remove().buffer());
    }
  }

  /** Checks two fields of the header, because either may be the corrupt one. */
  private static boolean precedesPosition(Batch batch) {
    RecordBatch header = batch.records().header();
    long position = batch.partition().getPosition();
    return header.lastOffset() < position
        && !(header instanceof DefaultRecordBatch current
            && current.baseOffset() + Math.max(1, current.countOrNull()) > position);
  }

  private boolean canDeliver() {
    return remainingRecordCount > 0 && remainingBytes > 0;
  }

  /** Returns whether the batch is finished. */
  private boolean deliverBatch(Batch batch, RecordHandler handler) throws IOException {
    PartitionState partition = batch.partition();
    RecordBatch header = batch.records().header();
    long startPosition = partition.getPosition();
    boolean isSkipped = false;
    if (!isBatchOpen) {
      decoder.verifyBatch(batch.records());
      isSkipped = !batch.filter().acceptBatch(header);
      if (!isSkipped && header.lastOffset() >= startPosition) {
        decoder.openBatch(batch.records());
      }
      if (header instanceof DefaultRecordBatch current
          && current.lastOffset() >= startPosition
          && (current.baseOffset() > startPosition
              || current.baseOffset() + current.countOrNull() <= current.lastOffset())) {
        partition.recordCompactedOffset(current.lastOffset());
      }
      isBatchOpen = true;
    }
    boolean hasDeliveredRecords;
    try {
      deliverOpenBatch(partition, handler);
      hasDeliveredRecords = partition.getPosition() > startPosition;
      if (canDeliver()) {
        // Compaction keeps the last offset of a batch even if it removes that record.
        partition.advancePosition(header.nextOffset());
      }
    } finally {
      if (partition.getPosition() > startPosition) {
        partition.recordEpoch(header.partitionLeaderEpoch(), startPosition);
      }
    }
    if (hasDeliveredRecords) {
      partition.recordLastRecord(decoder.getOffset(), decoder.computeRecordChecksum());
    } else if (isSkipped && partition.getPosition() > startPosition) {
      // A restored broker can assign the offsets of aborted records and markers again.
      sampler
          .findChecksum(List.of(batch.records()), header.baseOffset())
          .ifPresent(checksum -> partition.recordLastRecord(header.baseOffset(), checksum));
    }
    return canDeliver();
  }

  private void deliverOpenBatch(PartitionState partition, RecordHandler handler)
      throws IOException {
    while (canDeliver() && decoder.readRecord()) {
      remainingBytes -= decoder.getRecordBytes();
      // A fetch returns the whole batch that contains its offset.
      if (decoder.getOffset() >= partition.getPosition()) {
        decoder.deliverRecord(partition.getSplitIndex(), handler);
        partition.advancePosition(decoder.getOffset() + 1);
        remainingRecordCount--;
        if (handler.shouldEndPoll()) {
          remainingBytes = 0;
        }
      }
    }
  }

  private void discardPartition(PartitionState partition) {
    closeBatch();
    for (Iterator<Response> iterator = responses.iterator(); iterator.hasNext(); ) {
      Response response = iterator.next();
      response.batches().removeIf(batch -> batch.partition().equals(partition));
      if (response.batches().isEmpty()) {
        iterator.remove();
        bufferRelease.accept(response.buffer());
      }
    }
  }

  private void closeBatch() {
    decoder.closeBatch();
    isBatchOpen = false;
  }
}
