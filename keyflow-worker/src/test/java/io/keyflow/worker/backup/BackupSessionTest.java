package io.keyflow.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.OutputHeader;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.StateMemory;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupSessionTest {
  private static final int BLOCK_BYTES = 200_000;
  private static final int FIRST_PART_BYTES = 70_000;

  private final long initialAllocatedBytes = StateMemory.getAllocatedBytes();
  private final KeyGroupCopies copies = new KeyGroupCopies(List.of());
  private final BackupSession session =
      new BackupSession(1, copies, CheckpointId.INITIAL, List.of());

  @AfterEach
  void assertNoLeak() {
    session.close();
    assertThat(StateMemory.getAllocatedBytes()).isEqualTo(initialAllocatedBytes);
  }

  /** L9. */
  @Test
  void memoryLimitCountsOutputUntilItIsDurable() throws IOException {
    sendFirstPart(1);
    sendRemainder(1);

    assertThat(session.computeSizeBytes()).isEqualTo(BLOCK_BYTES);
    assertThat(StateMemory.getAllocatedBytes() - initialAllocatedBytes)
        .isGreaterThanOrEqualTo(BLOCK_BYTES);

    session.releaseOutput(new CheckpointId(1));
    assertThat(session.computeSizeBytes()).isZero();
  }

  @Test
  void restoresOnlyLaterOutputIfABlockBecomesDurableWhileItArrives() throws IOException {
    sendFirstPart(1);
    session.releaseOutput(new CheckpointId(1));
    sendRemainder(1);
    for (int checkpointId = 2; checkpointId <= 3; checkpointId++) {
      sendFirstPart(checkpointId);
      sendRemainder(checkpointId);
    }
    session.releaseOutput(new CheckpointId(1));

    List<OutputCopy> restored =
        session.restoreCheckpoint(new CheckpointId(2), copies).orElseThrow();
    session.close();

    assertThat(restored).hasSize(1);
    assertThat(restored.getFirst().copyToHeap().block().records())
        .isEqualTo(createRecords(2).toByteArray());
    restored.forEach(OutputCopy::close);
  }

  /** B3: the seed's own checkpoint has timed out while the seed was sent. */
  @Test
  void keepsOneLargeSeedButNotTwoWhileNoCheckpointCompletes() throws IOException {
    sendBlocks(1, 257);
    sendBlocks(2, 1);
    sendBlocks(3, 257);

    assertThatThrownBy(() -> sendBlocks(4, 1)).hasMessageContaining("wait for a checkpoint");
  }

  /** M11. */
  @Test
  void staysAtTheDurableCheckpointUntilItIsSixteenCheckpointsBehind() throws IOException {
    for (int checkpointId = 1; checkpointId <= 17; checkpointId++) {
      sendEnd(checkpointId);
      session.advanceToDurable(new CheckpointId(1), new CheckpointId(checkpointId));
    }
    assertThat(session.hasCheckpoint(CheckpointId.INITIAL)).isFalse();
    assertThat(session.hasCheckpoint(new CheckpointId(1))).isTrue();

    sendEnd(18);
    session.advanceToDurable(new CheckpointId(1), new CheckpointId(18));

    assertThat(session.hasCheckpoint(new CheckpointId(1))).isFalse();
    assertThat(session.hasCheckpoint(new CheckpointId(2))).isTrue();
  }

  /** M11. The blocks never arrive, so none is applied. */
  @ParameterizedTest
  @CsvSource({"8, true", "9, false"})
  void staysAtTheDurableCheckpointOnlyIfAPromotionHasLittleToApply(int sizeMib, boolean stays)
      throws IOException {
    sendBlocksHeader(1, sizeMib);

    session.advanceToDurable(CheckpointId.INITIAL, new CheckpointId(1));

    assertThat(session.hasCheckpoint(CheckpointId.INITIAL)).isEqualTo(stays);
  }

  private void sendEnd(long checkpointId) throws IOException {
    session.addItem(
        OwnerItem.newBuilder()
            .setCheckpointEnd(CheckpointEnd.newBuilder().setCheckpointId(checkpointId))
            .build());
  }

  private void sendBlocksHeader(long checkpointId, int sizeMib) throws IOException {
    session.addItem(
        OwnerItem.newBuilder()
            .setBlocksHeader(
                BlocksHeader.newBuilder()
                    .setCheckpointId(checkpointId)
                    .addKeyGroups(0)
                    .addSizesBytes(sizeMib << 20))
            .build());
  }

  private void sendBlocks(long checkpointId, int sizeMib) throws IOException {
    sendBlocksHeader(checkpointId, sizeMib);
    OwnerItem content =
        OwnerItem.newBuilder().setContent(ByteString.copyFrom(new byte[1 << 20])).build();
    for (int count = 0; count < sizeMib; count++) {
      session.addItem(content);
    }
  }

  private void sendFirstPart(long checkpointId) throws IOException {
    session.addItem(
        OwnerItem.newBuilder()
            .setOutputHeader(
                OutputHeader.newBuilder().setCheckpointId(checkpointId).setSizeBytes(BLOCK_BYTES))
            .build());
    session.addItem(
        OwnerItem.newBuilder()
            .setContent(createRecords(checkpointId).substring(0, FIRST_PART_BYTES))
            .build());
  }

  private void sendRemainder(long checkpointId) throws IOException {
    session.addItem(
        OwnerItem.newBuilder()
            .setContent(createRecords(checkpointId).substring(FIRST_PART_BYTES))
            .build());
    session.addItem(
        OwnerItem.newBuilder()
            .setCheckpointEnd(
                CheckpointEnd.newBuilder().setCheckpointId(checkpointId).setHasOutput(true))
            .build());
  }

  private static ByteString createRecords(long checkpointId) {
    var records = new byte[BLOCK_BYTES];
    new Random(checkpointId).nextBytes(records);
    return ByteString.copyFrom(records);
  }
}
