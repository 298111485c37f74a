package io.keyflow.coordinator.attempt;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A sink that the job lacks, although {@code checkpoint} has output for it. */
public record MissingSink(String name, CompletedCheckpoint checkpoint) {
  /** Returns the first one in {@code checkpoints}. Blocks. */
  public static Optional<MissingSink> findMissingSink(
      JobDeployment deployment, List<CompletedCheckpoint> checkpoints) throws IOException {
    for (CompletedCheckpoint checkpoint : checkpoints) {
      Manifest manifest =
          new ManifestStore(deployment.store()).readStoredManifest(checkpoint.getManifestName());
      for (CheckpointObject object : manifest.getObjectsList()) {
        for (SinkOutput output : object.getOutputsList()) {
          String name = output.getSink();
          if (!name.equals(OutputRecords.REJECTED_SINK)
              && deployment.sinks().findSink(manifest, name).isEmpty()) {
            return Optional.of(new MissingSink(name, checkpoint));
          }
        }
      }
    }
    return Optional.empty();
  }
}
