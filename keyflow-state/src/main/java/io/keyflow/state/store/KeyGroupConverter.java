package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.evolution.StageMigration;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.CellChange;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryChange;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;

/**
 * Copies a key group into another layout. Versions, timestamps, timers and held entries stay as
 * they are.
 */
final class KeyGroupConverter {
  private final KeyGroup target;
  private final StageMigration migration;
  private final EntryChange rootChange;
  private final EntryChange childChange;

  private KeyGroupConverter(KeyGroup target, StageMigration migration) {
    this.target = target;
    this.migration = migration;
    this.rootChange = new EntryChange(target.getSchema());
    this.childChange = new EntryChange(target.getSchema());
  }

  /** Replaces the contents of {@code target} with the converted contents of {@code source}. */
  static void convertKeyGroup(KeyGroup source, KeyGroup target, StageMigration migration) {
    target.clear();
    target.setVersionFloor(source.getVersionFloor());
    target.reserveEntries(source.getEntryCount());
    var converter = new KeyGroupConverter(target, migration);
    KeyGroupContents.visitContents(
        source, converter::convertKey, converter::copyTimer, converter::copyHeldEntry);
  }

  private void convertKey(StoredKey key) {
    TableSchema schema = target.getSchema();
    selectKey(key.key());
    rootChange.setVersionAndTimestamp(key.version(), key.timestamp());
    var mapSlots = new ArrayList<Integer>();
    for (int slot = 0; slot < migration.states().size(); slot++) {
      StageMigration.StateMigration state = migration.states().get(slot);
      if (schema.getLayout().isMapSlot(state.currentStateIndex())) {
        mapSlots.add(slot);
      } else {
        CellChange cell = rootChange.getCells()[schema.getFieldIndex(state.currentStateIndex())];
        convertElements(key.elementsBySlot().get(slot), state.valueConverter(), cell);
      }
    }
    target.applyChange(Memory.NULL, rootChange);
    for (int slot : mapSlots) {
      convertMap(key.elementsBySlot().get(slot), migration.states().get(slot));
    }
  }

  private void convertMap(ByteReader entries, StageMigration.StateMigration state) {
    childChange.clearCells();
    while (entries.hasRemaining()) {
      byte[] mapKey = Elements.readElement(entries);
      if (state.keyConverter() != null) {
        var converted = new ByteWriter();
        state.keyConverter().convert(new ByteReader(mapKey), converted);
        mapKey = converted.toByteArray();
      }
      childChange.getKey().setMapEntry(rootChange.getKey(), state.currentStateIndex(), mapKey);
      convertElements(entries, state.valueConverter(), childChange.getCells()[0]);
      target.applyChange(Memory.NULL, childChange);
    }
  }

  private void copyTimer(StoredTimer timer) {
    selectKey(timer.key());
    childChange.clearCells();
    childChange.getKey().setTimer(rootChange.getKey(), timer.domain(), timer.timestamp());
    target.applyChange(Memory.NULL, childChange);
  }

  private void copyHeldEntry(StoredHeldEntry held) {
    selectKey(held.key());
    childChange.getKey().setHeldEntry(rootChange.getKey(), held.namespace(), held.id());
    HeldEntries.setValue(childChange, held.element());
    target.applyChange(Memory.NULL, childChange);
  }

  private void selectKey(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    rootChange.getKey().wrapBytes(Entry.ROOT, bytes, 0, bytes.length);
  }

  /** Converts as many elements as the cell can hold. */
  private static void convertElements(ByteReader input, ValueConverter converter, CellChange cell) {
    var elements = new ByteWriter();
    var element = new ByteWriter();
    int count = 0;
    for (; input.hasRemaining() && count < cell.getCell().getMaxCount(); count++) {
      element.reset();
      converter.convert(new ByteReader(Elements.readElement(input)), element);
      Elements.writeElement(elements, element.getArray(), 0, element.getPosition());
    }
    cell.setKeptElements(false, 0, 0);
    cell.setAddedElements(count, elements.getArray(), 0, elements.getPosition());
  }
}
