package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;

/**
 * Decompresses one stored block chunk by chunk (B3). It verifies the block's checksum before it
 * returns a byte of the last chunk.
 *
 * <p>Thread ownership: one thread at a time.
 */
final class BlockInputStream extends InputStream {
  /** Exceeds the stored size of an incompressible chunk. */
  private static final int MAX_BUFFERED_BYTES = BlockCodec.CHUNK_SIZE_BYTES + (2 << 10);

  /** The memory that consecutive streams of one thread reuse. */
  static final class Buffers {
    private final ByteWriter stored = new ByteWriter();
    private final ByteWriter raw = new ByteWriter();
  }

  private final String objectName;
  private final BlockEntry entry;
  private final InputStream input;
  private final Buffers buffers;
  private final CRC32C checksum = new CRC32C();
  private final ByteReader stored = new ByteReader();
  private final ByteReader raw = new ByteReader();
  private int unreadStoredBytes;
  private int unreadRawBytes;

  /** {@code input} is at the start of the block, and is not closed. */
  BlockInputStream(String objectName, BlockEntry entry, InputStream input, Buffers buffers) {
    this.objectName = objectName;
    this.entry = entry;
    this.input = input;
    this.buffers = buffers;
    unreadStoredBytes = entry.storedSizeBytes();
    unreadRawBytes = entry.rawSizeBytes();
    stored.wrap(
        buffers.stored.ensureWritable(Math.min(unreadStoredBytes, MAX_BUFFERED_BYTES)), 0, 0);
  }

  @Override
  public int read() throws IOException {
    var next = new byte[1];
    return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    if (!raw.hasRemaining() && length > 0) {
      int chunkBytes = Math.min(unreadRawBytes, BlockCodec.CHUNK_SIZE_BYTES);
      if (chunkBytes == 0) {
        return -1;
      }
      if (length >= chunkBytes) {
        decompressChunk(destination, offset, chunkBytes);
        return chunkBytes;
      }
      byte[] array = buffers.raw.ensureWritable(chunkBytes);
      decompressChunk(array, 0, chunkBytes);
      raw.wrap(array, 0, chunkBytes);
    }
    int byteCount = Math.min(length, raw.getRemaining());
    System.arraycopy(raw.getArray(), raw.skipBytes(byteCount), destination, offset, byteCount);
    return byteCount;
  }

  /** Reads the stored bytes that remain, and verifies the checksum. */
  void skipRemainder() throws IOException {
    do {
      stored.skipBytes(stored.getRemaining());
      fillBuffer();
    } while (unreadStoredBytes > 0);
  }

  private void decompressChunk(byte[] destination, int offset, int length) throws IOException {
    fillBuffer();
    try {
      BlockCodec.decompressChunk(stored, destination, offset, length);
      unreadRawBytes -= length;
      int followingBytes = stored.getRemaining() + unreadStoredBytes;
      if (unreadRawBytes == 0 && followingBytes > 0) {
        throw new DecodeException(followingBytes + " bytes follow the last LZ4 chunk of a block");
      }
    } catch (DecodeException e) {
      skipRemainder();
      throw new CorruptCheckpointException(objectName, e);
    }
  }

  private void fillBuffer() throws IOException {
    int keptBytes = stored.getRemaining();
    int addedBytes = Math.min(unreadStoredBytes, MAX_BUFFERED_BYTES - keptBytes);
    if (addedBytes > 0) {
      byte[] array = stored.getArray();
      System.arraycopy(array, stored.getPosition(), array, 0, keptBytes);
      if (input.readNBytes(array, keptBytes, addedBytes) != addedBytes) {
        throw new CorruptCheckpointException(objectName, entry.describeBlock() + " is truncated");
      }
      checksum.update(array, keptBytes, addedBytes);
      unreadStoredBytes -= addedBytes;
      stored.wrap(array, 0, keptBytes + addedBytes);
    }
    if (unreadStoredBytes == 0 && (int) checksum.getValue() != entry.checksum()) {
      throw new CorruptCheckpointException(
          objectName, entry.describeBlock() + " fails its checksum");
    }
  }
}
