package io.keyflow.state.memory;

import static io.keyflow.state.memory.Memory.PAGE_BYTES;

import java.util.BitSet;

/**
 * Tracks which huge pages are in use and which free ones are still resident.
 *
 * <p>Thread ownership: guarded by the lock of its {@link Allocator}.
 */
final class PagePool {
  /** The last page is never allocated, so that a prefetch may read past any allocation. */
  private static final int PAGE_LIMIT = (int) (Memory.RANGE.byteSize() / PAGE_BYTES) - 1;

  /** Page 0 holds the null address. */
  private static final int FIRST_PAGE = 1;

  private final BitSet usedPages = new BitSet();
  private final BitSet reservePages = new BitSet();
  private long usedBytes;

  long allocatePages(int pageCount) {
    return markUsed(findFreeRun(pageCount), pageCount);
  }

  /** Allocates one page: a resident one below {@code limitAddress} if possible. */
  long allocatePage(long limitAddress) {
    int page = reservePages.nextSetBit(0);
    return page >= 0 && page < limitAddress / PAGE_BYTES ? markUsed(page, 1) : allocatePages(1);
  }

  long getFirstFreeAddress() {
    return (long) usedPages.nextClearBit(FIRST_PAGE) * PAGE_BYTES;
  }

  long allocateNonResidentPage() {
    int page = usedPages.nextClearBit(FIRST_PAGE);
    while (reservePages.get(page)) {
      page = usedPages.nextClearBit(page + 1);
    }
    return markUsed(page, 1);
  }

  long allocateLastReservePage() {
    return markUsed(reservePages.length() - 1, 1);
  }

  void freePages(long address, int pageCount, boolean isResident) {
    int firstPage = (int) (address / PAGE_BYTES);
    usedPages.clear(firstPage, firstPage + pageCount);
    reservePages.set(firstPage, firstPage + pageCount, isResident);
    usedBytes -= (long) pageCount * PAGE_BYTES;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the size of the pages that are free and resident. */
  long getReserveBytes() {
    return (long) reservePages.cardinality() * PAGE_BYTES;
  }

  private int findFreeRun(int pageCount) {
    int start = usedPages.nextClearBit(FIRST_PAGE);
    for (int end = usedPages.nextSetBit(start);
        end >= 0 && end - start < pageCount;
        end = usedPages.nextSetBit(start)) {
      start = usedPages.nextClearBit(end);
    }
    return start;
  }

  private long markUsed(int firstPage, int pageCount) {
    if (firstPage + pageCount > PAGE_LIMIT) {
      throw new OutOfMemoryError(
          "Keyed state exceeds its address range of %d bytes. Add workers, or raise ulimit -v."
              .formatted(Memory.RANGE.byteSize()));
    }
    usedPages.set(firstPage, firstPage + pageCount);
    reservePages.clear(firstPage, firstPage + pageCount);
    usedBytes += (long) pageCount * PAGE_BYTES;
    return (long) firstPage * PAGE_BYTES;
  }
}
