package io.keyflow.state.table;

import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.util.function.LongPredicate;

/**
 * An off-heap min-heap of (timestamp, timer entry) nodes. Each entry records its index, so that any
 * timer is removed in logarithmic time. The heap is derived from the entries and never logged.
 *
 * <p>Thread ownership: the key group's writer.
 */
final class TimerHeap {
  static final int PREDICTED_ACCESS_COUNT = 4;

  private static final long NODE_BYTES = 16;

  /** Each level of a sift misses the cache, in the heap and in the moved node's entry. */
  static final int ARITY = 8;

  private static final int MIN_CAPACITY = 4;
  private static final int INDEX_OFFSET = Entry.FIRST_WORD_OFFSET;

  private long nodes = Memory.NULL;
  private int capacity;
  private int size;

  int getSize() {
    return size;
  }

  long getSizeBytes() {
    return capacity * NODE_BYTES;
  }

  long getFirstTimestamp() {
    return getTimestamp(0);
  }

  long getFirstEntry() {
    return getEntry(0);
  }

  /**
   * Stores the addresses of nodes that a removal of {@code entry}, or an addition if it is null,
   * reads.
   */
  void predictAccesses(long entry, long[] addresses, int offset) {
    int index = Entry.getKind(entry) == Entry.TIMER ? Memory.getInt(entry + INDEX_OFFSET) : size;
    addresses[offset] = getClampedAddress(index == 0 ? size : index);
    addresses[offset + 1] = getClampedAddress(getParentIndex(index));
    addresses[offset + 2] = getClampedAddress((long) index * ARITY + 1);
    addresses[offset + 3] = getClampedAddress((long) index * ARITY + ARITY);
  }

  /**
   * Returns the least timestamp of at most {@code maxTimestamp} whose entry passes {@code filter},
   * in the subtree of node {@code index}, or {@code Long.MAX_VALUE}.
   */
  long findFirstTimestamp(int index, long maxTimestamp, LongPredicate filter) {
    if (index >= size || getTimestamp(index) > maxTimestamp) {
      return Long.MAX_VALUE;
    }
    if (filter.test(getEntry(index))) {
      return getTimestamp(index);
    }
    long firstTimestamp = Long.MAX_VALUE;
    for (int child = index * ARITY + 1; child <= index * ARITY + ARITY && child < size; child++) {
      firstTimestamp =
          Math.min(
              firstTimestamp,
              findFirstTimestamp(child, Math.min(maxTimestamp, firstTimestamp), filter));
    }
    return firstTimestamp;
  }

  /**
   * Appends the entries with the earliest timestamp in the subtree of node {@code index} to the
   * {@code count} that {@code entries} has, as far as they fit. Returns the new count.
   */
  int copyFirstEntries(int index, long[] entries, int count) {
    if (index >= size || count == entries.length || getTimestamp(index) != getFirstTimestamp()) {
      return count;
    }
    entries[count] = getEntry(index);
    int newCount = count + 1;
    for (int child = index * ARITY + 1; child <= index * ARITY + ARITY && child < size; child++) {
      newCount = copyFirstEntries(child, entries, newCount);
    }
    return newCount;
  }

  void addEntry(long timestamp, long entry) {
    if (size == capacity) {
      resizeNodes(Math.max(MIN_CAPACITY, capacity * 2));
    }
    siftNode(size++, timestamp, entry);
  }

  void removeEntry(long entry) {
    int index = Memory.getInt(entry + INDEX_OFFSET);
    if (index < --size) {
      siftNode(index, getTimestamp(size), getEntry(size));
    }
    if (size < capacity / 4) {
      resizeNodes(size == 0 ? 0 : capacity / 2);
    }
  }

  void relinkMovedEntry(long entry) {
    int index = Memory.getInt(entry + INDEX_OFFSET);
    setNode(index, getTimestamp(index), entry);
  }

  boolean containsEntry(long entry) {
    int index = Memory.getInt(entry + INDEX_OFFSET);
    return index < size && getEntry(index) == entry;
  }

  void relocateNodes(long relocationLimit) {
    nodes = Allocator.INSTANCE.relocateChunk(nodes, getSizeBytes(), relocationLimit);
  }

  void clear() {
    size = 0;
    resizeNodes(0);
  }

  /** Stores a node at the vacant {@code startIndex}, or wherever the heap order moves it. */
  private void siftNode(int startIndex, long timestamp, long entry) {
    int index = startIndex;
    while (index > 0 && getTimestamp(getParentIndex(index)) > timestamp) {
      int parent = getParentIndex(index);
      setNode(index, getTimestamp(parent), getEntry(parent));
      index = parent;
    }
    while (index * ARITY + 1 < size) {
      int child = findEarliestChild(index);
      if (getTimestamp(child) >= timestamp) {
        break;
      }
      setNode(index, getTimestamp(child), getEntry(child));
      index = child;
    }
    setNode(index, timestamp, entry);
  }

  private int findEarliestChild(int index) {
    int earliest = index * ARITY + 1;
    int end = Math.min(size, earliest + ARITY);
    long earliestTimestamp = getTimestamp(earliest);
    for (int child = earliest + 1; child < end; child++) {
      long timestamp = getTimestamp(child);
      earliest = timestamp < earliestTimestamp ? child : earliest;
      earliestTimestamp = Math.min(timestamp, earliestTimestamp);
    }
    return earliest;
  }

  private static int getParentIndex(int index) {
    return (index - 1) / ARITY;
  }

  private void resizeNodes(int newCapacity) {
    long newNodes =
        newCapacity == 0 ? Memory.NULL : Allocator.INSTANCE.allocateChunk(newCapacity * NODE_BYTES);
    if (nodes != Memory.NULL) {
      Memory.copyBytes(nodes, newNodes, size * NODE_BYTES);
      Allocator.INSTANCE.freeChunk(nodes, getSizeBytes());
    }
    nodes = newNodes;
    capacity = newCapacity;
  }

  private long getClampedAddress(long index) {
    return nodes + Math.max(0, Math.min(index, size - 1)) * NODE_BYTES;
  }

  long getTimestamp(int index) {
    return Memory.getLong(nodes + index * NODE_BYTES);
  }

  long getEntry(int index) {
    return Memory.getLong(nodes + index * NODE_BYTES + Long.BYTES);
  }

  private void setNode(int index, long timestamp, long entry) {
    Memory.putLong(nodes + index * NODE_BYTES, timestamp);
    Memory.putLong(nodes + index * NODE_BYTES + Long.BYTES, entry);
    Memory.putInt(entry + INDEX_OFFSET, index);
  }
}
