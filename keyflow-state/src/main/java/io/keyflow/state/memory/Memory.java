package io.keyflow.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.agrona.UnsafeApi;

/**
 * Access to the address range that holds all keyed state. An address is an offset into the range,
 * and 0 is the null address.
 *
 * <p>The range is never unmapped, and no access leaves it. A reader that follows a stale address
 * therefore gets arbitrary bytes or an {@link IndexOutOfBoundsException}, never a crash, and its
 * sequence lock discards the result (K1).
 *
 * <p>Workers start with {@code --add-opens java.base/jdk.internal.misc=ALL-UNNAMED}, which permits
 * direct access. It is faster, above all in code that is not compiled yet, such as a restore (see
 * journal/keyed-state.md). Other JVMs, such as a job author's tests, use {@link MemorySegment}.
 */
public final class Memory {
  public static final long NULL = 0;
  public static final int ADDRESS_BITS = 40;
  public static final int CACHE_LINE_BYTES = 64;
  private static final int BLOCK_BYTES = 32;
  public static final int COPY_SLACK_BYTES = BLOCK_BYTES;

  /** The size of a transparent huge page: the unit in which memory is taken and returned. */
  static final int PAGE_BYTES = 2 << 20;

  static final MemorySegment RANGE = VirtualMemory.reserveRange(1L << ADDRESS_BITS, PAGE_BYTES);

  private static final long SIZE = RANGE.byteSize();
  private static final boolean IS_DIRECT =
      Object.class.getModule().isOpen("jdk.internal.misc", Memory.class.getModule());
  private static final long ARRAY_BASE = IS_DIRECT ? UnsafeApi.arrayBaseOffset(byte[].class) : 0;

  /**
   * Not final: the compiler would add each field offset to the constant, and then needs three more
   * instructions for each access.
   */
  private static long base = RANGE.address();

  private Memory() {}

  public static byte getByte(long address) {
    return IS_DIRECT ? UnsafeApi.getByte(null, toPointer(address)) : RANGE.get(JAVA_BYTE, address);
  }

  public static int getInt(long address) {
    return getInt(address, 0);
  }

  /**
   * Reads a field. Accesses with the same {@code address} and a constant {@code offset} share one
   * address computation. The offset must not be negative, and must be far below the page size.
   */
  public static int getInt(long address, int offset) {
    return IS_DIRECT
        ? UnsafeApi.getInt(null, toPointer(address) + offset)
        : RANGE.get(JAVA_INT_UNALIGNED, address + offset);
  }

  public static void putInt(long address, int value) {
    putInt(address, 0, value);
  }

  /** Writes a field; see {@link #getInt(long, int)}. */
  public static void putInt(long address, int offset, int value) {
    if (IS_DIRECT) {
      UnsafeApi.putInt(null, toPointer(address) + offset, value);
    } else {
      RANGE.set(JAVA_INT_UNALIGNED, address + offset, value);
    }
  }

  public static long getLong(long address) {
    return getLong(address, 0);
  }

  /** Reads a field; see {@link #getInt(long, int)}. */
  public static long getLong(long address, int offset) {
    return IS_DIRECT
        ? UnsafeApi.getLong(null, toPointer(address) + offset)
        : RANGE.get(JAVA_LONG_UNALIGNED, address + offset);
  }

  public static void putLong(long address, long value) {
    putLong(address, 0, value);
  }

  /** Writes a field; see {@link #getInt(long, int)}. */
  public static void putLong(long address, int offset, long value) {
    if (IS_DIRECT) {
      UnsafeApi.putLong(null, toPointer(address) + offset, value);
    } else {
      RANGE.set(JAVA_LONG_UNALIGNED, address + offset, value);
    }
  }

  public static void getBytes(long address, byte[] destination, int offset, int length) {
    if (IS_DIRECT) {
      UnsafeApi.copyMemory(
          null,
          toPointer(address, length),
          destination,
          toArrayOffset(destination, offset, length),
          length);
    } else {
      MemorySegment.copy(RANGE, JAVA_BYTE, address, destination, offset, length);
    }
  }

  public static void putBytes(long address, byte[] source, int offset, int length) {
    if (IS_DIRECT) {
      UnsafeApi.copyMemory(
          source, toArrayOffset(source, offset, length), null, toPointer(address, length), length);
    } else {
      MemorySegment.copy(source, offset, RANGE, JAVA_BYTE, address, length);
    }
  }

  /** Copies the remaining bytes of {@code source}, whose position stays. */
  public static void putBytes(long address, ByteBuffer source) {
    MemorySegment.copy(MemorySegment.ofBuffer(source), 0, RANGE, address, source.remaining());
  }

  /**
   * Like {@link #copyBytes}, but returns each whole page of the source to the kernel once it is
   * copied. The source's chunk must then be freed by {@link Allocator#releaseChunk}.
   */
  public static void moveBytes(long sourceAddress, long destinationAddress, long length) {
    for (long offset = 0; offset < length; ) {
      long address = sourceAddress + offset;
      long byteCount = Math.min(length - offset, PAGE_BYTES - address % PAGE_BYTES);
      copyBytes(address, destinationAddress + offset, byteCount);
      if (byteCount == PAGE_BYTES) {
        VirtualMemory.releaseRange(RANGE.asSlice(address, PAGE_BYTES));
      }
      offset += byteCount;
    }
  }

  /** Copies between ranges that do not overlap. */
  public static void copyBytes(long sourceAddress, long destinationAddress, long length) {
    if (IS_DIRECT) {
      UnsafeApi.copyMemory(
          null,
          toPointer(sourceAddress, length),
          null,
          toPointer(destinationAddress, length),
          length);
    } else {
      MemorySegment.copy(RANGE, sourceAddress, RANGE, destinationAddress, length);
    }
  }

  /**
   * Returns the sum of the bytes at {@code offset} from each address, in as few instructions as
   * possible.
   */
  public static int sumBytes(long[] addresses, int count, int offset) {
    long start = base + offset;
    long mask = RANGE.byteSize() - 1;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum +=
          IS_DIRECT
              ? UnsafeApi.getByte(null, start + (addresses[index] & mask))
              : getByte(addresses[index] + offset);
    }
    return sum;
  }

  /** Like {@link #copyBytes}, but may overwrite up to {@link #COPY_SLACK_BYTES} more bytes. */
  public static void copyBytesWithSlack(long sourceAddress, long destinationAddress, int length) {
    if (!IS_DIRECT || length > 2 * BLOCK_BYTES) {
      copyBytes(sourceAddress, destinationAddress, length);
      return;
    }
    long from = toPointer(sourceAddress);
    long to = toPointer(destinationAddress);
    copyBlock(from, to);
    if (length > BLOCK_BYTES) {
      copyBlock(from + BLOCK_BYTES, to + BLOCK_BYTES);
    }
  }

  public static void clearBytes(long address, long length) {
    RANGE.asSlice(address, length).fill((byte) 0);
  }

  /**
   * Masks instead of checking: the size is a power of two, and mapped padding follows the range.
   */
  private static long toPointer(long address) {
    return base + (address & (SIZE - 1));
  }

  private static long toPointer(long address, long length) {
    if ((address | length) < 0 || address > SIZE - length) {
      throw new IndexOutOfBoundsException(address);
    }
    return base + address;
  }

  private static long toArrayOffset(byte[] array, int offset, int length) {
    if (offset < 0 || length < 0 || length > array.length - offset) {
      throw new IndexOutOfBoundsException(offset);
    }
    return ARRAY_BASE + offset;
  }

  private static void copyBlock(long from, long to) {
    for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
      UnsafeApi.putLong(null, to + offset, UnsafeApi.getLong(null, from + offset));
    }
  }
}
