package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the chunks of the lists that transactions wait to read, and joins each {@link
 * ListPrefix} to its tail once all have arrived.
 *
 * <p>Invariants: the prefix of an awaited list does not change, unless its wait is cancelled. All
 * the heap that a list needs here is allocated before its wait, within the {@link ListLoadBudget}.
 *
 * <p>Thread ownership: the store's writer.
 */
final class ListPrefixLoader {
  private record AwaitedKey(KeyGroup group, ByteBuffer key) {}

  /** {@code endOffset} is where the chunk's elements end in its list's buffer. */
  private record MissingChunk(ListChunk chunk, int endOffset) {}

  private static final class AwaitedList {
    final byte[] key;
    final int slot;
    final long firstIndex;
    final ByteWriter elements;
    final int reservedBytes;
    final SequencedMap<Long, MissingChunk> missingChunks = new LinkedHashMap<>();

    /** Above 0 if the list has dropped a part of its first chunk. */
    int startOffset;

    boolean isRecentlyUsed = true;

    AwaitedList(byte[] key, int slot, long firstIndex, ByteWriter elements) {
      this.key = key;
      this.slot = slot;
      this.firstIndex = firstIndex;
      this.elements = elements;
      reservedBytes = elements.getArray().length;
    }
  }

  private final TableSchema schema;
  private final ChangeTracker tracker;
  private final ListPrefixWriter writer;
  private final ListLoadBudget budget;
  private final ListPrefix prefix;
  private final EntryKey ownerKey;
  private final Map<AwaitedKey, AwaitedList> lists = new LinkedHashMap<>();

  ListPrefixLoader(
      TableSchema schema, ChangeTracker tracker, ListPrefixWriter writer, ListLoadBudget budget) {
    this.budget = budget;
    this.schema = schema;
    this.tracker = tracker;
    this.writer = writer;
    prefix = new ListPrefix(schema);
    ownerKey = new EntryKey(schema);
  }

  /**
   * Begins to wait for a list that has a prefix. {@code buffer} has room for the whole list, and
   * holds its capacity of the budget, which the end of the wait releases. Without capacity, the
   * wait ends with the first chunk, so that the call is repeated and asks the budget again.
   */
  void awaitList(KeyGroup group, EntryKey key, int slot, ByteWriter buffer) {
    cancelWait(group, key);
    prefix.locatePrefix(group, key, slot);
    byte[] keyBytes =
        Arrays.copyOfRange(key.getArray(), key.getOffset(), key.getOffset() + key.getLength());
    var list = new AwaitedList(keyBytes, slot, prefix.getFirstIndex(), buffer);
    List<ListChunk> chunks = prefix.listChunks();
    if (list.reservedBytes == 0) {
      list.missingChunks.put(chunks.getFirst().id(), new MissingChunk(chunks.getFirst(), 0));
    } else {
      for (ListChunk chunk : chunks) {
        int offset = buffer.reserve(chunk.sizeBytes());
        list.missingChunks.put(chunk.id(), new MissingChunk(chunk, offset + chunk.sizeBytes()));
      }
    }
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

  /** Copies the elements of a chunk, and returns true, if its list is awaited. */
  boolean addChunk(KeyGroup group, ColdRecord record) {
    ListPrefix.selectOwner(record.getKey(), ownerKey);
    AwaitedList list = findList(group, ownerKey);
    long chunkId = ListPrefix.getChunkId(record.getKey());
    MissingChunk missing = list == null ? null : list.missingChunks.get(chunkId);
    if (list == null || missing == null) {
      return false;
    }
    if (list.reservedBytes == 0) {
      cancelWait(group, ownerKey);
      return true;
    }
    ByteReader elements = missing.chunk().readElements(record, list.firstIndex);
    int length = elements.getRemaining();
    int offset = missing.endOffset() - length;
    System.arraycopy(
        elements.getArray(), elements.getPosition(), list.elements.getArray(), offset, length);
    if (length < missing.chunk().sizeBytes()) {
      list.startOffset = Math.max(list.startOffset, offset);
    }
    list.missingChunks.remove(chunkId);
    return true;
  }

  /** Makes the awaited list of a hot key whole. All its chunks must have arrived. */
  void joinList(KeyGroup group, EntryKey key) {
    AwaitedList list = requireNonNull(findList(group, key));
    prefix.locatePrefix(group, key, list.slot);
    ByteWriter elements = list.elements;
    long entry = group.findEntry(key);
    int count = prefix.getElementCount() + schema.countElements(list.slot, entry);
    new EntryCopier(schema, length -> length).copyCell(schema.getCell(list.slot), entry, elements);
    var change = new EntryChange(schema);
    change.getKey().wrapBytes(Entry.ROOT, list.key, 0, list.key.length);
    CellChange cell = change.getCells()[schema.getFieldIndex(list.slot)];
    cell.setKeptElements(false, 0, 0);
    cell.setAddedElements(
        count, elements.getArray(), list.startOffset, elements.getPosition() - list.startOffset);
    group.getLock().beginWrite();
    tracker.updateEntry(group, entry, change);
    writer.trimPrefix(group, key, list.slot, 0);
    group.getLock().endWrite();
    cancelWait(group, key);
    Compaction.compactAfterWrite(group);
  }

  void cancelWait(KeyGroup group, EntryKey key) {
    AwaitedList list = lists.isEmpty() ? null : lists.remove(wrapKey(group, key));
    if (list != null) {
      budget.releaseBytes(list.reservedBytes);
    }
  }

  void cancelWaits(int keyGroup) {
    cancelWaitsIf((key, _) -> key.group.getId() == keyGroup);
  }

  void cancelAllWaits() {
    cancelWaitsIf((_, _) -> true);
  }

  /** Cancels the waits that no transaction has asked about since the previous call. */
  void cancelIdleWaits() {
    cancelWaitsIf((_, list) -> !list.isRecentlyUsed);
    lists.values().forEach(list -> list.isRecentlyUsed = false);
  }

  private void cancelWaitsIf(BiPredicate<AwaitedKey, AwaitedList> isCancelled) {
    for (var entries = lists.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<AwaitedKey, AwaitedList> entry = entries.next();
      if (isCancelled.test(entry.getKey(), entry.getValue())) {
        budget.releaseBytes(entry.getValue().reservedBytes);
        entries.remove();
      }
    }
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
