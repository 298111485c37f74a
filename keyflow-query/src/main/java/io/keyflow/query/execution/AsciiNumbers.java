package io.keyflow.query.execution;

/** Formats integers without allocating. */
public final class AsciiNumbers {
  /** The length of the longest formatted {@code long}. */
  public static final int MAX_LENGTH = 20;

  private AsciiNumbers() {}

  /** Writes {@code value} in decimal at {@code offset}, and returns the offset after it. */
  public static int putDecimal(byte[] target, int offset, long value) {
    int end = offset + 1;
    if (value < 0) {
      target[offset] = '-';
      end++;
    }
    for (long rest = value / 10; rest != 0; rest /= 10) {
      end++;
    }
    int index = end;
    long rest = value;
    do {
      target[--index] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    } while (rest != 0);
    return end;
  }
}
