package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A view of a reader in which each split ends at its end offset (R5). An ended split has no lag and
 * no failure, whatever happens to its data. A seek discards fetched records, so the reader keeps an
 * ended split until it delivers a later record or fails, or all have ended.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class BoundedReader extends SubsetReader {
  private final SourceReader reader;
  private final Map<String, Long> endOffsetsBySplit;
  private List<ResumePosition> starts = List.of();
  private long[] endOffsets = {};
  private int activeCount;
  private int skippedCount;

  /** Whether the latest seek has failed, so that the next poll must repeat it. */
  private boolean isSeekPending;

  BoundedReader(SourceReader reader, Map<String, Long> endOffsetsBySplit) {
    super(reader, new int[0]);
    this.reader = reader;
    this.endOffsetsBySplit = endOffsetsBySplit;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isViewOf(SourceReader other) {
    return reader == other;
  }

  /** Returns whether all splits have ended, so that a poll returns at once. */
  boolean isExhausted() {
    return activeCount == 0;
  }

  @Override
  public void resumeSplits(List<ResumePosition> splits) throws IOException {
    starts = splits;
    endOffsets = splits.stream().mapToLong(this::computeEndOffset).toArray();
    int[] activeIndexes =
        IntStream.range(0, splits.size())
            .filter(index -> splits.get(index).position().offset() < endOffsets[index])
            .toArray();
    activeCount = activeIndexes.length;
    skippedCount = 0;
    setActiveIndexes(activeIndexes);
    isSeekPending = true;
    try {
      super.resumeSplits(splits);
    } catch (IOException e) {
      setActiveIndexes(new int[0]); // The reader's positions are unknown.
      throw e;
    }
    isSeekPending = false;
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    if (isSeekPending) {
      resumeSplits(starts);
    } else if (shouldReleaseEndedSplits()) {
      resumeSplits(listPositions());
    }
    return isExhausted() ? 0 : Math.max(0, super.poll(timeout, handler) - skippedCount);
  }

  @Override
  boolean admitRecord(int splitIndex, long recordOffset) {
    if (recordOffset < endOffsets[splitIndex]) {
      return true;
    }
    skippedCount++;
    return false;
  }

  @Override
  public long getPosition(int splitIndex) {
    return Math.min(super.getPosition(splitIndex), endOffsets[splitIndex]);
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    long remainingCount = endOffsets[splitIndex] - getPosition(splitIndex);
    return remainingCount == 0 ? 0 : Math.min(remainingCount, super.estimateLagRecords(splitIndex));
  }

  @Override
  public long getLagAgeNanos(int splitIndex) {
    return hasEnded(splitIndex) ? 0 : super.getLagAgeNanos(splitIndex);
  }

  @Override
  public long getKnownEndOffset(int splitIndex) {
    return hasEnded(splitIndex)
        ? endOffsets[splitIndex]
        : Math.min(endOffsets[splitIndex], super.getKnownEndOffset(splitIndex));
  }

  private boolean hasEnded(int splitIndex) {
    return getPosition(splitIndex) == endOffsets[splitIndex];
  }

  /** An operator's position can be after the end. */
  private long computeEndOffset(ResumePosition split) {
    return Math.max(
        split.position().offset(),
        requireNonNull(endOffsetsBySplit.get(split.position().splitId())));
  }

  private boolean shouldReleaseEndedSplits() {
    boolean haveAllEnded = true;
    for (int index = 0; index < endOffsets.length; index++) {
      if (hasEnded(index) && getSplitFailure(index) != null) {
        return true;
      }
      haveAllEnded &= hasEnded(index);
    }
    return skippedCount > 0 || (haveAllEnded && activeCount > 0);
  }

  private List<ResumePosition> listPositions() {
    List<ResumePosition> positions = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      ResumePosition start = starts.get(index);
      ResumePosition current = getResumePosition(index);
      ResumePosition latest = current == null ? start : current;
      positions.add(
          new ResumePosition(
              new SplitPosition(
                  start.position().splitId(), latest.position().identity(), getPosition(index)),
              latest.fingerprint(),
              start.regainFingerprint()));
    }
    return positions;
  }
}
