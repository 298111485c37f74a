package io.keyflow.operators;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToLongFunction;

/**
 * One stage's clocks and the job's offsets at the barriers that a fallback has lost (R2). The first
 * barrier precedes all input of the replay. Immutable.
 */
public final class ReplayTimeline {
  /** Workers' job times differ, so a duration that is derived from them can be too short. */
  private static final long JOB_TIME_MARGIN_MILLIS = 1000;

  /** The top 16 bits of an encoded range. No job time has them. */
  private static final long RANGE_PREFIX = 0x8001;

  private static final int ID_BITS = 24;
  private static final long ID_MASK = (1 << ID_BITS) - 1;

  /**
   * The clocks of all tasks of the stage at one barrier. No time decreases from one to the next.
   *
   * @param hasDelayedCalls whether a held event or a due timer had not been applied
   * @param delayedCallJobMillis rises whenever such a call has been applied
   * @param outputWatermarkMillis beyond which the stage kept later ones from advancing, or {@code
   *     Long.MAX_VALUE} if it was idle or that is unknown. This time can decrease
   * @param firstEventMillis the processing time up to which no event had followed the previous
   *     barrier, or {@code Long.MIN_VALUE}
   */
  public record Barrier(
      long checkpointId,
      long minProcessingMillis,
      long maxProcessingMillis,
      long maxJobMillis,
      long sourceMillis,
      long watermarkMillis,
      long minWatermarkMillis,
      boolean hasDelayedCalls,
      long delayedCallJobMillis,
      long outputWatermarkMillis,
      long firstEventMillis) {}

  private final List<Barrier> barriers;
  private final Map<Integer, NavigableMap<Long, BarrierRange>> rangesBySplit;
  private final BarrierRange unknownRange;
  private final BarrierRange newInputRange;
  private final int[] completionIndexes;
  private final long[] maxOutputWatermarks;
  private final boolean isRecorded;

  /**
   * Creates the timeline of at least two {@code barriers}.
   *
   * @param rangesBySplit for each split number, the ranges by their first offset. Earlier offsets
   *     have an unknown range. An omitted split has only new input
   */
  public ReplayTimeline(
      List<Barrier> barriers, Map<Integer, NavigableMap<Long, BarrierRange>> rangesBySplit) {
    this(barriers, rangesBySplit, true);
  }

  private ReplayTimeline(
      List<Barrier> barriers,
      Map<Integer, NavigableMap<Long, BarrierRange>> rangesBySplit,
      boolean isRecorded) {
    this.barriers = List.copyOf(barriers);
    this.rangesBySplit = rangesBySplit;
    this.isRecorded = isRecorded;
    int count = barriers.size();
    unknownRange = new BarrierRange(0, count);
    newInputRange = new BarrierRange(count - 1, count);
    completionIndexes = new int[count + 1];
    completionIndexes[count] = count;
    maxOutputWatermarks = new long[count + 1];
    maxOutputWatermarks[count] = isRecorded ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int index = count - 1; index >= 0; index--) {
      int nextIndex = index + 1;
      maxOutputWatermarks[index] =
          Math.max(maxOutputWatermarks[nextIndex], barriers.get(index).outputWatermarkMillis());
      boolean mayHaveRunLater =
          barriers.get(index).hasDelayedCalls()
              && nextIndex < count
              && (completionIndexes[nextIndex] > nextIndex || hasRunDelayedCalls(nextIndex));
      completionIndexes[index] = mayHaveRunLater ? completionIndexes[nextIndex] : index;
    }
  }

  /** Creates the timeline of a fallback of which only the lost processing time is known. */
  public static ReplayTimeline createUnrecorded(long startMillis, long endMillis) {
    long unknown = Long.MIN_VALUE;
    return new ReplayTimeline(
        List.of(
            new Barrier(
                0,
                startMillis,
                startMillis,
                0,
                unknown,
                unknown,
                unknown,
                true,
                0,
                Long.MAX_VALUE,
                unknown),
            new Barrier(
                1,
                endMillis,
                endMillis,
                endMillis - startMillis,
                unknown,
                Long.MAX_VALUE,
                unknown,
                true,
                0,
                Long.MAX_VALUE,
                unknown)),
        Map.of(),
        false);
  }

  boolean isRecorded() {
    return isRecorded;
  }

  int getBarrierCount() {
    return barriers.size();
  }

  Barrier getBarrier(int index) {
    return barriers.get(index);
  }

  /** Returns the processing time of the last barrier. */
  public long getEndMillis() {
    return barriers.getLast().maxProcessingMillis();
  }

  BarrierRange getUnknownRange() {
    return unknownRange;
  }

  BarrierRange getNewInputRange() {
    return newInputRange;
  }

  static boolean isEncodedRange(long sourceTimestamp) {
    return (sourceTimestamp >>> (2 * ID_BITS)) == RANGE_PREFIX;
  }

  /**
   * Returns the source timestamp that stands for {@code range} in a record for a later stage, or in
   * a deferred event. It has the low bits of checkpoint IDs, because a later attempt can have other
   * indexes. Equal IDs mean that the end is unknown.
   */
  long encodeRange(BarrierRange range) {
    int endIndex = range.endIndex() == barriers.size() ? range.startIndex() : range.endIndex();
    return (RANGE_PREFIX << (2 * ID_BITS))
        | ((barriers.get(range.startIndex()).checkpointId() & ID_MASK) << ID_BITS)
        | (barriers.get(endIndex).checkpointId() & ID_MASK);
  }

  BarrierRange decodeRange(long sourceTimestamp) {
    long firstId = barriers.getFirst().checkpointId();
    long startId = firstId + (((sourceTimestamp >>> ID_BITS) - firstId) & ID_MASK);
    long endId = firstId + ((sourceTimestamp - firstId) & ID_MASK);
    if (!isRecorded
        || !isEncodedRange(sourceTimestamp)
        || startId > barriers.getLast().checkpointId()) {
      return unknownRange;
    }
    return new BarrierRange(
        findBarrierIndex(Barrier::checkpointId, startId + 1) - 1,
        endId <= startId ? barriers.size() : findBarrierIndex(Barrier::checkpointId, endId));
  }

  BarrierRange findRecordRange(int split, long offset) {
    if (!isRecorded || split == RecordLayout.NO_SPLIT || ReplayedOffsets.hasMark(offset)) {
      return unknownRange;
    }
    NavigableMap<Long, BarrierRange> ranges = rangesBySplit.get(split);
    if (ranges == null) {
      return newInputRange;
    }
    Map.Entry<Long, BarrierRange> entry = ranges.floorEntry(offset);
    return entry == null ? unknownRange : entry.getValue();
  }

  /** Returns the first barrier at which {@code clock} had reached {@code millis}, or the count. */
  int findBarrierIndex(ToLongFunction<Barrier> clock, long millis) {
    int lowIndex = 1;
    int highIndex = barriers.size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (clock.applyAsLong(barriers.get(middleIndex)) < millis) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }

  /** Returns the greatest watermark of the lost checkpoints that a call in {@code range} had. */
  long getMaxWatermarkMillis(BarrierRange range) {
    return barriers.get(Math.min(range.endIndex(), barriers.size() - 1)).watermarkMillis();
  }

  /**
   * Returns the greatest watermark to which this stage has let a later one advance from barrier
   * {@code index} on. A later stage that had a greater one had reached it before.
   */
  long getMaxOutputWatermarkMillis(int index) {
    return maxOutputWatermarks[index];
  }

  /** Returns a processing time before which no event followed barrier {@code index}, if known. */
  long getFirstEventMillis(int index) {
    return index + 1 < barriers.size()
        ? barriers.get(index + 1).firstEventMillis()
        : Long.MIN_VALUE;
  }

  /** Returns whether delayed calls ran between barrier {@code index} and its predecessor. */
  boolean hasRunDelayedCalls(int index) {
    return barriers.get(index).delayedCallJobMillis()
        > barriers.get(index - 1).delayedCallJobMillis();
  }

  /**
   * Returns a barrier that followed every call that was due at barrier {@code index} and has run.
   */
  int getCompletionIndex(int index) {
    return completionIndexes[index];
  }

  /**
   * Returns a processing time before which the job did not run between barrier {@code index} and
   * its predecessor. The job time omits outages.
   */
  long getResumeMillis(int index) {
    if (index == barriers.size()) {
      return Long.MIN_VALUE;
    }
    Barrier barrier = barriers.get(index);
    long runningMillis = barrier.maxJobMillis() - barriers.get(index - 1).maxJobMillis();
    return barrier.maxProcessingMillis() - runningMillis - JOB_TIME_MARGIN_MILLIS;
  }
}
