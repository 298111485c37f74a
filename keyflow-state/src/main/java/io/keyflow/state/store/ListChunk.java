package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import java.util.List;

/**
 * Consecutive elements of a {@link ListPrefix} that are one record of a segment.
 *
 * @param id differs from that of every other chunk that the list has ever had
 * @param startIndex the number of elements that the prefix had received before these
 */
record ListChunk(long id, long startIndex, int elementCount, int sizeBytes) {
  /** The size of a chunk's description as a list element, with its length prefix. */
  static final int ELEMENT_BYTES = 1 + 2 * Long.BYTES + 2 * Integer.BYTES;

  static ListChunk readFrom(ByteReader input) {
    input.skipBytes(1);
    return new ListChunk(input.readLong(), input.readLong(), input.readInt(), input.readInt());
  }

  void writeTo(ByteWriter output) {
    output.writeByte(ELEMENT_BYTES - 1);
    output.writeLong(id);
    output.writeLong(startIndex);
    output.writeInt(elementCount);
    output.writeInt(sizeBytes);
  }

  long getEndIndex() {
    return startIndex + elementCount;
  }

  /**
   * Returns the elements of this chunk's record, from {@code minIndex} on.
   *
   * @throws CorruptSegmentException if the record has other contents than this chunk
   */
  ByteReader readElements(ColdRecord record, long minIndex) {
    List<ColdRecord.State> states = record.getStates();
    if (states.size() != 1
        || states.getFirst().elementCount() != elementCount
        || states.getFirst().length() != sizeBytes) {
      ColdAddress address = record.getAddress();
      throw new CorruptSegmentException(
          address.segment(),
          address.offset(),
          "the record is not a chunk of %d elements and %d bytes"
              .formatted(elementCount, sizeBytes));
    }
    var elements =
        new ByteReader().wrap(record.getContents(), states.getFirst().offset(), sizeBytes);
    for (long index = startIndex; index < minIndex; index++) {
      elements.skipBytes(elements.readVarInt());
    }
    return elements;
  }

  /** Like {@link #readElements}, but appends them to {@code output}. */
  void copyElements(ColdRecord record, long minIndex, ByteWriter output) {
    ByteReader elements = readElements(record, minIndex);
    output.writeBytes(elements.getArray(), elements.getPosition(), elements.getRemaining());
  }
}
