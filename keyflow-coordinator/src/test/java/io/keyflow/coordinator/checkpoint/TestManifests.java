package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.FileFraming;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import java.io.IOException;

/** Gives the tests of other packages the production {@link Manifests}. */
public final class TestManifests {
  private TestManifests() {}

  public static Manifest.Builder createHeader(
      ClusterMetadata metadata, long checkpointId, long timeMillis) {
    return Manifests.createHeader(metadata, checkpointId, timeMillis);
  }

  /** Writes {@code manifest} in the format of an earlier release. */
  public static void writeVersion2(CheckpointStore store, String name, Manifest manifest)
      throws IOException {
    var framing = new FileFraming(0x464D464B, 2);
    ByteWriter file = framing.startFile();
    file.writeBytes(
        manifest.toBuilder().setFormatVersion(2).clearSinksWithProgress().build().toByteArray());
    store.writeObject(name, framing.finishFile(file));
  }

  /** Returns the command that completes the checkpoint. */
  public static CompleteCheckpoint writeManifest(CheckpointStore store, Manifest manifest)
      throws IOException {
    String name = Manifests.getName(manifest);
    new ManifestStore(store).writeManifest(name, manifest);
    return Manifests.createCompletion(manifest, name, 0).build();
  }
}
