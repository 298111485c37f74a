package io.keyflow.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.memory.Memory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryArenaTest {
  private static final int ENTRY_BYTES = 1024;
  private static final int ENTRY_COUNT = 6000;

  @Test
  void allocatesInTheSameOrderAfterARelocation() {
    var unmoved = new EntryArena();
    var relocated = new EntryArena();
    var filler = new EntryArena();
    fillAndFree(unmoved, filler);
    List<Long> entries = fillAndFree(relocated, filler);
    filler.clear();
    long medianAddress = entries.stream().sorted().toList().get(ENTRY_COUNT / 2);

    assertThat(relocated.relocateChunks(medianAddress, (_, _) -> {})).isPositive();

    for (int index = 0; index < ENTRY_COUNT; index++) {
      allocateEntry(unmoved, ENTRY_COUNT + index);
      allocateEntry(relocated, ENTRY_COUNT + index);
    }
    assertThat(listSequenceNumbers(relocated)).isEqualTo(listSequenceNumbers(unmoved));
    unmoved.clear();
    relocated.clear();
  }

  /** Alternates the chunks of both arenas, frees every eighth entry and returns all addresses. */
  private static List<Long> fillAndFree(EntryArena arena, EntryArena filler) {
    List<Long> entries = new ArrayList<>();
    for (int index = 0; index < ENTRY_COUNT; index++) {
      entries.add(allocateEntry(arena, index));
      allocateEntry(filler, index);
    }
    for (int index = 0; index < ENTRY_COUNT; index += 8) {
      arena.freeEntry(entries.get(index));
      arena.allowReuse(entries.get(index));
    }
    return entries;
  }

  private static long allocateEntry(EntryArena arena, long sequenceNumber) {
    long entry = arena.allocateEntry(ENTRY_BYTES);
    Memory.putLong(entry + Entry.SECOND_WORD_OFFSET, sequenceNumber);
    return entry;
  }

  private static List<Long> listSequenceNumbers(EntryArena arena) {
    List<Long> numbers = new ArrayList<>();
    arena.forEachEntry(entry -> numbers.add(Memory.getLong(entry + Entry.SECOND_WORD_OFFSET)));
    return numbers;
  }
}
