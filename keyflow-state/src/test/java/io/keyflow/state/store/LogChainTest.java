package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.CopyLoader;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.store.TestStore.Block;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The blocks of the checkpoint log stay deltas when a key group changes its owner (D2). */
class LogChainTest {
  private static final int KEY_GROUP_COUNT = 4;

  private final TestStore owner = new TestStore(KEY_GROUP_COUNT);
  private final TestStore successor = new TestStore(KEY_GROUP_COUNT);
  private final CopyLoader loader = successor.factory.createCopyLoader();
  private final BackupLog backup = new BackupLog();
  private final List<Block> savedBlocks = new ArrayList<>();

  /** Saves checkpoint 1, which also seeds the backup, and replicates checkpoint 2. */
  @BeforeEach
  void saveAndReplicate() {
    IntStream.range(0, 400).forEach(index -> owner.addElement("key" + index, TestStore.LIST, "a"));
    var seeds = new BitSet();
    seeds.set(0, KEY_GROUP_COUNT);
    savedBlocks.addAll(passBarrier(owner, 1, 0, true, seeds));
    owner.addElement("key7", TestStore.LIST, "replicated");
    passBarrier(owner, 2, 1, false, new BitSet());
  }

  @AfterEach
  void closeStores() {
    owner.close();
    successor.close();
    loader.releaseDeltasUpTo(Long.MAX_VALUE);
  }

  @Test
  void promotedKeyGroupLogsTheDeltasOfItsPreviousOwner() {
    loader.releaseDeltasUpTo(1);
    promoteCopies();
    successor.addElement("key7", TestStore.LIST, "promoted");

    List<Block> entry = passBarrier(successor, 3, 1, true, new BitSet());

    assertThat(entry).singleElement().matches(block -> !block.isSelfContained());
    assertThat(entry.getFirst().bytes().length).isLessThan(100);
    savedBlocks.addAll(entry);
    assertThat(new String(entry.getFirst().bytes(), UTF_8))
        .containsSubsequence("replicated", "promoted");
    TestStore.applyBlocks(
            owner.factory.createDetachedKeyGroup(owner.getKeyGroup("key7")), savedBlocks)
        .close();
  }

  @Test
  void promotedKeyGroupIsSelfContainedIfItsUnsavedDeltasWereDiscarded() {
    loader.releaseDeltasUpTo(2);
    promoteCopies();

    List<Block> entry = passBarrier(successor, 3, 1, true, new BitSet());

    assertThat(entry).anyMatch(Block::isSelfContained);
  }

  @Test
  void restoredKeyGroupsKeepTheirLoggedBlocksInTheNextSnapshot() {
    successor.store.rollBack(1, 1);
    savedBlocks.clear();
    owner.store.startSnapshot(
        SnapshotRequest.withoutChanges(3, 1, SnapshotMode.FULL),
        snapshot -> savedBlocks.addAll(TestStore.takeBlocks(0, snapshot.stored())));
    owner.store.finishSnapshot();
    for (int keyGroup = 0; keyGroup < KEY_GROUP_COUNT; keyGroup++) {
      successor.store.adoptKeyGroup(
          TestStore.applyBlocks(successor.factory.createDetachedKeyGroup(keyGroup), savedBlocks));
    }
    var stored = new ArrayList<Block>();

    successor.store.startSnapshot(
        new SnapshotRequest(4, 1, true, 0, SnapshotMode.INCREMENTAL, false, new BitSet()),
        snapshot -> stored.addAll(TestStore.takeBlocks(4, snapshot.stored())));
    successor.store.finishSnapshot();

    assertThat(stored).isEmpty();
  }

  private void promoteCopies() {
    successor.store.rollBack(2, 1);
    backup.loadCopies(loader, 2).values().forEach(copy -> successor.store.adoptCopy(copy, 2));
  }

  /** Returns the logged blocks. */
  private List<Block> passBarrier(
      TestStore test, long checkpointId, long durableId, boolean isLogged, BitSet seeds) {
    var logged = new ArrayList<Block>();
    test.store.startSnapshot(
        new SnapshotRequest(checkpointId, durableId, isLogged, 0, SnapshotMode.NONE, true, seeds),
        snapshot -> {
          backup.addBlocks(TestStore.takeBlocks(checkpointId, snapshot.changes()));
          logged.addAll(TestStore.takeBlocks(checkpointId, snapshot.logged()));
        });
    test.store.finishSnapshot();
    return logged;
  }
}
