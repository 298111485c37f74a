package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;
import java.lang.invoke.VarHandle;

/**
 * An off-heap node of a sorted map's B+ tree. Each method takes the node's address.
 *
 * <pre>
 *   0 int64      stamp of a leaf (see SortedIndex)
 *   8 int32      number of items
 *  12 int32      height: 0 for a leaf
 *  16 31 items   int64 first 8 bytes of the map key, int64 address of the map entry,
 *                and in an inner node the int64 address of the child whose first entry that is
 * </pre>
 */
final class SortedNode {
  static final int CAPACITY = 31;

  private static final int COUNT_OFFSET = 8;
  private static final int HEIGHT_OFFSET = 12;
  private static final int HEADER_BYTES = 16;
  private static final int COLUMN_BYTES = CAPACITY * Long.BYTES;
  private static final int PREFIXES = HEADER_BYTES;
  private static final int ENTRIES = PREFIXES + COLUMN_BYTES;
  private static final int CHILDREN = ENTRIES + COLUMN_BYTES;
  private static final int LEAF_BYTES = 512;
  private static final int INNER_NODE_BYTES = 768;

  private SortedNode() {}

  static int getSizeBytes(int height) {
    return height == 0 ? LEAF_BYTES : INNER_NODE_BYTES;
  }

  static void initializeNode(long node, int height) {
    setCount(node, 0);
    Memory.putInt(node, HEIGHT_OFFSET, height);
  }

  static long getStamp(long node) {
    return Memory.getLong(node);
  }

  /** A reader that sees any later write also sees {@code stamp}. */
  static void setStamp(long node, long stamp) {
    Memory.putLong(node, stamp);
    VarHandle.storeStoreFence();
  }

  /** The result is at most {@link #CAPACITY}, also for a reader that races with the writer. */
  static int getCount(long node) {
    return Memory.getInt(node, COUNT_OFFSET) & CAPACITY;
  }

  static void setCount(long node, int count) {
    Memory.putInt(node, COUNT_OFFSET, count);
  }

  static int getHeight(long node) {
    return Memory.getInt(node, HEIGHT_OFFSET);
  }

  static long getPrefix(long node, int index) {
    return Memory.getLong(node, PREFIXES + index * Long.BYTES);
  }

  static long getEntry(long node, int index) {
    return Memory.getLong(node, ENTRIES + index * Long.BYTES);
  }

  static long getChild(long node, int index) {
    return Memory.getLong(node, CHILDREN + index * Long.BYTES);
  }

  static void setEntry(long node, int index, long prefix, long entry) {
    Memory.putLong(node, PREFIXES + index * Long.BYTES, prefix);
    Memory.putLong(node, ENTRIES + index * Long.BYTES, entry);
  }

  /** Sets an item of an inner node from {@code child}, which must not be empty. */
  static void setChild(long node, int index, long child) {
    setEntry(node, index, getPrefix(child, 0), getEntry(child, 0));
    Memory.putLong(node, CHILDREN + index * Long.BYTES, child);
  }

  /** Makes room for an item at {@code index}. The node must not be full. */
  static void openGap(long node, int index) {
    int count = getCount(node);
    boolean hasChildren = getHeight(node) > 0;
    for (int source = count - 1; source >= index; source--) {
      copyItem(node, source, node, source + 1, hasChildren);
    }
    setCount(node, count + 1);
  }

  static void removeItem(long node, int index) {
    int count = getCount(node);
    boolean hasChildren = getHeight(node) > 0;
    for (int source = index + 1; source < count; source++) {
      copyItem(node, source, node, source - 1, hasChildren);
    }
    setCount(node, count - 1);
  }

  /** Moves the items from {@code startIndex} on to the end of {@code destination}. */
  static void moveItems(long source, int startIndex, long destination) {
    int destinationCount = getCount(destination);
    boolean hasChildren = getHeight(source) > 0;
    for (int index = startIndex; index < getCount(source); index++) {
      copyItem(source, index, destination, destinationCount++, hasChildren);
    }
    setCount(source, startIndex);
    setCount(destination, destinationCount);
  }

  private static void copyItem(
      long source, int sourceIndex, long destination, int index, boolean hasChildren) {
    setEntry(destination, index, getPrefix(source, sourceIndex), getEntry(source, sourceIndex));
    if (hasChildren) {
      Memory.putLong(destination, CHILDREN + index * Long.BYTES, getChild(source, sourceIndex));
    }
  }
}
