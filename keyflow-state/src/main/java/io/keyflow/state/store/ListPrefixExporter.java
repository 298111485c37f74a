package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.StateLayout;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Adds its {@link ListPrefix} to each list of the keys that pass. The chunks of one list are spread
 * over many segments, so keys are completed in batches, each of which reads a segment once.
 *
 * <p>Thread ownership: one thread. No other may change the key group.
 */
final class ListPrefixExporter {
  private static final long MAX_BATCH_BYTES = 32 << 20;

  private final KeyGroup group;
  private final Function<SegmentUsage, byte[]> segmentReader;
  private final Consumer<StoredKey> consumer;
  private final ListPrefix prefix;
  private final EntryKey key;
  private final ElementConverter converter;
  private final List<StoredKey> batch = new ArrayList<>();
  private final Map<SegmentId, List<ColdAddress>> addressesBySegment = new HashMap<>();
  private long batchBytes;

  ListPrefixExporter(
      KeyGroup group, Function<SegmentUsage, byte[]> segmentReader, Consumer<StoredKey> consumer) {
    this.group = group;
    this.segmentReader = segmentReader;
    this.consumer = consumer;
    prefix = new ListPrefix(group.getSchema());
    key = new EntryKey(group.getSchema());
    converter = new ElementConverter(group.getSchema().getLayout());
  }

  /** Takes a key whose lists have only their tails. */
  void addKey(StoredKey storedKey) {
    long previousBytes = batchBytes;
    for (int slot = 0; slot < storedKey.elementsBySlot().size(); slot++) {
      for (ListChunk chunk : listChunks(storedKey, slot)) {
        ColdAddress address = requireNonNull(prefix.findAddress(group, chunk.id()));
        addressesBySegment.computeIfAbsent(address.segment(), _ -> new ArrayList<>()).add(address);
        batchBytes += chunk.sizeBytes();
      }
    }
    if (batchBytes == previousBytes) {
      consumer.accept(storedKey);
      return;
    }
    batch.add(storedKey);
    if (batchBytes >= MAX_BATCH_BYTES) {
      finishBatch();
    }
  }

  /** Must follow the last key. */
  void finishBatch() {
    var records = new HashMap<ColdAddress, ColdRecord>();
    for (SegmentUsage segment : group.listSegments()) {
      List<ColdAddress> addresses = addressesBySegment.remove(segment.id());
      if (addresses != null) {
        byte[] bytes = segmentReader.apply(segment);
        addresses.forEach(address -> records.put(address, parseRecord(address, bytes)));
      }
    }
    batch.forEach(storedKey -> consumer.accept(addPrefixes(storedKey, records)));
    batch.clear();
    batchBytes = 0;
  }

  private StoredKey addPrefixes(StoredKey storedKey, Map<ColdAddress, ColdRecord> records) {
    var elementsBySlot = new ArrayList<ByteReader>();
    for (int slot = 0; slot < storedKey.elementsBySlot().size(); slot++) {
      var elements = new ByteWriter();
      for (ListChunk chunk : listChunks(storedKey, slot)) {
        ColdRecord record = requireNonNull(records.remove(prefix.findAddress(group, chunk.id())));
        appendBytes(
            converter.convertValues(slot, chunk.readElements(record, prefix.getFirstIndex())),
            elements);
      }
      appendBytes(storedKey.elementsBySlot().get(slot), elements);
      elementsBySlot.add(new ByteReader().wrap(elements.getArray(), 0, elements.getPosition()));
    }
    return new StoredKey(
        storedKey.key(), storedKey.version(), storedKey.timestamp(), elementsBySlot);
  }

  /** Also selects the list in {@link #prefix}. */
  private List<ListChunk> listChunks(StoredKey storedKey, int slot) {
    StateLayout.Slot state = group.getSchema().getLayout().slots().get(slot);
    if (!group.hasListParts() || state.kind() != StateLayout.SlotKind.LIST || state.isDropped()) {
      return List.of();
    }
    byte[] keyBytes = storedKey.key().getBytes(UTF_8);
    key.wrapBytes(Entry.ROOT, keyBytes, 0, keyBytes.length);
    return prefix.locatePrefix(group, key, slot) ? prefix.listChunks() : List.of();
  }

  private static ColdRecord parseRecord(ColdAddress address, byte[] segment) {
    int start = Math.min(address.offset(), segment.length);
    return ColdRecord.parse(address, Arrays.copyOfRange(segment, start, start + address.length()));
  }

  private static void appendBytes(ByteReader input, ByteWriter output) {
    output.writeBytes(input.getArray(), input.getPosition(), input.getRemaining());
  }
}
