package io.keyflow.operators;

import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.KeyedStore;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks ahead in a batch: it hashes the next records' keys, prefetches their state into the CPU
 * cache, and finds their cold keys.
 *
 * <p>Thread ownership: the keyed task.
 */
final class RecordPrefetcher {
  private final KeyedStore store;
  private final @Nullable MapLookahead mapLookahead;
  private final int[] keyHashes = new int[KeyedStore.PREFETCH_BATCH_SIZE];

  RecordPrefetcher(StageNode<?> stage, StateSlots slots, KeyedStore store) {
    this.store = store;
    mapLookahead = MapLookahead.createIfNeeded(stage, slots, store);
  }

  /** Returns the key hash of record number {@code index} of the last {@link #prefetchRecords}. */
  int getKeyHash(int index) {
    return keyHashes[index];
  }

  /** Learns which map entries the call for the record at {@code batch[start]} has used. */
  void observeRecord(byte[] batch, int start) {
    if (mapLookahead != null) {
      mapLookahead.observeRecord(batch, start);
    }
  }

  /** See {@link KeyedOperator#visitColdKeys}. */
  int visitColdKeys(byte[] batch, int start, int end, Predicate<ColdAddress> visitor) {
    int position = start;
    while (position < end) {
      int recordCount = prefetchRootEntries(batch, position, end);
      for (int index = 0; index < recordCount; index++) {
        ColdAddress address =
            store
                .getColdKeys()
                .findColdKey(
                    RecordLayout.getKeyGroup(batch, position),
                    batch,
                    position + RecordLayout.HEADER_BYTES,
                    RecordLayout.getKeyLength(batch, position),
                    keyHashes[index]);
        if (address != null && !visitor.test(address)) {
          return position;
        }
        position += RecordLayout.getRecordSize(batch, position);
      }
    }
    return position;
  }

  /** Hashes and prefetches the keys of the next records, and returns how many there are. */
  int prefetchRecords(byte[] batch, int start, int end) {
    int recordCount = 0;
    for (int position = start; position < end && recordCount < keyHashes.length; ) {
      int recordSize = RecordLayout.getRecordSize(batch, position);
      int keyLength = RecordLayout.getKeyLength(batch, position);
      Objects.checkFromToIndex(RecordLayout.HEADER_BYTES + keyLength, recordSize, end - position);
      int keyHash = store.computeKeyHash(batch, position + RecordLayout.HEADER_BYTES, keyLength);
      store.addPrefetchKey(RecordLayout.getKeyGroup(batch, position), keyHash);
      keyHashes[recordCount++] = keyHash;
      position += recordSize;
    }
    store.prefetchKeys();
    if (mapLookahead != null) {
      mapLookahead.prefetchEntries(batch, start, recordCount, keyHashes);
    }
    return recordCount;
  }

  /** Like {@link #prefetchRecords}, for the look-ahead, whose key groups may be missing. */
  private int prefetchRootEntries(byte[] batch, int start, int end) {
    ColdKeys coldKeys = store.getColdKeys();
    int recordCount = 0;
    for (int position = start; position < end && recordCount < keyHashes.length; ) {
      int keyLength = RecordLayout.getKeyLength(batch, position);
      int keyHash = store.computeKeyHash(batch, position + RecordLayout.HEADER_BYTES, keyLength);
      coldKeys.addPrefetchKey(RecordLayout.getKeyGroup(batch, position), keyHash);
      keyHashes[recordCount++] = keyHash;
      position += RecordLayout.getRecordSize(batch, position);
    }
    coldKeys.prefetchKeys();
    return recordCount;
  }
}
