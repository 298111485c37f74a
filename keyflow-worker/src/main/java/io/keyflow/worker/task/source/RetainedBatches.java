package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.state.SharedBytes;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.RecordBatch;
import io.keyflow.worker.task.SplitCatalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap copy of the batches that a source task has sent since the barrier of the durable
 * checkpoint, in one interval per barrier. After a rollback to any of those barriers the task sends
 * the later batches again, without fetching or decoding their records.
 *
 * <p>Thread ownership: the source task's thread.
 *
 * <p>Invariant: the first n segments of an interval are exactly the task's output between the
 * interval's start positions and the end positions of segment n. Recording can therefore stop at
 * any segment, any interval can be evicted, and the source supplies the rest.
 */
final class RetainedBatches {
  /** A replay checks for credit and barriers between segments of about this size. */
  static final int FULL_SEGMENT_BYTES = 128 << 10;

  private static final int MIN_SEGMENT_COUNT = 16;

  /** The latest intervals, one of which starts at the latest completed checkpoint, stay. */
  private static final int RECENT_INTERVAL_COUNT = 4;

  /** Bounds the positions on the heap while no checkpoint becomes durable. */
  private static final int MAX_INTERVAL_COUNT = 256;

  private record Batch(int stageIndex, int unpackedBytes, SharedBytes records) {}

  private record Segment(List<Batch> batches, List<SplitPosition> endPositions) {}

  private record Interval(
      CheckpointId checkpointId, List<SplitPosition> startPositions, List<Segment> segments) {
    boolean continuesWith(Interval next) {
      return !segments.isEmpty()
          && toComparableSet(segments.getLast().endPositions)
              .equals(toComparableSet(next.startPositions));
    }
  }

  private final long capacityBytes;
  private final long segmentBytes;
  private final AtomicLong usedBytes;
  private final BatchPacker packer = new BatchPacker();
  private final List<Interval> intervals = new ArrayList<>();
  private final Deque<Segment> pendingReplay = new ArrayDeque<>();
  private final List<Batch> openBatches = new ArrayList<>();
  private @Nullable SplitCatalog catalog;
  private boolean isRecording;
  private long openBytes;

  /**
   * Creates a buffer that shares {@code capacityBytes} with all others that have the same {@code
   * usedBytes}.
   */
  RetainedBatches(long capacityBytes, AtomicLong usedBytes) {
    this.capacityBytes = capacityBytes;
    this.segmentBytes = Math.min(FULL_SEGMENT_BYTES, capacityBytes / MIN_SEGMENT_COUNT);
    this.usedBytes = usedBytes;
  }

  /**
   * Queues for replay the interval whose splits all restart at its start positions, and those that
   * continue it. Earlier intervals remain for a later rollback to an older checkpoint.
   */
  void startAttempt(List<SplitPosition> positions, SplitCatalog newCatalog) {
    // Encoded records refer to their split by its number in the catalog.
    int startIndex =
        catalog != null && catalog.hasSameNumbers(newCatalog) ? findInterval(positions) : -1;
    catalog = newCatalog;
    if (startIndex < 0) {
      clear();
      openInterval(CheckpointId.INITIAL, positions);
      return;
    }
    stopRecording();
    discardPendingReplay();
    CheckpointId checkpointId = intervals.get(startIndex).checkpointId;
    boolean isContinuous = true;
    while (isContinuous) {
      Interval interval = intervals.remove(startIndex);
      pendingReplay.addAll(interval.segments);
      isContinuous =
          startIndex < intervals.size() && interval.continuesWith(intervals.get(startIndex));
    }
    removeIntervals(startIndex, intervals.size());
    openInterval(checkpointId, positions);
  }

  /** Starts to record the output that follows the barrier of {@code checkpointId}. */
  void startInterval(CheckpointId checkpointId, List<SplitPosition> positions) {
    endSegment(positions);
    if (intervals.size() >= MAX_INTERVAL_COUNT) {
      evictInterval();
    }
    openInterval(checkpointId, positions);
  }

  /** Frees the intervals before a durable checkpoint. */
  void completeCheckpoint(CheckpointId checkpointId) {
    while (intervals.size() > 1 && !intervals.get(1).checkpointId.isAfter(checkpointId)) {
      removeIntervals(0, 1);
    }
  }

  void recordBatch(int stageIndex, RecordBatch batch) {
    int sizeBytes = batch.getSizeBytes();
    limitSize(capacityBytes - sizeBytes);
    if (isRecording) {
      SharedBytes packed = packer.packBatch(batch.getArray(), sizeBytes);
      usedBytes.addAndGet(packed.getLength());
      openBytes += sizeBytes;
      openBatches.add(new Batch(stageIndex, sizeBytes, packed));
    }
  }

  /** Calls {@link #endSegment} if the segment is full. */
  void offerSegmentEnd(Supplier<List<SplitPosition>> positions) {
    if (openBytes > segmentBytes) {
      endSegment(positions.get());
    }
  }

  /** Marks a point at which the recorded batches are all output up to {@code positions}. */
  void endSegment(List<SplitPosition> positions) {
    if (isRecording) {
      intervals.getLast().segments.add(new Segment(List.copyOf(openBatches), positions));
      openBatches.clear();
      openBytes = 0;
    }
  }

  /** Evicts intervals, or else stops recording, if the worker's buffers exceed {@code maxBytes}. */
  void limitSize(long maxBytes) {
    while (usedBytes.get() > maxBytes && intervals.size() > RECENT_INTERVAL_COUNT) {
      evictInterval();
    }
    if (usedBytes.get() > maxBytes) {
      stopRecording();
    }
  }

  /** Ends the interval at its last complete segment. */
  void stopRecording() {
    isRecording = false;
    openBatches.forEach(this::releaseBatch);
    openBatches.clear();
    openBytes = 0;
  }

  boolean isRecording() {
    return isRecording;
  }

  /**
   * Also queues the pending replay of {@code other}, unless the two have a split in common, and
   * clears {@code other}.
   */
  void takePendingReplay(RetainedBatches other) {
    if (Collections.disjoint(
        getReplayEndPositions().keySet(), other.getReplayEndPositions().keySet())) {
      pendingReplay.addAll(other.pendingReplay);
      other.pendingReplay.clear();
    }
    other.clear();
  }

  boolean hasPendingReplay() {
    return !pendingReplay.isEmpty();
  }

  /** Returns the positions, after the replay, of the splits that it covers. */
  Map<SplitId, SplitPosition> getReplayEndPositions() {
    Map<SplitId, SplitPosition> endsBySplit = new HashMap<>();
    for (Segment segment : pendingReplay) {
      for (SplitPosition end : segment.endPositions) {
        endsBySplit.put(end.getId(), end);
      }
    }
    return endsBySplit;
  }

  /** Sends the next segment and returns its end positions. */
  List<SplitPosition> replaySegment(Map<Integer, ChannelWriter> channelsByStage) {
    Segment segment = pendingReplay.remove();
    for (Batch batch : segment.batches) {
      // Before the batch is sent, which records it again.
      usedBytes.addAndGet(-batch.records.getLength());
      requireNonNull(channelsByStage.get(batch.stageIndex))
          .writeBatch(batch.unpackedBytes, array -> packer.unpackBatch(batch.records, array));
      batch.records.release();
    }
    return segment.endPositions;
  }

  void clear() {
    stopRecording();
    discardPendingReplay();
    removeIntervals(0, intervals.size());
  }

  /** Returns the index of the last interval that starts at some of {@code positions}, or -1. */
  private int findInterval(List<SplitPosition> positions) {
    Set<SplitPosition> restored = toComparableSet(positions);
    for (int index = intervals.size() - 1; index >= 0; index--) {
      List<SplitPosition> startPositions = intervals.get(index).startPositions;
      if (!startPositions.isEmpty() && restored.containsAll(toComparableSet(startPositions))) {
        return index;
      }
    }
    return -1;
  }

  /**
   * A rollback to the durable checkpoint adds catch-up offsets to the positions that it restores.
   */
  private static Set<SplitPosition> toComparableSet(List<SplitPosition> positions) {
    Set<SplitPosition> comparable = new HashSet<>();
    positions.forEach(
        position ->
            comparable.add(
                position.toBuilder().clearCatchUpOffset().clearCatchUpFingerprint().build()));
    return comparable;
  }

  private void openInterval(CheckpointId checkpointId, List<SplitPosition> positions) {
    intervals.add(new Interval(checkpointId, positions, new ArrayList<>()));
    isRecording = true;
  }

  /** The oldest intervals go last, because a rollback to the durable checkpoint starts there. */
  private void evictInterval() {
    int endIndex = intervals.size() - RECENT_INTERVAL_COUNT;
    removeIntervals(endIndex - 1, endIndex);
  }

  private void removeIntervals(int startIndex, int endIndex) {
    List<Interval> removed = intervals.subList(startIndex, endIndex);
    removed.forEach(interval -> releaseSegments(interval.segments));
    removed.clear();
  }

  private void discardPendingReplay() {
    releaseSegments(pendingReplay);
    pendingReplay.clear();
  }

  private void releaseSegments(Iterable<Segment> segments) {
    segments.forEach(segment -> segment.batches.forEach(this::releaseBatch));
  }

  private void releaseBatch(Batch batch) {
    usedBytes.addAndGet(-batch.records.getLength());
    batch.records.release();
  }
}
