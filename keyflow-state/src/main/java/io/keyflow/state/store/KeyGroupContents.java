package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists the logical contents of a key group that no other thread changes. */
final class KeyGroupContents {
  private KeyGroupContents() {}

  /** Omits the cold keys. */
  static void visitContents(
      KeyGroup group,
      @Nullable Consumer<StoredKey> keyConsumer,
      Consumer<StoredTimer> timerConsumer,
      Consumer<StoredHeldEntry> heldConsumer) {
    var key = new EntryKey(group.getSchema());
    var converter = new ElementConverter(group.getSchema().getLayout());
    group.forEachHotEntry(
        entry -> {
          key.loadFromEntry(entry);
          if (Entry.isKey(entry) && keyConsumer != null) {
            if (!group.getSchema().hasOnlyDroppedStates(entry)) {
              keyConsumer.accept(copyKey(group.getSchema(), converter, entry, key));
            }
          } else if (key.getKind() == Entry.TIMER) {
            timerConsumer.accept(
                new StoredTimer(
                    key.getRootKey().decodeText(), key.getNamespace(), key.getTimerTimestamp()));
          } else if (key.getKind() == Entry.HELD) {
            heldConsumer.accept(
                new StoredHeldEntry(
                    key.getRootKey().decodeText(),
                    key.getNamespace(),
                    key.getTimerTimestamp(),
                    HeldEntries.copyElement(
                        group.getSchema(),
                        new EntryCopier(group.getSchema(), length -> length),
                        entry)));
          }
        });
  }

  /** Reads each segment of the key group once, and passes on the keys whose stubs refer to it. */
  static void visitColdKeys(
      KeyGroup group,
      Function<SegmentUsage, byte[]> segmentReader,
      Consumer<StoredKey> keyConsumer) {
    TableSchema schema = group.getSchema();
    var key = new EntryKey(schema);
    var converter = new ElementConverter(schema.getLayout());
    var decoder = new ColdRecordDecoder(schema);
    var recordGroup = new KeyGroup(group.getId(), schema);
    for (SegmentUsage segment : group.listSegments()) {
      byte[] bytes = segmentReader.apply(segment);
      SegmentFormat.readKeyGroup(segment.id(), bytes);
      long liveBytes = 0;
      for (int offset = SegmentFormat.HEADER_BYTES; offset < bytes.length; ) {
        int length = SegmentFormat.verifyRecordAt(segment.id(), bytes, offset);
        var address = new ColdAddress(group.getId(), segment.id(), offset, length);
        offset += length;
        ColdRecord record = ColdRecord.parseVerified(address, bytes, address.offset());
        key.wrapBytes(Entry.ROOT, record.getKey(), 0, record.getKey().length);
        long stubEntry = group.findEntry(key);
        if (!address.equals(group.findColdAddress(stubEntry))) {
          continue;
        }
        liveBytes += length;
        decoder.checkRecord(record, key, Entry.getVersion(stubEntry));
        if (decoder.hasState(record) && !key.isListPart()) {
          try {
            long entry = decoder.copyRecord(record, Entry.getTimestamp(stubEntry), recordGroup);
            keyConsumer.accept(copyKey(schema, converter, entry, key));
          } finally {
            recordGroup.clear();
          }
        }
      }
      if (liveBytes != segment.liveBytes()) {
        throw new CorruptSegmentException(
            segment.id(),
            0,
            "it has %d bytes of the stubs' records, expected %d"
                .formatted(liveBytes, segment.liveBytes()));
      }
    }
  }

  private static StoredKey copyKey(
      TableSchema schema, ElementConverter converter, long entry, EntryKey key) {
    var copier = new EntryCopier(schema, length -> length);
    var elementsBySlot = new ArrayList<ByteReader>();
    for (int slot = 0; slot < schema.getLayout().slots().size(); slot++) {
      var elements = new ByteWriter();
      if (!schema.getLayout().slots().get(slot).isDropped()) {
        copier.copySlot(slot, entry, key, elements);
      }
      elementsBySlot.add(
          converter.copyState(
              slot, new ByteReader().wrap(elements.getArray(), 0, elements.getPosition())));
    }
    return new StoredKey(
        key.decodeText(), Entry.getVersion(entry), Entry.getTimestamp(entry), elementsBySlot);
  }
}
