package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.OutputState;
import io.keyflow.protocol.rejected.Replay;
import io.keyflow.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of removed records and of old replays, also after a failover interrupted that.
 *
 * <p>Thread ownership: confined to the leader's control thread.
 */
public final class StoreSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(StoreSweeper.class);

  /** Kafka's default retention, which limits the age of a useful savepoint in the same way. */
  private static final Duration REPLAY_RETENTION = Duration.ofDays(7);

  private static final Duration RETENTION_TIME_STEP = Duration.ofMinutes(10);
  private static final int MAX_RETAINED_REPLAY_COUNT = 1000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private record Version(
      long catalogVersion, long expiredReplaySequence, long refusalCheckpointId) {}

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
    expireOldestReplay(metadata);
    OutputState output = metadata.getOutput();
    var version =
        new Version(
            output.getCatalogVersion(),
            output.getExpiredReplaySequence(),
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
    if (output.getReplaysCount() == 0) {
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

  private void expireOldestReplay(ClusterMetadata metadata) {
    List<Replay> replays = metadata.getOutput().getReplaysList();
    if (replays.isEmpty()) {
      return;
    }
    long sequence = replays.getFirst().getSequence();
    long ageMillis =
        metadata.getOutput().getRetentionTimeMillis()
            - replays.getFirst().getRetentionStartMillis();
    if (sequence > requestedExpirySequence
        && sequence < metadata.getInput().getReplay().getSequence()
        && (ageMillis > REPLAY_RETENTION.plus(RETENTION_TIME_STEP).toMillis()
            || replays.size() > MAX_RETAINED_REPLAY_COUNT)) {
      requestedExpirySequence = sequence;
      var _ =
          operations.updateOutput(
              OutputCommand.newBuilder().setExpiredReplaySequence(sequence).build(),
              next -> next.getOutput().getExpiredReplaySequence() >= sequence);
    }
  }
}
