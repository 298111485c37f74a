package io.keyflow.coordinator.operation;

import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * Blocks an operator's command until its effect is visible. Each method returns false after its
 * timeout.
 */
public final class MetadataWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

  private MetadataWaiter() {}

  public static boolean waitUntil(
      CoordinatorOperations operations, Duration timeout, Predicate<ClusterMetadata> condition)
      throws InterruptedIOException {
    try {
      for (long pollCount = timeout.dividedBy(POLL_INTERVAL);
          pollCount > 0 && !condition.test(operations.getMetadata());
          pollCount--) {
        Thread.sleep(POLL_INTERVAL);
      }
      return condition.test(operations.getMetadata());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The coordinator is stopping");
    }
  }

  /** Waits until {@code sink} has its output of {@code checkpointId} and all lower checkpoints. */
  public static boolean waitUntilPublished(
      CoordinatorOperations operations, String sink, long checkpointId)
      throws InterruptedIOException {
    return waitUntil(
        operations,
        PUBLICATION_TIMEOUT,
        metadata ->
            metadata.getCheckpointsList().stream()
                .noneMatch(
                    checkpoint ->
                        checkpoint.getCheckpointId() <= checkpointId
                            && OutputQueries.listWaitingSinks(metadata, checkpoint)
                                .contains(sink)));
  }
}
