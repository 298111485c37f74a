package io.keyflow.state;

import java.util.List;

/**
 * The states that every key of a store can have. A state is identified by its index in {@code
 * slots}.
 *
 * @param ttlMillis the source time after its last change at which a key expires, or {@link #NO_TTL}
 */
public record StateLayout(List<Slot> slots, long ttlMillis) {
  public static final long NO_TTL = 0;
  private static final int MAX_SLOT_COUNT = 0xFFFF;

  public StateLayout {
    slots = List.copyOf(slots);
    if (slots.size() > MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "A stage has %d states; the limit is %d".formatted(slots.size(), MAX_SLOT_COUNT));
    }
    if (ttlMillis < 0) {
      throw new IllegalArgumentException("ttlMillis must not be negative, but is " + ttlMillis);
    }
  }

  public boolean hasTtl() {
    return ttlMillis != NO_TTL;
  }

  /** Returns true if {@code slot >= 0} exists and is a map. */
  public boolean isMapSlot(int slot) {
    return slot < slots.size() && slots.get(slot).kind() == SlotKind.MAP;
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
   * @param isPagedList whether the list can be read in pages, which costs each key 4 bytes
   */
  public record Slot(SlotKind kind, int maxLength, boolean isPagedList) {
    public Slot {
      if (maxLength < 1 || (kind != SlotKind.LIST && maxLength != 1)) {
        throw new IllegalArgumentException(
            "maxLength %d is not valid for a %s state".formatted(maxLength, kind));
      }
    }

    public static Slot ofValue() {
      return new Slot(SlotKind.VALUE, 1, false);
    }

    public static Slot ofList(int maxLength) {
      return new Slot(SlotKind.LIST, maxLength, false);
    }

    public static Slot ofPagedList(int maxLength) {
      return new Slot(SlotKind.LIST, maxLength, true);
    }

    public static Slot ofMap() {
      return new Slot(SlotKind.MAP, 1, false);
    }
  }
}
