package io.keyflow.worker.task.keyed;

import io.keyflow.operators.held.HeldEventOrigin;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.shuffle.InputOffsets.HeldRange;
import io.keyflow.worker.task.SplitCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Excludes a task's held and pending events from its input's offsets (Q5). An event has only the
 * names that its split had, so it counts for every split that it can be from.
 *
 * <p>Thread ownership: the keyed task's thread. An instance serves one listing of the events.
 */
final class StoredEventOffsets {
  /** {@code mayBeRenamed} says that another split can have taken the name since. */
  private record Names(@Nullable RecordOrigin split, boolean mayBeRenamed) {}

  /** Beyond this many pairs of an event and a split, each split gets one range for all events. */
  private static final int MAX_SINGLE_RANGE_COUNT = 256;

  private final SplitCatalog splits;
  private final long epochStartJobMillis;
  private final Map<Names, List<Long>> heldOffsetsByNames = new HashMap<>();
  private final Map<Names, Long> firstPendingOffsetsByNames = new HashMap<>();
  private final LongSummaryStatistics stepJobMillis = new LongSummaryStatistics();

  /** No split has changed its name after {@code epochStartJobMillis}. */
  StoredEventOffsets(SplitCatalog splits, long epochStartJobMillis) {
    this.splits = splits;
    this.epochStartJobMillis = epochStartJobMillis;
  }

  void addEvent(HeldEventOrigin event) {
    if (event.split() == null && event.offset() == RecordLayout.STEP_OFFSET) {
      stepJobMillis.accept(event.jobMillis());
      return;
    }
    if (event.split() == null && (event.offset() <= 0 || event.isResubmitted())) {
      return; // It derives from a timer, or from a rejected record, which counts as applied.
    }
    var names = new Names(event.split(), event.jobMillis() <= epochStartJobMillis);
    if (event.isPending()) {
      firstPendingOffsetsByNames.merge(names, event.offset(), Math::min);
    } else {
      heldOffsetsByNames.computeIfAbsent(names, _ -> new ArrayList<>()).add(event.offset());
    }
  }

  /** Returns the job times of the events from a join's steps, which name no record. */
  LongSummaryStatistics getStepJobMillis() {
    return stepJobMillis;
  }

  InputOffsets excludeEvents(InputOffsets offsets) {
    Map<Integer, Long> firstPendingOffsets = new HashMap<>();
    firstPendingOffsetsByNames.forEach(
        (names, offset) ->
            findSplits(names, offsets)
                .forEach(split -> firstPendingOffsets.merge(split, offset, Math::min)));
    List<HeldRange> ranges = new ArrayList<>();
    heldOffsetsByNames.forEach(
        (names, heldOffsets) -> addRanges(findSplits(names, offsets), heldOffsets, ranges));
    return offsets.limitNextOffsets(firstPendingOffsets).withHeldRanges(ranges);
  }

  private static void addRanges(
      List<Integer> splits, List<Long> heldOffsets, List<HeldRange> ranges) {
    if ((long) splits.size() * heldOffsets.size() <= MAX_SINGLE_RANGE_COUNT) {
      splits.forEach(
          split -> heldOffsets.forEach(offset -> ranges.add(new HeldRange(split, offset, offset))));
    } else {
      LongSummaryStatistics bounds =
          heldOffsets.stream().mapToLong(Long::longValue).summaryStatistics();
      splits.forEach(split -> ranges.add(new HeldRange(split, bounds.getMin(), bounds.getMax())));
    }
  }

  /** Returns the numbers of all splits that can have had {@code names}. */
  private List<Integer> findSplits(Names names, InputOffsets offsets) {
    RecordOrigin origin = names.split;
    if (origin == null) {
      return IntStream.range(0, splits.getSplitCount()).boxed().toList();
    }
    int number = splits.getNumber(origin.source(), origin.partition());
    if (number >= 0 && !(names.mayBeRenamed && offsets.hasIdCheck(number))) {
      return List.of(number);
    }
    // A source can have been renamed with the same splits, and a file within its source.
    boolean isSourceGone = splits.lacksSource(origin.source());
    return IntStream.range(0, splits.getSplitCount())
        .filter(
            split -> {
              var id = splits.findSplit(split).orElseThrow();
              return isSourceGone
                  ? offsets.hasIdCheck(split) || id.getSplit().equals(origin.partition())
                  : id.getSource().equals(origin.source());
            })
        .boxed()
        .toList();
  }
}
