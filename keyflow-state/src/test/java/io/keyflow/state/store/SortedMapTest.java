package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.SortKeyFormat;
import io.keyflow.state.StateLayout;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.SortedScan;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedMapTest {
  private static final int SORTED = 0;
  private static final int VALUE = 1;
  private static final int PLAIN_MAP = 2;
  private static final String KEY = "facility";
  private static final long TTL_MILLIS = 1000;
  private static final SortKeyFormat FORMAT =
      new SortKeyFormat("sorted", Codecs.STRING.getSchema());
  private static final StateLayout LAYOUT =
      new StateLayout(
          List.of(
              new StateLayout.Slot(StateLayout.SlotKind.MAP, 1, List.of(), FORMAT, false),
              StateLayout.Slot.ofValue(),
              StateLayout.Slot.ofMap()),
          TTL_MILLIS);

  @AutoClose private final TestStore test = new TestStore(LAYOUT, 1, Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(ints = {6, 14, 80, 3_000, 40_000})
  void equalsTreeMapThroughWritesOffloadsRollbacksAndRestores(int keyCount) {
    var random = new Random(keyCount);
    NavigableMap<String, String> model = new TreeMap<>();
    NavigableMap<String, String> checkpointed = new TreeMap<>();
    for (int step = 0; step < 1_200; step++) {
      // The map grows and shrinks in turn, so that nodes split and merge at every height.
      int putPercent = step / 200 % 2 == 0 ? 85 : 10;
      switch (random.nextInt(40)) {
        case 0, 1 -> {
          test.runCheckpoint();
          checkpointed = new TreeMap<>(model);
        }
        case 2 -> {
          assertThat(test.recoverState()).isTrue();
          model = new TreeMap<>(checkpointed);
        }
        case 3 -> {
          test.store.close();
          test.store = new KeyedStore(test.factory, Long.MAX_VALUE, StateLimits.DEFAULT);
          test.recoverState();
          model = new TreeMap<>(checkpointed);
        }
        case 6, 7 -> test.offloadAllKeys();
        case 4 -> test.finishMaintenance(0);
        case 5 ->
            writeRandomly(
                test.beginTransaction(KEY), new TreeMap<>(model), random, keyCount, putPercent);
        default -> {
          KeyTransaction transaction = test.beginTransaction(KEY);
          writeRandomly(transaction, model, random, keyCount, putPercent);
          transaction.commit(0);
        }
      }
      if (step % 13 == 0) {
        test.offloadAllKeys();
      }
      KeyReader reader = test.store.createReader();
      NavigableMap<String, String> expected = model;
      assertThat(test.readKey(reader, KEY, () -> checkRange(reader, expected, random, keyCount)))
          .isEqualTo(model.isEmpty() ? KeyReader.Result.ABSENT : KeyReader.Result.FOUND);
    }
  }

  @Test
  void keepsOrderWhenMemoryIsRelocated() {
    fillMap(5_000);
    test.runCheckpoint();
    int blockerBytes = 1 << 20;
    long[] blockers =
        IntStream.range(0, 16)
            .mapToLong(_ -> Allocator.INSTANCE.allocateChunk(blockerBytes))
            .toArray();
    var restored = (RestoredKeyGroup) test.factory.createDetachedKeyGroup(0);
    TestStore.applyBlocks(restored, test.getCompletedBlocks());
    test.store.close();
    for (long blocker : blockers) {
      Allocator.INSTANCE.freeChunk(blocker, blockerBytes);
    }
    KeyGroup group = restored.getGroup();
    long relocationLimit = LongStream.of(blockers).max().orElseThrow() & -(2L << 20);
    long movedBytes;
    do {
      movedBytes = group.relocateMemory(relocationLimit);
    } while (movedBytes > 0);

    assertThat(listLeaves(group)).isNotEmpty().allMatch(leaf -> leaf < relocationLimit);
    test.store = new KeyedStore(test.factory, Long.MAX_VALUE, StateLimits.DEFAULT);
    test.store.rollBack(1, 1);
    test.store.adoptKeyGroup(restored);
    test.updateKey(KEY, key -> removeEntry(key, formatKey(0)));

    assertThat(readKeys(test.beginTransaction(KEY), StoredRange.ofAllKeys(false, 5_000)))
        .isEqualTo(IntStream.range(1, 5_000).mapToObj(SortedMapTest::formatKey).toList());
  }

  @Test
  void freesTreeWithItsStore() {
    long bytesBefore = Allocator.INSTANCE.getAllocatedBytes();
    fillMap(5_000);

    test.store.close();

    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isLessThanOrEqualTo(bytesBefore);
    test.store = new KeyedStore(test.factory, Long.MAX_VALUE, StateLimits.DEFAULT);
  }

  @Test
  void removesFirstAndLastEntriesOneByOneInOneTransaction() {
    int size = 60_000;
    fillMap(size);
    KeyTransaction transaction = test.beginTransaction(KEY);

    for (int index = 0; index < size; index++) {
      boolean isLast = index % 2 == 1;
      String mapKey = readKeys(transaction, StoredRange.ofAllKeys(isLast, 1)).getFirst();
      assertThat(mapKey).isEqualTo(formatKey(isLast ? size - 1 - index / 2 : index / 2));
      removeEntry(transaction, mapKey);
    }

    assertThat(readKeys(transaction, StoredRange.ofAllKeys(false, 1))).isEmpty();
  }

  @Test
  void copiesOnlyRequestedRangeWithinSizeLimit() {
    fillMap(20_000);
    KeyReader reader = test.store.createReader();
    reader.setSizeLimit(4_096);

    assertThat(test.readKey(reader, KEY, () -> readKeys(reader, StoredRange.ofAllKeys(true, 50))))
        .isEqualTo(KeyReader.Result.FOUND);
    assertThat(test.readKey(reader, KEY, () -> readKeys(reader, StoredRange.ofAllKeys(true, 500))))
        .isEqualTo(KeyReader.Result.TOO_LARGE);
  }

  @Test
  void rerunsFunctionOnceWhenEachRunMeetsWrite() {
    fillMap(1_000);
    KeyReader reader = test.store.createReader();
    var runCount = new AtomicInteger();
    List<String> keys = new ArrayList<>();

    test.readKey(
        reader,
        KEY,
        () -> {
          test.updateKey(KEY, key -> removeEntry(key, formatKey(runCount.getAndIncrement())));
          keys.addAll(readKeys(reader, StoredRange.ofAllKeys(false, 2)));
          assertThat(reader.getMapSize(SORTED)).isEqualTo(999);
        });

    assertThat(runCount).hasValue(2);
    assertThat(keys).containsExactly(formatKey(1), formatKey(2));
  }

  @Test
  void readsOneVersionWhileValuesChangeInPlace() {
    int size = 300;
    fillMap(size);
    var isReading = new AtomicBoolean(true);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int count = 0; isReading.get(); count++) {
                String digit = String.valueOf(count % 10);
                test.updateKey(
                    KEY,
                    key -> {
                      putEntry(key, formatKey(0), digit);
                      putEntry(key, formatKey(size - 1), digit);
                    });
              }
            });
    KeyReader reader = test.store.createReader();
    try {
      for (int index = 0; index < 3_000; index++) {
        test.readKey(
            reader,
            KEY,
            () -> {
              List<String> strings =
                  TestStore.decodeStrings(
                      reader.readSortedEntries(SORTED, StoredRange.ofAllKeys(false, size)));
              assertThat(strings.getLast()).isEqualTo(strings.get(1));
            });
      }
    } finally {
      isReading.set(false);
      writer.join();
    }
  }

  /**
   * Each write moves a window of consecutive keys by one, and rewrites two values in it so that
   * their sum stays the same.
   */
  @ParameterizedTest
  @ValueSource(ints = {5, 40, 2_000})
  void readsOneVersionDuringConcurrentWrites(int size) {
    fillMap(size);
    test.addElement(KEY, VALUE, "0");
    var isReading = new AtomicBoolean(true);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              var random = new Random(size);
              for (int first = 0; isReading.get(); first++) {
                moveWindow(first, size, random);
                if (first % 1_000 == 0) {
                  test.runCheckpoint();
                }
              }
            });
    KeyReader reader = test.store.createReader();
    int foundCount = 0;
    try {
      for (int index = 0; index < 400_000 / (size + 40); index++) {
        boolean isDescending = index % 2 == 1;
        var result = test.readKey(reader, KEY, () -> checkWindow(reader, size, isDescending));
        assertThat(result).isIn(KeyReader.Result.FOUND, KeyReader.Result.BUSY);
        foundCount += result == KeyReader.Result.FOUND ? 1 : 0;
      }
    } finally {
      isReading.set(false);
      writer.join();
    }
    assertThat(foundCount).isPositive();
  }

  private static List<Long> listLeaves(KeyGroup group) {
    TableSchema schema = group.getSchema();
    var key = new EntryKey(schema);
    key.wrapBytes(Entry.ROOT, KEY.getBytes(UTF_8), 0, KEY.length());
    var range = StoredRange.ofAllKeys(false, Integer.MAX_VALUE);
    return new SortedScan(schema, () -> {})
        .findRuns(schema.getMapField(SORTED), group.findEntry(key), range).stream()
            .map(SortedScan.Run::leaf)
            .toList();
  }

  private void moveWindow(int first, int size, Random random) {
    KeyTransaction key = test.beginTransaction(KEY);
    String receiver = formatKey(first + 1 + random.nextInt(size - 1));
    int moved = random.nextInt(2_000) - 1_000;
    int sum = readNumber(key, formatKey(first)) + readNumber(key, receiver);
    removeEntry(key, formatKey(first));
    putEntry(key, receiver, String.valueOf(sum - moved));
    putEntry(key, formatKey(first + size), String.valueOf(moved));
    key.addElement(VALUE, Codecs.STRING, String.valueOf(first + 1));
    key.commit(0);
  }

  private static void checkWindow(KeyReader reader, int size, boolean isDescending) {
    List<String> strings =
        TestStore.decodeStrings(
            reader.readSortedEntries(SORTED, StoredRange.ofAllKeys(isDescending, size + 1)));
    int first = Integer.parseInt(TestStore.decodeStrings(reader.readElements(VALUE)).getFirst());
    assertThat(strings).hasSize(2 * size);
    int sum = 0;
    for (int index = 0; index < size; index++) {
      assertThat(strings.get(2 * index))
          .isEqualTo(formatKey(first + (isDescending ? size - 1 - index : index)));
      sum += Integer.parseInt(strings.get(2 * index + 1));
    }
    assertThat(sum).isZero();
  }

  private static int readNumber(KeyState state, String mapKey) {
    ByteReader element = state.readMapValue(SORTED, TestStore.encodeMapKey(mapKey));
    return Integer.parseInt(TestStore.decodeStrings(element).getFirst());
  }

  private static void writeRandomly(
      KeyTransaction transaction,
      NavigableMap<String, String> model,
      Random random,
      int keyCount,
      int putPercent) {
    for (int count = 1 + random.nextInt(2 + keyCount / 100); count > 0; count--) {
      String mapKey = drawKey(random, keyCount);
      if (random.nextInt(50 * keyCount) == 0) {
        transaction.clearMap(SORTED);
        model.clear();
      } else if (random.nextInt(100) < putPercent) {
        String value = "v".repeat(random.nextInt(40));
        putEntry(transaction, mapKey, value);
        model.put(mapKey, value);
      } else if (!model.isEmpty()) {
        String present = model.ceilingKey(mapKey);
        mapKey = present == null || random.nextInt(4) == 0 ? model.firstKey() : present;
        removeEntry(transaction, mapKey);
        model.remove(mapKey);
      }
      if (random.nextInt(1 + keyCount / 1_000) == 0) {
        checkRange(transaction, model, random, keyCount);
      }
    }
    if (model.isEmpty()) {
      transaction.clearMap(PLAIN_MAP);
    } else {
      byte[] mapKey = TestStore.encodeMapKey(drawKey(random, 20));
      transaction.putMapEntry(PLAIN_MAP, mapKey, Codecs.STRING, "v".repeat(random.nextInt(40)));
    }
  }

  private static void checkRange(
      KeyState state, NavigableMap<String, String> model, Random random, int keyCount) {
    String lower = random.nextBoolean() ? "" : drawKey(random, keyCount);
    String upper = random.nextBoolean() ? null : drawKey(random, keyCount);
    boolean isDescending = random.nextBoolean();
    int limit = random.nextInt(random.nextInt(50) == 0 ? 2 * keyCount : 70);
    List<String> expected = new ArrayList<>();
    if (upper == null || lower.compareTo(upper) <= 0) {
      var selected =
          upper == null ? model.tailMap(lower, true) : model.subMap(lower, true, upper, false);
      for (Map.Entry<String, String> entry :
          (isDescending ? selected.descendingMap() : selected).entrySet()) {
        if (expected.size() == 2 * limit) {
          break;
        }
        expected.addAll(List.of(entry.getKey(), entry.getValue()));
      }
    }
    var range =
        new StoredRange(
            lower.isEmpty() ? new byte[0] : FORMAT.parsePrefix(lower),
            upper == null ? null : FORMAT.parsePrefix(upper),
            isDescending,
            limit);

    assertThat(TestStore.decodeStrings(state.readSortedEntries(SORTED, range))).isEqualTo(expected);
    assertThat(state.getMapSize(SORTED)).isEqualTo(model.size());
  }

  /** Half of the keys have the same first 8 bytes. */
  private static String drawKey(Random random, int keyCount) {
    int number = random.nextInt(keyCount);
    return (number % 2 == 0 ? "5-shared-prefix-" : "") + number;
  }

  private void fillMap(int size) {
    for (int index = 0; index < size; index++) {
      String mapKey = formatKey(index);
      test.updateKey(KEY, key -> putEntry(key, mapKey, "0"));
    }
  }

  private static String formatKey(int index) {
    return String.valueOf(1_000_000_000 + index);
  }

  private static List<String> readKeys(KeyState state, StoredRange range) {
    List<String> strings = TestStore.decodeStrings(state.readSortedEntries(SORTED, range));
    return IntStream.range(0, strings.size() / 2)
        .mapToObj(index -> strings.get(2 * index))
        .toList();
  }

  private static void putEntry(KeyTransaction transaction, String mapKey, String value) {
    transaction.putMapEntry(SORTED, TestStore.encodeMapKey(mapKey), Codecs.STRING, value);
  }

  private static void removeEntry(KeyTransaction transaction, String mapKey) {
    transaction.removeMapEntry(SORTED, TestStore.encodeMapKey(mapKey));
  }
}
