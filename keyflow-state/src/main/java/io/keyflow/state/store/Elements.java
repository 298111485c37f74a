package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;

/** The framing of stored values: each element is a varint length and that many bytes. */
public final class Elements {
  private static final int MAX_SINGLE_BYTE_LENGTH = 0x7F;

  private Elements() {}

  /** Appends {@code value} as one element. If the codec throws, the output is unchanged. */
  public static <T> void encodeElement(ByteWriter output, Codec<T> codec, T value) {
    int start = output.reserve(1);
    try {
      codec.encode(value, output);
    } catch (Throwable e) {
      output.setPosition(start);
      throw e;
    }
    int length = output.getPosition() - start - 1;
    if (length <= MAX_SINGLE_BYTE_LENGTH) {
      output.getArray()[start] = (byte) length;
    } else {
      insertLongPrefix(output, start, length);
    }
  }

  /** Appends encoded bytes as one element. */
  public static void writeElement(ByteWriter output, byte[] array, int offset, int length) {
    output.writeVarInt(length);
    output.writeBytes(array, offset, length);
  }

  /** Decodes the next element. */
  public static <T> T decodeElement(ByteReader input, Codec<T> codec) {
    int length = input.readVarInt();
    int start = input.getPosition();
    T value = codec.decode(input);
    if (input.getPosition() - start != length) {
      throw new DecodeException(
          "Codec %s read %d bytes of a stored value that has %d"
              .formatted(codec.getClass().getName(), input.getPosition() - start, length));
    }
    return value;
  }

  /** Returns a copy of the next element, without its length. */
  public static byte[] readElement(ByteReader input) {
    return input.readBytes(input.readVarInt());
  }

  private static void insertLongPrefix(ByteWriter output, int start, int length) {
    int prefixLength = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length), 7);
    byte[] array = output.ensureWritable(prefixLength);
    System.arraycopy(array, start + 1, array, start + prefixLength, length);
    output.setPosition(start);
    output.writeVarInt(length);
    output.setPosition(start + prefixLength + length);
  }
}
