package io.keyflow.state.table;

import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.util.function.LongConsumer;

/**
 * The memory of one key group's entries: a queue of chunks that are filled sequentially. Compaction
 * moves the live entries of the oldest chunk to the newest, so memory follows the live size
 * whatever the history of entry sizes. A huge entry has a chunk of its own, and is never compacted.
 *
 * <p>Thread ownership: the key group's writer.
 */
final class EntryArena {
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MIN_CHUNK_COUNT = 8;
  private static final int MIN_ENTRIES_PER_ROUNDED_CHUNK = 8;

  private static final int MAX_RELOCATED_BYTES = 1 << 20;
  private static final int MAX_REUSABLE_ENTRY_COUNT = 1024;
  private static final int ALIGNMENT = 1 << Entry.ALIGNMENT_BITS;

  /** Redirects the references to an entry that has been copied. */
  interface MoveListener {
    void onEntryMoved(long oldEntry, long newEntry);
  }

  private final ChunkQueue fullChunks = new ChunkQueue();
  private long start;
  private long position;
  private long limit;
  private long liveBytes;
  private long freedBytes;
  private long allocatedBytes;
  private long expectedBytes;

  /** The top of a stack of freed entries, which is discarded whenever a chunk is evacuated. */
  private long reusableEntry = Memory.NULL;

  private int reusableEntryCount;

  /** Allocates an entry of at least {@code minSize} bytes, and sets only its size field. */
  long allocateEntry(int minSize) {
    int size = (minSize + ALIGNMENT - 1) & -ALIGNMENT;
    long entry = reusableEntry;
    if (entry != Memory.NULL && Entry.getSize(entry) == -size) {
      reusableEntry = Memory.getLong(entry + Entry.FIRST_WORD_OFFSET);
      reusableEntryCount--;
      freedBytes -= size;
    } else {
      if (size > limit - position) {
        openChunk(size);
      }
      entry = position;
      position += size;
      if (size >= Allocator.MIN_HUGE_BYTES) {
        closeChunk();
      }
    }
    liveBytes += size;
    Entry.setSize(entry, size);
    return entry;
  }

  void freeEntry(long entry) {
    int size = Entry.getSize(entry);
    Entry.setSize(entry, -size);
    liveBytes -= size;
    freedBytes += size;
  }

  /** Lets an allocation of the same size take a freed entry, which then needs no compaction. */
  void allowReuse(long freedEntry) {
    if (reusableEntryCount < MAX_REUSABLE_ENTRY_COUNT) {
      Memory.putLong(freedEntry + Entry.FIRST_WORD_OFFSET, reusableEntry);
      reusableEntry = freedEntry;
      reusableEntryCount++;
    }
  }

  /** Sizes new chunks as if the arena already held {@code bytes}. */
  void setExpectedBytes(long bytes) {
    expectedBytes = bytes;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  long getFreedBytes() {
    return freedBytes;
  }

  void forEachEntry(LongConsumer consumer) {
    for (int index = 0; index < fullChunks.getSize(); index++) {
      visitRange(fullChunks.getStart(index), fullChunks.getEnd(index), consumer);
    }
    visitRange(start, position, consumer);
  }

  /**
   * Frees the oldest chunk and returns its size, or returns 0 if it holds a live huge entry.
   *
   * @param mover moves a live entry: allocates a new one and frees the old one
   */
  long evacuateOldestChunk(LongConsumer mover) {
    discardReusableEntries();
    if (fullChunks.getSize() == 0) {
      closeChunk();
    }
    if (Entry.getSize(fullChunks.getStart(0)) >= Allocator.MIN_HUGE_BYTES) {
      closeChunk();
      fullChunks.addLast(fullChunks.getStart(0), fullChunks.getEnd(0), fullChunks.getLimit(0));
      fullChunks.removeFirst();
      return 0;
    }
    visitRange(fullChunks.getStart(0), fullChunks.getEnd(0), mover);
    freedBytes -= fullChunks.getEnd(0) - fullChunks.getStart(0);
    return freeOldestChunk();
  }

  /**
   * Reallocates a bounded number of the chunks from {@code relocationLimit} up, keeping the order
   * and offsets of their entries, and returns the bytes copied. Other stores of the process decide
   * when this runs, so it must not affect the order of later entries either.
   */
  long relocateChunks(long relocationLimit, MoveListener listener) {
    long copiedBytes = 0;
    fullChunks.addLast(start, position, limit);
    // Each chunk becomes the open one in turn, and the one that was open comes last.
    for (int remaining = fullChunks.getSize(); remaining > 0; remaining--) {
      start = fullChunks.getStart(0);
      position = fullChunks.getEnd(0);
      limit = fullChunks.getLimit(0);
      fullChunks.removeFirst();
      if (copiedBytes < MAX_RELOCATED_BYTES && tryRelocateOpenChunk(relocationLimit, listener)) {
        copiedBytes += limit - start;
      }
      if (remaining > 1) {
        fullChunks.addLast(start, position, limit);
      }
    }
    return copiedBytes;
  }

  void clear() {
    closeChunk();
    while (fullChunks.getSize() > 0) {
      freeOldestChunk();
    }
    discardReusableEntries();
    liveBytes = 0;
    freedBytes = 0;
  }

  private void openChunk(int entrySize) {
    closeChunk();
    long size = chooseChunkSize(entrySize);
    start = Allocator.INSTANCE.allocateChunk(size);
    position = start;
    limit = start + size;
    allocatedBytes += size;
  }

  /** Prefers powers of two: chunks of arbitrary sizes leave gaps that no later chunk fits. */
  private long chooseChunkSize(int entrySize) {
    long targetSize = Math.max(liveBytes, expectedBytes) / MIN_CHUNK_COUNT;
    long size = Integer.highestOneBit(Math.clamp(targetSize, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
    long entryCount = size / entrySize;
    return entryCount >= MIN_ENTRIES_PER_ROUNDED_CHUNK
        ? size
        : Allocator.roundUpSize(Math.max(1, entryCount) * entrySize);
  }

  private void closeChunk() {
    if (limit > start) {
      fullChunks.addLast(start, position, limit);
      start = 0;
      position = 0;
      limit = 0;
    }
  }

  private long freeOldestChunk() {
    long size = fullChunks.getLimit(0) - fullChunks.getStart(0);
    allocatedBytes -= size;
    if (size >= Allocator.MIN_HUGE_BYTES) {
      Allocator.INSTANCE.releaseChunk(fullChunks.getStart(0), size);
    } else {
      Allocator.INSTANCE.freeChunk(fullChunks.getStart(0), size);
    }
    fullChunks.removeFirst();
    return size;
  }

  private boolean tryRelocateOpenChunk(long relocationLimit, MoveListener listener) {
    long size = limit - start;
    long newStart = Allocator.INSTANCE.allocateReplacement(start, size, relocationLimit);
    if (newStart == Memory.NULL) {
      return false;
    }
    long distance = newStart - start;
    Memory.copyBytes(start, start + distance, position - start);
    visitRange(
        start,
        position,
        entry -> {
          // Moving an earlier entry may have changed the map links of this one.
          Memory.copyBytes(entry, entry + distance, Entry.getSize(entry));
          listener.onEntryMoved(entry, entry + distance);
        });
    redirectReusableEntries(distance);
    Allocator.INSTANCE.freeChunk(start, size);
    start += distance;
    position += distance;
    limit += distance;
    return true;
  }

  /** Redirects the stack's links into the open chunk to its copy at {@code distance}. */
  private void redirectReusableEntries(long distance) {
    reusableEntry = redirectAddress(reusableEntry, distance);
    for (long entry = reusableEntry; entry != Memory.NULL; ) {
      long linkAddress = entry + Entry.FIRST_WORD_OFFSET;
      entry = redirectAddress(Memory.getLong(linkAddress), distance);
      Memory.putLong(linkAddress, entry);
    }
  }

  private long redirectAddress(long address, long distance) {
    return address >= start && address < position ? address + distance : address;
  }

  private void discardReusableEntries() {
    reusableEntry = Memory.NULL;
    reusableEntryCount = 0;
  }

  private static void visitRange(long start, long end, LongConsumer consumer) {
    for (long entry = start; entry < end; ) {
      int size = Entry.getSize(entry);
      if (size > 0) {
        consumer.accept(entry);
      }
      entry += Math.abs(size);
    }
  }
}
