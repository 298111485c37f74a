package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.ResidentReserve;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Memory follows the size of the state, whatever its history. */
class MemoryUseTest {
  private static final int KEY_COUNT = 10_000;

  private final TestStore test = new TestStore(50);
  private final Random random = new Random(1);
  private long nowMillis;

  @AfterEach
  void closeStore() {
    test.close();
    ResidentReserve.INSTANCE.setTargetRatio(0);
  }

  @Test
  void staysNearTheLogicalSizeAfterAllEntriesGrewTogether() {
    fillLists(0, KEY_COUNT, 400);

    assertThat(measureOverhead()).isLessThan(1.4);
  }

  @Test
  void staysNearTheLogicalSizeWhileKeysOfChangingSizesExpire() {
    for (int round = 0; round < 30; round++) {
      test.store.advanceSourceTime(round * TestStore.TTL_MILLIS / 5);
      fillLists(round * 2000, 2000, 100 + 70 * (round % 7));
      test.runCheckpoint();
      runIdleMaintenance(1_000);
    }

    assertThat(test.store.getStatistics().keyCount()).isEqualTo(KEY_COUNT);
    assertThat(measureOverhead()).isLessThan(1.4);
  }

  @Test
  void expiryReturnsPagesToTheKernel() {
    runIdleMaintenance(60_000);
    long initialBytes = Allocator.INSTANCE.getResidentBytes();
    fillLists(0, KEY_COUNT, 400);
    test.store.advanceSourceTime(TestStore.TTL_MILLIS / 2);
    IntStream.range(0, 100)
        .forEach(index -> test.addElement("key-" + index * 100, TestStore.VALUE, "recent"));
    assertThat(Allocator.INSTANCE.getResidentBytes()).isGreaterThan(20_000_000);

    test.store.advanceSourceTime(TestStore.TTL_MILLIS);
    runIdleMaintenance(1_000);
    test.runCheckpoint();
    runIdleMaintenance(60_000);

    assertThat(test.store.getStatistics().keyCount()).isEqualTo(100);
    assertThat(Allocator.INSTANCE.getResidentBytes() - initialBytes).isLessThan(7_000_000);
  }

  @Test
  void reserveGrowsToItsTarget() {
    ResidentReserve.INSTANCE.setTargetRatio(3);
    fillLists(0, KEY_COUNT, 400);
    runIdleMaintenance(60_000);

    long targetBytes = 3 * test.store.getStatistics().stateBytes();
    assertThat(Allocator.INSTANCE.getResidentBytes())
        .isBetween(targetBytes - 3_000_000, targetBytes + 3_000_000);
  }

  @Test
  void stateMovesOutOfSparsePagesUnchanged() {
    runIdleMaintenance(60_000);
    long initialBytes = Allocator.INSTANCE.getResidentBytes();
    try (var neighbor = new TestStore(1)) {
      for (int index = 0; index < 4_000; index++) {
        neighbor.addElement("key-" + index, TestStore.VALUE, "n".repeat(10_000));
        KeyTransaction transaction = test.beginTransaction("key-" + index / 2);
        transaction.putMapEntry(
            TestStore.MAP, TestStore.encodeMapKey("k" + index % 2), Codecs.STRING, "v".repeat(100));
        transaction.registerTimer(0, index);
        transaction.commit(0);
      }
    }
    test.runCheckpoint();
    runIdleMaintenance(60_000);

    assertThat(Allocator.INSTANCE.getResidentBytes() - initialBytes).isLessThan(7_000_000);
    for (int index = 0; index < 4_000; index++) {
      test.store.beginTimerTransaction(0);
      KeyTransaction transaction = test.store.getTransaction();
      assertThat(transaction.getKey()).isEqualTo("key-" + index / 2);
      assertThat(KeyModel.readFrom(transaction).map()).containsOnlyKeys("k0", "k1");
      if (index % 2 == 1) {
        transaction.clearMap(TestStore.MAP);
      }
      transaction.commit(0);
    }
  }

  @Test
  void returnsThePagesOfAnEarlierPeakThatStateShares() {
    runIdleMaintenance(60_000);
    long initialBytes = Allocator.INSTANCE.getResidentBytes();
    try (var neighbor = new TestStore(1)) {
      for (int index = 0; index < 20_000; index++) {
        neighbor.addElement("key-" + index, TestStore.VALUE, "n".repeat(2_000));
        test.addElement("key-" + index, TestStore.VALUE, "v".repeat(2_996));
      }
    }

    runIdleMaintenance(120_000);

    assertThat(Allocator.INSTANCE.getResidentBytes() - initialBytes)
        .isLessThan(test.store.getStatistics().allocatedBytes() + 10_000_000);
    assertThat(KeyModel.readFrom(test.beginTransaction("key-19999")).value())
        .containsExactly("v".repeat(2_996));
  }

  private void fillLists(int firstKey, int keyCount, int elementLength) {
    for (int index = 0; index < keyCount * TestStore.MAX_LIST_LENGTH; index++) {
      test.addElement(
          "key-" + (firstKey + index % keyCount),
          TestStore.LIST,
          "e".repeat(elementLength + random.nextInt(20)));
    }
  }

  private void runIdleMaintenance(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 100) {
      test.finishMaintenance(nowMillis);
    }
  }

  /** Returns the allocated bytes for each byte of a full snapshot. */
  private double measureOverhead() {
    runIdleMaintenance(5_000);
    double logicalBytes =
        test.takeSnapshot(SnapshotMode.FULL).stream()
            .mapToDouble(block -> block.bytes().length)
            .sum();
    return test.store.getStatistics().allocatedBytes() / logicalBytes;
  }
}
