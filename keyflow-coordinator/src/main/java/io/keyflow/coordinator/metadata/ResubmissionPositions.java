package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Makes a restored checkpoint remember how far a replaced one had resubmitted rejected records
 * (R2). All functions are pure.
 */
final class ResubmissionPositions {
  private record Block(long sequence, int index) {}

  private static final Comparator<Block> ORDER =
      Comparator.comparingLong(Block::sequence).thenComparingInt(Block::index);

  private ResubmissionPositions() {}

  /** Continues {@link InputPositions#applyRestore}, whose result {@code restored} is. */
  static InputPosition applyRestore(
      InputPosition restored, InputPosition replaced, List<Resubmission> resubmissions) {
    InputPosition accepted =
        restored.getResubmission().getCatchUpSequence() == 0
            ? restored
            : setCatchUpBlock(restored, new Block(0, 0));
    boolean isOlder =
        ORDER.compare(getNextBlock(restored), getNextBlock(replaced)) < 0
            || restored.getSplitsList().stream().anyMatch(SplitPosition::hasCatchUpOffset);
    return isOlder ? addCatchUpPosition(accepted, replaced, resubmissions) : accepted;
  }

  /**
   * The restore of another cluster's state skips sequences, so the result is limited to a position
   * that reading {@code resubmissions} reaches.
   */
  static InputPosition addCatchUpPosition(
      InputPosition restored, InputPosition replaced, List<Resubmission> resubmissions) {
    Block greatest =
        Collections.max(
            List.of(getNextBlock(replaced), getCatchUpBlock(replaced), getCatchUpBlock(restored)),
            ORDER);
    Block start = getNextBlock(restored);
    return resubmissions.stream()
        .map(Resubmission::getSequence)
        .filter(
            sequence ->
                sequence >= start.sequence() && ORDER.compare(new Block(sequence, 0), greatest) < 0)
        .map(sequence -> Collections.min(List.of(new Block(sequence + 1, 0), greatest), ORDER))
        .filter(end -> ORDER.compare(start, end) < 0)
        .max(ORDER)
        .map(end -> setCatchUpBlock(restored, end))
        .orElse(restored);
  }

  private static Block getNextBlock(InputPosition input) {
    return new Block(
        input.getResubmission().getSequence(), input.getResubmission().getBlockIndex());
  }

  private static Block getCatchUpBlock(InputPosition input) {
    return new Block(
        input.getResubmission().getCatchUpSequence(),
        input.getResubmission().getCatchUpBlockIndex());
  }

  private static InputPosition setCatchUpBlock(InputPosition input, Block block) {
    ResubmissionPosition.Builder position =
        input.getResubmission().toBuilder()
            .setCatchUpSequence(block.sequence())
            .setCatchUpBlockIndex(block.index());
    return input.toBuilder().setResubmission(position).build();
  }
}
