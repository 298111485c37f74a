package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.rejected.Replay;
import io.keyflow.protocol.rejected.ReplayPosition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R2 for the replays of rejected records. */
class ReplayPositionsTest {
  private static final List<Replay> REPLAYS =
      List.of(
          Replay.newBuilder().setSequence(2).build(), Replay.newBuilder().setSequence(5).build());

  @ParameterizedTest
  @CsvSource({
    "0, 0, 3, 0, 3, 0",
    "0, 0, 5, 7, 5, 7",
    "5, 3, 5, 7, 5, 7",
    "5, 7, 5, 7, 0, 0",
    "6, 0, 3, 0, 0, 0",
    // No replay ends at these positions.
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
    ReplayPosition position =
        ReplayPositions.addCatchUpPosition(
                createInput(sequence, index), createInput(replacedSequence, replacedIndex), REPLAYS)
            .getReplay();

    assertThat(position.getCatchUpSequence()).isEqualTo(expectedSequence);
    assertThat(position.getCatchUpBlockIndex()).isEqualTo(expectedIndex);
  }

  @Test
  void onlyARestoreOfOlderStateKeepsTheCatchUpPosition() {
    InputPosition latest =
        ReplayPositions.addCatchUpPosition(createInput(3, 0), createInput(6, 0), REPLAYS);

    assertThat(ReplayPositions.applyRestore(latest, latest, REPLAYS)).isEqualTo(createInput(3, 0));
    assertThat(
            ReplayPositions.applyRestore(createInput(0, 0), latest, REPLAYS)
                .getReplay()
                .getCatchUpSequence())
        .isEqualTo(6);
  }

  private static InputPosition createInput(long sequence, int blockIndex) {
    return InputPosition.newBuilder()
        .setReplay(ReplayPosition.newBuilder().setSequence(sequence).setBlockIndex(blockIndex))
        .build();
  }
}
