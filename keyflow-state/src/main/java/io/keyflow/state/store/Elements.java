package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;

/**
 * The framing of stored values: each element is a varint length and that many bytes.
 *
 * <p>If the length ends with a redundant zero byte, the bytes start with a header that has the
 * version of their schema and their encoding. Code that only skips or copies elements therefore
 * needs no knowledge of headers, and a state that has never changed has none.
 */
public final class Elements {
  private static final int MAX_SINGLE_BYTE_LENGTH = 0x7F;
  private static final int CONTINUATION_BIT = 0x80;

  /**
   * The low bits of a header. Encoding 0, the only one so far, is one value as its codec wrote it.
   */
  private static final int ENCODING_BITS = 2;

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

  /** Like {@link #encodeElement(ByteWriter, Codec, Object)}, with the version of the schema. */
  static <T> void encodeElement(ByteWriter output, Codec<T> codec, T value, int version) {
    if (version == 0) {
      encodeElement(output, codec, value);
      return;
    }
    int start = beginHeader(output, version);
    try {
      codec.encode(value, output);
    } catch (Throwable e) {
      output.setPosition(start);
      throw e;
    }
    endElementWithHeader(output, start);
  }

  /** Like {@link #writeElement(ByteWriter, byte[], int, int)}, with the version of the schema. */
  static void writeElement(ByteWriter output, byte[] array, int offset, int length, int version) {
    if (version == 0) {
      writeElement(output, array, offset, length);
      return;
    }
    int start = beginHeader(output, version);
    output.writeBytes(array, offset, length);
    endElementWithHeader(output, start);
  }

  /** Points {@code value} at the value of the next element, and returns its schema's version. */
  static int readVersionedElement(ByteReader input, ByteReader value) {
    int start = input.getPosition();
    int length = input.readVarInt();
    int lengthEnd = input.getPosition();
    value.wrap(input.getArray(), input.skipBytes(length), length);
    if (lengthEnd - start == 1 || input.getArray()[lengthEnd - 1] != 0) {
      return 0;
    }
    int header = value.readVarInt();
    int encoding = header & ((1 << ENCODING_BITS) - 1);
    if (encoding != 0) {
      throw new DecodeException("A stored element has the unknown encoding " + encoding);
    }
    return header >>> ENCODING_BITS;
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

  private static int beginHeader(ByteWriter output, int version) {
    int start = output.reserve(2);
    output.writeVarInt(version << ENCODING_BITS);
    return start;
  }

  private static void endElementWithHeader(ByteWriter output, int start) {
    int length = output.getPosition() - start - 2;
    output.getArray()[start + 1] = 0;
    if (length <= MAX_SINGLE_BYTE_LENGTH) {
      output.getArray()[start] = (byte) (length | CONTINUATION_BIT);
      return;
    }
    int prefixLength = getPrefixLength(length);
    byte[] array = output.ensureWritable(prefixLength);
    System.arraycopy(array, start + 1, array, start + prefixLength, length + 1);
    for (int index = 0; index < prefixLength; index++) {
      array[start + index] = (byte) ((length >>> (7 * index)) | CONTINUATION_BIT);
    }
    output.setPosition(start + prefixLength + 1 + length);
  }

  private static int getPrefixLength(int length) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length), 7);
  }

  private static void insertLongPrefix(ByteWriter output, int start, int length) {
    int prefixLength = getPrefixLength(length);
    byte[] array = output.ensureWritable(prefixLength);
    System.arraycopy(array, start + 1, array, start + prefixLength, length);
    output.setPosition(start);
    output.writeVarInt(length);
    output.setPosition(start + prefixLength + length);
  }
}
