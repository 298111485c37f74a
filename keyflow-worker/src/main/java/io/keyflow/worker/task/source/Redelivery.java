package io.keyflow.worker.task.source;

import org.jspecify.annotations.Nullable;

/**
 * What is already known of the records of one split that are read again, because a poll could not
 * be completed: which have been processed, and which one has failed.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class Redelivery {
  private static final long NONE = Long.MIN_VALUE;

  private long lastProcessedOffset = NONE;
  private long failedOffset;
  private @Nullable Throwable failure;

  boolean isPending() {
    return hasProcessedRecords() || failure != null;
  }

  /** Returns whether the task's output is ahead of the split's position, which bars a snapshot. */
  boolean hasProcessedRecords() {
    return lastProcessedOffset != NONE;
  }

  void markProcessed(long offset) {
    lastProcessedOffset = Math.max(lastProcessedOffset, offset);
  }

  boolean isProcessed(long offset) {
    return offset <= lastProcessedOffset;
  }

  void markFailed(long offset, Throwable cause) {
    failedOffset = offset;
    failure = cause;
  }

  @Nullable Throwable getFailure(long offset) {
    return offset == failedOffset ? failure : null;
  }

  /** Forgets the records before the reader's new position. */
  void advanceTo(long readerOffset) {
    if (readerOffset > lastProcessedOffset) {
      lastProcessedOffset = NONE;
    }
    if (readerOffset > failedOffset) {
      failure = null;
    }
  }
}
