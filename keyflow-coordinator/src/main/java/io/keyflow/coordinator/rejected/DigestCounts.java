package io.keyflow.coordinator.rejected;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts by key, which take two bits for each expected digest while they are 0 or 1. A key is a
 * digest, or that digest less 1. Confined to one thread.
 */
final class DigestCounts {
  private final DigestMultiset expectedDigests;
  private final BitSet singleIndexes = new BitSet();
  private final Map<Long, Integer> otherCountsByKey = new HashMap<>();

  DigestCounts(DigestMultiset expectedDigests) {
    this.expectedDigests = expectedDigests;
  }

  boolean isEmpty() {
    return singleIndexes.isEmpty() && otherCountsByKey.isEmpty();
  }

  int getCount(long key) {
    int index = findBitIndex(key);
    return index >= 0 && singleIndexes.get(index) ? 1 : otherCountsByKey.getOrDefault(key, 0);
  }

  void setCount(long key, int count) {
    int index = findBitIndex(key);
    if (index >= 0) {
      singleIndexes.set(index, count == 1);
    }
    if (count == 0 || (count == 1 && index >= 0)) {
      otherCountsByKey.remove(key);
    } else {
      otherCountsByKey.put(key, count);
    }
  }

  /** Returns the new count. */
  int incrementCount(long key) {
    int count = getCount(key) + 1;
    setCount(key, count);
    return count;
  }

  /** Returns false and changes nothing if the count is 0. */
  boolean decrementCount(long key) {
    int count = getCount(key);
    if (count > 0) {
      setCount(key, count - 1);
    }
    return count > 0;
  }

  void clearCounts() {
    singleIndexes.clear();
    otherCountsByKey.clear();
  }

  /** Returns -1 if the digest of {@code key} is not expected. */
  private int findBitIndex(long key) {
    int index = expectedDigests.findFirstIndex(key | 1);
    return expectedDigests.hasDigestAt(index, key | 1) ? 2 * index + (int) (key & 1) : -1;
  }
}
