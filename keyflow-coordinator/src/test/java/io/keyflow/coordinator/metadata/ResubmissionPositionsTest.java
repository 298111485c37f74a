package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R2 for the resubmissions of rejected records. */
class ResubmissionPositionsTest {
  private static final List<Resubmission> RESUBMISSIONS =
      List.of(
          Resubmission.newBuilder().setSequence(2).build(),
          Resubmission.newBuilder().setSequence(5).build());

  @ParameterizedTest
  @CsvSource({
    "0, 0, 3, 0, 3, 0",
    "0, 0, 5, 7, 5, 7",
    "5, 3, 5, 7, 5, 7",
    "5, 7, 5, 7, 0, 0",
    "6, 0, 3, 0, 0, 0",
    // No resubmission ends at these positions.
    "0, 0, 5, 0, 3, 0",
    "3, 0, 5, 0, 0, 0",
    "0, 0, 9, 0, 6, 0",
    "6, 0, 9, 0, 0, 0"
  })
  void awaitsOnlyAReachablePosition(
      long sequence,
      int index,
      long replacedSequence,
      int replacedIndex,
      long expectedSequence,
      int expectedIndex) {
    ResubmissionPosition position =
        ResubmissionPositions.addCatchUpPosition(
                createInput(sequence, index),
                createInput(replacedSequence, replacedIndex),
                RESUBMISSIONS)
            .getResubmission();

    assertThat(position.getCatchUpSequence()).isEqualTo(expectedSequence);
    assertThat(position.getCatchUpBlockIndex()).isEqualTo(expectedIndex);
  }

  @Test
  void onlyARestoreOfOlderStateKeepsTheCatchUpPosition() {
    InputPosition latest =
        ResubmissionPositions.addCatchUpPosition(
            createInput(3, 0), createInput(6, 0), RESUBMISSIONS);

    assertThat(ResubmissionPositions.applyRestore(latest, latest, RESUBMISSIONS))
        .isEqualTo(createInput(3, 0));
    assertThat(
            ResubmissionPositions.applyRestore(createInput(0, 0), latest, RESUBMISSIONS)
                .getResubmission()
                .getCatchUpSequence())
        .isEqualTo(6);
  }

  private static InputPosition createInput(long sequence, int blockIndex) {
    return InputPosition.newBuilder()
        .setResubmission(
            ResubmissionPosition.newBuilder().setSequence(sequence).setBlockIndex(blockIndex))
        .build();
  }
}
