package io.keyflow.state.table;

/**
 * The full chunks of an {@link EntryArena}, oldest first. A chunk outlives many young collections,
 * so an object for each would fill the old generation with garbage.
 */
final class ChunkQueue {
  private static final long[] NO_CHUNKS = {};

  /** The start, and then the used and the total size as two unsigned integers. */
  private static final int WORDS_PER_CHUNK = 2;

  private static final int MIN_SPARE_CHUNK_COUNT = 3;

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
    return getStart(index) + (words[head + index * WORDS_PER_CHUNK + 1] >>> Integer.SIZE);
  }

  long getLimit(int index) {
    return getStart(index)
        + Integer.toUnsignedLong((int) words[head + index * WORDS_PER_CHUNK + 1]);
  }

  void addLast(long start, long end, long limit) {
    if (tail == words.length) {
      // The array also shrinks, because a growing key group passes through many small chunks.
      int length = (getSize() + getSize() / 4 + MIN_SPARE_CHUNK_COUNT) * WORDS_PER_CHUNK;
      long[] newWords =
          words.length < length || words.length > 2 * length
              ? new long[length + getSize() / 4 * WORDS_PER_CHUNK]
              : words;
      tail -= head;
      System.arraycopy(words, head, newWords, 0, tail);
      words = newWords;
      head = 0;
    }
    words[tail++] = start;
    words[tail++] = ((end - start) << Integer.SIZE) | (limit - start);
  }

  void removeFirst() {
    head += WORDS_PER_CHUNK;
  }
}
