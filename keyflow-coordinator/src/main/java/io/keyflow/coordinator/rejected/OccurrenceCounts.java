package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts by digest and group, which take 12 bytes for each expected digest unless that occurs in
 * many groups. Confined to one thread.
 */
final class OccurrenceCounts {
  private record Occurrence(long digest, long group) {}

  private static final int MAX_PROBE_COUNT = 16;

  private final DigestMultiset expectedDigests;
  private final long[] groups;
  private final int[] counts;
  private final Map<Occurrence, Integer> otherCounts = new HashMap<>();

  OccurrenceCounts(DigestMultiset expectedDigests) {
    this.expectedDigests = expectedDigests;
    this.groups = new long[expectedDigests.getSize()];
    this.counts = new int[expectedDigests.getSize()];
  }

  /** Returns the new count. */
  int incrementCount(long digest, long group) {
    int firstIndex = expectedDigests.findFirstIndex(digest);
    for (int index = firstIndex;
        index < firstIndex + MAX_PROBE_COUNT && expectedDigests.hasDigestAt(index, digest);
        index++) {
      if (counts[index] == 0 || groups[index] == group) {
        groups[index] = group;
        return ++counts[index];
      }
    }
    return requireNonNull(otherCounts.merge(new Occurrence(digest, group), 1, Integer::sum));
  }
}
