package io.keyflow.api.codec;

import static io.keyflow.api.codec.ByteScanner.getWord;
import static io.keyflow.api.codec.ByteWriter.INT32;
import static io.keyflow.api.codec.ByteWriter.INT64;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Copies ASCII text between strings and byte arrays.
 *
 * <p>With {@code --add-opens java.base/java.lang}, which workers have, it reads a string's own
 * array a word at a time. Otherwise it reads a copy. See {@code journal/codecs.md}.
 */
final class AsciiStrings {
  private static final @Nullable VarHandle STRING_VALUE = findStringValue();
  private static final byte[] NO_BYTES = {};

  private AsciiStrings() {}

  private static @Nullable VarHandle findStringValue() {
    try {
      VarHandle handle =
          MethodHandles.privateLookupIn(String.class, MethodHandles.lookup())
              .findVarHandle(String.class, "value", byte[].class);
      // With -XX:-CompactStrings, ASCII text also has two bytes for each character.
      return ((byte[]) handle.get("a")).length == 1 ? handle : null;
    } catch (ReflectiveOperationException ignored) {
      return null;
    }
  }

  // This constructor is exact for ASCII and, unlike those with a charset, small enough to inline.
  @SuppressWarnings("deprecation")
  static String createString(byte[] array, int offset, int length) {
    return new String(array, 0, offset, length);
  }

  /**
   * Copies {@code value} to {@code target} and returns true if it is ASCII. In either case it may
   * overwrite {@code value.length() + 8} bytes.
   *
   * @param requiresPlainText whether a character that JSON escapes also gives false
   */
  static boolean tryCopy(String value, byte[] target, int offset, boolean requiresPlainText) {
    byte[] source = getLatin1Bytes(value);
    int length = source.length;
    if (length != value.length()) {
      return false;
    }
    if (length < Long.BYTES) {
      long word = getShortWord(source);
      INT64.set(target, offset, word);
      return ByteScanner.findNonZeroByte(matchRejectedBytes(word, requiresPlainText)) >= length;
    }
    // Three overlapping words cover up to 24 bytes without a branch on the length.
    int lastIndex = length - Long.BYTES;
    long matches =
        copyWord(source, 0, target, offset, requiresPlainText)
            | copyWord(source, lastIndex >>> 1, target, offset, requiresPlainText)
            | copyWord(source, lastIndex, target, offset, requiresPlainText);
    return matches == 0
        && (length <= 3 * Long.BYTES
            || tryCopyInnerWords(source, target, offset, requiresPlainText));
  }

  private static boolean tryCopyInnerWords(
      byte[] source, byte[] target, int offset, boolean requiresPlainText) {
    long matches = 0;
    for (int index = Long.BYTES; index < source.length - Long.BYTES; index += Long.BYTES) {
      matches |= copyWord(source, index, target, offset, requiresPlainText);
    }
    return matches == 0;
  }

  /** Returns one byte for each character, or another number of bytes. They must not be modified. */
  static byte[] getLatin1Bytes(String value) {
    if (STRING_VALUE != null) {
      return (byte[]) STRING_VALUE.get(value);
    }
    byte[] bytes = value.getBytes(ISO_8859_1);
    return value.equals(createString(bytes, 0, bytes.length)) ? bytes : NO_BYTES;
  }

  private static long getShortWord(byte[] source) {
    int lastIndex = source.length - Integer.BYTES;
    if (lastIndex < 0) {
      return ByteScanner.getPaddedWord(source, 0);
    }
    return Integer.toUnsignedLong((int) INT32.get(source, 0))
        | (Integer.toUnsignedLong((int) INT32.get(source, lastIndex)) << (Byte.SIZE * lastIndex));
  }

  /** Copies one word, and returns zero unless it has a rejected byte. */
  private static long copyWord(
      byte[] source, int index, byte[] target, int offset, boolean requiresPlainText) {
    long word = getWord(source, index);
    INT64.set(target, offset + index, word);
    return matchRejectedBytes(word, requiresPlainText);
  }

  private static long matchRejectedBytes(long word, boolean requiresPlainText) {
    return requiresPlainText ? ByteScanner.matchSpecialBytes(word) : word & ByteScanner.HIGH_BITS;
  }
}
