package io.keyflow.state.cold;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The framing of a segment: a header, then records. The header and each record are one frame, whose
 * checksum also covers the ID of the segment's object, and the frame's offset in it. So a record is
 * verified by itself, and valid bytes from another address are refused.
 */
public final class SegmentFormat {
  public static final int MAX_SEGMENT_BYTES = 1 << 27;
  public static final int MAX_RECORD_BYTES = (1 << 23) - 1;

  /** The offset of the first record. */
  public static final int HEADER_BYTES = 24;

  /** The checksum and the length. */
  static final int FRAME_BYTES = 8;

  /** "KFSG" in little-endian order. */
  private static final int MAGIC = 0x4753464B;

  private static final int FORMAT_VERSION = 1;

  private SegmentFormat() {}

  /** Returns whether {@code bytes} are exactly the record at {@code address}. */
  public static boolean isRecordValid(ColdAddress address, byte[] bytes) {
    return bytes.length == address.length()
        && isFrameValid(address.segment(), address.offset(), bytes, 0, bytes.length);
  }

  /**
   * Verifies the header and all records.
   *
   * @throws CorruptSegmentException if {@code bytes} are not exactly the segment {@code id}
   */
  public static void verifySegment(SegmentId id, byte[] bytes) {
    readKeyGroup(id, bytes);
    for (int offset = HEADER_BYTES; offset < bytes.length; ) {
      offset += verifyRecordAt(id, bytes, offset);
    }
  }

  /**
   * Verifies an object of the store, which is one segment or a pack.
   *
   * @throws CorruptSegmentException if {@code bytes} are not a sequence of segments of {@code id}
   */
  public static void verifyObject(SegmentId id, byte[] bytes) {
    int offset = 0;
    do {
      int remainingBytes = bytes.length - offset;
      int statedBytes =
          remainingBytes < HEADER_BYTES ? 0 : readInt(bytes, offset + HEADER_BYTES - Integer.BYTES);
      // The verification refuses a size that is out of range.
      int sizeBytes = Math.clamp(statedBytes, 0, remainingBytes);
      if (sizeBytes == bytes.length) {
        verifySegment(id, bytes);
      } else {
        verifySegment(
            new SegmentId(id.checkpointId(), id.nonce(), offset, bytes.length),
            Arrays.copyOfRange(bytes, offset, offset + sizeBytes));
      }
      offset += sizeBytes;
    } while (offset < bytes.length);
  }

  /**
   * Verifies the header of a whole segment, and returns its key group.
   *
   * @throws CorruptSegmentException if the header is invalid or states another size
   */
  public static int readKeyGroup(SegmentId id, byte[] segment) {
    if (segment.length < HEADER_BYTES || !isFrameValid(id, 0, segment, 0, HEADER_BYTES)) {
      throw new CorruptSegmentException(id, 0, "the header's checksum does not match");
    }
    var header = new ByteReader().wrap(segment, FRAME_BYTES, HEADER_BYTES - FRAME_BYTES);
    int magic = header.readInt();
    int version = header.readInt();
    if (magic != MAGIC || version != FORMAT_VERSION) {
      throw new CorruptSegmentException(
          id, 0, "the format version is %d, expected %d".formatted(version, FORMAT_VERSION));
    }
    int keyGroup = header.readInt();
    int sizeBytes = header.readInt();
    if (sizeBytes != segment.length) {
      throw new CorruptSegmentException(
          id, 0, "it has %d bytes, expected %d".formatted(segment.length, sizeBytes));
    }
    return keyGroup;
  }

  /**
   * Verifies the record at {@code offset} of a whole segment, and returns its length.
   *
   * @throws CorruptSegmentException if no valid record starts there
   */
  public static int verifyRecordAt(SegmentId id, byte[] segment, int offset) {
    int remainingBytes = segment.length - offset;
    int length = remainingBytes < FRAME_BYTES ? 0 : readInt(segment, offset + Integer.BYTES);
    if (length > remainingBytes || !isFrameValid(id, offset, segment, offset, length)) {
      throw new CorruptSegmentException(id, offset, "the record's checksum does not match");
    }
    return length;
  }

  /**
   * Fills in the header, for which {@code segment} has room before its records, and all checksums.
   */
  static void finishSegment(SegmentId id, int keyGroup, ByteWriter segment) {
    segment.setInt(FRAME_BYTES, MAGIC);
    segment.setInt(FRAME_BYTES + Integer.BYTES, FORMAT_VERSION);
    segment.setInt(FRAME_BYTES + 2 * Integer.BYTES, keyGroup);
    segment.setInt(FRAME_BYTES + 3 * Integer.BYTES, segment.getPosition());
    setFrameLength(segment, 0, HEADER_BYTES);
    byte[] array = segment.getArray();
    for (int offset = 0; offset < segment.getPosition(); ) {
      int length = readInt(array, offset + Integer.BYTES);
      segment.setInt(offset, computeChecksum(id, offset, array, offset, length));
      offset += length;
    }
  }

  static void setFrameLength(ByteWriter segment, int offset, int length) {
    segment.setInt(offset + Integer.BYTES, length);
  }

  private static boolean isFrameValid(
      SegmentId id, int segmentOffset, byte[] array, int offset, int length) {
    return length >= FRAME_BYTES
        && readInt(array, offset + Integer.BYTES) == length
        && readInt(array, offset) == computeChecksum(id, segmentOffset, array, offset, length);
  }

  private static int computeChecksum(
      SegmentId id, int segmentOffset, byte[] array, int offset, int length) {
    var address = new ByteWriter(2 * Long.BYTES + Integer.BYTES);
    address.writeLong(id.checkpointId());
    address.writeLong(id.nonce());
    address.writeInt(id.packOffset() + segmentOffset);
    var checksum = new CRC32C();
    checksum.update(address.getArray(), 0, address.getPosition());
    checksum.update(array, offset + Integer.BYTES, length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private static int readInt(byte[] array, int offset) {
    return new ByteReader().wrap(array, offset, Integer.BYTES).readInt();
  }
}
