package io.keyflow.coordinator.restore;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.StoredCheckpoints;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The cluster on which a restore runs. Thread-safe. The methods that read the store block.
 *
 * @param deployment the job that continues the restored state
 * @param storedCheckpoints the one listing from which a restore without the log selects manifests.
 *     A former owner's manifest can still arrive, and no step may see it unless all do
 */
record RestoreContext(
    CoordinatorOperations operations,
    LoadedJobs jobs,
    JobDeployment deployment,
    Function<CheckpointReader, HeldEventReader> heldEventReaderFactory,
    NodeEnvironment environment,
    StoredCheckpoints storedCheckpoints) {
  RestoreContext(
      CoordinatorOperations operations,
      LoadedJobs jobs,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory,
      NodeEnvironment environment) {
    this(
        operations,
        jobs,
        jobs.getConfiguredJob(),
        heldEventReaderFactory,
        environment,
        new StoredCheckpoints(List.of()));
  }

  RestoreContext withStoredCheckpoints(StoredCheckpoints listing) {
    return new RestoreContext(
        operations, jobs, deployment, heldEventReaderFactory, environment, listing);
  }

  RestoreContext loadJob(JobDescriptor job) throws IOException {
    try {
      return new RestoreContext(
          operations,
          jobs,
          jobs.loadJob(job),
          heldEventReaderFactory,
          environment,
          storedCheckpoints);
    } catch (NoSuchFileException e) {
      throw new RestoreException(
          WaitReason.Code.JOB_UNAVAILABLE,
          "The store lacks %s, the jar of the deployed job. Copy the jar with the SHA-256 %s to that name, or add --configured-job."
              .formatted(job.getCode().getJarName(), job.getCode().getJarSha256()));
    }
  }

  ClusterMetadata getMetadata() {
    return operations.getMetadata();
  }

  long getDurableCheckpointId() {
    return MetadataQueries.getDurableCheckpointId(getMetadata()).value();
  }

  RandomGenerator getRandom() {
    return environment.getRandom();
  }

  /** Returns the highest manifest of a cluster without a log. */
  Optional<String> findLastManifestName(Optional<String> clusterId) {
    return clusterId
        .map(id -> storedCheckpoints.selectNames(ObjectNames.getClusterPrefix(id)))
        .map(names -> ObjectNames.indexManifests(names).lastEntry())
        .map(Map.Entry::getValue);
  }

  /** Opens the highest checkpoint of a cluster without a log. */
  ReplacedCheckpoint openLastCheckpoint(Optional<String> clusterId) throws IOException {
    return ReplacedCheckpoint.openCheckpoint(
        deployment.store(), findLastManifestName(clusterId), heldEventReaderFactory);
  }

  /** Reads the blocks of {@code stageNames}, because older manifests do not record held events. */
  Set<String> findStagesWithHeldEvents(
      CheckpointStore source, Manifest manifest, Set<String> stageNames) throws IOException {
    Set<String> heldStages = new TreeSet<>();
    for (String name : stageNames) {
      List<StageSchema> stages =
          JobSchema.fromBytes(manifest.getJob().getSchema().toByteArray()).findStage(name).stream()
              .toList();
      Manifest.Builder oneStage = manifest.toBuilder();
      oneStage.getJobBuilder().setSchema(ByteString.copyFrom(new JobSchema(stages).toBytes()));
      heldEventReaderFactory
          .apply(new CheckpointReader(source, oneStage.build()))
          .visitEvents(_ -> heldStages.add(name));
    }
    return heldStages;
  }

  ReplacedCheckpoint openCheckpoint(CompletedCheckpoint checkpoint) throws IOException {
    return ReplacedCheckpoint.openCheckpoint(
        deployment.store(), Optional.of(checkpoint.getManifestName()), heldEventReaderFactory);
  }
}
