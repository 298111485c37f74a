package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Compares one stored map key with the entries of a sorted map. It reads a bounded number of bytes,
 * whatever the memory contains.
 *
 * <p>Thread ownership: one thread.
 */
final class SortedSearch {
  private static final VarHandle NATIVE_INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final EntryShape shape;
  private byte[] array = new byte[0];
  private int offset;
  private int length;
  private int rootKeyLength;
  private long prefix;
  private long equalEntry;

  SortedSearch(TableSchema schema) {
    shape = schema.getShape(Entry.MAP_ENTRY);
  }

  void setBound(byte[] storedKey, int rootKeyLength) {
    setKey(storedKey, 0, storedKey.length, rootKeyLength, Memory.NULL);
  }

  /** Selects the map key of {@code key}. {@code entry} has that key, and is never read. */
  void setEntry(EntryKey key, int rootKeyLength, long entry) {
    int mapKeyLength = key.getLength() - rootKeyLength - EntryKey.CHILD_TRAILER_BYTES;
    setKey(key.getArray(), key.getOffset() + rootKeyLength, mapKeyLength, rootKeyLength, entry);
  }

  /** Returns the first 8 bytes of the key, big-endian and padded with zeros. */
  long getPrefix() {
    return prefix;
  }

  /** Returns the number of the node's items that are below the key. */
  int countItemsBelow(long node) {
    return countItems(node, 0);
  }

  /** Returns the number of the node's items that are below the key or equal to it. */
  int countItemsAtMost(long node) {
    return countItems(node, 1);
  }

  /** Returns a negative number if the map key of {@code entry} is below the key, and so on. */
  int compareEntry(long entry) {
    if (entry == equalEntry) {
      return 0;
    }
    long address = shape.getKeyAddress(entry) + rootKeyLength;
    int entryLength = MapField.getMapKeyLength(entry, rootKeyLength);
    int commonLength = Math.min(entryLength, length);
    int index = 0;
    while (index + Long.BYTES <= commonLength
        && Memory.getLong(address + index) == (long) NATIVE_INT64.get(array, offset + index)) {
      index += Long.BYTES;
    }
    for (; index < commonLength; index++) {
      int order = Byte.compareUnsigned(Memory.getByte(address + index), array[offset + index]);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(entryLength, length);
  }

  private void setKey(byte[] array, int offset, int length, int rootKeyLength, long equalEntry) {
    this.array = array;
    this.offset = offset;
    this.length = length;
    this.rootKeyLength = rootKeyLength;
    this.equalEntry = equalEntry;
    prefix = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      prefix = (prefix << Byte.SIZE) | (index < length ? array[offset + index] & 0xFF : 0);
    }
  }

  /** Counts the items whose comparison with the key gives less than {@code orderLimit}. */
  private int countItems(long node, int orderLimit) {
    // Unlike a binary search, this loop loads all cache lines of the prefixes at once.
    int low = 0;
    int high = 0;
    for (int index = SortedNode.getCount(node) - 1; index >= 0; index--) {
      int order = Long.compareUnsigned(SortedNode.getPrefix(node, index), prefix);
      low += order >>> 31;
      high += (order - 1) >>> 31;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareEntry(SortedNode.getEntry(node, middle)) < orderLimit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
