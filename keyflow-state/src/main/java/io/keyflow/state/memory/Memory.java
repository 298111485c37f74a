package io.keyflow.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Bounds-checked access to the address range that holds all keyed state. An address is an offset
 * into the range, and 0 is the null address.
 *
 * <p>The range is never unmapped. A reader that follows a stale address therefore gets arbitrary
 * bytes or an {@link IndexOutOfBoundsException}, never a crash, and its sequence lock discards the
 * result (K1).
 */
public final class Memory {
  public static final long NULL = 0;
  public static final int ADDRESS_BITS = 40;
  public static final int CACHE_LINE_BYTES = 64;

  /** The size of a transparent huge page: the unit in which memory is taken and returned. */
  static final int PAGE_BYTES = 2 << 20;

  static final MemorySegment RANGE = VirtualMemory.reserveRange(1L << ADDRESS_BITS, PAGE_BYTES);

  private Memory() {}

  public static byte getByte(long address) {
    return RANGE.get(JAVA_BYTE, address);
  }

  public static int getInt(long address) {
    return RANGE.get(JAVA_INT_UNALIGNED, address);
  }

  public static void putInt(long address, int value) {
    RANGE.set(JAVA_INT_UNALIGNED, address, value);
  }

  public static long getLong(long address) {
    return RANGE.get(JAVA_LONG_UNALIGNED, address);
  }

  public static void putLong(long address, long value) {
    RANGE.set(JAVA_LONG_UNALIGNED, address, value);
  }

  public static void getBytes(long address, byte[] destination, int offset, int length) {
    MemorySegment.copy(RANGE, JAVA_BYTE, address, destination, offset, length);
  }

  public static void putBytes(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, RANGE, JAVA_BYTE, address, length);
  }

  public static void copyBytes(long sourceAddress, long destinationAddress, long length) {
    MemorySegment.copy(
        RANGE, JAVA_BYTE, sourceAddress, RANGE, JAVA_BYTE, destinationAddress, length);
  }

  public static void clearBytes(long address, long length) {
    RANGE.asSlice(address, length).fill((byte) 0);
  }
}
