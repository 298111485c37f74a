package io.keyflow.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.InheritedCopies;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key group 0 changes its owner at barrier 2, and its backup stays (M7). */
class CopyInheritancesTest {
  private static final BitSet KEY_GROUPS = BitSet.valueOf(new long[] {1});
  private static final InheritedCopies INHERITED =
      InheritedCopies.newBuilder()
          .setCheckpointId(2)
          .setKeyGroups(KeyGroupSets.encode(KEY_GROUPS))
          .build();

  /** Records the checkpoint of each block instead of its content. */
  private record FakeCopy(List<Long> checkpointIds) implements DetachedKeyGroup {
    @Override
    public int getKeyGroup() {
      return 0;
    }

    @Override
    public void applyBlock(long checkpointId, InputStream block, int sizeBytes) {
      checkpointIds.add(checkpointId);
    }

    @Override
    public long getSizeBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class FakeLoader implements CopyLoader {
    @Override
    public void releaseDeltasUpTo(long checkpointId) {}

    @Override
    public DetachedKeyGroup createCopy(int keyGroup) {
      return new FakeCopy(new ArrayList<>());
    }

    @Override
    public void applyBlocks(
        long checkpointId, List<DetachedKeyGroup> copies, InputStream blocks, int[] sizesBytes) {
      copies.getFirst().applyBlock(checkpointId, blocks, sizesBytes[0]);
    }

    @Override
    public long compactCopy(DetachedKeyGroup copy) {
      return 0;
    }

    @Override
    public long relocateCopy(DetachedKeyGroup copy) {
      return 0;
    }
  }

  private final CopyInheritances inheritances = new CopyInheritances();
  private final BackupSession oldOwner = createSession(1);
  private final BackupSession newOwner = createSession(2);
  private final List<BackupSession> sessions = List.of(oldOwner, newOwner);

  @AfterEach
  void closeSessions() {
    sessions.forEach(BackupSession::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restoresEachCheckpointAlthoughNoEarlierOneHasCompleted(long checkpointId)
      throws IOException {
    handOverKeyGroup();

    assertThat(restoreCopies(checkpointId))
        .containsExactly(new FakeCopy(LongStream.rangeClosed(1, checkpointId).boxed().toList()));
  }

  @Test
  void restoresNothingFromDeltasAloneAfterAMemoryShortageHasFreedTheCopy() throws IOException {
    handOverKeyGroup();

    oldOwner.close();

    assertThat(restoreCopies(3)).isEmpty();
  }

  @Test
  void refusesACopyThatLacksTheBarrier() throws IOException {
    sendCheckpoint(oldOwner, 1);

    assertThatIOException()
        .isThrownBy(() -> inheritances.addInheritance(sessions, newOwner, INHERITED))
        .withMessage("There is no copy of key groups 0-0 at handoff barrier 2");
  }

  private void handOverKeyGroup() throws IOException {
    sendCheckpoint(oldOwner, 1);
    sendCheckpoint(oldOwner, 2);
    inheritances.addInheritance(sessions, newOwner, INHERITED);
    sendCheckpoint(newOwner, 3);
  }

  private List<DetachedKeyGroup> restoreCopies(long checkpointId) {
    var restored = new KeyGroupCopies(List.of(new FakeLoader()));
    inheritances.moveCopiesBefore(new CheckpointId(checkpointId));
    sessions.forEach(
        session -> session.restoreCheckpoint(new CheckpointId(checkpointId), restored));
    return restored.takeCopies(List.of(KEY_GROUPS)).getFirst();
  }

  private static BackupSession createSession(long owner) {
    return new BackupSession(
        owner,
        new KeyGroupCopies(List.of(new FakeLoader())),
        CheckpointId.INITIAL,
        List.of(new BitSet()));
  }

  private static void sendCheckpoint(BackupSession session, long checkpointId) throws IOException {
    session.addItem(
        OwnerItem.newBuilder()
            .setBlocksHeader(
                BlocksHeader.newBuilder()
                    .setCheckpointId(checkpointId)
                    .addKeyGroups(0)
                    .addSizesBytes(1))
            .build());
    session.addItem(OwnerItem.newBuilder().setContent(ByteString.copyFrom(new byte[1])).build());
    session.addItem(
        OwnerItem.newBuilder()
            .setCheckpointEnd(
                CheckpointEnd.newBuilder()
                    .setCheckpointId(checkpointId)
                    .addKeyGroupsByStage(KeyGroupSets.encode(KEY_GROUPS)))
            .build());
  }
}
