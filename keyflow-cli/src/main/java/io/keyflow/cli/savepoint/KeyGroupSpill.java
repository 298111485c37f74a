package io.keyflow.cli.savepoint;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.routing.KeyGroups;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Groups records by key group in a temporary file. Each key group has a buffer, and a chain of
 * chunks in which each names its predecessor, so the memory does not depend on the input's size.
 *
 * <p>Thread ownership: thread-safe. All additions must precede the first read.
 */
final class KeyGroupSpill implements Closeable {
  /** The position and the size of the previous chunk, and its checksum. */
  private static final int LINK_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** The JDK keeps a direct buffer of the largest transfer's size for each thread. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  @FunctionalInterface
  interface RecordConsumer {
    /** Must read exactly one record. */
    void readRecord(ByteReader input) throws IOException;
  }

  private final Path directory;
  private final FileChannel file;
  private final int chunkBytes;
  private final AtomicLong fileBytes = new AtomicLong();
  private final LongAdder recordBytes = new LongAdder();

  /** Each starts with the link to its key group's last chunk, and is its own lock. */
  private final ByteWriter[] buffers =
      Stream.generate(KeyGroupSpill::createBuffer)
          .limit(KeyGroups.COUNT)
          .toArray(ByteWriter[]::new);

  /** The buffers take up to 16,384 times {@code chunkBytes}, which should be a power of 2. */
  KeyGroupSpill(Path directory, int chunkBytes) throws IOException {
    this.directory = directory;
    this.chunkBytes = chunkBytes;
    file =
        FileChannel.open(
            Files.createTempFile(directory, "keyflow-import", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  long getRecordBytes() {
    return recordBytes.sum();
  }

  void addRecord(int keyGroup, ByteWriter record) throws IOException {
    recordBytes.add(record.getPosition());
    ByteWriter buffer = buffers[keyGroup];
    synchronized (buffer) {
      if (buffer.getPosition() + record.getPosition() <= chunkBytes) {
        buffer.writeBytes(record.getArray(), 0, record.getPosition());
        return;
      }
      var chunk = new ByteWriter(buffer.getPosition() + record.getPosition());
      chunk.writeBytes(buffer.getArray(), 0, buffer.getPosition());
      chunk.writeBytes(record.getArray(), 0, record.getPosition());
      long position = fileBytes.getAndAdd(chunk.getPosition());
      writeChunk(chunk, position);
      buffer.reset();
      buffer.writeLong(position);
      buffer.writeInt(chunk.getPosition());
      buffer.writeInt(computeChecksum(chunk.getArray(), chunk.getPosition()));
    }
  }

  /** Passes on the records of {@code keyGroup} in no particular order. */
  void readRecords(int keyGroup, RecordConsumer consumer) throws IOException {
    byte[] chunk = buffers[keyGroup].toByteArray();
    while (chunk.length > 0) {
      var input = new ByteReader(chunk);
      long previousPosition = input.readLong();
      int previousBytes = input.readInt();
      int previousChecksum = input.readInt();
      while (input.hasRemaining()) {
        consumer.readRecord(input);
      }
      chunk = readChunk(previousPosition, previousBytes);
      if (computeChecksum(chunk, chunk.length) != previousChecksum) {
        throw new IOException("The temporary file in %s is corrupt".formatted(directory));
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeChunk(ByteWriter chunk, long position) throws IOException {
    try {
      for (int offset = 0; offset < chunk.getPosition(); ) {
        int length = Math.min(MAX_TRANSFER_BYTES, chunk.getPosition() - offset);
        offset += file.write(ByteBuffer.wrap(chunk.getArray(), offset, length), position + offset);
      }
    } catch (IOException e) {
      throw new IOException(
          "--temporary-directory %s needs room for the whole state: %s"
              .formatted(directory, e.getMessage()),
          e);
    }
  }

  private byte[] readChunk(long position, int sizeBytes) throws IOException {
    var chunk = new byte[sizeBytes];
    for (int offset = 0; offset < sizeBytes; ) {
      int length = Math.min(MAX_TRANSFER_BYTES, sizeBytes - offset);
      int count = file.read(ByteBuffer.wrap(chunk, offset, length), position + offset);
      if (count < 0) {
        throw new EOFException("The temporary file in %s is truncated".formatted(directory));
      }
      offset += count;
    }
    return chunk;
  }

  private static int computeChecksum(byte[] array, int length) {
    var checksum = new CRC32C();
    checksum.update(array, 0, length);
    return (int) checksum.getValue();
  }

  private static ByteWriter createBuffer() {
    var buffer = new ByteWriter(64);
    buffer.writeBytes(new byte[LINK_BYTES]);
    return buffer;
  }
}
