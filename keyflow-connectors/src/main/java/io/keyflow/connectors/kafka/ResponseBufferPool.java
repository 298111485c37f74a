package io.keyflow.connectors.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reusable direct buffers, into which the socket is read without an intermediate copy. The pool
 * never refuses a request: {@link TopicFetcher} bounds the number of buffers in use.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class ResponseBufferPool implements MemoryPool {
  /** Fetch limits are usually powers of two, which a response exceeds by its headers. */
  private static final int HEADER_ALLOWANCE_BYTES = 8 << 10;

  private static final int MIN_PAYLOAD_BYTES = 64 << 10;
  private static final int MAX_POOLED_BYTES = (8 << 20) + HEADER_ALLOWANCE_BYTES;

  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  @Override
  public ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes > MAX_POOLED_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    ByteBuffer buffer = freeBuffers.pollFirst();
    if (buffer == null || buffer.capacity() < sizeBytes) {
      int payloadBytes = Math.max(MIN_PAYLOAD_BYTES, sizeBytes - HEADER_ALLOWANCE_BYTES);
      buffer =
          ByteBuffer.allocateDirect(
              2 * Integer.highestOneBit(payloadBytes - 1) + HEADER_ALLOWANCE_BYTES);
    }
    return buffer.clear().limit(sizeBytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      freeBuffers.addFirst(buffer);
    }
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
