package io.keyflow.state.log;

import io.keyflow.state.SharedBytes;
import io.keyflow.state.memory.Allocator;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A deleted temporary file for the part of a snapshot that does not fit in memory (L9). It uses no
 * {@code FileChannel}, which the interrupt of one reader would close for all. Thread-safe.
 */
public final class SpillFile {
  private static final int COPY_BYTES = 64 << 10;

  private record Settings(Path directory, long thresholdBytes) {}

  private static volatile Settings settings = new Settings(Path.of(""), Long.MAX_VALUE);

  private final byte[] buffer = new byte[COPY_BYTES];
  private @Nullable RandomAccessFile file;
  private long sizeBytes;

  /** Makes the process spill to {@code directory} while it has allocated {@code thresholdBytes}. */
  public static void configureSpilling(Path directory, long thresholdBytes) {
    settings = new Settings(directory, thresholdBytes);
  }

  static boolean isMemoryShort() {
    return Allocator.INSTANCE.getAllocatedBytes() >= settings.thresholdBytes();
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** A failure leaves the size and the earlier content unchanged. */
  synchronized void appendSegment(SharedBytes segment) throws IOException {
    RandomAccessFile output = openFile();
    output.seek(sizeBytes);
    for (int offset = 0; offset < segment.getLength(); offset += COPY_BYTES) {
      int length = Math.min(COPY_BYTES, segment.getLength() - offset);
      segment.copyTo(offset, buffer, 0, length);
      output.write(buffer, 0, length);
    }
    sizeBytes += segment.getLength();
  }

  synchronized void copyTo(long offset, byte[] destination, int destinationOffset, int length) {
    try {
      RandomAccessFile input = openFile();
      input.seek(offset);
      input.readFully(destination, destinationOffset, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read a snapshot from its temporary file", e);
    }
  }

  synchronized void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // The content is no longer needed, and the descriptor is released in any case.
    }
  }

  private RandomAccessFile openFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(settings.directory(), "snapshot-", ".tmp");
      try {
        file = new RandomAccessFile(path.toFile(), "rw");
      } finally {
        Files.delete(path);
      }
    }
    return file;
  }
}
