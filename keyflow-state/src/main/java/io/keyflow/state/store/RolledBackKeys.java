package io.keyflow.state.store;

import io.keyflow.state.log.UndoLog;
import io.keyflow.state.table.KeyGroup;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The keys of one store whose value may be older than one that a reader has seen, here or on an
 * earlier owner (R4). It accumulates over rollbacks until {@link #clear}. Keys are held as 32-bit
 * hashes, so a few other keys match too.
 *
 * <p>Thread ownership: the store's writer changes it. Any thread may call the {@code contains}
 * methods, whose results are arbitrary during a rollback.
 */
final class RolledBackKeys implements UndoLog.KeyListener {
  private static final int EMPTY = 0;
  private static final int MIN_CAPACITY = 256;
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  private final AtomicLongArray keyGroupBits =
      new AtomicLongArray(Math.ceilDiv(StoreFactory.KEY_GROUP_LIMIT, Long.SIZE));

  /** An open-addressing table that is at most half full. */
  private volatile int[] hashes = new int[MIN_CAPACITY];

  private volatile long maxExpiredTimestamp = Long.MIN_VALUE;
  private int hashCount;

  @Override
  public void onKeyUndone(KeyGroup group, int keyHash) {
    int[] table = hashes;
    int hash = combineHashes(group.getId(), keyHash);
    int index = findIndex(table, hash);
    if (table[index] == EMPTY) {
      table[index] = hash;
      if (++hashCount * 2 > table.length) {
        hashes = growTable(table);
      }
    }
  }

  /** Adds every key of a key group. It must precede the publication of an adopted key group. */
  void addKeyGroup(int keyGroup) {
    int index = keyGroup / Long.SIZE;
    keyGroupBits.set(index, keyGroupBits.get(index) | (1L << keyGroup));
  }

  /** Adds the keys that were last changed up to {@code timestamp}, and have been seen expired. */
  void addExpiredKeys(long timestamp) {
    maxExpiredTimestamp = Math.max(maxExpiredTimestamp, timestamp);
  }

  void clear() {
    hashes = new int[MIN_CAPACITY];
    hashCount = 0;
    maxExpiredTimestamp = Long.MIN_VALUE;
    for (int index = 0; index < keyGroupBits.length(); index++) {
      keyGroupBits.set(index, 0);
    }
  }

  boolean containsKey(int keyGroup, int keyHash) {
    int[] table = hashes;
    return (keyGroupBits.get(keyGroup / Long.SIZE) & (1L << keyGroup)) != 0
        || table[findIndex(table, combineHashes(keyGroup, keyHash))] != EMPTY;
  }

  /** Returns whether a key that was last changed at {@code timestamp} had expired. */
  boolean containsTimestamp(long timestamp) {
    return timestamp <= maxExpiredTimestamp;
  }

  private static int combineHashes(int keyGroup, int keyHash) {
    int hash = keyHash + keyGroup * HASH_MULTIPLIER;
    return hash == EMPTY ? 1 : hash;
  }

  /** Returns the index of {@code hash}, or of the empty slot that it would take. */
  private static int findIndex(int[] table, int hash) {
    int index = hash & (table.length - 1);
    while (table[index] != EMPTY && table[index] != hash) {
      index = (index + 1) & (table.length - 1);
    }
    return index;
  }

  private static int[] growTable(int[] table) {
    int[] grown = new int[4 * table.length];
    for (int hash : table) {
      if (hash != EMPTY) {
        grown[findIndex(grown, hash)] = hash;
      }
    }
    return grown;
  }
}
