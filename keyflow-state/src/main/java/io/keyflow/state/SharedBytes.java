package io.keyflow.state;

import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** An immutable, reference-counted, off-heap byte string. Thread-safe. */
public final class SharedBytes {
  private final long address;
  private final long chunkSize;
  private final int length;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Copies the first {@code length > 0} bytes of {@code source}. The caller owns one reference. */
  public SharedBytes(byte[] source, int length) {
    this(Allocator.INSTANCE.allocateChunk(length), length, length);
    Memory.putBytes(address, source, 0, length);
  }

  /** Like {@link #SharedBytes(byte[], int)}, for the remaining bytes of {@code source}. */
  public SharedBytes(ByteBuffer source) {
    this(
        Allocator.INSTANCE.allocateChunk(source.remaining()),
        source.remaining(),
        source.remaining());
    Memory.putBytes(address, source);
  }

  /** Takes over a chunk whose first {@code length} bytes are the string. */
  public SharedBytes(long address, long chunkSize, int length) {
    this.address = address;
    this.chunkSize = chunkSize;
    this.length = length;
  }

  public int getLength() {
    return length;
  }

  /** Copies {@code byteCount} bytes from {@code offset}. The caller must own a reference. */
  public void copyTo(int offset, byte[] destination, int destinationOffset, int byteCount) {
    Objects.checkFromIndexSize(offset, byteCount, length);
    Memory.getBytes(address + offset, destination, destinationOffset, byteCount);
    if (referenceCount.get() <= 0) {
      throw new IllegalStateException("Read %d bytes after their release".formatted(byteCount));
    }
  }

  /** Like {@link #copyTo(int, byte[], int, int)}, to off-heap memory. */
  public void copyTo(int offset, long destinationAddress, int byteCount) {
    Objects.checkFromIndexSize(offset, byteCount, length);
    Memory.copyBytes(address + offset, destinationAddress, byteCount);
  }

  public void retain() {
    referenceCount.incrementAndGet();
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      Allocator.INSTANCE.freeChunk(address, chunkSize);
    }
  }
}
