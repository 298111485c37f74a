package io.keyflow.state.cold;

import java.util.HexFormat;

/**
 * The name of a segment, which no other segment ever has, and its position in the store. A segment
 * is an object by itself, or part of a <em>pack</em>: an object with segments of several key
 * groups.
 *
 * @param checkpointId the last barrier before the object was begun
 * @param nonce random, and equal for the segments of a pack
 * @param packOffset the segment's offset in its pack, or 0
 * @param packBytes the size of its pack, or 0 if it has none
 */
public record SegmentId(long checkpointId, long nonce, int packOffset, int packBytes)
    implements Comparable<SegmentId> {
  private static final int DIGITS_PER_NUMBER = 16;

  /** Creates the ID of an object, which is also that of a segment without a pack. */
  public SegmentId(long checkpointId, long nonce) {
    this(checkpointId, nonce, 0, 0);
  }

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws IllegalArgumentException if {@code text} is not 32 or 48 hexadecimal digits
   */
  public static SegmentId parse(String text) {
    boolean isPacked = text.length() == 3 * DIGITS_PER_NUMBER;
    if (!isPacked && text.length() != 2 * DIGITS_PER_NUMBER) {
      throw new IllegalArgumentException(
          "The segment ID '%s' has neither 32 nor 48 hexadecimal digits".formatted(text));
    }
    long position = isPacked ? parseNumber(text, 2) : 0;
    return new SegmentId(
        parseNumber(text, 0),
        parseNumber(text, 1),
        (int) (position >>> Integer.SIZE),
        (int) position);
  }

  public boolean isPacked() {
    return packBytes > 0;
  }

  /** Returns the ID of the object in the store that has this segment. */
  public SegmentId getObjectId() {
    return isPacked() ? new SegmentId(checkpointId, nonce) : this;
  }

  /** Orders IDs like their strings, and so by age. */
  @Override
  public int compareTo(SegmentId other) {
    int order = Long.compareUnsigned(checkpointId, other.checkpointId);
    order = order != 0 ? order : Long.compareUnsigned(nonce, other.nonce);
    return order != 0 ? order : Integer.compare(packOffset, other.packOffset);
  }

  @Override
  public String toString() {
    HexFormat format = HexFormat.of();
    String objectId = format.toHexDigits(checkpointId) + format.toHexDigits(nonce);
    return isPacked()
        ? objectId + format.toHexDigits(packOffset) + format.toHexDigits(packBytes)
        : objectId;
  }

  private static long parseNumber(String text, int index) {
    return HexFormat.fromHexDigitsToLong(
        text, index * DIGITS_PER_NUMBER, (index + 1) * DIGITS_PER_NUMBER);
  }
}
