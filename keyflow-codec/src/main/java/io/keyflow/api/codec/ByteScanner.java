package io.keyflow.api.codec;

/**
 * Scans short byte ranges one word at a time. A word is eight bytes in little-endian order, so its
 * low byte comes first in the array.
 */
final class ByteScanner {
  static final long HIGH_BITS = 0x8080808080808080L;
  static final long LOW_BITS = 0x0101010101010101L;

  private ByteScanner() {}

  static long getWord(byte[] array, int offset) {
    return (long) ByteWriter.INT64.get(array, offset);
  }

  /** Like {@link #getWord}, but bytes past the end of the array are zero. */
  static long getPaddedWord(byte[] array, int offset) {
    return offset < array.length - (Long.BYTES - 1)
        ? getWord(array, offset)
        : getPartialWord(array, offset);
  }

  private static long getPartialWord(byte[] array, int offset) {
    int lastWordOffset = array.length - Long.BYTES;
    if (lastWordOffset >= 0 && offset < array.length) {
      return getWord(array, lastWordOffset) >>> (Byte.SIZE * (offset - lastWordOffset));
    }
    long word = 0;
    for (int index = array.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | (array[index] & 0xFF);
    }
    return word;
  }

  /** Returns the index of the first byte of {@code word} that is not zero, or 8. */
  static int findNonZeroByte(long word) {
    return Long.numberOfTrailingZeros(word) >>> 3;
  }

  /**
   * Returns the offset of the first quote, backslash, control character or non-ASCII byte. There
   * must be one at least eight bytes before the end of the array.
   */
  static int findEndOfPlainText(byte[] array, int startOffset) {
    for (int offset = startOffset; ; offset += Long.BYTES) {
      long matches = matchSpecialBytes(getWord(array, offset));
      if (matches != 0) {
        return offset + findNonZeroByte(matches);
      }
    }
  }

  /** Returns a word whose first byte that is not zero marks the first byte that is not plain. */
  static long matchSpecialBytes(long word) {
    // A subtraction sets the high bit of a matching byte. Borrows affect only bytes after a match.
    // Flipping bit 1 turns the quote into 0x20, which directly follows the control characters.
    long quotesAndControls = (word ^ (LOW_BITS * 2)) - LOW_BITS * 0x21;
    long backslashes = (word ^ (LOW_BITS * '\\')) - LOW_BITS;
    // A non-ASCII byte keeps its high bit in at least one of the two.
    return (quotesAndControls | backslashes) & HIGH_BITS;
  }
}
