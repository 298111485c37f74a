package io.keyflow.state.store;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.MapField;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The uncommitted writes of one transaction to a map. */
final class PendingMap {
  /** The written value of a removed entry: no element. */
  static final byte[] REMOVED = new byte[0];

  private final MapField field;
  private Map<ByteBuffer, byte[]> writes = new LinkedHashMap<>();
  private boolean isCleared;
  private int sizeChange;

  PendingMap(MapField field) {
    this.field = field;
  }

  void reset() {
    if (!writes.isEmpty()) {
      // Clearing would cost the size of the largest earlier transaction every time.
      writes = LinkedHashMap.newLinkedHashMap(1);
    }
    isCleared = false;
    sizeChange = 0;
  }

  void clearEntries() {
    reset();
    isCleared = true;
  }

  /** Records one element, or {@link #REMOVED}, for a key that exists or not before this write. */
  void putWrite(byte[] mapKey, byte[] element, boolean keyExists) {
    writes.put(ByteBuffer.wrap(mapKey), element);
    sizeChange += (element.length > 0 ? 1 : 0) - (keyExists ? 1 : 0);
  }

  /** Returns the key's element or {@link #REMOVED}, or null if its stored entry still applies. */
  byte @Nullable [] findWrite(byte[] mapKey) {
    byte[] element = writes.isEmpty() ? null : writes.get(ByteBuffer.wrap(mapKey));
    return element == null && isCleared ? REMOVED : element;
  }

  MapField getField() {
    return field;
  }

  Map<ByteBuffer, byte[]> getWrites() {
    return writes;
  }

  boolean isCleared() {
    return isCleared;
  }

  int getResultSize(long rootEntry) {
    return sizeChange + (isCleared || rootEntry == Memory.NULL ? 0 : field.getSize(rootEntry));
  }
}
