package io.keyflow.state.log;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.state.ByteQueue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads consecutive blocks of change records from a stream, through a heap buffer of bounded size
 * (B3). Decoded records refer to that buffer, so only {@link #refillBuffer} overwrites it. A record
 * that continues beyond it gets overflow arrays, and off-heap queues for its large cells.
 *
 * <p>Thread ownership: one thread at a time.
 */
final class RecordInput implements AutoCloseable {
  /** Equals the size of a checkpoint's chunks, which are then decompressed into the buffer. */
  static final int READ_BYTES = 256 << 10;

  /** A record of up to this size needs no overflow array. */
  private static final int MIN_BUFFERED_BYTES = 8 << 10;

  /** Exceeds the size of a block's header, and of the numbers between two byte strings. */
  private static final int LOOKAHEAD_BYTES = 128;

  private final ByteReader reader = new ByteReader();
  private final List<ByteQueue> queues = new ArrayList<>();
  private byte[] buffer = new byte[0];
  private InputStream source = InputStream.nullInputStream();
  private long unreadSourceBytes;

  /** The end of the bytes in the reader's array, which may include those of later blocks. */
  private int bufferedEnd;

  /** The bytes of the present block that follow the reader's limit. */
  private int unreadBlockBytes;

  void openStream(InputStream blocks, long sizeBytes) {
    source = blocks;
    unreadSourceBytes = sizeBytes;
    int maxBufferBytes = READ_BYTES + MIN_BUFFERED_BYTES;
    if (buffer.length < Math.min(sizeBytes, maxBufferBytes)) {
      buffer = new byte[(int) Math.min(2 * sizeBytes, maxBufferBytes)];
    }
    bufferedEnd = 0;
    setBlockRemainder(buffer, 0, 0);
  }

  /** Requires the previous block to have been read to its end. */
  void startBlock(int sizeBytes) {
    setBlockRemainder(reader.getArray(), reader.getPosition(), sizeBytes);
  }

  /** Returns the one reader of the buffered part of the present block. */
  ByteReader getReader() {
    return reader;
  }

  boolean hasRemaining() {
    return reader.hasRemaining() || unreadBlockBytes > 0;
  }

  boolean isRefillDue() {
    return unreadBlockBytes > 0 && reader.getRemaining() < MIN_BUFFERED_BYTES;
  }

  /** Invalidates the records that have been read. Requires {@link #isRefillDue}. */
  void refillBuffer() {
    continueInArray(buffer, (int) Math.min(unreadSourceBytes, READ_BYTES));
  }

  @SuppressWarnings("ReferenceEquality") // Compares arrays by identity.
  boolean isInOverflowArray() {
    return reader.getArray() != buffer;
  }

  /** Buffers {@code byteCount} bytes and the numbers after them, as far as the block has them. */
  void bufferBytes(int byteCount) {
    if (unreadBlockBytes > 0 && byteCount > reader.getRemaining() - LOOKAHEAD_BYTES) {
      int addedBytes =
          Math.min(unreadBlockBytes, byteCount + MIN_BUFFERED_BYTES / 2 - reader.getRemaining());
      continueInArray(new byte[reader.getRemaining() + addedBytes], addedBytes);
    }
  }

  /** Returns the next {@code byteCount} bytes in a queue, which {@link #close} frees. */
  ByteQueue readOffHeap(int byteCount) {
    var queue = new ByteQueue();
    queues.add(queue);
    int bufferedBytes = Math.min(byteCount, reader.getRemaining());
    int missingBytes = byteCount - bufferedBytes;
    if (missingBytes > unreadBlockBytes) {
      throw new DecodeException(
          "Cannot read %d bytes: %d bytes remain"
              .formatted(byteCount, bufferedBytes + unreadBlockBytes));
    }
    queue.addBytes(
        ByteBuffer.wrap(reader.getArray(), reader.skipBytes(bufferedBytes), bufferedBytes));
    unreadBlockBytes -= missingBytes;
    var chunk = new byte[Math.min(missingBytes, READ_BYTES / 4)];
    for (; missingBytes > 0; missingBytes -= chunk.length) {
      int length = Math.min(missingBytes, chunk.length);
      readSource(chunk, 0, length);
      queue.addBytes(ByteBuffer.wrap(chunk, 0, length));
    }
    bufferBytes(0);
    return queue;
  }

  /** Frees the queues of records that were not applied. The stream stays open. */
  @Override
  public void close() {
    queues.forEach(ByteQueue::close);
    queues.clear();
    source = InputStream.nullInputStream();
    reader.wrap(buffer, 0, 0);
  }

  private void continueInArray(byte[] array, int addedBytes) {
    int keptBytes = reader.getRemaining();
    System.arraycopy(reader.getArray(), reader.getPosition(), array, 0, keptBytes);
    readSource(array, keptBytes, addedBytes);
    bufferedEnd = keptBytes + addedBytes;
    setBlockRemainder(array, 0, keptBytes + unreadBlockBytes);
  }

  private void setBlockRemainder(byte[] array, int position, int sizeBytes) {
    reader.wrap(array, position, Math.min(sizeBytes, bufferedEnd - position));
    unreadBlockBytes = sizeBytes - reader.getRemaining();
  }

  private void readSource(byte[] destination, int offset, int length) {
    try {
      int readBytes = source.readNBytes(destination, offset, length);
      unreadSourceBytes -= readBytes;
      if (readBytes < length) {
        throw new DecodeException("The last %d bytes are missing".formatted(unreadSourceBytes));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
