package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.state.table.StoredRange;

/**
 * Read access to the encoded state of one key. Each method that returns a reader returns a copy of
 * {@link Elements}, valid until the next call unless stated otherwise.
 */
public interface KeyState {
  String getKey();

  /** Returns the elements of a list, oldest first, or the zero or one element of a value. */
  ByteReader readElements(int slot);

  int getElementCount(int slot);

  /** Returns one element if the map has {@code mapKey}, and none otherwise. */
  ByteReader readMapValue(int slot, byte[] mapKey);

  int getMapSize(int slot);

  /** Returns a key element and a value element for each entry. Later calls do not affect it. */
  ByteReader readMapEntries(int slot);

  /** Like {@link #readMapEntries}, for a range of a sorted map, in its order. */
  ByteReader readSortedEntries(int slot, StoredRange range);

  /** Returns the form that a key of the present codec has in a {@link StoredRange}. */
  byte[] toStoredKey(int slot, byte[] mapKey);
}
