package io.keyflow.state.table;

import java.util.Arrays;

/**
 * The full chunks of an {@link EntryArena}, oldest first. A chunk outlives many young collections,
 * so an object for each would fill the old generation with garbage.
 */
final class ChunkQueue {
  private static final long[] NO_CHUNKS = {};
  private static final int WORDS_PER_CHUNK = 3;

  private long[] words = NO_CHUNKS;
  private int head;
  private int tail;

  int getSize() {
    return (tail - head) / WORDS_PER_CHUNK;
  }

  long getStart(int index) {
    return words[head + index * WORDS_PER_CHUNK];
  }

  /** Returns the address that follows the chunk's last entry. */
  long getEnd(int index) {
    return words[head + index * WORDS_PER_CHUNK + 1];
  }

  long getLimit(int index) {
    return words[head + index * WORDS_PER_CHUNK + 2];
  }

  void addLast(long start, long end, long limit) {
    if (tail == words.length) {
      tail -= head;
      System.arraycopy(words, head, words, 0, tail);
      head = 0;
      if (2 * tail >= words.length) {
        words = Arrays.copyOf(words, 2 * words.length + 4 * WORDS_PER_CHUNK);
      }
    }
    words[tail++] = start;
    words[tail++] = end;
    words[tail++] = limit;
  }

  void removeFirst() {
    head += WORDS_PER_CHUNK;
  }
}
