package io.keyflow.state.log;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;

/**
 * The start of a snapshot block.
 *
 * @param entryCount the number of entries that the key group has once the block is applied
 */
record BlockHeader(int keyGroup, boolean isSelfContained, int entryCount) {
  /** Version 2 adds held entries, version 3 the headers of elements, and version 4 stubs. */
  private static final int FORMAT_VERSION = 4;

  static BlockHeader readFrom(ByteReader input) {
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new DecodeException(
          "The format version is %d, expected 1 to %d".formatted(version, FORMAT_VERSION));
    }
    return new BlockHeader(input.readVarInt(), input.readBoolean(), input.readVarInt());
  }

  int getSizeBytes() {
    return 2 + getVarIntBytes(keyGroup) + getVarIntBytes(entryCount);
  }

  byte[] toByteArray() {
    var bytes = new byte[getSizeBytes()];
    writeTo(bytes, 0);
    return bytes;
  }

  /** Writes {@link #getSizeBytes} bytes. */
  void writeTo(byte[] destination, int offset) {
    destination[offset] = FORMAT_VERSION;
    int position = writeVarInt(destination, offset + 1, keyGroup);
    destination[position] = (byte) (isSelfContained ? 1 : 0);
    writeVarInt(destination, position + 1, entryCount);
  }

  private static int writeVarInt(byte[] destination, int offset, int value) {
    int lastIndex = getVarIntBytes(value) - 1;
    for (int index = 0; index <= lastIndex; index++) {
      destination[offset + index] =
          (byte) ((value >>> (7 * index)) | (index < lastIndex ? 0x80 : 0));
    }
    return offset + lastIndex + 1;
  }

  private static int getVarIntBytes(int value) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value | 1), 7);
  }
}
