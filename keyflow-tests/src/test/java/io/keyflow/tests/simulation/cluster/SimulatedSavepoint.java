package io.keyflow.tests.simulation.cluster;

import io.keyflow.checkpoint.CheckpointCopier;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentCopier;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of {@code keyflow savepoint} and {@code keyflow restore}, with the production copier
 * and coordinator operations. The procedures that order these steps block, so they cannot run here.
 */
public final class SimulatedSavepoint {
  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final SimulatedStore location;

  public SimulatedSavepoint(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.events = cluster.getEvents();
    this.location = new SimulatedStore(events);
  }

  /** Pins a new checkpoint, copies it after {@code copyDelay} and compares it with the input. */
  public CompletableFuture<Manifest> writeSavepoint(boolean stopsJob, Duration copyDelay) {
    SimulatedCoordinator leader = cluster.getLeader();
    long electionCount = cluster.getEventCount("leader_elected");
    cluster.getCheckpointChecker().recordSavepointRequest();
    return (stopsJob
            ? leader.getOperations().suspendJob()
            : leader.getOperations().takeCheckpoint())
        .thenCompose(
            pin -> {
              var result = new CompletableFuture<Manifest>();
              events.schedule(copyDelay, () -> copyCheckpoint(pin, electionCount, result));
              return result;
            });
  }

  /**
   * Fails if a later checkpoint has completed. Returning to an earlier one repeats output by
   * design, which the sink check does not allow.
   */
  public CompletableFuture<CompletedCheckpoint> restoreSavepoint(Manifest manifest) {
    SimulatedCoordinator leader = cluster.getLeader();
    return leader
        .getOperations()
        .importCheckpoint(
            manifest.getCheckpointId() + 1,
            (clusterId, attempt, checkpointId) -> {
              if (MetadataQueries.getDurableCheckpointId(cluster.getMetadata()).value()
                  != manifest.getCheckpointId()) {
                throw new IOException(
                    "Checkpoint %d is no longer the latest".formatted(manifest.getCheckpointId()));
              }
              new SegmentCopier(location, manifest, Runnable::run, _ -> {})
                  .importSegments(leader.getStore(), new SegmentDirectory(clusterId, checkpointId));
              return new CheckpointCopier(
                      location,
                      manifest.toBuilder().setSegmentGeneration(checkpointId).build(),
                      Runnable::run,
                      _ -> {})
                  .copyObjects(
                      leader.getStore(),
                      index -> ObjectNames.getObjectName(clusterId, checkpointId, attempt, index));
            });
  }

  private void copyCheckpoint(
      PinnedCheckpoint pin, long electionCount, CompletableFuture<Manifest> result) {
    var store = cluster.getStore().createFaultFreeView();
    try (pin) {
      Manifest original = new ManifestStore(store).readManifest(pin.checkpoint().getManifestName());
      Manifest copy =
          new CheckpointCopier(store, original, Runnable::run, _ -> {})
              .copyObjects(location, index -> Savepoints.getObjectName(original, index));
      new SegmentCopier(store, original, Runnable::run, _ -> {}).copySegments(location);
      new ManifestStore(location).writeManifest(Savepoints.MANIFEST_NAME, copy);
      cluster.getCheckpointChecker().checkSavepoint(location, copy.getCheckpointId());
      result.complete(copy);
    } catch (IOException e) {
      // A pin ends with its leader's term.
      events.checkInvariant(
          cluster.getEventCount("leader_elected") > electionCount,
          () -> "K4: a pinned checkpoint is unreadable: " + e);
      result.completeExceptionally(e);
    }
  }
}
