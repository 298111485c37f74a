package io.keyflow.worker.task.source;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.shuffle.InputOffsets.HeldRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Reports which records of a source task's splits are in its output, while a read downstream
 * requests that (Q5). Filtered and rejected records count, and held ones do not.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitOffsets {
  private final List<SplitState> splits;
  private final int[] numbers;
  private InputOffsets reported = InputOffsets.UNKNOWN;

  SplitOffsets(List<SplitState> splits) {
    this.splits = splits.stream().sorted(Comparator.comparingInt(SplitState::getNumber)).toList();
    numbers = this.splits.stream().mapToInt(SplitState::getNumber).toArray();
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
    for (int index = 0; index < numbers.length; index++) {
      nextOffsets[index] = splits.get(index).getNextOffset();
      for (HeldRecord record : splits.get(index).getHeldRecords()) {
        heldRanges.add(new HeldRange(numbers[index], record.getOffset(), record.getOffset()));
      }
    }
    return InputOffsets.of(numbers, nextOffsets).withHeldRanges(heldRanges);
  }
}
