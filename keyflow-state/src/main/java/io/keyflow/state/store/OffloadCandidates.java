package io.keyflow.state.store;

import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Cell;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.StubTable;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.LongArrayList;

/**
 * Finds the least recently changed keys of one key group that can become cold.
 *
 * <p>Thread ownership: the store's writer.
 */
final class OffloadCandidates {
  /** A key stays hot unless its stub saves this much memory. */
  private static final int MIN_SAVED_BYTES = 24;

  /** Bounds the write section of an offload or a load. */
  private static final int MAX_MAP_ENTRY_COUNT = 4096;

  private final KeyGroup group;
  private final TableSchema schema;
  private final StateLimits limits;
  private final IntPredicate isListRarelyRead;
  private final EntryKey key;
  private final EntryKey headerKey;
  private long pinnedBytes;

  OffloadCandidates(KeyGroup group, StateLimits limits, IntPredicate isListRarelyRead) {
    this.limits = limits;
    this.isListRarelyRead = isListRarelyRead;
    this.group = group;
    schema = group.getSchema();
    key = new EntryKey(schema);
    headerKey = new EntryKey(schema);
  }

  /**
   * Returns the oldest keys up to {@code maxTimestamp} that together take about {@code maxBytes} of
   * memory, and at least one if there is any.
   */
  List<byte[]> selectOldestKeys(long maxBytes, long maxTimestamp) {
    var entries = new LongArrayList();
    var timestamps = new LongArrayList();
    var sizes = new LongArrayList();
    pinnedBytes = group.getHotBytes();
    group.forEachHotEntry(
        entry -> {
          long sizeBytes = hasLongList(entry) ? Entry.getSize(entry) : measureOffloadableKey(entry);
          pinnedBytes -= sizeBytes;
          if (sizeBytes > 0 && Entry.getTimestamp(entry) <= maxTimestamp) {
            entries.addLong(entry);
            timestamps.addLong(Entry.getTimestamp(entry));
            sizes.addLong(sizeBytes);
          }
        });
    long[] timestampArray = timestamps.toLongArray();
    long[] sizeArray = sizes.toLongArray();
    long cutoff = findCutoff(timestampArray, sizeArray, maxBytes);
    long bytesAtCutoff = Math.max(1, maxBytes) - sumBytesBefore(timestampArray, sizeArray, cutoff);
    var keys = new ArrayList<byte[]>();
    for (int index = 0; index < timestampArray.length; index++) {
      long timestamp = timestampArray[index];
      if (timestamp < cutoff || (timestamp == cutoff && bytesAtCutoff > 0)) {
        bytesAtCutoff -= timestamp == cutoff ? sizeArray[index] : 0;
        key.loadFromEntry(entries.getLong(index));
        keys.add(Arrays.copyOf(key.getArray(), key.getLength()));
      }
    }
    return keys;
  }

  /** Returns the memory that the last {@link #selectOldestKeys} found unable to become cold. */
  long getPinnedBytes() {
    return pinnedBytes;
  }

  /**
   * Returns the memory of a key with its map entries, or 0 if {@code entry} is not the root entry
   * of a hot key that can become cold.
   */
  long measureOffloadableKey(long entry) {
    if (!isMovableKey(entry)) {
      return 0;
    }
    long sizeBytes = Entry.getSize(entry);
    int mapEntryCount = 0;
    for (MapField map : schema.getShape(Entry.ROOT).getMapFields()) {
      mapEntryCount += map.getSize(entry);
      if (mapEntryCount > MAX_MAP_ENTRY_COUNT) {
        return 0;
      }
      for (long mapEntry = map.getFirstEntry(entry);
          mapEntry != Memory.NULL;
          mapEntry = MapField.getNextEntry(mapEntry)) {
        sizeBytes += Entry.getSize(mapEntry);
      }
    }
    long savedBytes = sizeBytes - StubTable.computeStubBytes(Entry.getKeyLength(entry));
    // A record's contents are smaller than the entries that they come from.
    return savedBytes >= MIN_SAVED_BYTES && sizeBytes <= ColdRecord.MAX_CONTENT_BYTES
        ? sizeBytes
        : 0;
  }

  /** Returns whether {@code entry} is a key that should keep all but the old part of a list. */
  boolean hasLongList(long entry) {
    if (Entry.getSize(entry) < limits.minSpillBytes()
        || !isMovableKey(entry)
        || Entry.getKeyLength(entry) > ListPrefix.MAX_KEY_BYTES) {
      return false;
    }
    return Arrays.stream(schema.getShape(Entry.ROOT).getCells())
        .anyMatch(cell -> isLongList(cell, entry));
  }

  boolean isLongList(Cell cell, long rootEntry) {
    return cell.existsIn(rootEntry)
        && cell.getCount(rootEntry) > 1
        && cell.getLength(rootEntry) >= limits.minSpillBytes()
        && ListSpill.fitsRecord(cell.skipElement(rootEntry, 0))
        && !schema.getLayout().slots().get(cell.getSlot()).isDropped()
        && isListRarelyRead.test(cell.getSlot());
  }

  int getMaxChunkBytes() {
    return limits.getMaxChunkBytes();
  }

  private boolean isMovableKey(long entry) {
    return entry != Memory.NULL
        && Entry.isKey(entry)
        && !Entry.isStub(entry)
        && !schema.hasOnlyDroppedStates(entry)
        && !isHeld(entry);
  }

  private boolean isHeld(long rootEntry) {
    if (group.getHeldIndex() == null) {
      return false;
    }
    key.loadFromEntry(rootEntry);
    return group.findHeldHeader(key, headerKey) != Memory.NULL;
  }

  /** Returns the greatest timestamp before which the keys take less than {@code maxBytes}. */
  private static long findCutoff(long[] timestamps, long[] sizes, long maxBytes) {
    long low = Arrays.stream(timestamps).min().orElse(0);
    long high = Arrays.stream(timestamps).max().orElse(0);
    while (low < high) {
      long middle = high - ((high - low) >>> 1);
      if (sumBytesBefore(timestamps, sizes, middle) < maxBytes) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static long sumBytesBefore(long[] timestamps, long[] sizes, long timestamp) {
    long sumBytes = 0;
    for (int index = 0; index < timestamps.length; index++) {
      sumBytes += timestamps[index] < timestamp ? sizes[index] : 0;
    }
    return sumBytes;
  }
}
