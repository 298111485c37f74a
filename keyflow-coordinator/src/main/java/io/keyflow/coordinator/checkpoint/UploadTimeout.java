package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.LeaderContext;
import java.time.Duration;
import java.util.Optional;

/** Ends an upload that makes no progress. Confined to the control thread. */
final class UploadTimeout {
  private static final int MAX_TIMEOUT_FACTOR = 16;

  private final LeaderContext context;
  private final Duration configuredTimeout;
  private int timeoutFactor = 1;

  UploadTimeout(LeaderContext context) {
    this.context = context;
    configuredTimeout = context.getConfig().checkpoint().timeout();
  }

  /**
   * Describes the timeout if it has elapsed. Bytes in socket buffers and a manifest show no
   * progress while they drain. So a timeout that interrupts them doubles the next one, until an
   * upload needs less than the configured timeout.
   */
  Optional<String> checkTimeout(Upload upload) {
    Duration timeout = configuredTimeout.multipliedBy(timeoutFactor);
    if (!context.getLoop().hasElapsed(upload.getProgressNanos(), timeout)) {
      return Optional.empty();
    }
    if (upload.hasUnfinishedObject() || upload.getObjects().haveAllAnswered()) {
      timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
    }
    return Optional.of(
        "it made no progress within checkpoint.timeout (%d ms), with %d acknowledgements missing"
            .formatted(timeout.toMillis(), upload.getObjects().getMissingWorkers().size()));
  }

  /** Returns whether the upload has run for longer than {@code checkpoint.timeout}. */
  boolean isOverdue(Upload upload) {
    return context.getMillisSince(upload.getStartNanos()) > configuredTimeout.toMillis();
  }

  void recordCompletion(Upload upload) {
    timeoutFactor = isOverdue(upload) ? timeoutFactor : 1;
  }
}
