package io.keyflow.connectors.kafka;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.connector.RecordHandler;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over the records of a batch, which allocates nothing per record. It
 * decompresses into a sliding window that fits the processor's cache, so memory depends on the
 * largest record and not on the batch.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class BatchDecoder {
  /** One LZ4 block of Kafka's producer, and the start of a record from the previous block. */
  private static final int WINDOW_BYTES = 80 << 10;

  private static final int MAX_VARINT_BYTES = 5;

  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private final byte[] defaultWindow = new byte[WINDOW_BYTES];
  private final ByteReader window = new ByteReader();
  private final boolean checksCrcs;
  private InputStream input = InputStream.nullInputStream();
  private Iterator<Record> legacyRecords = Collections.emptyIterator();
  private int remainingRecordCount;
  private long baseOffset;
  private long baseTimestamp;
  private boolean usesLogAppendTime;
  private long offset;
  private long timestamp;
  private byte @Nullable [] valueArray;
  private int valueOffset;
  private int valueLength;

  BatchDecoder(boolean checksCrcs) {
    this.checksCrcs = checksCrcs;
  }

  /** Verifies the checksum, which also covers the header fields that select committed batches. */
  void verifyBatch(RecordBatch batch) {
    if (checksCrcs) {
      batch.ensureValid();
    }
  }

  /** Positions the cursor before the first record of {@code batch}. */
  void openBatch(RecordBatch batch) {
    closeBatch();
    if (batch instanceof DefaultRecordBatch current) {
      remainingRecordCount = current.countOrNull();
      if (remainingRecordCount < 0) {
        throw new InvalidRecordException("The batch has a record count of " + remainingRecordCount);
      }
      baseOffset = current.baseOffset();
      usesLogAppendTime = current.timestampType() == TimestampType.LOG_APPEND_TIME;
      baseTimestamp = usesLogAppendTime ? current.maxTimestamp() : current.baseTimestamp();
      if (remainingRecordCount > 0) {
        input = current.recordInputStream(codecBuffers);
      }
    } else {
      legacyRecords = batch.iterator();
    }
  }

  /**
   * Advances to the next record whose offset is at least {@code minOffset}: a fetch returns the
   * whole batch that contains its offset. Returns false if no batch is open, or at its end.
   */
  boolean readRecordFrom(long minOffset) throws IOException {
    while (readRecord() || readLegacyRecord()) {
      if (offset >= minOffset) {
        return true;
      }
    }
    return false;
  }

  long getOffset() {
    return offset;
  }

  /** Passes the current record to {@code handler}. */
  void deliverRecord(int splitIndex, RecordHandler handler) {
    handler.onRecord(splitIndex, offset, timestamp, valueArray, valueOffset, valueLength);
  }

  /** Releases the decompressor, and a window that was enlarged for one record. */
  void closeBatch() {
    Utils.closeQuietly(input, "decompressor");
    input = InputStream.nullInputStream();
    legacyRecords = Collections.emptyIterator();
    remainingRecordCount = 0;
    valueArray = null;
    window.wrap(defaultWindow, 0, 0);
  }

  private boolean readRecord() throws IOException {
    if (remainingRecordCount == 0) {
      return false;
    }
    if (window.getRemaining() < MAX_VARINT_BYTES) {
      fillWindow(MAX_VARINT_BYTES);
    }
    int recordBytes = readSignedVarInt();
    if (window.getRemaining() <= recordBytes) {
      fillWindow(recordBytes + 1L); // The additional byte reveals data after the last record.
    }
    int recordStart = window.getPosition();
    window.skipBytes(1); // Attributes, which are unused.
    long timestampDelta = window.readSignedVarLong();
    timestamp = usesLogAppendTime ? baseTimestamp : baseTimestamp + timestampDelta;
    offset = baseOffset + readSignedVarInt();
    window.skipBytes(Math.max(0, readSignedVarInt())); // The key.
    int nullableLength = readSignedVarInt();
    valueArray = nullableLength < 0 ? null : window.getArray();
    valueLength = Math.max(0, nullableLength);
    valueOffset = window.skipBytes(valueLength);
    window.skipBytes(recordBytes - (window.getPosition() - recordStart)); // The headers.
    if (--remainingRecordCount == 0 && window.hasRemaining()) {
      throw new InvalidRecordException("The batch has more records than its record count");
    }
    return true;
  }

  /** Most of a record's varints have one or two bytes, and their lengths are predictable. */
  private int readSignedVarInt() {
    int zigzag = window.readByte();
    if (zigzag < 0) {
      zigzag = (zigzag & 0x7F) | (window.readVarInt() << 7);
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads until the window has {@code byteCount} unread bytes or the batch ends. */
  private void fillWindow(long byteCount) throws IOException {
    byte[] array = window.getArray();
    int length = window.getRemaining();
    System.arraycopy(array, window.getPosition(), array, 0, length);
    while (length < byteCount) {
      if (length == array.length) {
        array = Arrays.copyOf(array, Math.clamp(2L * length, 0, Integer.MAX_VALUE));
      }
      int readCount = input.read(array, length, array.length - length);
      if (readCount < 0) {
        break;
      }
      length += readCount;
    }
    window.wrap(array, 0, length);
  }

  /** Message formats 0 and 1, which brokers before Kafka 4.0 could write, remain in old logs. */
  private boolean readLegacyRecord() {
    if (!legacyRecords.hasNext()) {
      return false;
    }
    Record record = legacyRecords.next();
    if (checksCrcs) {
      record.ensureValid();
    }
    offset = record.offset();
    timestamp = record.timestamp();
    valueArray = Utils.toNullableArray(record.value());
    valueOffset = 0;
    valueLength = Math.max(0, record.valueSize());
    return true;
  }
}
