package io.keyflow.worker.task;

import io.keyflow.operators.record.HeldSplitNumbers;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.SplitId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Numbers the splits of an attempt, so that any worker can name a record's origin. Immutable. */
public final class SplitCatalog {
  private static final Comparator<SplitId> ORDER =
      Comparator.comparing(SplitId::getSource).thenComparing(SplitId::getSplit);

  private final List<SplitId> splits;

  public SplitCatalog(Assignment assignment) {
    splits =
        assignment.getWorkersList().stream()
            .flatMap(worker -> worker.getSplitsList().stream())
            .sorted(ORDER)
            .toList();
  }

  /** Numbers depend on the set of splits only, not on their assignment. */
  public boolean hasSameNumbers(SplitCatalog other) {
    return splits.equals(other.splits);
  }

  public int getSplitCount() {
    return splits.size();
  }

  /** Returns -1 for an unknown split. */
  public int getNumber(SplitId split) {
    return Math.max(-1, Collections.binarySearch(splits, split, ORDER));
  }

  /** Returns -1 for an unknown split. */
  public int getNumber(String sourceName, String splitName) {
    return getNumber(SplitId.newBuilder().setSource(sourceName).setSplit(splitName).build());
  }

  /**
   * Returns the number of the source's split that a client calls {@code partition}, or -1. Besides
   * its name, a split named {@code TOPIC-N} is called {@code N}.
   */
  public int findPartition(String sourceName, String partition) {
    SplitId.Builder id = SplitId.newBuilder().setSource(sourceName);
    int number = getNumber(id.setSplit(partition).build());
    // No split has an empty name, so this is the insertion point before the source's first.
    int firstNumber = -Collections.binarySearch(splits, id.setSplit("").build(), ORDER) - 1;
    if (number >= 0
        || firstNumber < 0
        || firstNumber == splits.size()
        || !partition.chars().allMatch(Character::isDigit)) {
      return number;
    }
    String firstName = splits.get(firstNumber).getSplit();
    return getNumber(
        id.setSplit(firstName.substring(0, firstName.lastIndexOf('-') + 1) + partition).build());
  }

  public boolean isFirstOfSource(int splitNumber) {
    return splitNumber == 0
        || (splitNumber > 0
            && !splits
                .get(splitNumber - 1)
                .getSource()
                .equals(splits.get(splitNumber).getSource()));
  }

  /** Returns whether only other sources have splits. */
  public boolean lacksSource(String sourceName) {
    return !splits.isEmpty()
        && splits.stream().noneMatch(split -> split.getSource().equals(sourceName));
  }

  /** Returns whether the source is gone, and no other can be its new name. */
  public boolean isOriginRemoved(String sourceName, String splitName) {
    return !sourceName.isEmpty() && lacksSource(sourceName) && listSplitsNamed(splitName).isEmpty();
  }

  /** Returns the splits with that name, in any source. */
  public List<SplitId> listSplitsNamed(String splitName) {
    return splits.stream().filter(split -> split.getSplit().equals(splitName)).toList();
  }

  /** Returns no split for a record that a timer emitted. */
  public Optional<SplitId> findSplit(int splitNumber) {
    return splitNumber == RecordLayout.NO_SPLIT
        ? Optional.empty()
        : Optional.of(splits.get(HeldSplitNumbers.removeMark(splitNumber)));
  }

  public String describeOrigin(int splitNumber, long offset) {
    return findSplit(splitNumber)
        .map(
            split ->
                "source '%s', partition '%s', offset %d"
                    .formatted(
                        split.getSource(), split.getSplit(), ResubmittedOffsets.removeMark(offset)))
        .orElse("a timer");
  }
}
