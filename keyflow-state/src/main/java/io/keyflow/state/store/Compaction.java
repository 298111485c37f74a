package io.keyflow.state.store;

import io.keyflow.state.table.KeyGroup;

/**
 * Decides when a key group is compacted. Writes keep garbage under a quarter of the live bytes,
 * which is cheap while entries grow; background maintenance lowers it further.
 */
final class Compaction {
  private static final int URGENT_DIVISOR = 4;
  private static final int BACKGROUND_DIVISOR = 40;

  /**
   * A key group that changes by more than this fraction between barriers may have as much garbage.
   * Each reclaimed byte then costs a fifth as many copied bytes, and its deltas are larger anyway.
   */
  private static final int HEAVY_LOAD_DIVISOR = 8;

  private static final int MIN_URGENT_GARBAGE_BYTES = 2048;

  private Compaction() {}

  /** Reclaims one chunk if that is urgent, and more only while garbage exceeds the live bytes. */
  static void compactAfterWrite(KeyGroup group) {
    if (isUrgent(group)) {
      do {
        group.compactOldestChunk();
      } while (group.getGarbageBytes() > group.getEntryBytes());
    }
  }

  static void compactAfterLoad(KeyGroup group) {
    while (isUrgent(group)) {
      group.compactOldestChunk();
    }
  }

  /** Reclaims one chunk, and returns the cost as a number of copied bytes. */
  static long compactChunk(KeyGroup group) {
    long entryCount = group.getEntryCount();
    long allocatedBytes = group.getAllocatedBytes();
    long chunkBytes = group.compactOldestChunk();
    return chunkBytes
        + (1 + entryCount * chunkBytes / allocatedBytes) * Maintenance.VISIT_COST_BYTES;
  }

  static boolean isUrgent(KeyGroup group) {
    long garbageBytes = group.getGarbageBytes();
    return garbageBytes * URGENT_DIVISOR > group.getEntryBytes()
        && garbageBytes > MIN_URGENT_GARBAGE_BYTES;
  }

  /**
   * A busy store leaves the little garbage of small key groups alone. Nearly every change would
   * otherwise make it copy a whole key group. See journal/nexmark.md.
   */
  static boolean exceedsBackgroundThreshold(KeyGroup group, boolean isStoreBusy) {
    if (isStoreBusy && group.getGarbageBytes() <= MIN_URGENT_GARBAGE_BYTES) {
      return false;
    }
    boolean hasHeavyLoad = group.getRecentDirtyBytes() * HEAVY_LOAD_DIVISOR > group.getEntryBytes();
    return group.getGarbageBytes() * (hasHeavyLoad ? HEAVY_LOAD_DIVISOR : BACKGROUND_DIVISOR)
        > group.getEntryBytes();
  }
}
