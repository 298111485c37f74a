package io.keyflow.operators.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.operators.StageOperator;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyedStore;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The listed keys of one key group that a fill or a sweep has yet to visit.
 *
 * <p>Thread ownership: the keyed task.
 */
final class KeyCursor {
  /** While the first key is being loaded, this many are requested, so that their reads overlap. */
  private static final int LOOKAHEAD_KEY_COUNT = 128;

  private final StageOperator<?> operator;
  private final KeyedStore store;
  private final Queue<byte[]> keys = new ArrayDeque<>();
  private int keyGroup = -1;

  KeyCursor(StageOperator<?> operator, KeyedStore store) {
    this.operator = operator;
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

  /**
   * Begins a transaction on the first key, which removes that key if it has expired. Returns false
   * if the key is cold. The task is then woken up once it has been loaded (K11).
   */
  boolean tryBeginTransaction() {
    byte[] key = keys.element();
    store.beginTransaction(
        keyGroup, key, 0, key.length, store.computeKeyHash(key, 0, key.length), 0);
    if (store.getTransaction().getColdAddress() == null) {
      return true;
    }
    keys.stream()
        .limit(LOOKAHEAD_KEY_COUNT)
        .forEach(next -> operator.tryLoadKey(new GroupedKey(keyGroup, new String(next, UTF_8))));
    return false;
  }

  void removeKey() {
    keys.remove();
  }
}
