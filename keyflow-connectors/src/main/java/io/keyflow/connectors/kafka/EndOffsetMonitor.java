package io.keyflow.connectors.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a partition without new records from one whose broker is unreachable, or whose
 * records wait behind an open transaction. The consumer reports a lag of 0 for all three, and
 * treating the last two as idle would advance watermarks past their records.
 *
 * <p>Thread ownership: confined to the reader's thread. No method blocks.
 */
final class EndOffsetMonitor {
  private static final long REFRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TopicClient topic;
  private final TopicPartition partition;
  private long confirmationNanos = System.nanoTime() - MAX_AGE_NANOS;
  private long requestNanos = confirmationNanos;
  private long endOffset;
  private @Nullable CompletableFuture<Long> request;

  EndOffsetMonitor(TopicClient topic, TopicPartition partition) {
    this.topic = topic;
    this.partition = partition;
  }

  /** Records that the consumer has just advanced by a fetch, which has updated its own lag. */
  void recordFetch() {
    confirmationNanos = System.nanoTime();
  }

  long getConfirmationAgeNanos() {
    return System.nanoTime() - confirmationNanos;
  }

  /** Returns the lag of a consumer that reports none, or -1 if no broker confirmed it recently. */
  long confirmLag(long position) {
    long nowNanos = System.nanoTime();
    if (request != null && request.isDone()) {
      if (request.state() == Future.State.SUCCESS) {
        endOffset = request.resultNow();
        confirmationNanos = Math.max(confirmationNanos, requestNanos);
      }
      request = null;
    }
    if (request == null
        && nowNanos - Math.max(confirmationNanos, requestNanos) >= REFRESH_AGE_NANOS) {
      requestNanos = nowNanos;
      request = topic.requestHighWatermark(partition);
    }
    return nowNanos - confirmationNanos < MAX_AGE_NANOS ? Math.max(0, endOffset - position) : -1;
  }
}
