package io.keyflow.state.store;

import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;

/**
 * Loads the map entries that the next transactions will probably access. It changes nothing.
 *
 * <p>Thread ownership: the store's writer.
 */
public final class MapEntryPrefetcher {
  private final KeyGroupDirectory directory;
  private final Prefetcher prefetcher;
  private final EntryKey rootKey;
  private final EntryKey entryKey;
  private int keyGroup;
  private int entryCount;

  MapEntryPrefetcher(TableSchema schema, KeyGroupDirectory directory) {
    this.directory = directory;
    prefetcher = new Prefetcher(schema);
    rootKey = new EntryKey(schema);
    entryKey = new EntryKey(schema);
  }

  /** Selects the key to which {@link #addEntry} applies. */
  public void selectKey(int keyGroup, byte[] array, int offset, int length, int keyHash) {
    this.keyGroup = keyGroup;
    rootKey.wrapHashedBytes(Entry.ROOT, array, offset, length, keyHash);
  }

  /** Announces an encoded map key of the map in {@code slot}. */
  public void addEntry(int slot, byte[] array, int offset, int length) {
    if (entryCount == Prefetcher.BATCH_SIZE) {
      prefetchEntries();
    }
    entryKey.setMapEntry(rootKey, slot, array, offset, length);
    prefetcher.addKey(directory.getGroup(keyGroup), entryKey.getHash());
    entryCount++;
  }

  /** Loads the announced entries into the cache, overlapping their misses. */
  public void prefetchEntries() {
    prefetcher.prefetchKeys();
    entryCount = 0;
  }
}
