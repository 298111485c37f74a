package io.keyflow.connectors.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a partition without new records from one whose broker is unreachable. The consumer
 * reports a lag of 0 for both, and treating the second as idle would advance watermarks past its
 * records.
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

  /** Records that the consumer has just delivered from a fetch, which has updated its own lag. */
  void recordFetch() {
    confirmationNanos = System.nanoTime();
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
      request = topic.requestEndOffset(partition);
    }
    return nowNanos - confirmationNanos < MAX_AGE_NANOS ? Math.max(0, endOffset - position) : -1;
  }
}
