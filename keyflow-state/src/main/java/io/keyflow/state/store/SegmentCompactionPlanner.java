package io.keyflow.state.store;

import static io.keyflow.state.cold.SegmentUsage.MAX_GARBAGE_SHARE;

import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.table.StubTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the most useful compaction among the key groups of a store (K13).
 *
 * <ul>
 *   <li>A key group of which more than 2/5 is garbage rewrites its emptiest segments.
 *   <li>Otherwise, it merges {@link #MERGE_COUNT} or more segments of one size tier. So a record is
 *       copied once for each tier, until its segment is too large to be merged.
 * </ul>
 */
final class SegmentCompactionPlanner {
  private static final int MERGE_COUNT = 8;

  /** All segments that are smaller than this are in the lowest tier. */
  private static final int MIN_TIER_BYTES = 1 << 10;

  private final int maxInputBytes;
  private List<SegmentUsage> plan = List.of();
  private long planGarbageBytes;

  SegmentCompactionPlanner(int maxInputBytes) {
    this.maxInputBytes = Math.min(maxInputBytes, SegmentFormat.MAX_SEGMENT_BYTES / 2);
  }

  void addKeyGroup(StubTable stubs) {
    long sizeBytes = stubs.getSegmentBytes();
    long headerBytes = (long) stubs.getSegmentCount() * SegmentFormat.HEADER_BYTES;
    long garbageBytes = sizeBytes - headerBytes - stubs.getLiveBytes();
    if (garbageBytes > sizeBytes * MAX_GARBAGE_SHARE) {
      if (garbageBytes > planGarbageBytes) {
        planGarbageBytes = garbageBytes;
        plan = selectEmptiest(stubs.listSegments());
      }
    } else if (plan.isEmpty()
        && stubs.getSegmentCount() >= MERGE_COUNT
        && stubs.hasUnexaminedSegments()) {
      List<SegmentUsage> tier = selectFullestTier(stubs.listSegments());
      if (tier.size() >= MERGE_COUNT) {
        plan = tier;
      } else {
        stubs.markSegmentsExamined();
      }
    }
  }

  List<SegmentUsage> getPlan() {
    return plan;
  }

  private List<SegmentUsage> selectEmptiest(List<SegmentUsage> segments) {
    return takeInputs(
        segments.stream()
            .filter(segment -> getGarbageShare(segment) > MAX_GARBAGE_SHARE)
            .sorted((left, right) -> Double.compare(getGarbageShare(right), getGarbageShare(left)))
            .toList());
  }

  private List<SegmentUsage> selectFullestTier(List<SegmentUsage> segments) {
    List<SegmentUsage> fullest = List.of();
    for (int limit = maxInputBytes / MERGE_COUNT; limit > 0; ) {
      int maxBytes = limit;
      int minBytes = limit > MIN_TIER_BYTES ? limit / MERGE_COUNT : 0;
      List<SegmentUsage> tier =
          segments.stream()
              .filter(segment -> segment.sizeBytes() > minBytes && segment.sizeBytes() <= maxBytes)
              .toList();
      fullest = tier.size() >= fullest.size() ? tier : fullest;
      limit = minBytes;
    }
    return takeInputs(fullest);
  }

  private List<SegmentUsage> takeInputs(List<SegmentUsage> candidates) {
    var inputs = new ArrayList<SegmentUsage>();
    long inputBytes = 0;
    for (SegmentUsage segment : candidates) {
      if (inputs.isEmpty() || inputBytes + segment.sizeBytes() <= maxInputBytes) {
        inputs.add(segment);
        inputBytes += segment.sizeBytes();
      }
    }
    return inputs;
  }

  private static double getGarbageShare(SegmentUsage segment) {
    return (double) getGarbageBytes(segment) / segment.sizeBytes();
  }

  private static int getGarbageBytes(SegmentUsage segment) {
    return segment.sizeBytes() - SegmentFormat.HEADER_BYTES - segment.liveBytes();
  }
}
