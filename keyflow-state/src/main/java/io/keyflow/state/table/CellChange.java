package io.keyflow.state.table;

import io.keyflow.state.ByteQueue;
import io.keyflow.state.memory.Memory;
import org.jspecify.annotations.Nullable;

/**
 * A reusable description of a change to one cell: keep some elements at one end and add others. An
 * append keeps the newest elements, and a prepend keeps the oldest.
 */
public final class CellChange {
  private final Cell cell;
  private final EntryChange owner;
  private @Nullable CellChange next;
  private boolean isPresent;
  private boolean isPrepend;
  private int keptCount;
  private int keptLength;
  private int addedCount;
  private int addedLength;
  private byte[] array = new byte[0];
  private int offset;
  private @Nullable ByteQueue queue;

  CellChange(Cell cell, EntryChange owner) {
    this.owner = owner;
    this.cell = cell;
  }

  public void setKeptElements(boolean isPrepend, int count, int length) {
    if (!isPresent) {
      isPresent = true;
      next = owner.pushChangedCell(this);
    }
    this.isPrepend = isPrepend;
    this.keptCount = count;
    this.keptLength = length;
  }

  /** Sets the length-prefixed elements to add. The array is not copied. */
  public void setAddedElements(int count, byte[] array, int offset, int length) {
    this.addedCount = count;
    this.array = array;
    this.offset = offset;
    this.addedLength = length;
  }

  /**
   * Sets elements that applying the change takes from {@code queue}. Valid until the cells are
   * cleared.
   */
  public void setAddedElements(int count, ByteQueue queue, int length) {
    this.addedCount = count;
    this.queue = queue;
    this.addedLength = length;
  }

  /** Makes this change remove every element. */
  public void setEmpty() {
    setKeptElements(false, 0, 0);
    setAddedElements(0, array, 0, 0);
  }

  void clear() {
    isPresent = false;
    if (queue != null) {
      queue = null; // Conditional, because a store has a write barrier.
    }
  }

  /** Returns the next in the list of {@link EntryChange#getFirstChangedCell}. */
  public @Nullable CellChange getNext() {
    return next;
  }

  public int getAddedCount() {
    return addedCount;
  }

  public Cell getCell() {
    return cell;
  }

  public boolean isPresent() {
    return isPresent;
  }

  public int getKeptCount() {
    return keptCount;
  }

  public int getKeptLength() {
    return keptLength;
  }

  public int getAddedLength() {
    return addedLength;
  }

  public int getResultLength() {
    return keptLength + addedLength;
  }

  public int getResultCount() {
    return keptCount + addedCount;
  }

  /** Returns the length that the cell of {@code entry}, which may be null, has after the change. */
  public int getLengthAfter(long entry) {
    if (isPresent) {
      return getResultLength();
    }
    return entry == Memory.NULL ? 0 : cell.getLength(entry);
  }

  boolean isPrepend() {
    return isPrepend;
  }

  /** Writes the added bytes from {@code position}. Each byte is written once, in order. */
  void writeAddedBytes(int position, long address, int length) {
    if (queue == null) {
      Memory.putBytes(address, array, offset + position, length);
    } else {
      queue.moveTo(address, length);
    }
  }
}
