package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLayout.Slot;
import io.keyflow.state.StateLimitException;
import io.keyflow.state.cold.SegmentUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old part of a long list is in segments, and an append does not read it (K14). */
class ListPrefixTest {
  private static final String KEY = "key";
  private static final int LIST = TestStore.LIST;
  private static final int MAX_LENGTH = 1000;
  private static final int PAGE_SIZE = 70;
  private static final int MIN_SPILL_BYTES = 64;

  private static final long LOAD_BUDGET_BYTES = 1 << 20;

  private final ListLoadBudget loadBudget = new ListLoadBudget(LOAD_BUDGET_BYTES);

  @AutoClose
  private final TestStore test =
      new TestStore(
          createLayout(TestStore.LAYOUT, MAX_LENGTH),
          1,
          Long.MAX_VALUE,
          new StateLimits(
              StateLimits.DEFAULT.maxCallBytes(),
              StateLimits.DEFAULT.maxKeyGroupBytes(),
              MIN_SPILL_BYTES,
              loadBudget));

  private List<String> model = new ArrayList<>();
  private int maxLength = MAX_LENGTH;
  private int nextNumber;

  @Test
  void appendsWithoutAnySegmentAndLogsOnlyItsElement() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    test.runCheckpoint();
    test.segments.deleteSegments(_ -> true);

    appendElements(1);

    assertThat(test.passBarrier().getFirst().bytes().length).isLessThan(60);
    assertThat(test.beginTransaction(KEY).getElementCount(LIST)).isEqualTo(MAX_LENGTH);
    assertThat(test.store.getColdKeys().getHotBytes(0)).isLessThan(500);
    assertThat(test.store.getStatistics().keyCount()).isEqualTo(1);
  }

  @Test
  void failsOnlyTheCallThatReadsAListForWhichTheHeapHasNoRoom() {
    String element = "x".repeat(2 * (int) LOAD_BUDGET_BYTES / MAX_LENGTH);
    for (int count = 0; count < MAX_LENGTH; count++) {
      test.addElement(KEY, LIST, element);
    }
    test.offloadAllKeys();

    assertThatThrownBy(this::readInTransaction)
        .isInstanceOf(StateLimitException.class)
        .hasMessageContaining("Raise its heap");

    appendElements(MAX_LENGTH);
    assertThat(readInTransaction()).isEqualTo(model);
  }

  @Test
  void repeatsACallUntilOtherListsLeaveRoomForItsList() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    assertThat(loadBudget.tryAcquireBytes(LOAD_BUDGET_BYTES - 1000)).isTrue();

    assertThatThrownBy(this::readInTransaction).isInstanceOf(ColdKeyException.class);

    loadBudget.releaseBytes(LOAD_BUDGET_BYTES - 1000);
    assertThat(readInTransaction()).isEqualTo(model);
    assertThat(loadBudget.tryAcquireBytes(LOAD_BUDGET_BYTES)).isTrue();
  }

  @Test
  void releasesTheHeapOfAListThatIsNoLongerAwaited() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    for (int count = 0; count < 2; count++) {
      assertThatThrownBy(() -> test.beginTransaction(KEY).readElements(LIST))
          .isInstanceOf(ColdKeyException.class);
    }
    assertThat(test.store.getTransaction().awaitMissingState()).isTrue();

    test.store.getColdKeys().discardPendingWork();

    assertThat(loadBudget.tryAcquireBytes(LOAD_BUDGET_BYTES)).isTrue();
  }

  @Test
  void movesTheListOfAKeyThatChangesDuringTheBuild() {
    appendElements(MAX_LENGTH);
    SegmentBuild build = writeSegment();

    appendElements(300);
    build.continueInstall();

    assertThat(test.store.getColdKeys().getStatistics().liveBytes()).isPositive();
    assertThat(readList()).isEqualTo(model);
  }

  @Test
  void movesNoElementTwiceWhenTwoBuildsOverlap() {
    appendElements(100);
    SegmentBuild first = writeSegment();
    appendElements(100);
    SegmentBuild second = writeSegment();

    first.continueInstall();
    second.continueInstall();

    assertThat(readList()).isEqualTo(model);
  }

  @Test
  void keepsAKeyHotWhosePrefixWasLoadedAfterTheCopyOfItsTail() {
    appendElements(100);
    test.offloadAllKeys();
    SegmentBuild build = writeSegment();

    assertThat(readInTransaction()).isEqualTo(model);
    build.continueInstall();

    assertThat(readList()).isEqualTo(model);
  }

  @Test
  void keepsAListWholeThatTransactionsRead() {
    for (int count = 0; count < 100; count++) {
      appendElements(10);
      test.beginTransaction(KEY).readElements(LIST);
    }

    test.offloadAllKeys();

    assertThat(TestStore.decodeStrings(test.beginTransaction(KEY).readElements(LIST)))
        .isEqualTo(model);
  }

  @Test
  void transactionThatHasLackedTheListCannotCommit() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    KeyTransaction transaction = test.beginTransaction(KEY);
    transaction.addElement(LIST, Codecs.STRING, "abandoned");

    assertThatThrownBy(() -> transaction.readElements(LIST)).isInstanceOf(ColdKeyException.class);
    assertThatThrownBy(() -> transaction.commit(0)).isInstanceOf(ColdKeyException.class);

    assertThat(readInTransaction()).isEqualTo(model);
    assertThat(test.store.getColdKeys().listSegments()).isEmpty();
  }

  @Test
  void pageNeedsOneChunkAndWholeListRespectsTheSizeLimit() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    KeyReader reader = test.store.createReader();
    reader.setSizeLimit(2000);

    assertThat(reader.readPage(0, KEY.getBytes(UTF_8), 0, 3, LIST, 0, PAGE_SIZE))
        .isEqualTo(KeyReader.Result.COLD);
    assertThat(reader.getMissingRecords().addresses()).hasSize(1);
    assertThat(reader.readKey(0, KEY.getBytes(UTF_8), 0, 3, () -> reader.readElements(LIST)))
        .isEqualTo(KeyReader.Result.TOO_LARGE);
    assertThat(reader.readKey(0, KEY.getBytes(UTF_8), 0, 3, () -> reader.getElementCount(LIST)))
        .isEqualTo(KeyReader.Result.FOUND);
  }

  @Test
  void cursorInThePrefixSurvivesSpillsCompactionsAndTheOffloadOfItsKey() {
    appendElements(500);
    test.offloadAllKeys();
    var elements = new ArrayList<String>();
    StoredPage page = readPage(0, elements);

    appendElements(200);
    test.offloadAllKeys();
    test.offloadAllKeys();
    test.segments.compactSegments(test.store, test.store.getColdKeys().listSegments());
    while (page.nextCursor() != 0) {
      page = readPage(page.nextCursor(), elements);
    }

    assertThat(elements).isEqualTo(model);
  }

  @Test
  void cursorInThePrefixOfAReplacedListStartsAgain() {
    appendElements(500);
    test.offloadAllKeys();
    long cursor = readPage(0, new ArrayList<>()).nextCursor();

    test.updateKey(KEY, key -> key.clearElements(LIST));
    model.clear();
    appendElements(500);
    test.offloadAllKeys();

    assertThat(readPage(cursor, new ArrayList<>()).isFirst()).isTrue();
  }

  @Test
  void expiresThePrefixOfAColdKeyWithoutAnySegment() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    test.takeOver(addValueState(createLayout(TestStore.LAYOUT, MAX_LENGTH)));
    test.offloadAllKeys();
    assertThat(test.store.getColdKeys().getStatistics().coldKeyCount()).isEqualTo(1);
    test.segments.deleteSegments(_ -> true);

    test.store.advanceSourceTime(TestStore.TTL_MILLIS);
    test.finishMaintenance(1000);

    assertThat(test.store.getColdKeys().listSegments()).isEmpty();
    assertThat(test.store.getColdKeys().getHotBytes(0)).isZero();
  }

  @Test
  void purgesThePrefixOfADroppedList() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    List<Slot> slots = new ArrayList<>(TestStore.LAYOUT.slots());
    slots.set(LIST, new Slot(StateLayout.SlotKind.LIST, MAX_LENGTH, List.of(), null, true));

    test.takeOver(new StateLayout(slots, TestStore.TTL_MILLIS));
    test.finishMaintenance(1000);

    assertThat(test.store.getColdKeys().listSegments()).isEmpty();
    assertThat(test.store.getColdKeys().getHotBytes(0)).isZero();
  }

  @Test
  void convertsThePrefixAndRestoresNoDroppedElementWhenTheListGetsLonger() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    appendElements(10);

    maxLength = 2 * MAX_LENGTH;
    test.takeOver(addValueState(createLayout(TakeOverTest.createLayout(1), maxLength)));
    model.replaceAll(element -> element + "+");
    appendElements(10);
    test.runCheckpoint();

    assertThat(readList()).hasSize(MAX_LENGTH + 10).isEqualTo(model);
    assertThat(readAllPages()).isEqualTo(model);
    assertThat(exportList()).isEqualTo(model);
    assertThat(readInTransaction()).isEqualTo(model);
  }

  @Test
  void clientCannotReadAListPart() {
    appendElements(MAX_LENGTH);
    test.offloadAllKeys();
    byte[] directoryKey = {(byte) 0xFF, LIST, 0, 'k', 'e', 'y'};

    assertThat(test.store.createReader().readKey(0, directoryKey, 0, 6, () -> {}))
        .isEqualTo(KeyReader.Result.ABSENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void equalsAListThroughSpillsLoadsCompactionsAndRollbacks(int seed) {
    var random = new Random(seed);
    var builds = new RandomSegmentBuilds(random, test.segments);
    List<String> checkpointed = List.of();
    for (int step = 0; step < 500; step++) {
      switch (random.nextInt(24)) {
        case 0, 1 -> {
          test.runCheckpoint();
          checkpointed = List.copyOf(model);
          assertThat(exportList()).isEqualTo(model);
        }
        case 2 -> {
          assertThat(test.recoverState()).isTrue();
          model = new ArrayList<>(checkpointed);
        }
        case 3 -> {
          test.recoverState();
          test.restoreKeyGroup(0);
          model = new ArrayList<>(checkpointed);
        }
        case 4 -> assertThat(readInTransaction()).isEqualTo(model);
        case 5 -> clearListRarely(random);
        case 6, 7, 8, 9, 10, 11, 12, 13 -> builds.runStep(test.store, 0, 0);
        default -> appendElements(1 + random.nextInt(1 << random.nextInt(9)));
      }
      assertThat(readList()).isEqualTo(model);
      assertThat(readAllPages()).isEqualTo(model);
    }
    test.updateKey(KEY, key -> key.clearElements(LIST));
    assertThat(test.store.getColdKeys().listSegments())
        .map(SegmentUsage::liveBytes)
        .allMatch(bytes -> bytes == 0);
  }

  @Test
  void concurrentReadsSeeConsecutiveElements() throws Exception {
    appendElements(MAX_LENGTH);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> reads = executor.submit(() -> IntStream.range(0, 2000).forEach(_ -> checkOrder()));
      while (!reads.isDone() && nextNumber < 2_000_000) {
        appendElements(50);
        test.offloadAllKeys();
        test.runCheckpoint();
      }
      reads.get();
    }
  }

  private void checkOrder() {
    KeyReader reader = test.store.createReader();
    test.readKey(
        reader,
        KEY,
        () -> {
          List<String> elements = TestStore.decodeStrings(reader.readElements(LIST));
          int first = Integer.parseInt(elements.getFirst());
          assertThat(elements)
              .isEqualTo(
                  IntStream.range(first, first + MAX_LENGTH).mapToObj(Integer::toString).toList());
        });
  }

  private void clearListRarely(Random random) {
    if (random.nextInt(4) == 0) {
      test.updateKey(KEY, key -> key.clearElements(LIST));
      model.clear();
    }
  }

  private void appendElements(int count) {
    KeyTransaction transaction = test.beginTransaction(KEY);
    for (int index = 0; index < count; index++) {
      model.add(Integer.toString(nextNumber++));
      transaction.addElement(LIST, Codecs.STRING, model.getLast());
    }
    model.subList(0, Math.max(0, model.size() - maxLength)).clear();
    assertThat(transaction.getElementCount(LIST)).isEqualTo(model.size());
    transaction.commit(0);
  }

  private SegmentBuild writeSegment() {
    SegmentBuild build = test.segments.beginSegment(test.store, 0, 0);
    build.addOldestKeys(Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(test.segments.writeSegment(build)).isTrue();
    return build;
  }

  private List<String> readInTransaction() {
    try {
      return TestStore.decodeStrings(test.beginTransaction(KEY).readElements(LIST));
    } catch (ColdKeyException _) {
      assertThat(test.store.getTransaction().awaitMissingState()).isTrue();
      return TestStore.decodeStrings(test.beginTransaction(KEY).readElements(LIST));
    }
  }

  private List<String> readList() {
    KeyReader reader = test.store.createReader();
    var elements = new ArrayList<String>();
    test.readKey(
        reader,
        KEY,
        () -> {
          elements.addAll(TestStore.decodeStrings(reader.readElements(LIST)));
          assertThat(reader.getElementCount(LIST)).isEqualTo(elements.size());
        });
    return elements;
  }

  private List<String> readAllPages() {
    var elements = new ArrayList<String>();
    if (!model.isEmpty()) {
      StoredPage page = readPage(0, elements);
      while (page.nextCursor() != 0) {
        page = readPage(page.nextCursor(), elements);
        assertThat(page.isFirst()).isFalse();
        assertThat(page.size()).isEqualTo(model.size());
      }
    }
    return elements;
  }

  private StoredPage readPage(long cursor, List<String> output) {
    KeyReader reader = test.store.createReader();
    assertThat(
            test.runRead(
                reader,
                () -> reader.readPage(0, KEY.getBytes(UTF_8), 0, 3, LIST, cursor, PAGE_SIZE)))
        .isEqualTo(KeyReader.Result.FOUND);
    StoredPage page = reader.getPage();
    output.addAll(TestStore.decodeStrings(page.elements()));
    return page;
  }

  private List<String> exportList() {
    try (DetachedKeyGroup group =
        TestStore.applyBlocks(test.factory.createDetachedKeyGroup(0), test.getCompletedBlocks())) {
      return StateModel.readKeyGroup(test.factory, group, test.segments, 0).keys().values().stream()
          .flatMap(key -> key.state().list().stream())
          .toList();
    }
  }

  private static StateLayout createLayout(StateLayout layout, int maxListLength) {
    List<Slot> slots = new ArrayList<>(layout.slots());
    Slot list = slots.get(LIST);
    slots.set(LIST, new Slot(list.kind(), maxListLength, list.valueConverters(), null, false));
    return new StateLayout(slots, layout.ttlMillis());
  }

  /** Makes the existing entries narrow. */
  private static StateLayout addValueState(StateLayout layout) {
    List<Slot> slots = new ArrayList<>(layout.slots());
    slots.add(Slot.ofValue());
    return new StateLayout(slots, layout.ttlMillis());
  }
}
