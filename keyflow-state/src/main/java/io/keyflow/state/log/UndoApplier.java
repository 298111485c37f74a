package io.keyflow.state.log;

import io.keyflow.state.ByteQueue;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Applies the records of undo log segments, newest first, in prefetched batches. */
final class UndoApplier {
  private final TableSchema schema;
  private final IntFunction<@Nullable KeyGroup> groups;
  private final UndoLog.KeyListener keyListener;
  private final Prefetcher prefetcher;
  private final RecordInput input = new RecordInput();
  private final List<ChangeRecord> records = new ArrayList<>();
  private final List<KeyGroup> recordGroups = new ArrayList<>();

  UndoApplier(
      TableSchema schema, IntFunction<@Nullable KeyGroup> groups, UndoLog.KeyListener keyListener) {
    this.keyListener = keyListener;
    this.schema = schema;
    this.groups = groups;
    this.prefetcher = new Prefetcher(schema);
  }

  /** Takes ownership of {@code bytes}, which are whole records. */
  void undoRecords(ByteQueue bytes, int sizeBytes) {
    try (input;
        bytes) {
      input.openStream(bytes, sizeBytes);
      input.startBlock(sizeBytes);
      input.refillBuffer();
      recordGroups.clear();
      while (input.hasRemaining()) {
        readRecord();
      }
      for (int end = recordGroups.size(); end > 0; end -= Prefetcher.BATCH_SIZE) {
        undoBatch(Math.max(0, end - Prefetcher.BATCH_SIZE), end);
      }
    }
  }

  /** Reads one record, and skips it if its key group has been dropped. */
  private void readRecord() {
    input.bufferBytes(0);
    KeyGroup group = groups.apply(input.getReader().readVarInt());
    if (records.size() == recordGroups.size()) {
      records.add(new ChangeRecord(schema));
    }
    records.get(recordGroups.size()).readFrom(input, true);
    if (group != null) {
      recordGroups.add(group);
    }
  }

  private void undoBatch(int start, int end) {
    int timerDomain = -1;
    for (int index = start; index < end; index++) {
      timerDomain = Math.max(timerDomain, records.get(index).getTimerDomain());
      prefetcher.addKey(recordGroups.get(index), records.get(index).getKeyHash());
    }
    if (timerDomain < 0) {
      prefetcher.prefetchKeys();
    } else {
      prefetcher.prefetchTimers(timerDomain);
    }
    for (int index = end - 1; index >= start; index--) {
      KeyGroup group = recordGroups.get(index);
      group.getLock().beginWrite();
      long entry = records.get(index).applyTo(group, prefetcher.getProbeHint(index - start));
      if (entry != Memory.NULL) {
        schema.getShape(Entry.getKind(entry)).markClean(entry);
      }
      records.get(index).reportKey(group, keyListener);
      group.getLock().endWrite();
    }
  }
}
