package io.keyflow.connectors.file;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Reads the assigned files in round-robin order, one batch per poll.
 *
 * <p>Thread ownership: see {@link SourceReader}.
 */
final class JsonLinesReader implements SourceReader {
  private final Path sourcePath;
  private final Semaphore wakeUpSignal = new Semaphore(0);
  private List<FileCursor> cursors = List.of();
  private int nextCursorIndex;

  JsonLinesReader(Path sourcePath) {
    this.sourcePath = sourcePath;
  }

  @Override
  public void assignSplits(List<SplitPosition> splits) {
    cursors =
        IntStream.range(0, splits.size())
            .mapToObj(index -> new FileCursor(sourcePath, splits.get(index), index))
            .toList();
    nextCursorIndex = 0;
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    for (int visitedCount = 0; visitedCount < cursors.size(); visitedCount++) {
      FileCursor cursor = cursors.get(nextCursorIndex);
      nextCursorIndex = (nextCursorIndex + 1) % cursors.size();
      long previousPosition = cursor.getPosition();
      int recordCount = cursor.readBatch(handler);
      if (cursor.getPosition() > previousPosition) {
        return recordCount;
      }
    }
    try {
      if (wakeUpSignal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        wakeUpSignal.drainPermits();
      }
      return 0;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for input in " + sourcePath);
    }
  }

  @Override
  public long getPosition(int splitIndex) {
    return cursors.get(splitIndex).getPosition();
  }

  @Override
  public long[] fetchEndOffsets() throws IOException {
    long[] endOffsets = new long[cursors.size()];
    for (int index = 0; index < endOffsets.length; index++) {
      endOffsets[index] = cursors.get(index).fetchEndOffset();
    }
    return endOffsets;
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    return cursors.get(splitIndex).estimateLagRecords();
  }

  @Override
  public void wakeUp() {
    if (wakeUpSignal.availablePermits() == 0) {
      wakeUpSignal.release();
    }
  }

  @Override
  public void close() {}
}
