package io.keyflow.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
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

  /** The size of a transparent huge page: the unit in which memory is taken and returned. */
  static final int PAGE_BYTES = 2 << 20;

  static final MemorySegment RANGE = VirtualMemory.reserveRange(1L << ADDRESS_BITS, PAGE_BYTES);

  private static final long BASE = RANGE.address();
  private static final long SIZE = RANGE.byteSize();
  private static final boolean IS_DIRECT =
      Object.class.getModule().isOpen("jdk.internal.misc", Memory.class.getModule());
  private static final long ARRAY_BASE = IS_DIRECT ? UnsafeApi.arrayBaseOffset(byte[].class) : 0;

  private Memory() {}

  public static byte getByte(long address) {
    return IS_DIRECT ? UnsafeApi.getByte(null, toPointer(address)) : RANGE.get(JAVA_BYTE, address);
  }

  public static int getInt(long address) {
    return IS_DIRECT
        ? UnsafeApi.getInt(null, toPointer(address))
        : RANGE.get(JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    if (IS_DIRECT) {
      UnsafeApi.putInt(null, toPointer(address), value);
    } else {
      RANGE.set(JAVA_INT_UNALIGNED, address, value);
    }
  }

  public static long getLong(long address) {
    return IS_DIRECT
        ? UnsafeApi.getLong(null, toPointer(address))
        : RANGE.get(JAVA_LONG_UNALIGNED, address);
  }

  public static void putLong(long address, long value) {
    if (IS_DIRECT) {
      UnsafeApi.putLong(null, toPointer(address), value);
    } else {
      RANGE.set(JAVA_LONG_UNALIGNED, address, value);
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

  public static void copyBytes(long sourceAddress, long destinationAddress, long length) {
    if (IS_DIRECT) {
      UnsafeApi.copyMemory(
          toPointer(sourceAddress, length), toPointer(destinationAddress, length), length);
    } else {
      MemorySegment.copy(RANGE, sourceAddress, RANGE, destinationAddress, length);
    }
  }

  public static void clearBytes(long address, long length) {
    RANGE.asSlice(address, length).fill((byte) 0);
  }

  /**
   * Masks instead of checking: the size is a power of two, and mapped padding follows the range.
   */
  private static long toPointer(long address) {
    return BASE + (address & (SIZE - 1));
  }

  private static long toPointer(long address, long length) {
    return BASE + Objects.checkFromIndexSize(address, length, SIZE);
  }

  private static long toArrayOffset(byte[] array, int offset, int length) {
    return ARRAY_BASE + Objects.checkFromIndexSize(offset, length, array.length);
  }
}
