package io.keyflow.state.store;

import static io.keyflow.state.store.TestStore.MAP;
import static io.keyflow.state.store.TestStore.SECOND_MAP;
import static io.keyflow.state.store.TestStore.VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codecs;
import io.keyflow.state.table.KeyGroup;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Whole reads of large maps that the writer keeps changing (K1). */
class LargeMapReadTest {
  private static final int ENTRY_COUNT = 5_000;
  private static final String KEY = "key";

  @AutoClose private final TestStore test = new TestStore(1);

  /** Each event adds an entry, removes the oldest, and updates one in between. */
  private long eventCount;

  private long readEventCount;

  @Test
  void readsOneVersionAlthoughTheWriterWritesBeforeEverySectionAndIgnoresPauses() {
    fillMaps();
    KeyGroup group = test.store.findReadableGroup(0);
    var conflictCount = new int[1];
    var reader =
        new KeyReader(
            group.getSchema(),
            _ -> {
              // Two attempts in an open section make the read resort to pauses.
              conflictCount[0]++;
              if (conflictCount[0] == 2) {
                group.getLock().beginWrite();
              } else if (conflictCount[0] == 4) {
                group.getLock().endWrite();
              } else if (conflictCount[0] > 4) {
                writeEvent();
              }
              return group;
            },
            new ExpiryClock(TestStore.LAYOUT),
            null,
            null,
            null);

    assertThat(test.readKey(reader, KEY, () -> verifyMaps(reader)))
        .isEqualTo(KeyReader.Result.FOUND);

    assertThat(eventCount - ENTRY_COUNT).as("writes between sections").isGreaterThan(100);
    assertThat(readEventCount).isEqualTo(eventCount);
  }

  @Test
  void readsConsistentVersionsBesideAWriterThread() {
    fillMaps();
    KeyReader reader = test.store.createReader();

    var reads =
        CompletableFuture.runAsync(
            () -> {
              for (int foundCount = 0; foundCount < 20; ) {
                if (test.readKey(reader, KEY, () -> verifyMaps(reader)) == KeyReader.Result.FOUND) {
                  foundCount++;
                }
              }
            },
            task -> new Thread(task).start());
    while (!reads.isDone()) {
      writeEvent();
      if (eventCount % 1_000 == 0) {
        test.passBarrier();
        test.store.runMaintenance(0);
      }
    }

    assertThat(reads).isCompletedWithValue(null);
  }

  private void fillMaps() {
    while (eventCount < ENTRY_COUNT) {
      writeEvent();
    }
  }

  private void writeEvent() {
    long number = eventCount++;
    test.updateKey(
        KEY,
        transaction -> {
          transaction.addElement(VALUE, Codecs.LONG, number + 1);
          for (int slot : new int[] {MAP, SECOND_MAP}) {
            transaction.putMapEntry(slot, encodeKey(number), Codecs.STRING, "new");
            transaction.removeMapEntry(slot, encodeKey(number - ENTRY_COUNT));
            if (number >= ENTRY_COUNT / 2) {
              transaction.putMapEntry(
                  slot, encodeKey(number - ENTRY_COUNT / 2), Codecs.STRING, "updated in place");
            }
          }
        });
  }

  private void verifyMaps(KeyState state) {
    Map<Long, String> first = decodeMap(state.readMapEntries(MAP));
    readEventCount = Elements.decodeElement(state.readElements(VALUE), Codecs.LONG);
    Map<Long, String> second = decodeMap(state.readMapEntries(SECOND_MAP));
    Map<Long, String> expected = new HashMap<>();
    for (long number = readEventCount - ENTRY_COUNT; number < readEventCount; number++) {
      expected.put(number, number < readEventCount - ENTRY_COUNT / 2 ? "updated in place" : "new");
    }
    assertThat(first.equals(expected) && second.equals(expected))
        .as("both maps have the entries of event %d", readEventCount)
        .isTrue();
  }

  private static Map<Long, String> decodeMap(ByteReader entries) {
    Map<Long, String> map = new HashMap<>();
    while (entries.hasRemaining()) {
      long key = ByteBuffer.wrap(Elements.readElement(entries)).getLong();
      assertThat(map.put(key, Elements.decodeElement(entries, Codecs.STRING))).isNull();
    }
    return map;
  }

  private static byte[] encodeKey(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
