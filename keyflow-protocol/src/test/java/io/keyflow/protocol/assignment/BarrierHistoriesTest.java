package io.keyflow.protocol.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.BarrierHistories.Checkpoint;
import io.keyflow.protocol.manifest.BarrierHistory;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.RegainTimes;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.metadata.SplitMove;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** In checkpoint n, split "busy" is at offset 100 n, and split "idle" at 0. */
class BarrierHistoriesTest {
  private static final int MAX_BYTES = 2000;

  private BarrierHistory history = BarrierHistory.getDefaultInstance();
  private Checkpoint durable = createCheckpoint(1, _ -> {});

  @Test
  void keepsTheChangedSplitsFromTheDurableCheckpointOn() {
    addCheckpoints(2, 5);
    durable = createCheckpoint(4, _ -> {});
    addCheckpoints(6, 6);

    assertThat(listBarrierIds()).containsExactly(4L, 5L, 6L);
    assertThat(history.getSplitsCount()).isEqualTo(1);
    assertThat(history.getSplits(0).getStartOffset()).isEqualTo(400);
    assertThat(history.getSplits(0).getOffsetsList()).containsExactly(500L, 600L);
  }

  @Test
  void restartsAfterARestoreOfOlderOffsets() {
    addCheckpoints(2, 5);
    durable = createCheckpoint(7, input -> input.getSplitsBuilder(0).setNextOffset(3));
    addCheckpoints(8, 8);

    assertThat(listBarrierIds()).containsExactly(7L, 8L);
    assertThat(history.getSplits(0).getStartOffset()).isEqualTo(3);
  }

  @Test
  void omitsBarriersEvenlyAtItsSizeLimit() {
    addCheckpoints(2, 5000);

    List<Long> ids = listBarrierIds();
    assertThat(history.getSerializedSize()).isLessThanOrEqualTo(MAX_BYTES);
    assertThat(ids).startsWith(1L).endsWith(5000L);
    for (int index = 1; index < ids.size(); index++) {
      assertThat(ids.get(index) - ids.get(index - 1)).isBetween(1L, 500L);
      assertThat(history.getSplits(0).getCheckpointIds(index - 1)).isEqualTo(ids.get(index));
      assertThat(history.getSplits(0).getOffsets(index - 1)).isEqualTo(100 * ids.get(index));
    }
  }

  @Test
  void keepsTheFirstBarriersOfRecordsWhileAFallbackReplaysThem() {
    addCheckpoints(2, 3);
    durable = createRegainingCheckpoint(4);
    addCheckpoint(createRegainingCheckpoint(5));

    assertThat(listBarrierIds()).containsExactly(1L, 2L, 3L, 5L);
    assertThat(history.getSplits(0).getCheckpointIdsList()).containsExactly(2L, 3L);
    assertThat(history.getSplits(0).getUnorderedCheckpointId()).isZero();
  }

  @Test
  void doesNotStartDuringAFallback() {
    durable = createRegainingCheckpoint(4);
    addCheckpoints(5, 6);

    assertThat(listBarrierIds()).isEmpty();
  }

  @Test
  void marksASplitWhoseOffsetsDoNotTellTheTime() {
    List<Consumer<InputPosition.Builder>> changes =
        List.of(
            input -> input.getSplitsBuilder(0).setNextOffset(5),
            input -> input.getSplitsBuilder(0).setIdentity("recreated"),
            input -> input.getSplitsBuilder(0).addHeldRecordsBuilder());
    for (Consumer<InputPosition.Builder> change : changes) {
      history = BarrierHistory.getDefaultInstance();
      addCheckpoint(createCheckpoint(2, change));

      assertThat(history.getSplits(0).getUnorderedCheckpointId()).isEqualTo(2);
    }
  }

  @Test
  void movesTheOffsetsOfRenamedSplits() {
    addCheckpoints(2, 3);
    BarrierHistory.Split busy = history.getSplits(0);

    assertThat(moveSplits(createMove("idle", "oldest"), createMove("busy", "idle")))
        .containsExactly(busy.toBuilder().setId(createId("idle")).build());
    assertThat(moveSplits(createMove("idle", "busy"))).isEmpty();
  }

  @Test
  void keepsAMovedSplitUnorderedUnderBothNames() {
    addCheckpoint(createCheckpoint(2, input -> input.getSplitsBuilder(0).setIdentity("new")));

    assertThat(moveSplits(createMove("busy", "rotated")))
        .hasSize(2)
        .allMatch(split -> split.getUnorderedCheckpointId() == 2);
  }

  private List<BarrierHistory.Split> moveSplits(SplitMove... moves) {
    return BarrierHistories.moveSplits(history, List.of(moves)).getSplitsList();
  }

  private static SplitMove createMove(String fromName, String toName) {
    return SplitMove.newBuilder().setFrom(createId(fromName)).setTo(createId(toName)).build();
  }

  private static SplitId createId(String splitName) {
    return SplitId.newBuilder().setSplit(splitName).build();
  }

  private void addCheckpoints(long firstId, long lastId) {
    for (long id = firstId; id <= lastId; id++) {
      addCheckpoint(createCheckpoint(id, _ -> {}));
    }
  }

  private void addCheckpoint(Checkpoint checkpoint) {
    history = BarrierHistories.addCheckpoint(history, durable, checkpoint, MAX_BYTES);
  }

  private List<Long> listBarrierIds() {
    return history.getBarriersList().stream().map(BarrierHistory.Barrier::getCheckpointId).toList();
  }

  private static Checkpoint createRegainingCheckpoint(long id) {
    return createCheckpoint(
        id,
        input -> {
          input.getSplitsBuilder(0).setNextOffset(150).setRegainOffset(300);
          input.getWatermarksBuilder(0).setRegainTimes(RegainTimes.getDefaultInstance());
        });
  }

  private static Checkpoint createCheckpoint(long id, Consumer<InputPosition.Builder> change) {
    InputPosition.Builder input = InputPosition.newBuilder();
    input
        .addSplitsBuilder()
        .setId(SplitId.newBuilder().setSplit("busy"))
        .setIdentity("first")
        .setNextOffset(100 * id);
    input.addSplitsBuilder().setId(SplitId.newBuilder().setSplit("idle"));
    input
        .addWatermarksBuilder()
        .setStage("stage")
        .setSnapshotTimes(SnapshotTimes.newBuilder().setMaxJobTimeMillis(250 * id));
    change.accept(input);
    return new Checkpoint(id, 250 * id, input.build());
  }
}
