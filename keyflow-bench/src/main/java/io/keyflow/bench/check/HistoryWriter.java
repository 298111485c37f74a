package io.keyflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.Json;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes every scan, request, reply and push of a load process as gzipped JSON Lines. Thread-safe.
 */
public final class HistoryWriter implements Closeable {
  /** Writes nothing. At full load a history would grow by about 50 MB per second. */
  public static final HistoryWriter DISABLED = new HistoryWriter(null);

  private final @Nullable OutputStream output;
  private final AtomicLong nextRequestId = new AtomicLong();
  private boolean isClosed;

  private HistoryWriter(@Nullable OutputStream output) {
    this.output = output;
  }

  public static HistoryWriter createFile(Path file, Workload workload, Shard shard)
      throws IOException {
    var writer =
        new HistoryWriter(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)));
    writer.writeEntry(new HistoryEntry.Header(workload, shard));
    return writer;
  }

  public void writeProducedCount(int parcelIndex, int scanCount) {
    if (output != null) {
      writeEntry(new HistoryEntry.Produced(parcelIndex, scanCount));
    }
  }

  /** Returns the request's ID. */
  long writeRequest(int parcelIndex, long nowMillis) {
    if (output == null) {
      return 0;
    }
    long id = nextRequestId.getAndIncrement();
    writeEntry(new HistoryEntry.Request(id, parcelIndex, nowMillis));
    return id;
  }

  void writeReply(long requestId, byte[] json, @Nullable String node, long nowMillis) {
    if (output != null) {
      writeEntry(new HistoryEntry.Reply(requestId, new String(json, UTF_8), node, nowMillis));
    }
  }

  void writePush(int parcelIndex, byte[] json, long nowMillis) {
    if (output != null) {
      writeEntry(new HistoryEntry.Push(parcelIndex, new String(json, UTF_8), nowMillis));
    }
  }

  private synchronized void writeEntry(HistoryEntry entry) {
    if (output == null || isClosed) {
      return;
    }
    try {
      output.write(Json.MAPPER.writeValueAsBytes(entry));
      output.write('\n');
    } catch (IOException exception) {
      throw new UncheckedIOException("Cannot write the history file.", exception);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (output != null) {
      isClosed = true;
      output.close();
    }
  }
}
