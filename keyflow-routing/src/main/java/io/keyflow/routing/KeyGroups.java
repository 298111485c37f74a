package io.keyflow.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Computes the key group of a key, which equals its Redis Cluster slot: CRC16 (XMODEM) modulo
 * 16,384 of the key's UTF-8 bytes, or of its first {@code {hash tag}} if that is not empty.
 */
public final class KeyGroups {
  /** The number of key groups of every job. */
  public static final int COUNT = 16_384;

  /** The size limit of a key in a query, in UTF-8 bytes. No stored key is longer. */
  public static final int MAX_KEY_BYTES = 65_535;

  private static final int POLYNOMIAL = 0x1021;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Slicing-by-8 table: entry {@code 256 * n + b} is the CRC of byte b and n zero bytes. */
  private static final char[] CRC_TABLE = buildCrcTable();

  private KeyGroups() {}

  /** Returns the key group of {@code key}. */
  public static int getKeyGroup(String key) {
    return getKeyGroup(key.getBytes(UTF_8));
  }

  /** Returns the key group of a UTF-8 encoded key. */
  public static int getKeyGroup(byte[] key) {
    return getKeyGroup(key, 0, key.length);
  }

  /** Returns the key group of the UTF-8 encoded key at {@code offset}. Does not allocate. */
  public static int getKeyGroup(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    int start = offset;
    int end = offset + length;
    int openIndex = findByte(bytes, start, end, '{');
    if (openIndex >= 0) {
      int closeIndex = findByte(bytes, openIndex + 1, end, '}');
      if (closeIndex > openIndex + 1) {
        start = openIndex + 1;
        end = closeIndex;
      }
    }
    return computeCrc16(bytes, start, end) & (COUNT - 1);
  }

  private static int findByte(byte[] bytes, int start, int end, char target) {
    if (end - start < Long.BYTES) {
      for (int index = start; index < end; index++) {
        if (bytes[index] == target) {
          return index;
        }
      }
      return -1;
    }
    // The last word overlaps the one before it.
    int lastIndex = end - Long.BYTES;
    for (int index = start; ; index = Math.min(index + Long.BYTES, lastIndex)) {
      long difference = (long) INT64.get(bytes, index) ^ (LOW_BITS * target);
      long zeroBytes = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (zeroBytes != 0) {
        return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
      if (index == lastIndex) {
        return -1;
      }
    }
  }

  private static int computeCrc16(byte[] bytes, int start, int end) {
    if (start == end || start > bytes.length - Long.BYTES) {
      int crc = 0;
      for (int index = start; index < end; index++) {
        crc = ((crc << 8) & 0xFFFF) ^ CRC_TABLE[((crc >>> 8) ^ bytes[index]) & 0xFF];
      }
      return crc;
    }
    // Leading zero bytes do not change this CRC, so they pad the input to whole words.
    int paddingLength = (start - end) & (Long.BYTES - 1);
    int crc = computeWordCrc((long) INT64.get(bytes, start) << (paddingLength * Byte.SIZE));
    for (int index = start + Long.BYTES - paddingLength; index != end; index += Long.BYTES) {
      // The high byte of the CRC combines with the first input byte.
      crc = computeWordCrc((long) INT64.get(bytes, index) ^ Character.reverseBytes((char) crc));
    }
    return crc;
  }

  private static int computeWordCrc(long word) {
    int low = (int) word;
    int high = (int) (word >>> 32);
    return CRC_TABLE[7 * 256 + (low & 0xFF)]
        ^ CRC_TABLE[6 * 256 + ((low >>> 8) & 0xFF)]
        ^ CRC_TABLE[5 * 256 + ((low >>> 16) & 0xFF)]
        ^ CRC_TABLE[4 * 256 + (low >>> 24)]
        ^ CRC_TABLE[3 * 256 + (high & 0xFF)]
        ^ CRC_TABLE[2 * 256 + ((high >>> 8) & 0xFF)]
        ^ CRC_TABLE[256 + ((high >>> 16) & 0xFF)]
        ^ CRC_TABLE[high >>> 24];
  }

  private static char[] buildCrcTable() {
    char[] table = new char[Long.BYTES * 256];
    for (int value = 0; value < 256; value++) {
      int crc = value << 8;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ POLYNOMIAL;
      }
      table[value] = (char) crc;
    }
    for (int index = 256; index < table.length; index++) {
      int previous = table[index - 256];
      table[index] = (char) ((previous << 8) ^ table[previous >>> 8]);
    }
    return table;
  }
}
