package io.keyflow.routing;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * A non-empty, contiguous range of key groups.
 *
 * @param start the first key group, inclusive
 * @param end the upper bound, exclusive
 */
public record KeyGroupRange(int start, int end) {
  /** Every key group. */
  public static final KeyGroupRange ALL = new KeyGroupRange(0, KeyGroups.COUNT);

  public KeyGroupRange {
    if (start < 0 || start >= end || end > KeyGroups.COUNT) {
      throw new IllegalArgumentException(
          "Invalid key group range [%d, %d): expected 0 <= start < end <= %d"
              .formatted(start, end, KeyGroups.COUNT));
    }
  }

  /** Returns the fewest ranges that cover exactly {@code keyGroups}, in ascending order. */
  public static List<KeyGroupRange> fromBitSet(BitSet keyGroups) {
    List<KeyGroupRange> ranges = new ArrayList<>();
    int start = keyGroups.nextSetBit(0);
    while (start >= 0) {
      int end = keyGroups.nextClearBit(start);
      ranges.add(new KeyGroupRange(start, end));
      start = keyGroups.nextSetBit(end);
    }
    return List.copyOf(ranges);
  }

  /** Returns the union of {@code ranges}. */
  public static BitSet toBitSet(Collection<KeyGroupRange> ranges) {
    BitSet keyGroups = new BitSet();
    ranges.forEach(range -> keyGroups.set(range.start, range.end));
    return keyGroups;
  }

  public int size() {
    return end - start;
  }

  public boolean contains(int keyGroup) {
    return keyGroup >= start && keyGroup < end;
  }

  @Override
  public String toString() {
    return "[" + start + ", " + end + ")";
  }
}
