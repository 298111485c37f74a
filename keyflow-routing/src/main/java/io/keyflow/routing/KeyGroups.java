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
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long difference = (long) INT64.get(bytes, index) ^ (LOW_BITS * target);
      long zeroBytes = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (zeroBytes != 0) {
        return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    for (; index < end; index++) {
      if (bytes[index] == target) {
        return index;
      }
    }
    return -1;
  }

  private static int computeCrc16(byte[] bytes, int start, int end) {
    int crc = 0;
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      // The high byte of the CRC combines with the first input byte.
      long word = (long) INT64.get(bytes, index) ^ Character.reverseBytes((char) crc);
      crc = 0;
      for (int lane = 0; lane < Long.BYTES; lane++) {
        crc ^= CRC_TABLE[(7 - lane) * 256 + ((int) (word >>> (lane * Byte.SIZE)) & 0xFF)];
      }
    }
    for (; index < end; index++) {
      crc = ((crc << 8) & 0xFFFF) ^ CRC_TABLE[((crc >>> 8) ^ bytes[index]) & 0xFF];
    }
    return crc;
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
