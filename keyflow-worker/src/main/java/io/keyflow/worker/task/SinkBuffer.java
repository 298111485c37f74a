package io.keyflow.worker.task;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.worker.shuffle.ChannelWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task's records for one sink since its last barrier.
 *
 * <p>Thread ownership: the task's thread.
 */
final class SinkBuffer {
  /**
   * A block and its last record usually fit in a buffer of 256 KiB, and in one chunk of the store.
   * G1 would allocate the next larger buffer in the old generation.
   */
  private static final int FULL_BLOCK_BYTES = 248 << 10;

  private static final int MAX_REUSED_BYTES = 1 << 20;

  private final int sinkIndex;
  private final OutputQuota quota;
  private final List<OutputBlock> blocks = new ArrayList<>();
  private ByteWriter records = createBuffer();
  private int recordCount;
  private int markedBytes;
  private int markedRecordCount;
  private int committedBytes;
  private int committedRecordCount;
  private long totalBytes;

  SinkBuffer(int sinkIndex, OutputQuota quota) {
    this.sinkIndex = sinkIndex;
    this.quota = quota;
  }

  void appendRecord(
      byte @Nullable [] key,
      int keyLength,
      byte @Nullable [] value,
      int valueLength,
      long timestamp,
      List<RecordHeader> headers) {
    OutputRecords.appendMetadata(records, timestamp, headers);
    appendRecord(key, keyLength, value, valueLength);
  }

  void appendRecord(
      byte @Nullable [] key, int keyLength, byte @Nullable [] value, int valueLength) {
    OutputRecords.appendRecord(records, key, keyLength, value, valueLength);
    recordCount++;
  }

  /** Keeps the records appended so far. */
  void commitRecords() {
    if (recordCount == committedRecordCount) {
      return;
    }
    quota.acquireBytes(records.getPosition() - committedBytes);
    totalBytes += records.getPosition() - committedBytes;
    committedBytes = records.getPosition();
    committedRecordCount = recordCount;
    if (committedBytes >= FULL_BLOCK_BYTES) {
      // More is likely to follow, and growing a new buffer would allocate four times the block.
      ByteWriter fullBuffer = records;
      endBlock();
      if (fullBuffer.getArray().length <= MAX_REUSED_BYTES) {
        fullBuffer.reset();
        records = fullBuffer;
      }
    }
  }

  /** Removes the records appended since {@link #commitRecords}. */
  void discardRecords() {
    records.setPosition(committedBytes);
    recordCount = committedRecordCount;
    if (records.getArray().length > MAX_REUSED_BYTES) {
      endBlock();
      records = createBuffer();
    }
  }

  void markRecords() {
    markedBytes = records.getPosition();
    markedRecordCount = recordCount;
  }

  /** Removes the records appended since {@link #markRecords}. */
  void resetToMark() {
    records.setPosition(markedBytes);
    recordCount = markedRecordCount;
  }

  /** Copies the committed records of a buffer to which another thread may still append. */
  void adoptCommittedRecords(SinkBuffer previous) {
    blocks.addAll(previous.blocks);
    records.writeBytes(previous.records.getArray(), 0, previous.committedBytes);
    committedBytes = previous.committedBytes;
    committedRecordCount = previous.committedRecordCount;
    recordCount = committedRecordCount;
  }

  void appendStagedRecords(SinkBuffer staged) {
    endBlock();
    int startIndex = blocks.size();
    staged.drainBlocksTo(blocks);
    blocks.subList(startIndex, blocks.size()).forEach(quota::acquireBlock);
  }

  /** Returns the size of all records that were ever committed here. */
  long getTotalBytes() {
    return totalBytes;
  }

  boolean hasUncommittedRecords() {
    return recordCount > committedRecordCount;
  }

  boolean isEmpty() {
    return recordCount == 0 && blocks.isEmpty();
  }

  void drainBlocksTo(List<OutputBlock> destination) {
    endBlock();
    destination.addAll(blocks);
    blocks.clear();
  }

  private static ByteWriter createBuffer() {
    return new ByteWriter(256, ChannelWriter.MAX_BUFFER_BYTES);
  }

  private void endBlock() {
    if (recordCount == 0) {
      return;
    }
    blocks.add(new OutputBlock(sinkIndex, recordCount, records.toByteArray()));
    records = createBuffer();
    recordCount = 0;
    committedBytes = 0;
    committedRecordCount = 0;
  }
}
