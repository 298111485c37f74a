package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Tasklet;
import java.io.IOException;
import java.time.Duration;

/**
 * Reads and decodes some records of another worker's split, and discards the results. A worker
 * without splits is the first to get one in a recovery, which must not wait for it to load and
 * compile the connector and the decoder.
 *
 * <p>Thread ownership: the source task's thread, while its epoch has no splits.
 */
final class SourceWarmUp<T> {
  /** Above the invocation counts at which the JVM optimizes a method. */
  private static final int RECORD_COUNT = 20_000;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long EMPTY_POLL_INTERVAL_NANOS = 100_000_000;

  private final Clock clock;
  private final DetachedPoller<T> poller;
  private final Duration duration;
  private int recordCount;
  private long deadlineNanos = Long.MAX_VALUE;

  /** The warm-up ends at the latest {@code duration} after its first record. */
  SourceWarmUp(Clock clock, DetachedPoller<T> poller, Duration duration) {
    this.clock = clock;
    this.poller = poller;
    this.duration = duration;
  }

  boolean isFinished() {
    return recordCount >= RECORD_COUNT
        || clock.getElapsedNanos() >= deadlineNanos
        || poller.hasDecodeFailed();
  }

  /** Polls once, and returns the result of {@link Tasklet#runStep}. */
  long readRecords(SourceReader reader) throws IOException {
    if (poller.isDecoding()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    int polledCount = poller.pollRecords(reader, POLL_TIMEOUT);
    if (polledCount == 0) {
      return EMPTY_POLL_INTERVAL_NANOS;
    }
    recordCount += polledCount;
    deadlineNanos = Math.min(deadlineNanos, clock.getElapsedNanos() + duration.toNanos());
    return Tasklet.WAIT_FOR_WAKE_UP;
  }
}
