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

  /** A huge chunk is too large to be resident twice while it is copied or replaced (L9). */
  public static final int MIN_HUGE_BYTES = 16 << 20;

  private static final int SMALL_PAGE_BYTES = 4096;
  private static final int SPARE_PAGE_COUNT = 3;

  private final PagePool pages = new PagePool();
  private final FreeExtents extents = new FreeExtents();

  /** Written under the lock. Tasks read it in every duty cycle, without the lock. */
  private volatile long allocatedBytes;

  private long peakAllocatedBytes;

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
  public long allocateChunk(long size) {
    if (size < MIN_HUGE_BYTES) {
      return takeChunk(size);
    }
    // The reserve is rarely contiguous, so it is exchanged for the pages of this chunk.
    long residentBytes = getResidentBytes();
    long address = takeChunk(size);
    long excessBytes = getResidentBytes() - residentBytes;
    while (excessBytes > 0 && releasePage()) {
      excessBytes -= PAGE_BYTES;
    }
    return address;
  }

  private synchronized long takeChunk(long size) {
    long roundedSize = roundUpSize(size);
    if (roundedSize < PAGE_BYTES) {
      return allocateExtent((int) roundedSize, getCompactLimit());
    }
    long address = pages.allocatePages((int) (roundedSize / PAGE_BYTES));
    allocatedBytes += roundedSize;
    return address;
  }

  /**
   * Like {@link #allocateChunk}, for a rounded size below a page, but returns the null address
   * instead of taking another page.
   */
  public synchronized long allocateFromUsedPages(int size) {
    long address = extents.takeExtent(size, getCompactLimit());
    allocatedBytes += address == Memory.NULL ? 0 : size;
    return address;
  }

  /** Frees a chunk; {@code size} is the size that was requested, or its rounded value. */
  public synchronized void freeChunk(long address, long size) {
    long roundedSize = roundUpSize(size);
    peakAllocatedBytes = Math.max(peakAllocatedBytes, allocatedBytes);

    allocatedBytes -= roundedSize;
    if (roundedSize >= PAGE_BYTES) {
      pages.freePages(address, (int) (roundedSize / PAGE_BYTES), true);
    } else if (extents.addExtent(address, (int) roundedSize)) {
      pages.freePages(address, 1, true);
    }
  }

  /** Frees a huge chunk, and returns its pages to the kernel. */
  public void releaseChunk(long address, long size) {
    long roundedSize = roundUpSize(size);
    VirtualMemory.releaseRange(Memory.RANGE.asSlice(address, roundedSize));
    synchronized (this) {
      allocatedBytes -= roundedSize;
      pages.freePages(address, (int) (roundedSize / PAGE_BYTES), false);
    }
  }

  /** Returns the total size of the chunks that have not been freed. */
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the pages that hold chunks or are kept in reserve. */
  public synchronized long getResidentBytes() {
    return pages.getUsedBytes() + pages.getReserveBytes();
  }

  /**
   * Returns the address from which owners should reallocate their chunks, so that about {@code
   * targetBytes} of pages remain in use, or {@code Long.MAX_VALUE} if no more are in use now.
   */
  synchronized long getRelocationLimit(long targetBytes) {
    long limit = Math.min(getCompactBytes(), addSparePages(targetBytes));
    return pages.getUsedBytes() > limit ? limit : Long.MAX_VALUE;
  }

  /**
   * Allocates the destination of a chunk that shares a page at or above {@code relocationLimit}.
   * Returns the null address for any other chunk, and if there is no room below the limit.
   */
  public long allocateReplacement(long address, long size, long relocationLimit) {
    if (address < relocationLimit || !isDivisible(size)) {
      return Memory.NULL;
    }
    synchronized (this) {
      return allocateExtent((int) roundUpSize(size), relocationLimit);
    }
  }

  /**
   * Moves a chunk to its {@linkplain #allocateReplacement replacement}, if any, and returns its
   * address.
   */
  public long relocateChunk(long address, long size, long relocationLimit) {
    long newAddress = allocateReplacement(address, size, relocationLimit);
    if (newAddress == Memory.NULL) {
      return address;
    }
    Memory.copyBytes(address, newAddress, size);
    freeChunk(address, size);
    return newAddress;
  }

  /** Returns the largest {@link #getAllocatedBytes} since the previous call. */
  synchronized long takePeakAllocatedBytes() {
    long peak = Math.max(peakAllocatedBytes, allocatedBytes);
    peakAllocatedBytes = 0;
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
  public boolean releasePage() {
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
    return addSparePages(allocatedBytes * 2);
  }

  private static long addSparePages(long bytes) {
    return (bytes / PAGE_BYTES + SPARE_PAGE_COUNT) * PAGE_BYTES;
  }

  private long getCompactLimit() {
    return Math.max(getCompactBytes(), pages.getFirstFreeAddress() + PAGE_BYTES);
  }

  /** Returns the null address if no page below {@code limitAddress} has room or is free. */
  private synchronized long allocateExtent(int size, long limitAddress) {
    long address = extents.takeExtent(size, limitAddress);
    if (address == Memory.NULL && pages.getFirstFreeAddress() < limitAddress) {
      address = pages.allocatePage(limitAddress);
      extents.addExtent(address + size, PAGE_BYTES - size);
    }
    allocatedBytes += address == Memory.NULL ? 0 : size;
    return address;
  }
}
