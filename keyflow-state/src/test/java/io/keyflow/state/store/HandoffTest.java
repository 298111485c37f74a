package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Key group 0 passes from one store to another at the barrier of checkpoint 2 (H4, K3). */
class HandoffTest {
  private static final String KEY = "key";
  private static final long BARRIER_ID = 2;

  private final TestStore oldOwner = new TestStore(1);
  private final TestStore newOwner = new TestStore(1);

  @BeforeEach
  void handOverKeyGroup() {
    newOwner.store.dropKeyGroup(0);
    oldOwner.addElement(KEY, TestStore.LIST, "checkpointed");
    var seeds = new BitSet();
    seeds.set(0);
    List<TestStore.Block> changes = oldOwner.passBarrier(SnapshotMode.INCREMENTAL, seeds);
    oldOwner.completeCheckpoint(true);
    newOwner.runCheckpoint();
    DetachedKeyGroup copy = newOwner.factory.createDetachedKeyGroup(0);
    TestStore.applyBlocks(copy, changes.stream().filter(TestStore.Block::isSelfContained).toList());
    oldOwner.updateKey(KEY, transaction -> transaction.registerTimer(0, 7));
    oldOwner.addElement(KEY, TestStore.LIST, "streamed");
    TestStore.applyBlocks(copy, oldOwner.passBarrier(SnapshotMode.INCREMENTAL, new BitSet()));
    newOwner.startSnapshot(SnapshotMode.INCREMENTAL);
    oldOwner.store.retireKeyGroup(0, BARRIER_ID);
    newOwner.store.adoptCopy(copy, BARRIER_ID);
    newOwner.addElement(KEY, TestStore.LIST, "later");
  }

  @AfterEach
  void closeStores() {
    oldOwner.close();
    newOwner.close();
  }

  @Test
  void movesTimersAndKeepsTheRetiredStateReadable() {
    assertThat(readList(oldOwner)).containsExactly("checkpointed", "streamed");
    assertThat(readList(newOwner)).containsExactly("checkpointed", "streamed", "later");
    assertThat(oldOwner.store.getFirstTimerTimestamp(0)).isEqualTo(KeyedStore.NO_TIMER);
    assertThat(newOwner.store.getFirstTimerTimestamp(0)).isEqualTo(7);
  }

  @Test
  void writesOnlyTheNewOwnersSelfContainedBlockAfterTheBarrier() {
    assertThat(oldOwner.takeSnapshot(SnapshotMode.FULL)).isEmpty();
    assertThat(newOwner.takeSnapshot(SnapshotMode.INCREMENTAL))
        .singleElement()
        .matches(TestStore.Block::isSelfContained);
  }

  @Test
  void returnsKeyGroupToOldOwnerInRollbackToBeforeTheBarrier() {
    assertThat(oldOwner.store.rollBack(BARRIER_ID - 1, BARRIER_ID - 1)).isTrue();
    assertThat(newOwner.store.rollBack(BARRIER_ID - 1, BARRIER_ID - 1)).isTrue();

    assertThat(oldOwner.store.hasKeyGroup(0)).isTrue();
    assertThat(readList(oldOwner)).containsExactly("checkpointed");
    assertThat(newOwner.store.hasKeyGroup(0)).isFalse();
  }

  @Test
  void returnsBothCopiesToTheBarrier() {
    for (TestStore test : List.of(oldOwner, newOwner)) {
      assertThat(test.store.rollBack(BARRIER_ID, BARRIER_ID)).isTrue();
      assertThat(readList(test)).containsExactly("checkpointed", "streamed");
      assertThat(test.store.getFirstTimerTimestamp(0)).isEqualTo(7);
    }
  }

  @Test
  void dropsRetiredKeyGroupInRollbackToAfterTheBarrier() {
    oldOwner.runCheckpoint();

    assertThat(oldOwner.store.rollBack(BARRIER_ID + 1, BARRIER_ID + 1)).isTrue();
    assertThat(oldOwner.store.hasKeyGroup(0)).isFalse();
  }

  private static List<String> readList(TestStore test) {
    List<String> elements = new ArrayList<>();
    KeyReader reader = test.store.createReader();
    test.readKey(reader, KEY, () -> elements.addAll(KeyModel.readFrom(reader).list()));
    return elements;
  }
}
