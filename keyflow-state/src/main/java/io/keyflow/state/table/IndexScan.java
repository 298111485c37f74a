package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/**
 * Visits the entries of a key group whose hashes are in a range, each once.
 *
 * <p>An entry's home bucket rises with its hash, and no empty bucket lies between it and the entry.
 * So at an empty bucket, the scan has visited exactly the hashes whose home precedes it, and a
 * later scan can continue from there, whatever was inserted, removed or resized in between.
 *
 * <p>Thread ownership: one reader, which validates the result with the key group's lock.
 */
public final class IndexScan {
  private final HashIndex index;
  private final int capacity;
  private final int minHash;

  /** Exceeds the capacity for the entries that have wrapped around the end of the table. */
  private int bucketIndex;

  private boolean isStopRequested;

  public IndexScan(KeyGroup group, int minHash) {
    this.index = group.getIndex();
    this.capacity = index.getCapacity();
    this.minHash = Math.min(minHash, 1 << Entry.HASH_BITS);
    bucketIndex = HashIndex.getHomeIndex(this.minHash, capacity);
  }

  /** Returns the null address at the end of the range. */
  public long findNextEntry() {
    // The limit matters only to a reader that races with a resize.
    while (bucketIndex < 2L * capacity) {
      int currentIndex = bucketIndex++;
      long bucket = index.getBucket(currentIndex & (capacity - 1));
      int hash = HashIndex.getHash(bucket);
      if (HashIndex.getEntry(bucket) == Memory.NULL) {
        if (isStopRequested || hasEnded()) {
          break;
        }
      } else if (hash >= minHash && isVisitedAt(hash, currentIndex)) {
        return HashIndex.getEntry(bucket);
      }
    }
    return Memory.NULL;
  }

  /** Ends the range at the next empty bucket. */
  public void requestStop() {
    isStopRequested = true;
  }

  /** Returns whether the range, which has ended, includes the greatest hash. */
  public boolean hasEnded() {
    return bucketIndex >= capacity;
  }

  /** Returns the least hash after the range, which has ended. */
  public int getNextHash() {
    return (int) Math.ceilDiv((long) bucketIndex << Entry.HASH_BITS, capacity);
  }

  private boolean isVisitedAt(int hash, int currentIndex) {
    boolean hasWrapped = HashIndex.getHomeIndex(hash, capacity) > (currentIndex & (capacity - 1));
    return hasWrapped == (currentIndex >= capacity);
  }
}
