package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.StateLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedReadTest {
  private static final int MAP = 0;
  private static final int OTHER_MAP = 1;
  private static final int LIST = 2;
  private static final int MAX_LIST_LENGTH = 200;
  private static final int PAGE_SIZE = 10;
  private static final String KEY = "truck";

  @AutoClose
  private final TestStore test =
      new TestStore(
          new StateLayout(
              List.of(
                  StateLayout.Slot.ofMap(),
                  StateLayout.Slot.ofMap(),
                  StateLayout.Slot.ofList(MAX_LIST_LENGTH)),
              StateLayout.NO_TTL),
          1,
          1 << 20);

  private final KeyReader reader = test.store.createReader();

  @Test
  void returnsEachMapEntryOnceAtEverySize() {
    for (int index = 0; index < 300; index++) {
      putEntry(KEY, MAP, "e" + index);
      putEntry(KEY, OTHER_MAP, "other" + index);
      putEntry(KEY + "2", MAP, "longer" + index);

      assertThat(readAllPages(MAP, _ -> {}).stream().sorted().toList())
          .isEqualTo(listElements(index + 1).stream().sorted().toList());
    }
  }

  @Test
  void returnsEachLastingMapEntryOnceWhileIndexGrows() {
    listElements(500).forEach(element -> putEntry(KEY, MAP, element));

    List<String> keys =
        readAllPages(
            MAP,
            pageIndex -> {
              for (int index = 0; index < 100 && pageIndex < 30; index++) {
                putEntry(KEY, MAP, "added" + pageIndex + "-" + index);
              }
            });

    assertThat(keys).doesNotHaveDuplicates().containsAll(listElements(500));
  }

  @Test
  void returnsEachLastingMapEntryOnceDuringConcurrentWrites() {
    listElements(500).forEach(element -> putEntry(KEY, MAP, element));
    var isReading = new AtomicBoolean(true);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; isReading.get(); index++) {
                putEntry(KEY, MAP, "added" + index);
                byte[] removed = TestStore.encodeMapKey("added" + (index - 300));
                test.updateKey(KEY, key -> key.removeMapEntry(MAP, removed));
              }
            });
    try {
      for (int iteration = 0; iteration < 100; iteration++) {
        assertThat(readAllPages(MAP, _ -> {}))
            .doesNotHaveDuplicates()
            .filteredOn(key -> key.startsWith("e"))
            .hasSize(500);
      }
    } finally {
      isReading.set(false);
      writer.join();
    }
  }

  @Test
  void returnsListInOrderWhileElementsAreAppended() {
    listElements(100).forEach(element -> test.addElement(KEY, LIST, element));

    assertThat(readAllPages(LIST, index -> test.addElement(KEY, LIST, "e" + (100 + index))))
        .isEqualTo(listElements(110));
  }

  /** Longer elements also move the list to larger allocations. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void returnsFullListInOrderWhileItShifts(int paddingLength) {
    List<String> expected = new ArrayList<>(listElements(MAX_LIST_LENGTH));
    expected.forEach(element -> test.addElement(KEY, LIST, element));
    List<String> added = new ArrayList<>();

    List<String> elements =
        readAllPages(
            LIST,
            pageIndex -> {
              expected.addAll(added);
              added.clear();
              for (int index = 0; index < PAGE_SIZE / 2; index++) {
                added.add(pageIndex + "-" + index + "x".repeat(paddingLength));
                test.addElement(KEY, LIST, added.getLast());
              }
            });

    assertThat(elements).isEqualTo(expected);
  }

  @Test
  void startsFullListAgainOnlyAfterTheCursorsElementWasDropped() {
    listElements(MAX_LIST_LENGTH).forEach(_ -> test.addElement(KEY, LIST, "same"));
    long cursor = readPage(LIST, 0).nextCursor();

    listElements(PAGE_SIZE - 1).forEach(_ -> test.addElement(KEY, LIST, "same"));
    assertThat(readPage(LIST, cursor).isFirst()).isFalse();

    listElements(2).forEach(_ -> test.addElement(KEY, LIST, "same"));
    assertThat(readPage(LIST, cursor).isFirst()).isTrue();
  }

  @Test
  void startsListAgainAfterItWasCleared() {
    listElements(30).forEach(element -> test.addElement(KEY, LIST, element));
    long cursor = readPage(LIST, 0).nextCursor();

    test.updateKey(KEY, key -> key.clearElements(LIST));
    listElements(30).forEach(element -> test.addElement(KEY, LIST, element));

    assertThat(readPage(LIST, cursor).isFirst()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1, Long.MAX_VALUE, Integer.MAX_VALUE})
  void startsAgainForCursorOfAnotherStore(long cursor) {
    listElements(30).forEach(element -> putEntry(KEY, MAP, element));
    listElements(30).forEach(element -> test.addElement(KEY, LIST, element));

    assertThat(readPage(MAP, cursor).isFirst()).isTrue();
    assertThat(readPage(LIST, cursor).isFirst()).isTrue();
  }

  @Test
  void startsAgainForCursorOfAnotherKeyOrState() {
    for (String element : listElements(30)) {
      for (String key : List.of(KEY, "other")) {
        putEntry(key, MAP, element);
        putEntry(key, OTHER_MAP, element);
        test.addElement(key, LIST, element);
      }
    }

    assertThat(readPage(OTHER_MAP, readPage(MAP, 0).nextCursor()).isFirst()).isTrue();
    for (int slot : List.of(MAP, LIST)) {
      long cursor = readPage(slot, 0).nextCursor();
      assertThat(reader.readPage(0, "other".getBytes(UTF_8), 0, 5, slot, cursor, PAGE_SIZE))
          .isEqualTo(KeyReader.Result.FOUND);
      assertThat(reader.getPage().isFirst()).isTrue();
    }
  }

  @Test
  void continuesInAColdKeyAcrossCompactionsAndItsLoad() {
    List<String> elements = listElements(5 * PAGE_SIZE);
    elements.forEach(element -> putEntry(KEY, MAP, element));
    elements.forEach(element -> test.addElement(KEY, LIST, element));
    IntConsumer moveKey =
        pageIndex -> {
          if (pageIndex == 0) {
            test.segments.compactSegments(test.store, test.store.getColdKeys().listSegments());
          } else if (pageIndex == 2) {
            test.beginTransaction(KEY);
          }
        };

    test.offloadAllKeys();
    assertThat(readAllPages(LIST, moveKey)).isEqualTo(elements);
    test.offloadAllKeys();
    assertThat(readAllPages(MAP, moveKey)).containsExactlyInAnyOrderElementsOf(elements);
  }

  private static List<String> listElements(int count) {
    return IntStream.range(0, count).mapToObj(index -> "e" + index).toList();
  }

  private void putEntry(String key, int slot, String mapKey) {
    test.updateKey(
        key, state -> state.putMapEntry(slot, TestStore.encodeMapKey(mapKey), Codecs.STRING, "v"));
  }

  private StoredPage readPage(int slot, long cursor) {
    reader.setSizeLimit(8 << 10);
    KeyReader.Result result;
    do {
      result =
          test.runRead(
              reader,
              () ->
                  reader.readPage(
                      0, KEY.getBytes(UTF_8), 0, KEY.length(), slot, cursor, PAGE_SIZE));
    } while (result == KeyReader.Result.BUSY);
    assertThat(result).isEqualTo(KeyReader.Result.FOUND);
    return reader.getPage();
  }

  /** Returns the elements of a list, or the keys of a map. */
  private List<String> readAllPages(int slot, IntConsumer afterPage) {
    List<String> elements = new ArrayList<>();
    long cursor = 0;
    for (int pageIndex = 0; pageIndex == 0 || cursor != 0; pageIndex++) {
      StoredPage page = readPage(slot, cursor);
      assertThat(page.isFirst()).isEqualTo(pageIndex == 0);
      elements.addAll(
          slot == LIST
              ? TestStore.decodeStrings(page.elements())
              : TestStore.decodeMap(page.elements()).keySet());
      cursor = page.nextCursor();
      afterPage.accept(pageIndex);
    }
    return elements;
  }
}
