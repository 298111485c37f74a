package io.keyflow.coordinator.rejected;

import com.google.protobuf.MessageLite;
import java.util.Arrays;
import java.util.BitSet;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * A multiset of the 63-bit digests of messages, which takes 8 bytes for each. Confined to one
 * thread.
 */
final class DigestMultiset {
  /** Odd numbers in ascending order. */
  private final long[] digests;

  private final BitSet removedIndexes = new BitSet();

  /** {@code digests} are results of {@link #computeDigest}. */
  DigestMultiset(LongStream digests) {
    this.digests = digests.sorted().toArray();
  }

  static long computeDigest(MessageLite message) {
    UUID digest = UUID.nameUUIDFromBytes(message.toByteArray());
    return (digest.getMostSignificantBits() ^ digest.getLeastSignificantBits()) | 1;
  }

  void undoRemovals() {
    removedIndexes.clear();
  }

  boolean isEmpty() {
    return digests.length == 0;
  }

  /** Ignores removals. */
  boolean containsDigest(long digest) {
    return Arrays.binarySearch(digests, digest) >= 0;
  }

  /** Ignores removals. */
  int getSize() {
    return digests.length;
  }

  /** Returns the index at which the occurrences of {@code digest} start, or would start. */
  int findFirstIndex(long digest) {
    // The search for an even number ends at the first of the equal digests that follow it.
    return -1 - Arrays.binarySearch(digests, digest - 1);
  }

  /** Ignores removals. */
  boolean hasDigestAt(int index, long digest) {
    return index < digests.length && digests[index] == digest;
  }

  /** Removes one occurrence of {@code digest}, and returns whether there was one. */
  boolean removeDigest(long digest) {
    int index = removedIndexes.nextClearBit(findFirstIndex(digest));
    if (!hasDigestAt(index, digest)) {
      return false;
    }
    removedIndexes.set(index);
    return true;
  }
}
