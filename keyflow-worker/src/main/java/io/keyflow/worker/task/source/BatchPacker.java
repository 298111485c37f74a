package io.keyflow.worker.task.source;

import static io.keyflow.operators.record.RecordLayout.HEADER_BYTES;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.state.SharedBytes;

/**
 * Converts batches to and from the form in which the {@link RetainedBatches} keeps them. Metadata
 * is stored as differences from the previous record, which shrinks a typical header from 36 bytes
 * to 6.
 *
 * <pre>
 * record      = (keyGroup:15 inputIndex:1 keyLength:16):i32 (payloadLength hasDifferences:1):varint
 *               differences? key payload
 * differences = timestamp sourceTimestamp split sourceOffset, as signed varints
 * </pre>
 *
 * Absent differences are 0, 0, 0 and 1.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class BatchPacker {
  private static final int MAX_REUSED_BYTES = 128 << 10;
  private static final int BATCHES_PER_WARM_UP = 128;

  private final ByteWriter reusedBuffer = new ByteWriter();
  private long batchCount;

  /** Returns the packed form of the first {@code sizeBytes} of {@code records}. */
  SharedBytes packBatch(byte[] records, int sizeBytes) {
    ByteWriter packed = getBuffer(sizeBytes);
    var metadata = new RecordMetadata();
    for (int start = 0; start < sizeBytes; ) {
      long timestampDelta = -metadata.getTimestamp();
      long sourceTimestampDelta = -metadata.getSourceTimestamp();
      int splitDelta = -metadata.getSplit();
      long offsetDelta = -metadata.getSourceOffset();
      RecordLayout.readMetadata(records, start, metadata);
      timestampDelta += metadata.getTimestamp();
      sourceTimestampDelta += metadata.getSourceTimestamp();
      splitDelta += metadata.getSplit();
      offsetDelta += metadata.getSourceOffset();
      boolean hasDifferences =
          (timestampDelta | sourceTimestampDelta | splitDelta | (offsetDelta - 1)) != 0;

      int bodyBytes = RecordLayout.getRecordSize(records, start) - HEADER_BYTES;
      int keyLength = RecordLayout.getKeyLength(records, start);
      packed.writeInt(
          (RecordLayout.getKeyGroup(records, start) << 17)
              | (RecordLayout.getInputIndex(records, start) << 16)
              | keyLength);
      packed.writeVarInt(((bodyBytes - keyLength) << 1) | (hasDifferences ? 1 : 0));
      if (hasDifferences) {
        packed.writeSignedVarLong(timestampDelta);
        packed.writeSignedVarLong(sourceTimestampDelta);
        packed.writeSignedVarLong(splitDelta);
        packed.writeSignedVarLong(offsetDelta);
      }
      packed.writeBytes(records, start + HEADER_BYTES, bodyBytes);
      start += HEADER_BYTES + bodyBytes;
    }
    var stored = new SharedBytes(packed.getArray(), packed.getPosition());
    if (++batchCount < BATCHES_PER_WARM_UP || batchCount % BATCHES_PER_WARM_UP == 0) {
      unpackBatch(stored, new byte[sizeBytes]); // So that a recovery finds that method compiled.
    }
    return stored;
  }

  /** Writes the original batch to the start of {@code records}. */
  void unpackBatch(SharedBytes stored, byte[] records) {
    byte[] array = getBuffer(stored.getLength()).ensureWritable(stored.getLength());
    stored.copyTo(0, array, 0, stored.getLength());
    var packed = new ByteReader().wrap(array, 0, stored.getLength());
    var metadata = new RecordMetadata();
    for (int start = 0; packed.hasRemaining(); ) {
      int destination = packed.readInt();
      int lengthAndFlag = packed.readVarInt();
      boolean hasDifferences = (lengthAndFlag & 1) != 0;
      metadata.set(
          metadata.getTimestamp() + (hasDifferences ? packed.readSignedVarLong() : 0),
          metadata.getSourceTimestamp() + (hasDifferences ? packed.readSignedVarLong() : 0),
          metadata.getSplit() + (hasDifferences ? (int) packed.readSignedVarLong() : 0),
          metadata.getSourceOffset() + (hasDifferences ? packed.readSignedVarLong() : 1));
      int keyLength = destination & 0xFFFF;
      int payloadLength = lengthAndFlag >>> 1;
      RecordLayout.writeHeader(
          records,
          start,
          destination >>> 17,
          (destination >>> 16) & 1,
          keyLength,
          payloadLength,
          metadata);
      int bodyBytes = keyLength + payloadLength;
      System.arraycopy(
          array, packed.skipBytes(bodyBytes), records, start + HEADER_BYTES, bodyBytes);
      start += HEADER_BYTES + bodyBytes;
    }
  }

  private ByteWriter getBuffer(int sizeBytes) {
    reusedBuffer.reset();
    return sizeBytes > MAX_REUSED_BYTES ? new ByteWriter(sizeBytes) : reusedBuffer;
  }
}
