package io.keyflow.worker.task.source;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.shuffle.InputOffsets.HeldRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reports which records of a source task's splits are in its output, while a read downstream
 * requests that (Q5). Filtered and rejected records count, and held ones do not.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitOffsets {
  private final List<SplitState> splits;
  private final boolean checksIds;

  /** Any ID checks, in the reverse order of the splits, and then the splits. */
  private final int[] numbers;

  private InputOffsets reported = InputOffsets.UNKNOWN;

  /** {@code checksIds} is for a source whose splits' IDs can pass to other data. */
  SplitOffsets(List<SplitState> splits, boolean checksIds) {
    this.splits = splits.stream().sorted(Comparator.comparingInt(SplitState::getNumber)).toList();
    this.checksIds = checksIds;
    numbers =
        this.splits.stream()
            .mapToInt(SplitState::getNumber)
            .flatMap(
                number ->
                    checksIds
                        ? IntStream.of(InputOffsets.toIdCheckNumber(number), number)
                        : IntStream.of(number))
            .sorted()
            .toArray();
  }

  boolean isReportDue(boolean isRequested) {
    return isRequested && !collectOffsets().equals(reported);
  }

  InputOffsets createReport(boolean isRequested) {
    reported = isRequested || splits.isEmpty() ? collectOffsets() : InputOffsets.UNKNOWN;
    return reported;
  }

  private InputOffsets collectOffsets() {
    var nextOffsets = new long[numbers.length];
    List<HeldRange> heldRanges = new ArrayList<>();
    int firstSplitIndex = numbers.length - splits.size();
    for (int index = 0; index < splits.size(); index++) {
      SplitState split = splits.get(index);
      nextOffsets[firstSplitIndex + index] = split.getNextOffset();
      if (checksIds) {
        nextOffsets[firstSplitIndex - 1 - index] = split.getEndCheckMillis();
      }
      for (HeldRecord record : split.getHeldRecords()) {
        heldRanges.add(new HeldRange(split.getNumber(), record.getOffset(), record.getOffset()));
      }
    }
    return InputOffsets.of(numbers, nextOffsets).withHeldRanges(heldRanges);
  }
}
