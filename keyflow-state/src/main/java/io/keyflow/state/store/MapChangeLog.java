package io.keyflow.state.store;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.MapEntryListener;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;

/**
 * Passes the changes of one map from the writer to a reader that is copying it.
 *
 * <p>Thread ownership: the writer calls {@link #onChange}, and one reader the other methods.
 */
final class MapChangeLog implements MapEntryListener {
  /** {@code element} is empty for a removal. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Change(byte[] mapKey, byte[] element) {
    long getSizeBytes() {
      return (long) OBJECT_BYTES_PER_CHANGE + mapKey.length + element.length;
    }
  }

  private static final int OBJECT_BYTES_PER_CHANGE = 96;
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  private final TableSchema schema;
  private final EntryKey rootKey;
  private final int slot;
  private final EntryCopier copier;
  private final ByteWriter element = new ByteWriter();
  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile long changeCount;
  private volatile boolean hasOverflowed;
  private long takenCount;

  MapChangeLog(TableSchema schema, EntryKey key, int slot) {
    this.schema = schema;
    this.slot = slot;
    byte[] keyBytes =
        Arrays.copyOfRange(key.getArray(), key.getOffset(), key.getOffset() + key.getLength());
    rootKey = new EntryKey(schema);
    rootKey.wrapBytes(Entry.ROOT, keyBytes, 0, keyBytes.length);
    copier = new EntryCopier(schema, IntUnaryOperator.identity());
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the writer changes the count.
  public void onChange(long entry, boolean isRemoval) {
    if (hasOverflowed || !rootKey.ownsMapEntry(entry, slot)) {
      return;
    }
    element.reset();
    if (!isRemoval) {
      copier.copyCell(schema.getMapValueCell(), entry, element);
    }
    var change = new Change(copier.copyMapKey(entry, rootKey), element.toByteArray());
    changes.add(change);
    changeCount++;
    hasOverflowed = queuedBytes.addAndGet(change.getSizeBytes()) > MAX_QUEUED_BYTES;
  }

  /** Inside a valid read section, this is the number of changes up to the section's version. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns whether the reader has fallen so far behind that later changes are missing. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** Moves the changes up to {@code endCount} to {@code elementsByKey}, and returns its growth. */
  long takeChanges(long endCount, Map<ByteBuffer, byte[]> elementsByKey) {
    long addedBytes = 0;
    for (; takenCount < endCount; takenCount++) {
      Change change = changes.remove();
      queuedBytes.addAndGet(-change.getSizeBytes());
      byte[] replaced = elementsByKey.put(ByteBuffer.wrap(change.mapKey), change.element);
      addedBytes +=
          replaced == null ? change.getSizeBytes() : change.element.length - replaced.length;
    }
    return addedBytes;
  }
}
