package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the logical contents of a key group that no other thread changes. */
final class KeyGroupContents {
  private KeyGroupContents() {}

  static void visitContents(
      KeyGroup group,
      @Nullable Consumer<StoredKey> keyConsumer,
      Consumer<StoredTimer> timerConsumer,
      Consumer<StoredHeldEntry> heldConsumer) {
    var key = new EntryKey(group.getSchema());
    var converter = new ElementConverter(group.getSchema().getLayout());
    group.forEachEntry(
        entry -> {
          key.loadFromEntry(entry);
          if (key.getKind() == Entry.ROOT && keyConsumer != null) {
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
