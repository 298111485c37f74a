package io.keyflow.connectors.kafka;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.LegacyRecord;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over the records of a batch, which allocates nothing per record. Its memory is
 * bounded by {@link #MAX_RECORD_BYTES}, whatever the batch expands to: of a larger record it keeps
 * only the key and the start of the value.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class BatchDecoder implements RecordAttributes {
  /** The limit of a record's key, value and headers together, after decompression. */
  static final int MAX_RECORD_BYTES = 16 << 20;

  static final int MAX_HEADER_COUNT = 10_000;

  /** The part of a value that an oversized record keeps, and that a record's checksum covers. */
  private static final int PREFIX_BYTES = 1024;

  /** An invalid record keeps a key up to this size, by which a table finds its row. */
  private static final int MAX_KEPT_KEY_BYTES = 64 << 10;

  private static final int MAX_VARINT_BYTES = 5;

  /** At least the size of the fields before the key, in every message format. */
  private static final int MAX_RECORD_HEAD_BYTES = 32;

  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private final StreamWindow stream = new StreamWindow();
  private final ByteReader window = stream.getReader();
  private final ByteReader headers = new ByteReader();
  private final CRC32C checksum = new CRC32C();
  private final boolean checksCrcs;
  private @Nullable RecordBatch legacyBatch;
  private int remainingRecordCount;
  private long baseOffset;
  private long baseTimestamp;
  private boolean usesLogAppendTime;
  private long offset;
  private long timestamp;
  private int recordBytes;
  private int keyOffset;
  private int keyLength;
  private byte @Nullable [] valueArray;
  private int valueOffset;
  private int valueLength;
  private int headerBytes;
  private @Nullable String rejectionCause;
  private byte @Nullable [] rejectedKey;

  BatchDecoder(boolean checksCrcs) {
    this.checksCrcs = checksCrcs;
  }

  /** Verifies the checksum, which also covers the header fields that select committed batches. */
  void verifyBatch(FetchedBatch batch) {
    if (checksCrcs) {
      batch.header().ensureValid();
    }
  }

  /** Positions the cursor before the first record of {@code batch}. */
  void openBatch(FetchedBatch batch) throws IOException {
    closeBatch();
    usesLogAppendTime = batch.header().timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestamp = batch.header().maxTimestamp();
    if (batch.header() instanceof DefaultRecordBatch current) {
      remainingRecordCount = current.countOrNull();
      if (remainingRecordCount < 0) {
        throw new InvalidRecordException("The batch has a record count of " + remainingRecordCount);
      }
      baseOffset = current.baseOffset();
      baseTimestamp = usesLogAppendTime ? baseTimestamp : current.baseTimestamp();
      if (remainingRecordCount > 0) {
        stream.replaceStream(batch.openRecords(codecBuffers));
      }
    } else {
      openLegacyBatch(batch);
    }
  }

  /** Advances to the next record. Returns false if no batch is open, or at its end. */
  boolean readRecord() throws IOException {
    if (remainingRecordCount == 0) {
      return false;
    }
    remainingRecordCount--;
    rejectionCause = null;
    if (legacyBatch != null) {
      readLegacyRecord(legacyBatch.magic());
      return true;
    }
    stream.requestBytes(MAX_VARINT_BYTES);
    recordBytes = readSignedVarInt();
    if (recordBytes > MAX_RECORD_BYTES) {
      readOversizedRecord();
    } else {
      readWholeRecord();
    }
    if (remainingRecordCount == 0 && window.hasRemaining()) {
      throw new InvalidRecordException("The batch has more records than its record count");
    }
    return true;
  }

  long getOffset() {
    return offset;
  }

  long getTimestamp() {
    return timestamp;
  }

  /** Returns the decompressed size of the current record. */
  int getRecordBytes() {
    return recordBytes;
  }

  /**
   * Returns a checksum of the current record that compaction and recompression do not change. The
   * last record remains the current one until the batch is closed.
   */
  int computeRecordChecksum() {
    checksum.reset();
    if (valueArray != null) {
      checksum.update(valueArray, valueOffset, Math.min(valueLength, PREFIX_BYTES));
    }
    return (int) checksum.getValue() ^ Long.hashCode(timestamp);
  }

  /** Passes the current record to {@code handler}. */
  void deliverRecord(int splitIndex, RecordHandler handler) {
    if (rejectionCause == null) {
      handler.onRecord(splitIndex, offset, timestamp, valueArray, valueOffset, valueLength, this);
    } else {
      handler.onInvalidRecord(
          splitIndex,
          offset,
          timestamp,
          copyValuePrefix(),
          rejectionCause,
          RecordAttributes.of(rejectedKey, List.of()));
    }
  }

  @Override
  public void visitAttributes(Visitor visitor) {
    byte[] array = window.getArray();
    if (keyLength >= 0) {
      visitor.onKey(array, keyOffset, keyLength);
    }
    for (long remainingCount = openHeaders(); remainingCount > 0; remainingCount--) {
      int nameLength = (int) headers.readSignedVarLong();
      int nameOffset = headers.skipBytes(nameLength);
      int nullableLength = (int) headers.readSignedVarLong();
      int length = Math.max(0, nullableLength);
      visitor.onHeader(
          array,
          nameOffset,
          nameLength,
          nullableLength < 0 ? null : array,
          headers.skipBytes(length),
          length);
    }
  }

  /** Releases the decompressor, and a window that was enlarged for one record. */
  void closeBatch() {
    stream.replaceStream(InputStream.nullInputStream());
    headers.wrap(window.getArray(), 0, 0);
    legacyBatch = null;
    remainingRecordCount = 0;
    valueArray = null;
  }

  private void readWholeRecord() throws IOException {
    stream.requestBytes(recordBytes + 1); // The additional byte reveals data after the last record.
    int recordStart = window.getPosition();
    readRecordHead();
    keyOffset = window.skipBytes(Math.max(0, keyLength));
    readValue(readSignedVarInt());
    headerBytes = recordBytes - (window.getPosition() - recordStart);
    window.skipBytes(headerBytes);
    if (headerBytes > MAX_HEADER_COUNT && openHeaders() > MAX_HEADER_COUNT) {
      rejectedKey = copyKey();
      rejectionCause =
          "The record has %d headers, the limit is %d".formatted(openHeaders(), MAX_HEADER_COUNT);
    }
  }

  private void readOversizedRecord() throws IOException {
    long recordEnd = stream.getStreamPosition() + recordBytes;
    stream.requestBytes(MAX_RECORD_HEAD_BYTES);
    readRecordHead();
    discardKey();
    discardValue(readSignedVarInt(), recordEnd);
  }

  private void readRecordHead() {
    window.skipBytes(1); // Attributes, which are unused.
    long timestampDelta = window.readSignedVarLong();
    timestamp = usesLogAppendTime ? baseTimestamp : baseTimestamp + timestampDelta;
    offset = baseOffset + readSignedVarInt();
    keyLength = readSignedVarInt();
  }

  private void readValue(int nullableLength) {
    valueArray = nullableLength < 0 ? null : window.getArray();
    valueLength = Math.max(0, nullableLength);
    valueOffset = window.skipBytes(valueLength);
  }

  private byte @Nullable [] copyKey() {
    return keyLength < 0 || keyLength > MAX_KEPT_KEY_BYTES
        ? null
        : Arrays.copyOfRange(window.getArray(), keyOffset, keyOffset + keyLength);
  }

  /** Removes the key from the window, after copying it to {@code rejectedKey}. */
  private void discardKey() throws IOException {
    stream.requestBytes(Math.clamp(keyLength, 0, MAX_KEPT_KEY_BYTES));
    keyOffset = window.getPosition();
    rejectedKey = copyKey();
    stream.discardBytes(Math.max(0, keyLength));
    stream.requestBytes(MAX_VARINT_BYTES + PREFIX_BYTES);
  }

  /** Keeps the start of the value, and skips to the stream position {@code recordEnd}. */
  private void discardValue(int nullableLength, long recordEnd) throws IOException {
    readValue(Math.min(nullableLength, PREFIX_BYTES));
    valueArray = copyValuePrefix();
    valueOffset = 0;
    stream.discardBytes(recordEnd - stream.getStreamPosition());
    rejectionCause =
        "The record has %d bytes with its key and headers, the limit is %d"
            .formatted(recordBytes, MAX_RECORD_BYTES);
  }

  private byte[] copyValuePrefix() {
    return valueArray == null
        ? new byte[0]
        : Arrays.copyOfRange(
            valueArray, valueOffset, valueOffset + Math.min(valueLength, PREFIX_BYTES));
  }

  /** Positions {@code headers} at the first header, and returns the header count. */
  private long openHeaders() {
    headers.wrap(window.getArray(), valueOffset + valueLength, headerBytes);
    return headerBytes == 0 ? 0 : headers.readSignedVarLong();
  }

  /** Most of a record's varints have one or two bytes, and their lengths are predictable. */
  private int readSignedVarInt() {
    int zigzag = window.readByte();
    if (zigzag < 0) {
      zigzag = (zigzag & 0x7F) | (window.readVarInt() << 7);
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /**
   * Message formats 0 and 1, which brokers before Kafka 4.0 could write, remain in old logs. They
   * have no record count, and format 1 has offsets relative to the last one, so a first pass finds
   * both.
   */
  private void openLegacyBatch(FetchedBatch batch) throws IOException {
    legacyBatch = batch.header();
    long lastInnerOffset = 0;
    stream.replaceStream(batch.openRecords(codecBuffers));
    for (stream.requestBytes(1); window.hasRemaining(); stream.requestBytes(1)) {
      lastInnerOffset = readLegacyFrame();
      stream.discardBytes(recordBytes);
      remainingRecordCount++;
    }
    // Some versions of librdkafka leave the wrapper's offset at 0.
    baseOffset =
        batch.header().magic() == RecordBatch.MAGIC_VALUE_V0
            ? 0
            : Math.max(0, batch.header().lastOffset() - lastInnerOffset);
    stream.replaceStream(batch.openRecords(codecBuffers));
  }

  /** Reads the size of the next record, and returns its offset field. */
  private long readLegacyFrame() throws IOException {
    stream.requestBytes(Records.LOG_OVERHEAD);
    long innerOffset = Long.reverseBytes(window.readLong());
    recordBytes = readBigEndianInt();
    return innerOffset;
  }

  private void readLegacyRecord(byte magic) throws IOException {
    offset = baseOffset + readLegacyFrame();
    long recordEnd = stream.getStreamPosition() + recordBytes;
    boolean isOversized = recordBytes > MAX_RECORD_BYTES;
    stream.requestBytes(isOversized ? MAX_RECORD_HEAD_BYTES : recordBytes);
    window.skipBytes(LegacyRecord.HEADER_SIZE_V0); // The wrapper's checksum covers this record.
    long createTime =
        magic == RecordBatch.MAGIC_VALUE_V0
            ? RecordBatch.NO_TIMESTAMP
            : Long.reverseBytes(window.readLong());
    timestamp = usesLogAppendTime ? baseTimestamp : createTime;
    keyLength = readBigEndianInt();
    headerBytes = 0;
    if (isOversized) {
      discardKey();
      discardValue(readBigEndianInt(), recordEnd);
    } else {
      keyOffset = window.skipBytes(Math.max(0, keyLength));
      readValue(readBigEndianInt());
      stream.discardBytes(recordEnd - stream.getStreamPosition());
    }
  }

  private int readBigEndianInt() {
    return Integer.reverseBytes(window.readInt());
  }
}
