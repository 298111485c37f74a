package io.keyflow.state.memory;

import static io.keyflow.state.memory.Memory.PAGE_BYTES;

/**
 * Allocates chunks of {@link Memory}. Entries, indexes, undo logs and snapshots all draw on it, so
 * that the memory of the last snapshot is the resident reserve of the next restore.
 *
 * <p>Thread ownership: thread-safe. Callers allocate per chunk, not per entry, and no page fault or
 * system call happens under the lock.
 */
public final class Allocator {
  public static final Allocator INSTANCE = new Allocator();

  private static final int SMALL_PAGE_BYTES = 4096;
  private static final int SPARE_PAGE_COUNT = 3;

  private final PagePool pages = new PagePool();
  private final FreeExtents extents = new FreeExtents();
  private long allocatedBytes;
  private long peakUsedBytes;

  private Allocator() {}

  /** Returns the usable size of an allocation of {@code size} bytes. */
  public static long roundUpSize(long size) {
    long unit = size >= PAGE_BYTES ? PAGE_BYTES : FreeExtents.UNIT_BYTES;
    return (size + unit - 1) & -unit;
  }

  /**
   * Returns true if a chunk may be freed in parts, each of a {@linkplain #roundUpSize rounded}
   * size.
   */
  public static boolean isDivisible(long size) {
    return roundUpSize(size) < PAGE_BYTES;
  }

  /** Returns the address of {@code size > 0} uninitialized bytes, aligned to a cache line. */
  public synchronized long allocateChunk(long size) {
    long roundedSize = roundUpSize(size);
    long address =
        roundedSize >= PAGE_BYTES
            ? pages.allocatePages((int) (roundedSize / PAGE_BYTES))
            : allocateExtent((int) roundedSize);
    allocatedBytes += roundedSize;
    peakUsedBytes = Math.max(peakUsedBytes, pages.getUsedBytes());
    return address;
  }

  /** Frees a chunk; {@code size} is the size that was requested, or its rounded value. */
  public synchronized void freeChunk(long address, long size) {
    long roundedSize = roundUpSize(size);
    allocatedBytes -= roundedSize;
    if (roundedSize >= PAGE_BYTES) {
      pages.freePages(address, (int) (roundedSize / PAGE_BYTES), true);
    } else if (extents.addExtent(address, (int) roundedSize)) {
      pages.freePages(address, 1, true);
    }
  }

  /** Returns the total size of the chunks that have not been freed. */
  public synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the pages that hold chunks or are kept in reserve. */
  public synchronized long getResidentBytes() {
    return pages.getUsedBytes() + pages.getReserveBytes();
  }

  /**
   * Returns the address from which owners should reallocate their chunks, because a few of them
   * keep many pages in use, or {@code Long.MAX_VALUE}.
   */
  public synchronized long getRelocationLimit() {
    return pages.getUsedBytes() > getCompactBytes() ? getCompactBytes() : Long.MAX_VALUE;
  }

  /** Returns true if a chunk shares a page at or above a {@link #getRelocationLimit} result. */
  public static boolean needsRelocation(long address, long size, long relocationLimit) {
    return address >= relocationLimit && roundUpSize(size) < PAGE_BYTES;
  }

  /**
   * Moves a chunk if it {@linkplain #needsRelocation needs relocation}, and returns its address.
   */
  public long relocateChunk(long address, long size, long relocationLimit) {
    if (!needsRelocation(address, size, relocationLimit)) {
      return address;
    }
    long newAddress = allocateChunk(size);
    Memory.copyBytes(address, newAddress, size);
    freeChunk(address, size);
    return newAddress;
  }

  /** Returns the largest size of the pages in use since the previous call. */
  synchronized long takePeakUsedBytes() {
    long peak = peakUsedBytes;
    peakUsedBytes = pages.getUsedBytes();
    return peak;
  }

  static void touchPage(long address) {
    for (int offset = 0; offset < PAGE_BYTES; offset += SMALL_PAGE_BYTES) {
      Memory.putInt(address + offset, 0);
    }
  }

  /** Adds one page to the resident reserve. */
  void prefaultPage() {
    long address;
    synchronized (this) {
      address = pages.allocateNonResidentPage();
    }
    touchPage(address);
    synchronized (this) {
      pages.freePages(address, 1, true);
    }
  }

  /** Returns one page of the reserve to the kernel, or returns false if the reserve is empty. */
  boolean releasePage() {
    long address;
    synchronized (this) {
      if (pages.getReserveBytes() == 0) {
        return false;
      }
      address = pages.allocateLastReservePage();
    }
    VirtualMemory.releaseRange(Memory.RANGE.asSlice(address, PAGE_BYTES));
    synchronized (this) {
      pages.freePages(address, 1, false);
    }
    return true;
  }

  /** Returns the page-aligned size in which all chunks fit despite ordinary fragmentation. */
  private long getCompactBytes() {
    return (allocatedBytes * 2 / PAGE_BYTES + SPARE_PAGE_COUNT) * PAGE_BYTES;
  }

  private long getCompactLimit() {
    return Math.max(getCompactBytes(), pages.getFirstFreeAddress());
  }

  private long allocateExtent(int size) {
    long address = extents.takeExtent(size, getCompactLimit());
    if (address == Memory.NULL) {
      address = pages.allocatePage(getCompactLimit());
      extents.addExtent(address + size, PAGE_BYTES - size);
    }
    return address;
  }
}
