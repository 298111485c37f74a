package io.keyflow.state.memory;

import static io.keyflow.state.memory.Memory.PAGE_BYTES;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The free parts of partly used pages. Allocation is address-ordered first fit, so that compaction
 * moves a shrinking state to low addresses and empties the high pages.
 *
 * <p>Thread ownership: guarded by the lock of its {@link Allocator}.
 *
 * <p>Invariant: no extent crosses a page boundary or touches another extent of its page.
 */
final class FreeExtents {
  private static final int CLASS_BITS = 3;
  private static final int CLASS_COUNT = getSizeClass(PAGE_BYTES) + 1;
  private static final long NO_EXTENT = Long.MAX_VALUE;

  private final TreeMap<Long, Integer> sizeByAddress = new TreeMap<>();
  private final List<TreeSet<Long>> addressesByClass =
      Stream.generate(TreeSet<Long>::new).limit(CLASS_COUNT).toList();
  private final long[] lowestAddressByClass = new long[CLASS_COUNT];

  FreeExtents() {
    Arrays.fill(lowestAddressByClass, NO_EXTENT);
  }

  /** Rounds up to whole cache lines and to one of eight sizes between two powers of two. */
  static int roundUpToSizeClass(int size) {
    int step = Math.max(Memory.CACHE_LINE_BYTES, Integer.highestOneBit(size) >> CLASS_BITS);
    return (size + step - 1) & -step;
  }

  /** Takes {@code size} bytes, a class size, or returns {@link Memory#NULL} if no extent fits. */
  long takeExtent(int size) {
    long address = NO_EXTENT;
    for (int sizeClass = getSizeClass(size); sizeClass < CLASS_COUNT; sizeClass++) {
      address = Math.min(address, lowestAddressByClass[sizeClass]);
    }
    if (address == NO_EXTENT) {
      return Memory.NULL;
    }
    int remainder = removeExtent(address) - size;
    if (remainder > 0) {
      insertExtent(address + size, remainder);
    }
    return address;
  }

  /**
   * Adds an extent and merges it with its neighbors.
   *
   * @return true if its page is now entirely free, and no longer tracked here
   */
  boolean addExtent(long address, int size) {
    long start = address;
    long end = address + size;
    if (end % PAGE_BYTES != 0 && sizeByAddress.containsKey(end)) {
      end += removeExtent(end);
    }
    Map.Entry<Long, Integer> previous = sizeByAddress.lowerEntry(start);
    if (start % PAGE_BYTES != 0
        && previous != null
        && previous.getKey() + previous.getValue() == start) {
      start -= removeExtent(previous.getKey());
    }
    if (end - start == PAGE_BYTES) {
      return true;
    }
    insertExtent(start, (int) (end - start));
    return false;
  }

  private void insertExtent(long address, int size) {
    int sizeClass = getSizeClass(size);
    sizeByAddress.put(address, size);
    addressesByClass.get(sizeClass).add(address);
    lowestAddressByClass[sizeClass] = Math.min(lowestAddressByClass[sizeClass], address);
  }

  private int removeExtent(long address) {
    int size = Objects.requireNonNull(sizeByAddress.remove(address));
    int sizeClass = getSizeClass(size);
    TreeSet<Long> addresses = addressesByClass.get(sizeClass);
    addresses.remove(address);
    lowestAddressByClass[sizeClass] = addresses.isEmpty() ? NO_EXTENT : addresses.first();
    return size;
  }

  /** Returns the largest class whose size is at most {@code size}. */
  private static int getSizeClass(int size) {
    int lineCount = size / Memory.CACHE_LINE_BYTES;
    int shift = Math.max(0, 31 - Integer.numberOfLeadingZeros(lineCount) - CLASS_BITS);
    return (shift << CLASS_BITS) + (lineCount >> shift);
  }
}
