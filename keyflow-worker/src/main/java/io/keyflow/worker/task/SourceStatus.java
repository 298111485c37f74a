package io.keyflow.worker.task;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.worker.task.CatchUpTracker.SourceLag;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What a source task publishes about itself. Its thread writes, and any thread may read. */
public final class SourceStatus {
  private final String sourceName;
  private final AtomicLong recordCount = new AtomicLong();
  private volatile long lagRecords;
  private volatile long readUpToNanos = Long.MAX_VALUE;
  private volatile @Nullable SourceLag blockingSplit;
  private volatile @Nullable Exception readFailure;

  SourceStatus(String sourceName) {
    this.sourceName = sourceName;
  }

  /** Returns the number of records read since the process started. */
  public long getRecordCount() {
    return recordCount.get();
  }

  public long getLagRecords() {
    return lagRecords;
  }

  /** Returns the age of the oldest unread input. It grows while the task is unable to read. */
  public long getLagMillis(long nowNanos) {
    return NANOSECONDS.toMillis(Math.max(0, nowNanos - readUpToNanos));
  }

  public Optional<WaitCondition> getWaitCondition() {
    Exception failure = readFailure;
    if (failure != null) {
      return Optional.of(
          WaitCondition.newBuilder()
              .setKind(
                  failure instanceof SplitUnavailableException
                      ? WaitCondition.Kind.KIND_SOURCE_DATA_LOST
                      : WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
              .setMessage("Source '%s': %s".formatted(sourceName, failure.getMessage()))
              .build());
    }
    return Optional.ofNullable(blockingSplit)
        .map(
            lag ->
                WaitCondition.newBuilder()
                    .setKind(WaitCondition.Kind.KIND_SOURCE_LAG)
                    .setMessage(
                        "Partition '%s' of source '%s' is at offset %d and must reach %d"
                            .formatted(lag.split(), sourceName, lag.offset(), lag.endOffset()))
                    .build());
  }

  void addRecords(int count) {
    recordCount.addAndGet(count);
  }

  void setLag(long newLagRecords, long newReadUpToNanos) {
    lagRecords = newLagRecords;
    readUpToNanos = newReadUpToNanos;
  }

  void setBlockingSplit(@Nullable SourceLag split) {
    blockingSplit = split;
  }

  boolean hasReadFailure() {
    return readFailure != null;
  }

  void setReadFailure(@Nullable Exception failure) {
    readFailure = failure;
  }
}
