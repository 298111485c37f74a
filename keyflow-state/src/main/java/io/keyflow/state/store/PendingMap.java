package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.MapField;
import io.keyflow.state.table.SortedScan;
import io.keyflow.state.table.StoredRange;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One map as the current transaction sees it: its stored entries and its uncommitted writes. The
 * lookup of the last map key is kept, so that reading, writing and committing an entry need one.
 *
 * <p>Thread ownership: the store's writer.
 */
final class PendingMap {
  /** The written value of a removed entry: no element. */
  static final byte[] REMOVED = new byte[0];

  private static final class Write {
    final byte[] mapKey;
    byte[] element;

    Write(byte[] mapKey, byte[] element) {
      this.mapKey = mapKey;
      this.element = element;
    }
  }

  private final TableSchema schema;
  private final MapField field;
  private final EntryKey rootKey;
  private final EntryChange change;
  private final SortedScan scan;

  /** Kept outside {@link #laterWrites}, because most transactions write one entry. */
  private @Nullable Write firstWrite;

  private @Nullable Map<ByteBuffer, Write> laterWrites;

  /** Null until the transaction reads a range after a write. */
  private @Nullable SortedWrites sortedWrites;

  private byte @Nullable [] lastMapKey;
  private long lastEntry;
  private boolean isCleared;
  private int sizeChange;

  /** {@code rootKey} must always hold the key of the current transaction. */
  PendingMap(TableSchema schema, MapField field, EntryKey rootKey) {
    this.schema = schema;
    this.field = field;
    this.rootKey = rootKey;
    change = new EntryChange(schema);
    scan = new SortedScan(schema, () -> {});
  }

  void reset() {
    firstWrite = null;
    laterWrites = null;
    sortedWrites = null;
    lastMapKey = null;
    isCleared = false;
    sizeChange = 0;
  }

  void clearEntries() {
    reset();
    isCleared = true;
  }

  /** Records one element, or {@link #REMOVED}. */
  void putWrite(KeyGroup group, byte[] mapKey, byte[] element) {
    Write previous = findWrite(mapKey);
    boolean keyExists;
    if (previous == null) {
      keyExists = findStoredEntry(group, mapKey) != Memory.NULL;
      addWrite(new Write(mapKey, element));
    } else {
      keyExists = previous.element.length > 0;
      previous.element = element;
    }
    sizeChange += (element.length > 0 ? 1 : 0) - (keyExists ? 1 : 0);
    if (sortedWrites != null) {
      sortedWrites.putWrite(mapKey, element);
    }
  }

  /** Returns the key's element or {@link #REMOVED}, or null if it has not been written. */
  byte @Nullable [] findWrittenElement(byte[] mapKey) {
    Write write = findWrite(mapKey);
    return write == null ? null : write.element;
  }

  /** Returns the null address if there is no such entry, or the map has been cleared. */
  long findStoredEntry(KeyGroup group, byte[] mapKey) {
    return isCleared ? Memory.NULL : selectEntry(group, mapKey);
  }

  byte @Nullable [] getLastMapKey() {
    return lastMapKey;
  }

  int getWriteCount() {
    return (firstWrite == null ? 0 : 1) + (laterWrites == null ? 0 : laterWrites.size());
  }

  int getResultSize(long rootEntry) {
    return sizeChange + (isCleared || rootEntry == Memory.NULL ? 0 : field.getSize(rootEntry));
  }

  /** Appends the key and the value of each entry that the map has after the writes. */
  void copyResult(long rootEntry, EntryCopier copier, ByteWriter output) {
    Map<ByteBuffer, Write> writes = new LinkedHashMap<>();
    if (firstWrite != null) {
      writes.put(ByteBuffer.wrap(firstWrite.mapKey), firstWrite);
    }
    if (laterWrites != null) {
      writes.putAll(laterWrites);
    }
    if (!isCleared) {
      copier.copyMap(field.getSlot(), rootEntry, rootKey, writes.keySet(), output);
    }
    for (Write write : writes.values()) {
      if (write.element.length > 0) {
        Elements.writeElement(output, write.mapKey, 0, write.mapKey.length);
        output.writeBytes(write.element);
      }
    }
  }

  /** Like {@link #copyResult}, for a range of a sorted map. */
  void copyRange(long rootEntry, StoredRange range, EntryCopier copier, ByteWriter output) {
    if (firstWrite == null) {
      if (!isCleared && rootEntry != Memory.NULL) {
        copyStoredRange(rootEntry, range, copier, output);
      }
      return;
    }
    if (sortedWrites == null) {
      sortedWrites = new SortedWrites(schema, field, rootKey, scan);
      sortedWrites.putWrite(firstWrite.mapKey, firstWrite.element);
      if (laterWrites != null) {
        for (Write write : laterWrites.values()) {
          sortedWrites.putWrite(write.mapKey, write.element);
        }
      }
    }
    sortedWrites.copyRange(isCleared ? Memory.NULL : rootEntry, range, copier, output);
  }

  /** Applies the writes, inside a write section. {@link #reset} must precede further lookups. */
  void applyWrites(KeyGroup group, long rootEntry, ChangeTracker tracker) {
    while (isCleared && field.getSize(rootEntry) > 0) {
      long entry = field.getFirstEntry(rootEntry);
      change.getKey().loadFromEntry(entry);
      tracker.deleteEntry(group, entry, change);
    }
    if (firstWrite != null) {
      applyWrite(group, firstWrite, tracker);
    }
    if (laterWrites != null) {
      laterWrites.values().forEach(write -> applyWrite(group, write, tracker));
    }
  }

  private void copyStoredRange(
      long rootEntry, StoredRange range, EntryCopier copier, ByteWriter output) {
    for (SortedScan.Run run : scan.findRuns(field, rootEntry, range)) {
      for (int index = 0; index < run.size(); index++) {
        copier.copyMapEntry(scan.getEntry(run, index), rootKey, output);
      }
    }
  }

  private void applyWrite(KeyGroup group, Write write, ChangeTracker tracker) {
    long entry = selectEntry(group, write.mapKey);
    if (write.element.length > 0) {
      CellChange value = change.getCells()[0];
      value.setKeptElements(false, 0, 0);
      value.setAddedElements(1, write.element, 0, write.element.length);
      tracker.updateEntry(group, entry, change);
    } else if (entry != Memory.NULL) {
      tracker.deleteEntry(group, entry, change);
    }
  }

  /** Makes {@code mapKey} the key of {@link #change}, and returns its entry or the null address. */
  private long selectEntry(KeyGroup group, byte[] mapKey) {
    if (!Arrays.equals(mapKey, lastMapKey)) {
      change.getKey().setMapEntry(rootKey, field.getSlot(), mapKey);
      lastEntry = group.findEntry(change.getKey());
    }
    lastMapKey = mapKey;
    return lastEntry;
  }

  private @Nullable Write findWrite(byte[] mapKey) {
    if (firstWrite == null || Arrays.equals(firstWrite.mapKey, mapKey)) {
      return firstWrite;
    }
    return laterWrites == null ? null : laterWrites.get(ByteBuffer.wrap(mapKey));
  }

  private void addWrite(Write write) {
    if (firstWrite == null) {
      firstWrite = write;
      return;
    }
    if (laterWrites == null) {
      laterWrites = new LinkedHashMap<>();
    }
    laterWrites.put(ByteBuffer.wrap(write.mapKey), write);
  }
}
