package io.keyflow.state;

import io.keyflow.api.evolution.SortKeyFormat;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StoredKeyFormat;
import io.keyflow.api.evolution.ValueConverter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The states that every key of a store can have. A state is identified by its index in {@code
 * slots}.
 *
 * @param ttlMillis the source time after its last change at which a key expires, or {@link #NO_TTL}
 * @param isExpiryLogged whether only the start of a transaction expires a key, and tells {@link
 *     io.keyflow.state.store.KeyTransaction#setExpiryListener} first. Readers see the key until
 *     then
 */
public record StateLayout(List<Slot> slots, long ttlMillis, boolean isExpiryLogged) {
  public static final long NO_TTL = 0;

  public StateLayout {
    slots = List.copyOf(slots);
    if (slots.size() > StageSchema.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "A stage has %d states; the limit is %d"
              .formatted(slots.size(), StageSchema.MAX_SLOT_COUNT));
    }
    if (ttlMillis < 0) {
      throw new IllegalArgumentException("ttlMillis must not be negative, but is " + ttlMillis);
    }
  }

  public StateLayout(List<Slot> slots, long ttlMillis) {
    this(slots, ttlMillis, false);
  }

  public boolean hasTtl() {
    return ttlMillis != NO_TTL;
  }

  /** Returns true if {@code slot >= 0} exists and is a map. */
  public boolean isMapSlot(int slot) {
    return slot < slots.size() && slots.get(slot).kind() == SlotKind.MAP;
  }

  /** Returns whether every entry and record of {@code earlier} fits this layout. */
  public boolean extendsLayout(StateLayout earlier) {
    return slots.size() >= earlier.slots.size()
        && IntStream.range(0, earlier.slots.size())
            .allMatch(
                slot ->
                    slots.get(slot).kind() == earlier.slots.get(slot).kind()
                        && slots.get(slot).isSorted() == earlier.slots.get(slot).isSorted()
                        && slots.get(slot).maxLength() >= earlier.slots.get(slot).maxLength());
  }

  /** The structure of a state. */
  public enum SlotKind {
    VALUE,
    LIST,
    MAP
  }

  /**
   * One state.
   *
   * @param maxLength the element count beyond which an append drops the oldest element
   * @param valueConverters element {@code n} converts a value of version {@code n} to the present
   *     one. Their count is the version that writes store
   * @param keyConverter null unless the state is a sorted map, or a map whose keys have changed
   *     their binary form
   * @param isDropped whether the state's contents are ignored, and removed in the background
   */
  public record Slot(
      SlotKind kind,
      int maxLength,
      List<ValueConverter> valueConverters,
      @Nullable StoredKeyFormat keyConverter,
      boolean isDropped) {
    public Slot {
      if (maxLength < 1 || (kind != SlotKind.LIST && maxLength != 1)) {
        throw new IllegalArgumentException(
            "maxLength %d is not valid for a %s state".formatted(maxLength, kind));
      }
      valueConverters = List.copyOf(valueConverters);
    }

    /** Creates the slot of a state that has never changed. */
    public Slot(SlotKind kind, int maxLength) {
      this(kind, maxLength, List.of(), null, false);
    }

    public int getVersion() {
      return valueConverters.size();
    }

    /** Returns whether the state is a map that is ordered by the bytes of its stored keys. */
    public boolean isSorted() {
      return keyConverter instanceof SortKeyFormat;
    }

    /** Returns whether stored bytes can differ from those of the present codecs. */
    public boolean hasConversions() {
      return !valueConverters.isEmpty() || keyConverter != null;
    }

    public static Slot ofValue() {
      return new Slot(SlotKind.VALUE, 1);
    }

    public static Slot ofList(int maxLength) {
      return new Slot(SlotKind.LIST, maxLength);
    }

    public static Slot ofMap() {
      return new Slot(SlotKind.MAP, 1);
    }
  }
}
