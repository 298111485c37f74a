package io.keyflow.operators.index;

import io.keyflow.state.store.KeyedStore;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The listed keys of one key group that a fill or a sweep has yet to visit.
 *
 * <p>Thread ownership: the keyed task.
 */
final class KeyCursor {
  private final KeyedStore store;
  private final Queue<byte[]> keys = new ArrayDeque<>();
  private int keyGroup = -1;

  KeyCursor(KeyedStore store) {
    this.store = store;
  }

  /** Returns -1 before the first {@link #selectKeyGroup}. */
  int getKeyGroup() {
    return keyGroup;
  }

  /** Discards the remaining keys. */
  void selectKeyGroup(int newKeyGroup) {
    keyGroup = newKeyGroup;
    keys.clear();
  }

  void addKey(byte[] key) {
    keys.add(key);
  }

  boolean hasKey() {
    return !keys.isEmpty();
  }

  /** Begins a transaction on the first key, which removes that key if it has expired. */
  void beginTransaction() {
    byte[] key = keys.element();
    store.beginTransaction(
        keyGroup, key, 0, key.length, store.computeKeyHash(key, 0, key.length), 0);
  }

  void removeKey() {
    keys.remove();
  }
}
