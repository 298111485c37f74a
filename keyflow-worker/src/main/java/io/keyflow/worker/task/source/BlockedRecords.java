package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.manifest.HeldRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of one split that the reader has delivered, from one that failed onwards. They are
 * queued up to a limit. Further ones are dropped, and read again when the queue is empty.
 *
 * <p>Invariant: the split's position stays before all of them, so no checkpoint contains them.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class BlockedRecords {
  private static final long NONE = Long.MIN_VALUE;
  private static final int MAX_QUEUED_BYTES = 256 << 10;
  private static final int OVERHEAD_BYTES_PER_RECORD = 64;

  /** The queue starts at {@code headIndex}. */
  private final List<@Nullable HeldRecord> queue = new ArrayList<>();

  private int headIndex;
  private long queuedBytes;
  private long firstDroppedOffset = NONE;
  private long droppedCount;
  private @Nullable HeldRecord droppedSample;
  private int probeCount;

  /**
   * The record that blocked the split in the previous epoch, until the reader delivers its content.
   */
  private @Nullable HeldRecord expectedHead;

  void setExpectedHead(@Nullable HeldRecord record) {
    expectedHead = record;
  }

  boolean hasExpectedHead() {
    return expectedHead != null;
  }

  /**
   * Returns whether the record at {@code offset} must wait for a retry instead of being processed.
   */
  boolean blocksRecord(long offset) {
    return !isEmpty() || (expectedHead != null && expectedHead.getOffset() == offset);
  }

  /** Forgets an expected record that the reader has passed, as after a compaction. */
  void advanceTo(long readerOffset) {
    if (expectedHead != null && readerOffset > expectedHead.getOffset()) {
      expectedHead = null;
    }
  }

  /** Returns the record that blocks the split, without its content unless {@link #hasHead}. */
  @Nullable HeldRecord findFailedHead() {
    return hasHead() && getHead().getFailureCount() > 0 ? getHead() : expectedHead;
  }

  boolean isEmpty() {
    return !hasHead() && !isDropping();
  }

  boolean hasHead() {
    return headIndex < queue.size();
  }

  boolean isDropping() {
    return firstDroppedOffset != NONE;
  }

  /** Returns the offset of the first record. Requires that there is one. */
  long getFirstOffset() {
    return hasHead() ? getHead().getOffset() : firstDroppedOffset;
  }

  long getRecordCount() {
    return queue.size() - headIndex + droppedCount;
  }

  /** Returns whether the next record should go to {@link #addRecord}, or else be dropped. */
  boolean needsCopy() {
    return !isDropping() || droppedSample == null;
  }

  void addRecord(HeldRecord record) {
    if (isDropping() || (hasHead() && queuedBytes >= MAX_QUEUED_BYTES)) {
      droppedSample = record;
      dropRecord(record.getOffset());
    } else {
      queue.add(
          expectedHead != null && expectedHead.getOffset() == record.getOffset()
              ? expectedHead.toBuilder().mergeFrom(record).build()
              : record);
      expectedHead = null;
      queuedBytes += measureRecord(record);
    }
  }

  void dropRecord(long offset) {
    droppedCount++;
    if (!isDropping()) {
      firstDroppedOffset = offset;
    }
  }

  /** Forgets the dropped records, and returns the offset from which they must be read again. */
  long takeDroppedOffset() {
    long offset = firstDroppedOffset;
    firstDroppedOffset = NONE;
    droppedCount = 0;
    droppedSample = null;
    return offset;
  }

  HeldRecord getHead() {
    return requireNonNull(queue.get(headIndex));
  }

  void replaceHead(HeldRecord record) {
    queue.set(headIndex, record);
  }

  void removeHead() {
    queuedBytes -= measureRecord(getHead());
    queue.set(headIndex++, null);
    if (2 * headIndex >= queue.size()) {
      queue.subList(0, headIndex).clear();
      headIndex = 0;
    }
  }

  /**
   * Returns records after the head that have not failed: a recently dropped one, the last queued
   * one, and queued ones in rotation, so that a run of bad records cannot hide all good ones.
   */
  List<HeldRecord> takeProbes(int maxCount) {
    List<HeldRecord> probes = new ArrayList<>();
    if (droppedSample != null) {
      probes.add(droppedSample);
      droppedSample = null;
    }
    int laterCount = queue.size() - headIndex - 1;
    if (laterCount > 0) {
      probes.add(requireNonNull(queue.getLast()));
    }
    for (int count = Math.min(maxCount, laterCount - 1); count > 0; count--) {
      int index = headIndex + 1 + Math.floorMod(probeCount++, laterCount - 1);
      probes.add(requireNonNull(queue.get(index)));
    }
    probes.removeIf(record -> record.getFailureCount() > 0);
    return probes;
  }

  private static long measureRecord(HeldRecord record) {
    return (long) OVERHEAD_BYTES_PER_RECORD
        + record.getValue().size()
        + record.getAttributes().size();
  }
}
