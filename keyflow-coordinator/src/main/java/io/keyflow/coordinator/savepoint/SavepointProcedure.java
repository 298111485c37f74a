package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Copies a new checkpoint to a location of its own, where it depends on no other object. */
public final class SavepointProcedure {
  /** A job that takes longer is waiting for something that an operator has to resolve. */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A complete savepoint. */
  public record Result(String uri, long checkpointId, long sizeBytes, boolean stopped) {}

  private final CoordinatorOperations operations;
  private final CheckpointStore store;
  private final Function<String, CheckpointStore> storeFactory;
  private final NodeEnvironment environment;

  public SavepointProcedure(
      CoordinatorOperations operations,
      CheckpointStore store,
      Function<String, CheckpointStore> storeFactory,
      NodeEnvironment environment) {
    this.operations = operations;
    this.store = store;
    this.storeFactory = storeFactory;
    this.environment = environment;
  }

  /** Blocks until the savepoint is durable. A job that it has stopped stays so if it fails. */
  public Result writeSavepoint(SavepointRequest request, OperationProgress progress)
      throws IOException, InterruptedException {
    try (CheckpointStore target = storeFactory.apply(request.uri())) {
      checkTarget(target, request.uri());
      progress.startPhase("taking a checkpoint");
      try (PinnedCheckpoint pin = takeCheckpoint(request.stop())) {
        progress.startPhase("copying state");
        Manifest original =
            new ManifestStore(store).readManifest(pin.checkpoint().getManifestName());
        Manifest copy =
            new CheckpointCopier(store, original, progress::addBytes)
                .copyObjects(target, index -> Savepoints.getObjectName(original, index));
        progress.startPhase("publishing output");
        waitUntilPublished(copy.getCheckpointId());
        new ManifestStore(target).writeManifest(Savepoints.MANIFEST_NAME, copy);
        environment
            .getEventLog()
            .recordEvent(
                "savepoint_written",
                Map.of("checkpoint_id", copy.getCheckpointId(), "uri", request.uri()));
        long sizeBytes =
            copy.getObjectsList().stream().mapToLong(CheckpointObject::getSizeBytes).sum();
        return new Result(request.uri(), copy.getCheckpointId(), sizeBytes, request.stop());
      }
    }
  }

  /** Runs before the job is stopped, so that a wrong URI changes nothing. */
  private static void checkTarget(CheckpointStore target, String uri) throws IOException {
    CheckpointStore.ObjectPage page = target.listObjects("", null);
    if (!page.objects().isEmpty() || page.nextPageToken() != null) {
      throw new IOException("%s is not empty. Give each savepoint a new location.".formatted(uri));
    }
    String probeName = "write-probe";
    target.writeObject(probeName, new byte[0]);
    target.deleteObject(probeName);
  }

  private PinnedCheckpoint takeCheckpoint(boolean stop) throws IOException {
    try {
      return (stop ? operations.suspendJob() : operations.takeCheckpoint())
          .orTimeout(STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw createTimeoutException("No checkpoint completed");
      }
      throw e;
    }
  }

  /** A savepoint has no output, so a cluster that restores it could not publish this output. */
  private void waitUntilPublished(long checkpointId) throws IOException, InterruptedException {
    long deadlineNanos = environment.getClock().getElapsedNanos() + STEP_TIMEOUT.toNanos();
    while (MetadataQueries.getUnpublishedCheckpoints(operations.getMetadata()).stream()
        .anyMatch(checkpoint -> checkpoint.getCheckpointId() <= checkpointId)) {
      if (environment.getClock().getElapsedNanos() > deadlineNanos) {
        throw createTimeoutException(
            "The output of checkpoint " + checkpointId + " was not published");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static IOException createTimeoutException(String outcome) {
    return new IOException(
        "%s within %d s. `keyflow status` shows the cause."
            .formatted(outcome, STEP_TIMEOUT.toSeconds()));
  }
}
