package io.keyflow.api.codec;

import java.util.Arrays;

/** Scans short byte ranges eight bytes at a time. */
final class ByteScanner {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = 0x0101010101010101L;

  private ByteScanner() {}

  private static long getWord(byte[] array, int offset) {
    return (long) ByteWriter.INT64.get(array, offset);
  }

  /**
   * Returns the offset of the first quote, backslash, control character or non-ASCII byte, or
   * {@code limit}.
   */
  static int findEndOfPlainText(byte[] array, int startOffset, int limit) {
    int offset = startOffset;
    for (; limit - offset >= Long.BYTES; offset += Long.BYTES) {
      long word = getWord(array, offset);
      // A subtraction sets the high bit of a matching byte. Borrows affect only bytes after a
      // match.
      long quotes = (word ^ (LOW_BITS * '"')) - LOW_BITS;
      long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
      long controlCharacters = word - LOW_BITS * ' ';
      long matches = (word | quotes | backslashes | controlCharacters) & HIGH_BITS;
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (offset < limit
        && array[offset] >= ' '
        && array[offset] != '"'
        && array[offset] != '\\') {
      offset++;
    }
    return offset;
  }

  /** Compares {@code prefix} with the bytes at {@code offset}, which must exist. */
  static boolean startsWith(byte[] array, int offset, byte[] prefix) {
    int lastWordIndex = prefix.length - Long.BYTES;
    if (lastWordIndex >= 0 && lastWordIndex <= Long.BYTES) {
      return getWord(array, offset) == getWord(prefix, 0)
          && getWord(array, offset + lastWordIndex) == getWord(prefix, lastWordIndex);
    }
    return Arrays.equals(array, offset, offset + prefix.length, prefix, 0, prefix.length);
  }

  // This constructor is exact for ASCII and, unlike those with a charset, small enough to inline.
  @SuppressWarnings("deprecation")
  static String createAsciiString(byte[] array, int offset, int length) {
    return new String(array, 0, offset, length);
  }
}
