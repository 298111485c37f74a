package io.keyflow.coordinator.output;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Publishes the output of completed checkpoints, one at a time and in order, and records each in
 * the log. A failure is retried without limit; the output stays in the store meanwhile.
 *
 * <p>Thread ownership: confined to the control thread, except for the {@link SinkWriter}, which one
 * blocking task at a time uses.
 */
public final class OutputPublisher implements LeaderService {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final ManifestStore manifests;
  private final SinkWriter writer;
  private final CoordinatorOperations operations;
  private final Executor controlExecutor;

  /** Completes when the latest blocking task has released the writer. */
  private CompletableFuture<Boolean> writerReleased = CompletableFuture.completedFuture(true);

  private boolean publishing;
  private boolean closed;
  private long publishedCheckpointId = -1;
  private long retryTimeNanos;
  private List<WaitReason> waitReasons = List.of();

  private OutputPublisher(
      NodeEnvironment environment,
      CheckpointStore store,
      Map<String, Sink> sinks,
      CoordinatorOperations operations,
      Executor controlExecutor) {
    this.environment = environment;
    this.manifests = new ManifestStore(store);
    this.writer = new SinkWriter(store, sinks);
    this.operations = operations;
    this.controlExecutor = controlExecutor;
  }

  /** Returns the factory for a coordinator. See {@link SinkWriter} for {@code sinks}. */
  public static LeaderService.Factory createFactory(
      NodeEnvironment environment, CheckpointStore store, Map<String, Sink> sinks) {
    return (operations, controlExecutor) ->
        new OutputPublisher(environment, store, sinks, operations, controlExecutor);
  }

  @Override
  public void advance(ClusterMetadata metadata) {
    if (!publishing && !closed && environment.getClock().getElapsedNanos() >= retryTimeNanos) {
      MetadataQueries.getUnpublishedCheckpoints(metadata).stream()
          .filter(checkpoint -> checkpoint.getCheckpointId() > publishedCheckpointId)
          .findFirst()
          .ifPresentOrElse(this::startPublishing, () -> waitReasons = List.of());
    }
  }

  @Override
  public List<WaitReason> getWaitReasons() {
    return waitReasons;
  }

  @Override
  public void close() {
    closed = true;
    var _ = writerReleased.thenRunAsync(writer::close, environment.getBlockingExecutor());
  }

  private void startPublishing(CompletedCheckpoint checkpoint) {
    publishing = true;
    var released = new CompletableFuture<Boolean>();
    writerReleased = released;
    environment.callBlocking(
        () -> {
          try {
            writer.publishCheckpoint(manifests.readManifest(checkpoint.getManifestName()));
            return checkpoint;
          } finally {
            released.complete(true);
          }
        },
        controlExecutor,
        this::recordPublication,
        failure -> scheduleRetry(checkpoint, failure));
  }

  private void recordPublication(CompletedCheckpoint checkpoint) {
    var _ =
        operations
            .markPublished(checkpoint.getCheckpointId())
            .whenComplete(
                (_, failure) ->
                    controlExecutor.execute(
                        failure == null
                            ? () -> finishPublishing(checkpoint)
                            : () -> scheduleRetry(checkpoint, failure)));
  }

  private void finishPublishing(CompletedCheckpoint checkpoint) {
    publishing = false;
    publishedCheckpointId = checkpoint.getCheckpointId();
    waitReasons = List.of();
    environment
        .getEventLog()
        .recordEvent(
            "output_published",
            Map.of(
                "checkpoint_id",
                publishedCheckpointId,
                "record_count",
                checkpoint.getOutputRecordCount()));
    advance(operations.getMetadata());
  }

  private void scheduleRetry(CompletedCheckpoint checkpoint, Throwable failure) {
    publishing = false;
    retryTimeNanos = environment.getClock().getElapsedNanos() + RETRY_DELAY.toNanos();
    waitReasons =
        List.of(
            new WaitReason(
                WaitReason.Code.SINK_UNAVAILABLE,
                "Cannot publish the %d output records of checkpoint %d, and will retry: %s"
                    .formatted(
                        checkpoint.getOutputRecordCount(),
                        checkpoint.getCheckpointId(),
                        failure.getMessage())));
  }
}
