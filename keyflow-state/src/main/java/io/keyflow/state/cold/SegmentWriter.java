package io.keyflow.state.cold;

import io.keyflow.api.codec.ByteWriter;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Builds the bytes of one segment on the heap.
 *
 * <p>Thread ownership: one thread.
 */
public final class SegmentWriter {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final int MIN_COMPRESSED_BYTES = 128;

  /** Compression must save this fraction of a record's contents. */
  private static final int MIN_SAVING_DIVISOR = 8;

  private final SegmentId id;
  private final int keyGroup;
  private final ByteWriter output = new ByteWriter();

  public SegmentWriter(SegmentId id, int keyGroup) {
    this.id = id;
    this.keyGroup = keyGroup;
    output.reserve(SegmentFormat.HEADER_BYTES);
  }

  /** Returns the size so far, which is the offset of the next record. */
  public int getSizeBytes() {
    return output.getPosition();
  }

  /** Returns whether a record of any size still fits. */
  public boolean hasCapacity() {
    return getSizeBytes() <= SegmentFormat.MAX_SEGMENT_BYTES - SegmentFormat.MAX_RECORD_BYTES;
  }

  /**
   * Appends a record, and returns its length.
   *
   * @param contents the states that {@link ColdRecord#beginState} has started, of at most {@link
   *     ColdRecord#MAX_CONTENT_BYTES}
   */
  public int addRecord(byte[] key, long version, ByteWriter contents) {
    int offset = output.reserve(SegmentFormat.FRAME_BYTES);
    output.writeVarInt(key.length);
    output.writeBytes(key);
    output.writeVarLong(version);
    if (!tryAddCompressed(contents)) {
      output.writeVarInt(ColdRecord.NOT_COMPRESSED);
      output.writeBytes(contents.getArray(), 0, contents.getPosition());
    }
    return finishRecord(offset);
  }

  /** Appends a copy of a verified record of another segment. */
  public void copyRecord(byte[] segment, int recordOffset, int length) {
    int offset = getSizeBytes();
    output.writeBytes(segment, recordOffset, length);
    finishRecord(offset);
  }

  public byte[] finishSegment() {
    return finishSegment(id);
  }

  /** {@code finalId} may add a position in a pack to the writer's ID. */
  public byte[] finishSegment(SegmentId finalId) {
    SegmentFormat.finishSegment(finalId, keyGroup, output);
    return output.toByteArray();
  }

  private boolean tryAddCompressed(ByteWriter contents) {
    int plainBytes = contents.getPosition();
    if (plainBytes < MIN_COMPRESSED_BYTES) {
      return false;
    }
    int start = output.getPosition();
    output.writeVarInt(plainBytes);
    int maxBytes = COMPRESSOR.maxCompressedLength(plainBytes);
    byte[] array = output.ensureWritable(maxBytes);
    int compressedBytes =
        COMPRESSOR.compress(
            contents.getArray(), 0, plainBytes, array, output.getPosition(), maxBytes);
    boolean isSmaller = compressedBytes <= plainBytes - plainBytes / MIN_SAVING_DIVISOR;
    output.setPosition(isSmaller ? output.getPosition() + compressedBytes : start);
    return isSmaller;
  }

  private int finishRecord(int offset) {
    int length = getSizeBytes() - offset;
    SegmentFormat.setFrameLength(output, offset, length);
    return length;
  }
}
