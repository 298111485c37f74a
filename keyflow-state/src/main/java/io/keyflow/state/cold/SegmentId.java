package io.keyflow.state.cold;

import java.util.HexFormat;

/**
 * The name of a segment, which no other segment ever has.
 *
 * @param checkpointId the last barrier before the segment was begun
 * @param nonce random
 */
public record SegmentId(long checkpointId, long nonce) implements Comparable<SegmentId> {
  private static final int DIGITS_PER_NUMBER = 16;

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws IllegalArgumentException if {@code text} is not 32 hexadecimal digits
   */
  public static SegmentId parse(String text) {
    if (text.length() != 2 * DIGITS_PER_NUMBER) {
      throw new IllegalArgumentException(
          "The segment ID '%s' does not have %d hexadecimal digits"
              .formatted(text, 2 * DIGITS_PER_NUMBER));
    }
    return new SegmentId(
        HexFormat.fromHexDigitsToLong(text, 0, DIGITS_PER_NUMBER),
        HexFormat.fromHexDigitsToLong(text, DIGITS_PER_NUMBER, text.length()));
  }

  /** Orders IDs like their strings, and so by age. */
  @Override
  public int compareTo(SegmentId other) {
    int order = Long.compareUnsigned(checkpointId, other.checkpointId);
    return order != 0 ? order : Long.compareUnsigned(nonce, other.nonce);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(checkpointId) + HexFormat.of().toHexDigits(nonce);
  }
}
