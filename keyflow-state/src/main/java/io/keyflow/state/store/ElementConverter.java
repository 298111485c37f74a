package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.evolution.StoredKeyFormat;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.state.StateLayout;
import java.util.List;

/**
 * Converts copies of stored {@link Elements} to the form of the present codecs, without headers
 * (J3). It returns those of a state that has never changed as they are.
 *
 * <p>Thread ownership: one thread. A result is valid until the next call.
 */
final class ElementConverter {
  private final StateLayout.Slot[] slots;
  private final boolean[] hasConversionsBySlot;
  private final ByteWriter output = new ByteWriter(0);
  private final ByteWriter convertedValue = new ByteWriter(0);
  private final ByteReader value = new ByteReader();

  ElementConverter(StateLayout layout) {
    slots = layout.slots().toArray(StateLayout.Slot[]::new);
    hasConversionsBySlot = new boolean[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      hasConversionsBySlot[slot] = slots[slot].hasConversions();
    }
  }

  /** Converts values, list elements or map values, and points {@code elements} at the result. */
  ByteReader convertValues(int slot, ByteReader elements) {
    return hasConversionsBySlot[slot] ? convertElements(slot, elements, false) : elements;
  }

  /** Like {@link #convertValues}, for a whole state or a page. A map's has keys and values. */
  ByteReader convertState(int slot, ByteReader elements) {
    return hasConversionsBySlot[slot]
        ? convertElements(slot, elements, slots[slot].kind() == StateLayout.SlotKind.MAP)
        : elements;
  }

  /** Like {@link #convertState}, but later calls do not affect the result. */
  ByteReader copyState(int slot, ByteReader elements) {
    ByteReader converted = convertState(slot, elements);
    return new ByteReader(converted.readBytes(converted.getRemaining()));
  }

  byte[] toStoredKey(int slot, byte[] mapKey) {
    StoredKeyFormat converter = hasConversionsBySlot[slot] ? slots[slot].keyConverter() : null;
    return converter == null ? mapKey : converter.toStoredKey(mapKey);
  }

  private ByteReader convertElements(int slot, ByteReader elements, boolean hasKeys) {
    output.reset();
    StoredKeyFormat keyConverter = slots[slot].keyConverter();
    while (elements.hasRemaining()) {
      if (hasKeys) {
        byte[] storedKey = Elements.readElement(elements);
        byte[] key = keyConverter == null ? storedKey : keyConverter.toCurrentKey(storedKey);
        Elements.writeElement(output, key, 0, key.length);
      }
      convertValue(slots[slot].valueConverters(), Elements.readVersionedElement(elements, value));
      Elements.writeElement(output, value.getArray(), value.getPosition(), value.getRemaining());
    }
    return elements.wrap(output.getArray(), 0, output.getPosition());
  }

  private void convertValue(List<ValueConverter> converters, int storedVersion) {
    if (storedVersion > converters.size()) {
      throw new DecodeException(
          "A stored value has schema version %d, expected at most %d"
              .formatted(storedVersion, converters.size()));
    }
    if (storedVersion < converters.size()) {
      convertedValue.reset();
      converters.get(storedVersion).convert(value, convertedValue);
      value.wrap(convertedValue.getArray(), 0, convertedValue.getPosition());
    }
  }
}
