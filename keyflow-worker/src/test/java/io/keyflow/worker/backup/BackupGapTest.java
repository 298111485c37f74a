package io.keyflow.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.OutputHeader;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.worker.backup.GapDetector.GapException;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** M12. The session continues a copy of key group 0. */
class BackupGapTest {
  private final BackupSession session =
      new BackupSession(
          1, new KeyGroupCopies(List.of()), CheckpointId.INITIAL, List.of(createKeyGroups(1)));

  @AfterEach
  void closeSession() {
    session.close();
  }

  @Test
  void confirmsDeltasThatFollowASeedOrEachOther() throws IOException {
    sendBlock(createBlock(2, 0, 0));
    sendBlock(createBlock(3, 1, 2).addSeedIndexes(0));
    sendBlock(createBlock(5, 0, 2));
    sendBlock(createBlock(6, 1, 2));
    sendEnd(createEnd(7, 2, 5 + 6));

    assertThat(session.hasCheckpoint(new CheckpointId(7))).isTrue();
  }

  @Test
  void refusesADeltaWhosePredecessorIsMissing() throws IOException {
    sendBlock(createBlock(2, 0, 0));

    assertThatThrownBy(() -> sendBlock(createBlock(4, 0, 3)))
        .isInstanceOf(GapException.class)
        .hasMessageContaining("at barrier 4 follows barrier 3");
  }

  @Test
  void refusesADeltaOrACheckpointWithoutASeed() {
    assertThatThrownBy(() -> sendBlock(createBlock(2, 1, 0))).isInstanceOf(GapException.class);
    assertThatThrownBy(() -> sendEnd(createEnd(2, 2, 0))).isInstanceOf(GapException.class);
  }

  @Test
  void keepsOnlyTheEarlierCheckpointIfTheLatestDeltaIsMissing() throws IOException {
    sendBlock(createBlock(2, 0, 0));
    sendEnd(createEnd(2, 1, 2));

    assertThatThrownBy(() -> sendEnd(createEnd(4, 1, 3))).isInstanceOf(GapException.class);
    assertThat(session.hasCheckpoint(new CheckpointId(2))).isTrue();
    assertThat(session.hasCheckpoint(new CheckpointId(4))).isFalse();
  }

  @Test
  void refusesADeltaOfACopyThatACheckpointHasOmitted() throws IOException {
    sendEnd(createEnd(2, 0, 0));

    assertThatThrownBy(() -> sendBlock(createBlock(3, 0, 0))).isInstanceOf(GapException.class);
  }

  @Test
  void refusesACheckpointThatLacksUnpublishedOutput() throws IOException {
    for (int tag = 1; tag <= 2; tag++) {
      session.addItem(
          OwnerItem.newBuilder()
              .setOutputHeader(OutputHeader.newBuilder().setCheckpointId(tag))
              .build());
    }
    sendEnd(createEnd(2, 1, 0).setFirstOutputCheckpointId(1).setOutputBlockCount(2));

    assertThatThrownBy(
            () -> sendEnd(createEnd(3, 1, 0).setFirstOutputCheckpointId(2).setOutputBlockCount(2)))
        .hasMessageContaining("has 1 blocks of unpublished output at barrier 3, expected 2");
  }

  @Test
  void confirmsAnOwnerOfTheEarlierRelease() throws IOException {
    sendBlock(createBlock(2, 1, 0).clearPreviousDeltaIds());
    sendEnd(createEnd(2, 2, 0).clearDeltaIdSums());

    assertThat(session.hasCheckpoint(new CheckpointId(2))).isTrue();
  }

  private void sendBlock(BlocksHeader.Builder header) throws IOException {
    session.addItem(OwnerItem.newBuilder().setBlocksHeader(header).build());
  }

  private void sendEnd(CheckpointEnd.Builder end) throws IOException {
    session.addItem(OwnerItem.newBuilder().setCheckpointEnd(end).build());
  }

  private static BlocksHeader.Builder createBlock(
      long checkpointId, int keyGroup, long previousDeltaId) {
    return BlocksHeader.newBuilder()
        .setCheckpointId(checkpointId)
        .addKeyGroups(keyGroup)
        .addSizesBytes(0)
        .addPreviousDeltaIds(previousDeltaId);
  }

  private static CheckpointEnd.Builder createEnd(
      long checkpointId, int keyGroupCount, long deltaIdSum) {
    return CheckpointEnd.newBuilder()
        .setCheckpointId(checkpointId)
        .addKeyGroupsByStage(KeyGroupSets.encode(createKeyGroups(keyGroupCount)))
        .addDeltaIdSums(deltaIdSum);
  }

  private static BitSet createKeyGroups(int count) {
    var keyGroups = new BitSet();
    keyGroups.set(0, count);
    return keyGroups;
  }
}
