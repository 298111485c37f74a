package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.OutputState;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of removed records and of old resubmissions, also after a failover interrupted
 * that.
 *
 * <p>Thread ownership: confined to the leader's control thread.
 */
public final class StoreSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(StoreSweeper.class);

  /** Kafka's default retention, which limits the age of a useful savepoint in the same way. */
  private static final Duration RESUBMISSION_RETENTION = Duration.ofDays(7);

  private static final Duration RETENTION_TIME_STEP = Duration.ofMinutes(10);
  private static final int MAX_RETAINED_RESUBMISSION_COUNT = 1000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private record Version(
      long catalogVersion, long expiredResubmissionSequence, long refusalCheckpointId) {}

  private final NodeEnvironment environment;
  private final RejectedRecordEditor editor;
  private final CoordinatorOperations operations;
  private final Executor controlExecutor;
  private Version sweptVersion = new Version(0, 0, 0);
  private long requestedExpirySequence;
  private long countedUntilNanos;
  private long nextSweepNanos = Long.MIN_VALUE;

  public StoreSweeper(
      NodeEnvironment environment,
      CheckpointStore store,
      CoordinatorOperations operations,
      Executor controlExecutor) {
    this.environment = environment;
    this.editor = new RejectedRecordEditor(store, environment);
    this.operations = operations;
    this.controlExecutor = controlExecutor;
    this.countedUntilNanos = environment.getClock().getElapsedNanos();
  }

  public void advance(ClusterMetadata metadata) {
    advanceRetentionTime(metadata.getOutput());
    expireOldestResubmission(metadata);
    OutputState output = metadata.getOutput();
    var version =
        new Version(
            output.getCatalogVersion(),
            output.getExpiredResubmissionSequence(),
            output.getSinksMap().values().stream()
                .mapToLong(
                    sink ->
                        Math.min(sink.getRefusalCheckpointId(), sink.getPublishedCheckpointId()))
                .max()
                .orElse(0));
    if (version.equals(sweptVersion) || environment.getClock().getElapsedNanos() < nextSweepNanos) {
      return;
    }
    nextSweepNanos = Long.MAX_VALUE;
    environment.callBlocking(
        () -> {
          editor.sweepStore(metadata);
          return version;
        },
        controlExecutor,
        swept -> {
          sweptVersion = swept;
          nextSweepNanos = Long.MIN_VALUE;
        },
        failure -> {
          LOG.warn(
              "Cannot free the space of removed rejected records; retrying: {}",
              failure.toString());
          nextSweepNanos = environment.getClock().getElapsedNanos() + RETRY_DELAY.toNanos();
        });
  }

  /** No wall clock decides an expiry, because it can jump. */
  private void advanceRetentionTime(OutputState output) {
    long nowNanos = environment.getClock().getElapsedNanos();
    if (output.getResubmissionsCount() == 0) {
      countedUntilNanos = nowNanos;
    } else if (nowNanos - countedUntilNanos >= RETENTION_TIME_STEP.toNanos()) {
      long timeMillis =
          output.getRetentionTimeMillis()
              + TimeUnit.NANOSECONDS.toMillis(nowNanos - countedUntilNanos);
      countedUntilNanos = nowNanos;
      var _ =
          operations.updateOutput(
              OutputCommand.newBuilder().setRetentionTimeMillis(timeMillis).build(),
              next -> next.getOutput().getRetentionTimeMillis() >= timeMillis);
    }
  }

  private void expireOldestResubmission(ClusterMetadata metadata) {
    List<Resubmission> resubmissions = metadata.getOutput().getResubmissionsList();
    if (resubmissions.isEmpty()) {
      return;
    }
    long sequence = resubmissions.getFirst().getSequence();
    long ageMillis =
        metadata.getOutput().getRetentionTimeMillis()
            - resubmissions.getFirst().getRetentionStartMillis();
    if (sequence > requestedExpirySequence
        && sequence < metadata.getInput().getResubmission().getSequence()
        && (ageMillis > RESUBMISSION_RETENTION.plus(RETENTION_TIME_STEP).toMillis()
            || resubmissions.size() > MAX_RETAINED_RESUBMISSION_COUNT)) {
      requestedExpirySequence = sequence;
      var _ =
          operations.updateOutput(
              OutputCommand.newBuilder().setExpiredResubmissionSequence(sequence).build(),
              next -> next.getOutput().getExpiredResubmissionSequence() >= sequence);
    }
  }
}
