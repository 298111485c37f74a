package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.log.ChangeTracker;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the chunks of the lists that transactions wait to read, and joins each {@link
 * ListPrefix} to its tail once all have arrived.
 *
 * <p>Invariant: the prefix of an awaited list does not change, unless its wait is cancelled.
 *
 * <p>Thread ownership: the store's writer.
 */
final class ListPrefixLoader {
  private record AwaitedKey(KeyGroup group, ByteBuffer key) {}

  private static final class AwaitedList {
    final byte[] key;
    final int slot;
    final SequencedMap<Long, ListChunk> missingChunks = new LinkedHashMap<>();
    final Map<Long, ColdRecord> recordsByChunkId = new HashMap<>();
    boolean isRecentlyUsed = true;

    AwaitedList(byte[] key, int slot) {
      this.key = key;
      this.slot = slot;
    }
  }

  private final TableSchema schema;
  private final ChangeTracker tracker;
  private final ListPrefixWriter writer;
  private final ListPrefix prefix;
  private final EntryKey ownerKey;
  private final Map<AwaitedKey, AwaitedList> lists = new LinkedHashMap<>();

  ListPrefixLoader(TableSchema schema, ChangeTracker tracker, ListPrefixWriter writer) {
    this.schema = schema;
    this.tracker = tracker;
    this.writer = writer;
    prefix = new ListPrefix(schema);
    ownerKey = new EntryKey(schema);
  }

  /** Begins to wait for a list that has a prefix. */
  void awaitList(KeyGroup group, EntryKey key, int slot) {
    int keyEnd = key.getOffset() + key.getLength();
    var list = new AwaitedList(Arrays.copyOfRange(key.getArray(), key.getOffset(), keyEnd), slot);
    prefix.locatePrefix(group, key, slot);
    prefix.listChunks().forEach(chunk -> list.missingChunks.put(chunk.id(), chunk));
    lists.put(new AwaitedKey(group, ByteBuffer.wrap(list.key)), list);
  }

  boolean isAwaited(KeyGroup group, EntryKey key) {
    return findList(group, key) != null;
  }

  /** Returns the first chunk that the key waits for, if any. */
  @Nullable ColdAddress findMissingChunk(KeyGroup group, EntryKey key) {
    AwaitedList list = findList(group, key);
    if (list == null || list.missingChunks.isEmpty()) {
      return null;
    }
    list.isRecentlyUsed = true;
    return listMissingChunks(group, list, 1).getFirst();
  }

  /** Returns the first {@code maxCount} missing chunks of each awaited list. */
  List<ColdAddress> listMissingChunks(int maxCount) {
    var addresses = new ArrayList<ColdAddress>();
    lists.forEach((key, list) -> addresses.addAll(listMissingChunks(key.group, list, maxCount)));
    return addresses;
  }

  /** Keeps the record of a chunk, and returns true, if its list is awaited. */
  boolean addChunk(KeyGroup group, ColdRecord record) {
    ListPrefix.selectOwner(record.getKey(), ownerKey);
    AwaitedList list = findList(group, ownerKey);
    long chunkId = ListPrefix.getChunkId(record.getKey());
    ListChunk chunk = list == null ? null : list.missingChunks.get(chunkId);
    if (list == null || chunk == null) {
      return false;
    }
    var _ = chunk.readElements(record, 0);
    list.missingChunks.remove(chunkId);
    list.recordsByChunkId.put(chunkId, record);
    return true;
  }

  /** Makes the awaited list of a hot key whole. All its chunks must have arrived. */
  void joinList(KeyGroup group, EntryKey key) {
    AwaitedList list = requireNonNull(findList(group, key));
    cancelWait(group, key);
    prefix.locatePrefix(group, key, list.slot);
    var elements = new ByteWriter();
    for (ListChunk chunk : prefix.listChunks()) {
      ColdRecord record = requireNonNull(list.recordsByChunkId.remove(chunk.id()));
      chunk.copyElements(record, prefix.getFirstIndex(), elements);
    }
    long entry = group.findEntry(key);
    int count = prefix.getElementCount() + schema.countElements(list.slot, entry);
    new EntryCopier(schema, length -> length).copyCell(schema.getCell(list.slot), entry, elements);
    var change = new EntryChange(schema);
    change.getKey().wrapBytes(Entry.ROOT, list.key, 0, list.key.length);
    CellChange cell = change.getCells()[schema.getFieldIndex(list.slot)];
    cell.setKeptElements(false, 0, 0);
    cell.setAddedElements(count, elements.getArray(), 0, elements.getPosition());
    group.getLock().beginWrite();
    tracker.updateEntry(group, entry, change);
    writer.trimPrefix(group, key, list.slot, 0);
    group.getLock().endWrite();
    Compaction.compactAfterWrite(group);
  }

  void cancelWait(KeyGroup group, EntryKey key) {
    if (!lists.isEmpty()) {
      lists.remove(wrapKey(group, key));
    }
  }

  void cancelWaits(int keyGroup) {
    lists.keySet().removeIf(key -> key.group.getId() == keyGroup);
  }

  void cancelAllWaits() {
    lists.clear();
  }

  /** Cancels the waits that no transaction has asked about since the previous call. */
  void cancelIdleWaits() {
    lists.values().removeIf(list -> !list.isRecentlyUsed);
    lists.values().forEach(list -> list.isRecentlyUsed = false);
  }

  private List<ColdAddress> listMissingChunks(KeyGroup group, AwaitedList list, int maxCount) {
    ownerKey.wrapBytes(Entry.ROOT, list.key, 0, list.key.length);
    prefix.locatePrefix(group, ownerKey, list.slot);
    return list.missingChunks.keySet().stream()
        .limit(maxCount)
        .map(chunkId -> requireNonNull(prefix.findAddress(group, chunkId)))
        .toList();
  }

  private @Nullable AwaitedList findList(KeyGroup group, EntryKey key) {
    return lists.isEmpty() ? null : lists.get(wrapKey(group, key));
  }

  private static AwaitedKey wrapKey(KeyGroup group, EntryKey key) {
    return new AwaitedKey(group, ByteBuffer.wrap(key.getArray(), key.getOffset(), key.getLength()));
  }
}
