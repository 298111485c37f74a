package io.keyflow.state;

import io.keyflow.state.memory.Allocator;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A first-in, first-out sequence of off-heap bytes. Reading frees them, so that state which passes
 * through it is in memory only once (B3).
 *
 * <p>Thread ownership: one thread at a time.
 */
public final class ByteQueue extends InputStream {

  private final Queue<SharedBytes> chunks = new ArrayDeque<>(2);
  private int firstChunkOffset;

  /** Appends a copy of the remaining bytes of {@code source}. */
  public void addBytes(ByteBuffer source) {
    if (source.hasRemaining()) {
      addChunk(new SharedBytes(source));
    }
  }

  /** Appends {@code chunk}, and takes over one reference to it. */
  public void addChunk(SharedBytes chunk) {
    chunks.add(chunk);
  }

  @Override
  public int read() {
    var next = new byte[1];
    return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
  }

  @Override
  public int read(byte[] destination, int offset, int length) {
    SharedBytes chunk = chunks.peek();
    if (chunk == null) {
      return length == 0 ? 0 : -1;
    }
    int byteCount = Math.min(length, chunk.getLength() - firstChunkOffset);
    chunk.copyTo(firstChunkOffset, destination, offset, byteCount);
    consumeBytes(chunk, byteCount);
    return byteCount;
  }

  /** Moves the next {@code length} bytes, which must exist, to off-heap memory. */
  public void moveTo(long address, int length) {
    for (int movedBytes = 0; movedBytes < length; ) {
      SharedBytes chunk = chunks.element();
      int byteCount = Math.min(length - movedBytes, chunk.getLength() - firstChunkOffset);
      chunk.copyTo(firstChunkOffset, address + movedBytes, byteCount);
      consumeBytes(chunk, byteCount);
      movedBytes += byteCount;
      if (length >= Allocator.MIN_HUGE_BYTES) {
        Allocator.INSTANCE.releasePage();
      }
    }
  }

  /** Frees the unread bytes. */
  @Override
  public void close() {
    chunks.forEach(SharedBytes::release);
    chunks.clear();
    firstChunkOffset = 0;
  }

  private void consumeBytes(SharedBytes firstChunk, int byteCount) {
    firstChunkOffset += byteCount;
    if (firstChunkOffset == firstChunk.getLength()) {
      firstChunkOffset = 0;
      chunks.remove().release();
    }
  }
}
