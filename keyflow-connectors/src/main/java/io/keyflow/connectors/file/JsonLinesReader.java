package io.keyflow.connectors.file;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the assigned files in round-robin order. A poll has one batch, or those of several files
 * that have few new lines, because the task's work for each poll grows with the number of files.
 *
 * <p>Thread ownership: see {@link SourceReader}.
 */
final class JsonLinesReader implements SourceReader {
  private static final int MAX_POLLED_FILE_COUNT = 64;

  /** How often a task that may not poll looks at each file. An end is valid for 500 ms. */
  private static final long MAX_LAG_AGE_NANOS = 300_000_000;

  private final Path sourcePath;
  private final boolean followsRotation;
  private final Semaphore wakeUpSignal = new Semaphore(0);
  private final EditDetector.Budget editDetectionBudget = new EditDetector.Budget();
  private List<FileCursor> cursors = List.of();
  private int nextCursorIndex;
  private long maxPollBytes = Long.MAX_VALUE;

  JsonLinesReader(Path sourcePath, boolean followsRotation) {
    this.followsRotation = followsRotation;
    this.sourcePath = sourcePath;
  }

  @Override
  public void assignSplits(List<SplitPosition> splits) throws IOException {
    resumeSplits(splits.stream().map(ResumePosition::of).toList());
  }

  @Override
  public void resumeSplits(List<ResumePosition> splits) throws IOException {
    List<FileCursor> newCursors = new ArrayList<>();
    var shared =
        new FileCursor.Context(
            sourcePath, followsRotation, editDetectionBudget, new RenameDetector(sourcePath));
    for (ResumePosition split : splits) {
      newCursors.add(new FileCursor(shared, split, newCursors.size()));
    }
    cursors = newCursors;
    nextCursorIndex = 0;
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    IOException failure = null;
    for (int unchangedCount = 0; unchangedCount < cursors.size(); ) {
      FileCursor cursor = cursors.get(nextCursorIndex);
      nextCursorIndex = (nextCursorIndex + 1) % cursors.size();
      long previousCount = cursor.getDeliveredCount();
      long previousOffset = cursor.getPosition();
      boolean hasProgress = cursor.readBatch(handler, maxPollBytes);
      int recordCount = (int) (cursor.getDeliveredCount() - previousCount);
      if (recordCount > 0) {
        return recordCount + readFollowingFiles(handler, cursor.getPosition() - previousOffset);
      }
      if (hasProgress && (wakeUpSignal.tryAcquire() || System.nanoTime() - deadlineNanos >= 0)) {
        return 0;
      }
      unchangedCount = hasProgress ? 0 : unchangedCount + 1;
      failure = failure == null ? cursor.getFailure() : failure;
    }
    waitForWakeUp(deadlineNanos - System.nanoTime());
    if (failure != null) {
      throw failure;
    }
    return 0;
  }

  /**
   * Continues a poll that has {@code firstBatchBytes}, until it is full or a file has no record.
   */
  private int readFollowingFiles(RecordHandler handler, long firstBatchBytes) {
    // Half of a batch, so that a file with a backlog ends the poll although its last line is cut.
    long remainingBytes = Math.min(maxPollBytes, FileCursor.BATCH_BYTES / 2) - firstBatchBytes;
    int recordCount = 0;
    for (int fileCount = 1;
        fileCount < Math.min(cursors.size(), MAX_POLLED_FILE_COUNT)
            && remainingBytes > 0
            && !handler.shouldEndPoll();
        fileCount++) {
      FileCursor cursor = cursors.get(nextCursorIndex);
      nextCursorIndex = (nextCursorIndex + 1) % cursors.size();
      long previousCount = cursor.getDeliveredCount();
      long previousOffset = cursor.getPosition();
      cursor.readBatch(handler, remainingBytes);
      if (cursor.getDeliveredCount() == previousCount) {
        break;
      }
      recordCount += (int) (cursor.getDeliveredCount() - previousCount);
      remainingBytes -= cursor.getPosition() - previousOffset;
    }
    return recordCount;
  }

  @Override
  public long getPosition(int splitIndex) {
    return cursors.get(splitIndex).getPosition();
  }

  @Override
  public ResumePosition getResumePosition(int splitIndex) {
    return cursors.get(splitIndex).getResumePosition();
  }

  @Override
  public @Nullable IOException getSplitFailure(int splitIndex) {
    return cursors.get(splitIndex).getFailure();
  }

  @Override
  public long getLagAgeNanos(int splitIndex) {
    return cursors.get(splitIndex).getLagAgeNanos();
  }

  @Override
  public long getKnownEndOffset(int splitIndex) {
    return cursors.get(splitIndex).getKnownEndOffset();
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
  public void refreshLag() {
    cursors.forEach(cursor -> cursor.refreshLag(MAX_LAG_AGE_NANOS));
  }

  @Override
  public void limitPollSize(long maxBytes) {
    maxPollBytes = maxBytes;
  }

  @Override
  public void wakeUp() {
    if (wakeUpSignal.availablePermits() == 0) {
      wakeUpSignal.release();
    }
  }

  @Override
  public void close() {}

  private void waitForWakeUp(long timeoutNanos) throws InterruptedIOException {
    try {
      if (wakeUpSignal.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
        wakeUpSignal.drainPermits();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for input in " + sourcePath);
    }
  }
}
