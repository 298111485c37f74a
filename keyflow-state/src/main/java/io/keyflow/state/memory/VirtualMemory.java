package io.keyflow.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The {@code mmap} and {@code madvise} system calls of Linux and macOS. Thread-safe. */
@SuppressWarnings("restricted")
final class VirtualMemory {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = IS_LINUX ? 0x4022 : 0x1042;
  private static final long MAP_FAILED = -1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final long MIN_RESERVATION_BYTES = 1L << 28;

  private static final MethodHandle MMAP =
      findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private VirtualMemory() {}

  /**
   * Maps an address range for the life of the process, with transparent huge pages where the kernel
   * offers them. The range is smaller than {@code maxBytes} if the address space is limited. At
   * least {@code alignment} mapped bytes follow it.
   */
  static MemorySegment reserveRange(long maxBytes, long alignment) {
    for (long size = maxBytes; size >= MIN_RESERVATION_BYTES; size /= 2) {
      long address = mapAnonymous(size + 2 * alignment);
      if (address != MAP_FAILED) {
        var range = MemorySegment.ofAddress((address + alignment) & -alignment).reinterpret(size);
        if (IS_LINUX) {
          adviseKernel(range, MADV_HUGEPAGE);
        }
        return range;
      }
    }
    throw new OutOfMemoryError(
        "Cannot map %d bytes for keyed state. Check ulimit -v and vm.overcommit_memory."
            .formatted(MIN_RESERVATION_BYTES));
  }

  /** Returns the physical pages of {@code range} to the kernel. The range stays readable. */
  static void releaseRange(MemorySegment range) {
    adviseKernel(range, MADV_DONTNEED);
  }

  private static long mapAnonymous(long size) {
    try {
      return (long)
          MMAP.invokeExact(0L, size, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call mmap with length " + size, e);
    }
  }

  /** Advice affects only speed and resident size, so a refusal by the kernel is not an error. */
  private static void adviseKernel(MemorySegment range, int advice) {
    try {
      int _ = (int) MADVISE.invokeExact(range.address(), range.byteSize(), advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise with advice " + advice, e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
