package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.SortedScan;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's writes to a sorted map, in order, which it merges with the stored entries (K8).
 *
 * <p>Thread ownership: the store's writer.
 */
final class SortedWrites {
  private final TableSchema schema;
  private final MapField field;
  private final EntryKey rootKey;
  private final SortedScan scan;
  private final NavigableMap<byte[], byte[]> elementsByKey = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * Contains every entry of the result. Without it, a function that repeatedly removes the first or
   * the last entry would pass all its earlier removals each time.
   */
  private StoredRange occupied = StoredRange.ofAllKeys(false, 1);

  // The progress of the present merge.
  private int remainingCount;
  private byte @Nullable [] firstKey;

  SortedWrites(TableSchema schema, MapField field, EntryKey rootKey, SortedScan scan) {
    this.schema = schema;
    this.field = field;
    this.rootKey = rootKey;
    this.scan = scan;
  }

  /** Records one element, or {@link PendingMap#REMOVED}. */
  void putWrite(byte[] mapKey, byte[] element) {
    elementsByKey.put(mapKey, element);
    if (element.length > 0) {
      byte[] lower = occupied.lower();
      byte[] upper = occupied.upper();
      occupied =
          new StoredRange(
              Arrays.compareUnsigned(mapKey, lower) < 0 ? mapKey : lower,
              upper != null && Arrays.compareUnsigned(mapKey, upper) >= 0
                  ? StoredRange.getSuccessor(mapKey)
                  : upper,
              false,
              1);
    }
  }

  /**
   * Appends the key and the value of each entry that {@code requested} has after the writes.
   *
   * @param rootEntry the null address if no stored entry counts
   */
  void copyRange(long rootEntry, StoredRange requested, EntryCopier copier, ByteWriter output) {
    StoredRange range = requested.restrictLower(occupied.lower()).restrictUpper(occupied.upper());
    if (range.isEmpty()) {
      return;
    }
    remainingCount = range.limit();
    firstKey = null;
    mergeEntries(rootEntry, range, copier, output);
    if (firstKey != null) {
      if (!range.isDescending() && Arrays.equals(range.lower(), occupied.lower())) {
        occupied = occupied.restrictLower(firstKey);
      } else if (range.isDescending() && Arrays.equals(range.upper(), occupied.upper())) {
        occupied = occupied.restrictUpper(StoredRange.getSuccessor(firstKey));
      }
    }
  }

  private void mergeEntries(
      long rootEntry, StoredRange range, EntryCopier copier, ByteWriter output) {
    Iterator<Map.Entry<byte[], byte[]>> writes = selectWrites(range).entrySet().iterator();
    Map.Entry<byte[], byte[]> write = getNext(writes);
    int direction = range.isDescending() ? -1 : 1;
    StoredRange unread = range;
    while (rootEntry != Memory.NULL && remainingCount > 0) {
      byte[] mapKey = null;
      for (SortedScan.Run run : scan.findRuns(field, rootEntry, unread.withLimit(remainingCount))) {
        for (int index = 0; index < run.size() && remainingCount > 0; index++) {
          long entry = scan.getEntry(run, index);
          mapKey = copier.copyMapKey(entry, rootKey);
          while (write != null && direction * Arrays.compareUnsigned(write.getKey(), mapKey) <= 0) {
            copyWrite(write, output);
            write = getNext(writes);
          }
          if (!elementsByKey.containsKey(mapKey) && tryCopyKey(mapKey, output)) {
            copier.copyCell(schema.getMapValueCell(), entry, output);
          }
        }
      }
      if (mapKey == null) {
        break;
      }
      unread = unread.skipThrough(mapKey);
    }
    for (; write != null && remainingCount > 0; write = getNext(writes)) {
      copyWrite(write, output);
    }
  }

  private NavigableMap<byte[], byte[]> selectWrites(StoredRange range) {
    NavigableMap<byte[], byte[]> writes =
        range.upper() == null
            ? elementsByKey.tailMap(range.lower(), true)
            : elementsByKey.subMap(range.lower(), true, range.upper(), false);
    return range.isDescending() ? writes.descendingMap() : writes;
  }

  private void copyWrite(Map.Entry<byte[], byte[]> write, ByteWriter output) {
    if (write.getValue().length > 0 && tryCopyKey(write.getKey(), output)) {
      output.writeBytes(write.getValue());
    }
  }

  /** Returns false if the range's limit has been reached. */
  private boolean tryCopyKey(byte[] mapKey, ByteWriter output) {
    if (remainingCount == 0) {
      return false;
    }
    remainingCount--;
    if (firstKey == null) {
      firstKey = mapKey;
    }
    Elements.writeElement(output, mapKey, 0, mapKey.length);
    return true;
  }

  private static <T> @Nullable T getNext(Iterator<T> iterator) {
    return iterator.hasNext() ? iterator.next() : null;
  }
}
