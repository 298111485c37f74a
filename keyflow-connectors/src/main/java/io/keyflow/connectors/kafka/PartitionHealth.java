package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Why one partition is not being read. A delay becomes a failure when it has lasted for {@link
 * #MAX_DELAY_NANOS}, and both end with the next successful fetch.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class PartitionHealth {
  /** Longer than an orderly leader change, and shorter than the request timeout. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(3);

  private final TopicPartition partition;
  private @Nullable String delayCause;
  private long delayNanos;
  private boolean isThrottled;
  private @Nullable IOException failure;
  private long corruptOffset = -1;
  private @Nullable IOException corruption;

  PartitionHealth(TopicPartition partition) {
    this.partition = partition;
  }

  /** Returns the failure of the partition, whose next offset to deliver is {@code position}. */
  @Nullable IOException getFailure(long position) {
    return failure == null && position == corruptOffset ? corruption : failure;
  }

  boolean hasFailed() {
    return failure != null;
  }

  boolean hasLostInput() {
    return failure instanceof SplitUnavailableException;
  }

  boolean isDelayed() {
    return delayCause != null;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  /** Records a cause that retries usually remove. */
  void recordDelay(String cause) {
    if (isThrottled) {
      // The time under a quota is no evidence for another cause.
      isThrottled = false;
      recordReply();
    }
    setDelayCause(cause);
  }

  /** Records that the broker has replied, but asks the client to wait. */
  void recordThrottling(String cause) {
    isThrottled = true;
    setDelayCause(cause);
  }

  private void setDelayCause(String cause) {
    if (!cause.equals(delayCause)) {
      delayCause = cause;
      addWaitTime(0);
    }
  }

  /** Adds time during which the reader was polling. Backpressure is not the broker's delay. */
  void addWaitTime(long elapsedNanos) {
    if (delayCause != null) {
      boolean isNewFailure = failure == null || elapsedNanos == 0;
      delayNanos += elapsedNanos;
      if (delayNanos >= MAX_DELAY_NANOS && isNewFailure) {
        setFailure(delayCause, null);
      }
    }
  }

  /** Records a cause that is reported at once. */
  void recordFailure(String cause, @Nullable Throwable exception) {
    delayCause = null;
    delayNanos = 0;
    setFailure(cause, exception);
  }

  /** Records a failure that lasts until the position passes {@code offset}. */
  void recordCorruptBatch(long offset, Exception cause) {
    corruptOffset = offset;
    corruption =
        new IOException(
            "Cannot read Kafka partition %s from offset %d: %s"
                .formatted(partition, offset, cause.getMessage()),
            cause);
  }

  /** Records a loss, which only {@link #recordFetch} ends. */
  void recordLostInput(SplitUnavailableException loss) {
    delayCause = null;
    failure = loss;
  }

  /** Ends a delay, but no other failure. */
  void recordReply() {
    if (delayCause != null && !hasLostInput()) {
      recordFetch();
    }
  }

  void recordFetch() {
    delayCause = null;
    delayNanos = 0;
    failure = null;
  }

  private void setFailure(String cause, @Nullable Throwable exception) {
    if (!hasLostInput()) {
      failure =
          new IOException(
              "Cannot read Kafka partition %s: %s".formatted(partition, cause), exception);
    }
  }
}
