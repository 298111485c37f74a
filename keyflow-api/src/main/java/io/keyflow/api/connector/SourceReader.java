package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads assigned splits. A {@code splitIndex} is an index in the list last passed to {@link
 * #assignSplits}.
 *
 * <p>An {@link IOException} is transient and the call may be repeated, except for {@link
 * SplitUnavailableException}.
 *
 * <p>Thread ownership: confined to one source task, except for {@link #wakeUp}.
 */
public interface SourceReader extends Closeable {
  /**
   * Replaces the assignment, which may be empty, seeks to each offset and discards prefetched
   * records.
   */
  void assignSplits(List<SplitPosition> splits) throws IOException;

  /**
   * Like {@link #assignSplits}, with the fingerprints of earlier {@link #getResumePosition} calls.
   * Source tasks call this method, and it should not wait for the external system.
   */
  default void resumeSplits(List<ResumePosition> splits) throws IOException {
    assignSplits(splits.stream().map(ResumePosition::position).toList());
  }

  /**
   * Passes a bounded batch of records to {@code handler}, in offset order within each split. Waits
   * up to {@code timeout} if there are none.
   *
   * @return the record count
   */
  int poll(Duration timeout, RecordHandler handler) throws IOException;

  /**
   * Returns the offset from which reading continues after the records delivered so far. It also
   * advances over offsets that hold no record, such as transaction markers. Does not block.
   */
  long getPosition(int splitIndex);

  /**
   * Returns {@link #getPosition} with a fingerprint of the records before it, and with the split's
   * identity if the reader has learnt a more specific one. Checkpoints store both. Returns null if
   * the reader has neither. Called after each poll, and does not block.
   */
  default @Nullable ResumePosition getResumePosition(int splitIndex) {
    return null;
  }

  /**
   * Returns why a split cannot be read at present, or null. The failure remains until the split is
   * readable again. Meanwhile {@link #poll} delivers the other splits, and throws such a failure
   * only if it has waited for them and has no records. Does not block.
   */
  default @Nullable IOException getSplitFailure(int splitIndex) {
    return null;
  }

  /**
   * Returns, by split index, the position that this reader has after reading all that is readable
   * now.
   */
  long[] fetchEndOffsets() throws IOException;

  /**
   * Like {@link #fetchEndOffsets}, but also after the committed records that are not readable yet,
   * as behind another producer's open transaction.
   */
  default long[] fetchWrittenEndOffsets() throws IOException {
    return fetchEndOffsets();
  }

  /**
   * Returns the last known number of unread records in a split, or -1 if unknown. It includes
   * records that are written but not readable yet, because zero makes the split idle and lets
   * watermarks pass it. Zero must be confirmed within the last few seconds. Does not block.
   */
  long estimateLagRecords(int splitIndex);

  /**
   * Returns the time since the external system confirmed the last result of {@link
   * #estimateLagRecords}. That time does not count towards the split's idle timeout. A reader that
   * caches the lag must override this method. Does not block.
   */
  default long getLagAgeNanos(int splitIndex) {
    return 0;
  }

  /**
   * Returns the position that this reader has after reading all that the split held {@link
   * #getLagAgeNanos} ago, or -1 if unknown. Without it, {@code lag_ms} falls only when the reader
   * reaches the end of the split. Does not block.
   */
  default long getKnownEndOffset(int splitIndex) {
    return -1;
  }

  /**
   * Returns an offset at or after the last record that compaction had removed before it was read,
   * or -1. That record may have been a tombstone. Does not block.
   */
  default long getLastCompactedOffset(int splitIndex) {
    return -1;
  }

  /**
   * Asks that later polls end with the record that reaches {@code maxBytes}. The state that a poll
   * adds cannot be paused, so a worker lowers this as its memory fills. Does not block.
   */
  default void limitPollSize(long maxBytes) {}

  /**
   * Tells when the worker next passes records on: in {@code delayNanos}, and then every {@code
   * periodNanos}. A reader that collects records into batches adds no latency if it ends them at
   * those times. Called before each poll, unless the worker has no such schedule. Does not block.
   */
  default void alignDeliveries(long delayNanos, long periodNanos) {}

  /**
   * Returns whether the reader has no more records now, and expects them only at the times of
   * {@link #alignDeliveries}. The next call may then come from another thread, and the next poll
   * has no timeout and must not block. Called after each poll, and does not block.
   */
  default boolean isDeliveringOnSchedule() {
    return false;
  }

  /**
   * Lets a reader update {@link #estimateLagRecords} while backpressure keeps its task from
   * polling. Called several times a second then. It delivers no record, moves no position and does
   * not block.
   */
  default void refreshLag() {}

  /**
   * Lets a reader stay connected while its task has no splits, so that a recovery that assigns it
   * one waits for no handshake. Called several times a second until the next assignment, unless it
   * returns false. It may discard the previous assignment, and does not block.
   */
  default boolean maintainConnections() {
    return false;
  }

  /** Makes the current or next {@link #poll} return early. Any thread may call it. */
  void wakeUp();
}
