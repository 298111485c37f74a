package io.keyflow.state.store;

import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Lists the keys of one key group at a time, as UTF-8 copies, for a caller that later begins
 * transactions on them. Each method returns the number of entries that it has inspected.
 *
 * <p>Thread ownership: the store's writer, outside of transactions.
 */
public final class KeyScanner {
  private final KeyGroupDirectory directory;
  private final ExpiryClock clock;
  private final EntryKey key;
  private final EntryKey headerKey;

  KeyScanner(TableSchema schema, KeyGroupDirectory directory, ExpiryClock clock) {
    this.directory = directory;
    this.clock = clock;
    key = new EntryKey(schema);
    headerKey = new EntryKey(schema);
  }

  /** Returns whether the store has a TTL, or keys that expired under an earlier one. */
  public boolean canKeysExpire() {
    return clock.computeExpiryBound() != Long.MIN_VALUE;
  }

  public int listKeys(int keyGroup, Consumer<byte[]> receiver) {
    KeyGroup group = directory.getGroup(keyGroup);
    group.forEachEntry(
        entry -> {
          if (Entry.isKey(entry)) {
            key.loadFromEntry(entry);
            receiver.accept(copyKey());
          }
        });
    return group.getEntryCount();
  }

  /** Lists the keys that the start of a transaction would remove. */
  public int listExpiredKeys(int keyGroup, Consumer<byte[]> receiver) {
    KeyGroup group = directory.getGroup(keyGroup);
    if (!clock.isExpired(group, group.getOldestTimestamp())) {
      return 0;
    }
    // The listed keys count for the new bound, since the caller may never get to remove them.
    group.setOldestTimestamp(Long.MAX_VALUE);
    group.forEachEntry(
        entry -> {
          if (!Entry.isKey(entry)) {
            return;
          }
          long timestamp = Entry.getTimestamp(entry);
          if (clock.isExpired(group, timestamp)) {
            key.loadFromEntry(entry);
            if (group.findHeldHeader(key, headerKey) != Memory.NULL) {
              return; // The key's release resets the bound.
            }
            receiver.accept(copyKey());
          }
          group.setOldestTimestamp(Math.min(group.getOldestTimestamp(), timestamp));
        });
    return group.getEntryCount();
  }

  private byte[] copyKey() {
    return Arrays.copyOf(key.getArray(), key.getLength());
  }
}
