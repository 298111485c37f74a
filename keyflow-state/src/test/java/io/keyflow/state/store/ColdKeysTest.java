package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLayout.Slot;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which keys become cold, and what that changes (K10, K11, K13). */
class ColdKeysTest {
  private static final String ELEMENT = "x".repeat(100);

  @AutoClose private final TestStore test = new TestStore(1);

  @Test
  void offloadsTheLeastRecentlyChangedKeysFirst() {
    for (int index = 0; index < 100; index++) {
      appendAt("k" + index, index * 37 % 100);
    }

    test.segments.offloadKeys(test.store, 0, getColdKeys().getHotBytes(0) / 4);

    assertThat(IntStream.range(0, 100).filter(index -> isCold("k" + index)))
        .hasSizeBetween(24, 26)
        .allMatch(index -> index * 37 % 100 < 26);
  }

  @Test
  void offloadsOnlyTheRequestedShareOfKeysWithOneTimestamp() {
    fillKeys(100);

    test.segments.offloadKeys(test.store, 0, getColdKeys().getHotBytes(0) / 4);

    assertThat(getColdKeys().getStatistics().coldKeyCount()).isBetween(24L, 26L);
  }

  @Test
  void keepsKeysHotThatChangedAfterTheGivenTimestamp() {
    appendAt("old", 5);
    appendAt("new", 6);
    SegmentBuild build = test.segments.beginSegment(test.store, 0, 0);

    build.addOldestKeys(Long.MAX_VALUE, 5);
    test.segments.finishBuild(build);

    assertThat(List.of("old", "new")).filteredOn(this::isCold).containsExactly("old");
  }

  @Test
  void stubTakesUnder80BytesWithItsIndexSlot() {
    IntStream.range(0, 10_000).forEach(index -> appendAt("1Z999AA1" + (1_000_000_000 + index), 0));

    test.offloadAllKeys();
    test.finishMaintenance(1000);

    assertThat(test.store.getStatistics().keyCount()).isEqualTo(10_000);
    assertThat(test.store.getStatistics().allocatedBytes()).isLessThan(80 * 10_000);
  }

  @Test
  void transactionCannotAccessTheStateOfAColdKey() {
    appendAt("key", 0);
    test.offloadAllKeys();

    KeyTransaction transaction = test.beginWithoutLoad("key");

    assertThatThrownBy(() -> transaction.readElements(TestStore.LIST))
        .isInstanceOf(ColdKeyException.class);
    assertThatThrownBy(() -> transaction.clearMap(TestStore.MAP))
        .isInstanceOf(ColdKeyException.class);
  }

  @Test
  void ignoresARecordWhoseKeyHasChangedSince() {
    appendAt("key", 0);
    test.offloadAllKeys();
    ColdRecord record = test.segments.readRecord(getAddress("key"));
    appendAt("key", 0);
    assertThat(getColdKeys().loadKey(record)).isFalse();
    test.offloadAllKeys();

    KeyReader reader = test.store.createReader();
    reader.addColdRecord(record);

    assertThat(getColdKeys().loadKey(record)).isFalse();
    assertThat(reader.readKey(0, record.getKey(), 0, 3, () -> {})).isEqualTo(KeyReader.Result.COLD);
    assertThat(readKey("key").list()).hasSize(2);
  }

  @Test
  void expiresAStubWithoutItsRecord() {
    fillKeys(10);
    test.offloadAllKeys();
    test.segments.deleteSegments(_ -> true);

    test.store.advanceSourceTime(TestStore.TTL_MILLIS);
    assertThat(test.readKey(test.store.createReader(), "k1", () -> {}))
        .isEqualTo(KeyReader.Result.ABSENT);
    assertThat(test.beginWithoutLoad("k1").getElementCount(TestStore.LIST)).isZero();
    test.finishMaintenance(1000);

    assertThat(test.store.getStatistics().keyCount()).isZero();
    assertThat(getColdKeys().listSegments()).isEmpty();
  }

  @Test
  void loadsAnExpiredKeyForItsListenerIfExpiryIsLogged() {
    test.takeOver(new StateLayout(TestStore.LAYOUT.slots(), TestStore.TTL_MILLIS, true));
    appendAt("key", 0);
    test.offloadAllKeys();
    var lists = new ArrayList<List<String>>();
    KeyTransaction transaction = test.store.getTransaction();
    transaction.setExpiryListener(() -> lists.add(KeyModel.readFrom(transaction).list()));

    test.store.advanceSourceTime(TestStore.TTL_MILLIS);
    test.beginTransaction("key");

    assertThat(lists).containsExactly(List.of(ELEMENT));
    assertThat(test.store.getStatistics().keyCount()).isZero();
  }

  @Test
  void keepsAKeyHotThatAHiddenWriteChangedAfterItsCopy() {
    appendAt("key", 0);
    SegmentBuild build = writeAllKeys();

    KeyTransaction transaction = test.beginTransaction("key");
    transaction.addElement(TestStore.VALUE, Codecs.STRING, "hidden");
    transaction.commitHiddenWrites();
    build.continueInstall();

    assertThat(readKey("key").value()).containsExactly("hidden");
  }

  @Test
  void keepsHeldKeysHotAndSelectsNoKeyGroupForThem() {
    fillKeys(2);
    test.store.getHeldEntries().writeHeader(new GroupedKey(0, "k0"), new byte[1]);
    SegmentBuild build = writeAllKeys();
    test.store.getHeldEntries().writeHeader(new GroupedKey(0, "k1"), new byte[1]);

    build.continueInstall();
    assertThat(getColdKeys().selectOffloadKeyGroup()).isZero();
    test.offloadAllKeys();

    assertThat(getColdKeys().getStatistics().coldKeyCount()).isZero();
    assertThat(getColdKeys().selectOffloadKeyGroup()).isEqualTo(ColdKeys.NO_KEY_GROUP);
    test.finishMaintenance(60_000);
    assertThat(getColdKeys().selectOffloadKeyGroup()).isZero();
  }

  @Test
  void movesAreInvisibleToWatchesVersionsAndRolledBackKeys() {
    fillKeys(4);
    test.segments.offloadKeys(test.store, 0, getColdKeys().getHotBytes(0) / 2);
    test.runCheckpoint();
    test.store.finishReplay();
    test.finishMaintenance(0);
    KeyReader reader = test.store.createReader();
    var changeCount = new AtomicInteger();
    reader.watchKey(0, "k0".getBytes(UTF_8), changeCount::incrementAndGet);
    test.readKey(reader, "absent", () -> {});
    long absentVersion = reader.getVersion();

    test.beginTransaction("k0");
    appendAt("k1", 0);
    test.offloadAllKeys();
    test.passBarrier();
    test.segments.compactSegments(test.store, getColdKeys().listSegments());
    test.readKey(reader, "absent", () -> {});
    assertThat(reader.getVersion()).isEqualTo(absentVersion);
    assertThat(changeCount).hasValue(0);
    test.recoverState();

    assertThat(List.of("k0", "k1", "k2", "k3"))
        .filteredOn(key -> reader.isRolledBack(0, key.getBytes(UTF_8), 2))
        .containsExactly("k1");
  }

  @Test
  void listsTheRecordsOfDueTimersEarliestFirst() {
    fillKeys(50);
    for (int index = 0; index < 50; index++) {
      long timestamp = 50L - index;
      test.updateKey("k" + index, key -> key.registerTimer(0, timestamp));
    }
    test.offloadAllKeys();
    test.beginTransaction("k48");

    assertThat(getColdKeys().listColdTimerKeys(0, 4, 100))
        .containsExactly(getAddress("k49"), getAddress("k47"), getAddress("k46"));
    assertThat(getColdKeys().listColdTimerKeys(0, 100, 20)).hasSize(19);
    test.store.beginTimerTransaction(0);
    assertThat(test.store.getTransaction().getColdAddress()).isNotNull();
    assertThat(test.store.getFirstTimerTimestamp(0)).isEqualTo(1);
  }

  @Test
  void convertsColdElementsOfEarlierJobsWhenTheyAreRead() {
    appendAt("key", 0);
    test.updateKey(
        "key",
        key -> key.putMapEntry(TestStore.MAP, TestStore.encodeMapKey("k"), Codecs.STRING, "w"));
    test.offloadAllKeys();
    test.takeOver(TakeOverTest.createLayout(1));
    appendAt("key", 0);
    test.offloadAllKeys();

    test.takeOver(TakeOverTest.createLayout(2));

    assertThat(readKey("key"))
        .isEqualTo(
            new KeyModel(
                List.of(), List.of(ELEMENT + "++", ELEMENT + "+"), Map.of("k", "w++"), Map.of()));
  }

  @Test
  void deploymentDiscardsPendingSegments() {
    fillKeys(2);
    SegmentBuild build = writeAllKeys();
    assertThat(getColdKeys().listSegments())
        .containsExactly(new SegmentUsage(build.getId(), 0, build.getSizeBytes(), 0));

    test.takeOver(TakeOverTest.createLayout(1));

    assertThat(build.isDiscarded()).isTrue();
    assertThat(build.continueInstall()).isFalse();
    assertThat(getColdKeys().listSegments()).isEmpty();
  }

  @Test
  void loadAndCompactionRemoveDroppedStates() {
    fillKeys(4);
    test.addElement("k0", TestStore.VALUE, "kept");
    test.addElement("k2", TestStore.VALUE, "kept");
    test.offloadAllKeys();
    List<Slot> slots = new ArrayList<>(TestStore.LAYOUT.slots());
    slots.set(TestStore.LIST, new Slot(StateLayout.SlotKind.LIST, 5, List.of(), null, true));
    test.takeOver(new StateLayout(slots, TestStore.TTL_MILLIS));
    assertThat(test.readKey(test.store.createReader(), "k1", () -> {}))
        .isEqualTo(KeyReader.Result.ABSENT);

    assertThat(test.beginTransaction("k0").getElementCount(TestStore.LIST)).isZero();
    test.beginTransaction("k1");
    test.segments.compactSegments(test.store, getColdKeys().listSegments());

    assertThat(test.store.getStatistics().keyCount()).isEqualTo(2);
    assertThat(getColdKeys().getStatistics().segmentBytes()).isLessThan(50);
    assertThat(readKey("k2").value()).containsExactly("kept");
  }

  @Test
  void compactionBoundsGarbageSegmentCountAndWrites() {
    var random = new Random(1);
    long offloadedBytes = 0;
    for (int round = 0; round < 1000; round++) {
      random
          .ints(20, 0, 5000)
          .forEach(index -> test.addElement("k" + index, TestStore.VALUE, ELEMENT));
      offloadedBytes -= test.segments.getWrittenBytes();
      test.offloadAllKeys();
      offloadedBytes += test.segments.getWrittenBytes();
      List<SegmentUsage> plan = getColdKeys().planCompaction(1 << 20);
      while (!plan.isEmpty()) {
        test.segments.compactSegments(test.store, plan);
        plan = getColdKeys().planCompaction(1 << 20);
      }

      var statistics = getColdKeys().getStatistics();
      assertThat(statistics.segmentBytes()).isLessThan(2 * statistics.liveBytes());
      assertThat(statistics.segmentCount()).isLessThan(30);
    }
    assertThat(test.segments.getWrittenBytes()).isLessThan(4 * offloadedBytes);
  }

  @Test
  void selectionsReachEveryOneOfManyKeyGroups() {
    try (var large = new TestStore(1000)) {
      ColdKeys coldKeys = large.store.getColdKeys();
      for (int index = 0; index < 4000; index++) {
        large.addElement("k" + index, TestStore.LIST, ELEMENT);
      }

      for (int keyGroup = coldKeys.selectOffloadKeyGroup();
          keyGroup != ColdKeys.NO_KEY_GROUP;
          keyGroup = coldKeys.selectOffloadKeyGroup()) {
        large.segments.offloadKeys(large.store, keyGroup, Long.MAX_VALUE);
      }
      assertThat(coldKeys.getStatistics().coldKeyCount()).isEqualTo(4000);

      for (int index = 0; index < 4000; index++) {
        if (index % 5 != 0) {
          large.addElement("k" + index, TestStore.LIST, ELEMENT);
        }
      }
      for (var plan = coldKeys.planCompaction(1 << 20);
          !plan.isEmpty();
          plan = coldKeys.planCompaction(1 << 20)) {
        large.segments.compactSegments(large.store, plan);
      }
      var statistics = coldKeys.getStatistics();
      assertThat(statistics.segmentBytes() - statistics.segmentCount() * SegmentFormat.HEADER_BYTES)
          .isLessThan(2 * statistics.liveBytes());
    }
  }

  @Test
  void largeBaseOfStubsIsReplacedLessOften() {
    fillKeys(8000);
    test.offloadAllKeys();
    test.runCheckpoint();

    long baseCount = IntStream.range(0, 300).filter(_ -> !test.runCheckpoint().isEmpty()).count();

    assertThat(baseCount).isEqualTo(2);
  }

  private ColdKeys getColdKeys() {
    return test.store.getColdKeys();
  }

  private void fillKeys(int count) {
    IntStream.range(0, count).forEach(index -> appendAt("k" + index, 0));
  }

  private void appendAt(String key, long timestamp) {
    KeyTransaction transaction = test.beginTransaction(key);
    transaction.addElement(TestStore.LIST, Codecs.STRING, ELEMENT);
    transaction.commit(timestamp);
  }

  private SegmentBuild writeAllKeys() {
    SegmentBuild build = test.segments.beginSegment(test.store, 0, 0);
    build.addOldestKeys(Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(test.segments.writeSegment(build)).isTrue();
    return build;
  }

  private boolean isCold(String key) {
    return test.beginWithoutLoad(key).getColdAddress() != null;
  }

  private ColdAddress getAddress(String key) {
    return requireNonNull(test.beginWithoutLoad(key).getColdAddress());
  }

  private KeyModel readKey(String key) {
    KeyReader reader = test.store.createReader();
    var models = new ArrayList<KeyModel>();
    test.readKey(reader, key, () -> models.add(KeyModel.readFrom(reader)));
    return models.getLast();
  }
}
