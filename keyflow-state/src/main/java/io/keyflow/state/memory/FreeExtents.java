package io.keyflow.state.memory;

import static io.keyflow.state.memory.Memory.PAGE_BYTES;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The free parts of partly used pages, as one bitmap for each page. Allocation is address-ordered
 * first fit, so that compaction moves a shrinking state to low addresses and empties the high
 * pages.
 *
 * <p>Thread ownership: guarded by the lock of its {@link Allocator}.
 */
final class FreeExtents {
  /** Every address and size is a multiple of this. */
  static final int UNIT_BYTES = 256;

  private static final int UNITS_PER_PAGE = PAGE_BYTES / UNIT_BYTES;

  private final List<BitSet> freeUnitsByPage = new ArrayList<>();

  /**
   * For each page, an upper bound on its longest free run, negated. A failed search corrects it.
   */
  private final MinimumTree negatedRunBounds = new MinimumTree();

  /**
   * Takes {@code size} bytes from a page below {@code limitAddress}, or returns the null address.
   */
  long takeExtent(int size, long limitAddress) {
    int unitCount = size / UNIT_BYTES;
    long address = Memory.NULL;
    while (address == Memory.NULL && negatedRunBounds.getMinimum() <= -unitCount) {
      int page = negatedRunBounds.findFirstAtMost(-unitCount);
      if (page >= limitAddress / PAGE_BYTES) {
        break;
      }
      address = takeFromPage(page, unitCount);
    }
    return address;
  }

  /**
   * Adds an extent that lies within one page.
   *
   * @return true if the page is now entirely free, and no longer tracked here
   */
  boolean addExtent(long address, int size) {
    int page = (int) (address / PAGE_BYTES);
    while (freeUnitsByPage.size() <= page) {
      freeUnitsByPage.add(new BitSet(UNITS_PER_PAGE));
    }
    BitSet freeUnits = freeUnitsByPage.get(page);
    int firstUnit = (int) (address % PAGE_BYTES) / UNIT_BYTES;
    freeUnits.set(firstUnit, firstUnit + size / UNIT_BYTES);
    int runLength = freeUnits.nextClearBit(firstUnit) - freeUnits.previousClearBit(firstUnit) - 1;
    if (runLength == UNITS_PER_PAGE) {
      freeUnits.clear();
      negatedRunBounds.setValue(page, 0);
      return true;
    }
    negatedRunBounds.setValue(page, Math.min(negatedRunBounds.getValue(page), -runLength));
    return false;
  }

  private long takeFromPage(int page, int unitCount) {
    BitSet freeUnits = freeUnitsByPage.get(page);
    int longestRun = 0;
    for (int start = freeUnits.nextSetBit(0); start >= 0; ) {
      int end = freeUnits.nextClearBit(start);
      if (end - start >= unitCount) {
        freeUnits.clear(start, start + unitCount);
        return (long) page * PAGE_BYTES + (long) start * UNIT_BYTES;
      }
      longestRun = Math.max(longestRun, end - start);
      start = freeUnits.nextSetBit(end);
    }
    negatedRunBounds.setValue(page, -longestRun);
    return Memory.NULL;
  }
}
