package io.keyflow.coordinator.checkpoint;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a checkpoint's acknowledgements with the manifest of the latest durable checkpoint, and
 * stores the result.
 *
 * <p>Thread ownership: the control thread, which also runs the callbacks. Store calls run on the
 * blocking executor.
 */
final class ManifestWriter {
  private final LeaderContext context;
  private final ManifestStore manifestStore;
  private @Nullable Manifest lastWrittenManifest;

  ManifestWriter(LeaderContext context) {
    this.context = context;
    this.manifestStore = new ManifestStore(context.getDeployment().store());
  }

  void writeManifest(Upload upload, Consumer<Manifest> onWritten, Consumer<Exception> onFailure) {
    ClusterMetadata metadata = context.getMetadata();
    CompletedCheckpoint base = MetadataQueries.getDurableCheckpoint(metadata);
    Manifest cached = lastWrittenManifest;
    Manifest header = upload.getHeader();
    List<CheckpointAcknowledgement> acknowledgements = upload.getObjects().listReceived();
    context.callBlocking(
        () -> {
          Manifest baseManifest =
              cached != null && cached.getCheckpointId() == base.getCheckpointId()
                  ? cached
                  : manifestStore.readManifest(base.getManifestName());
          Manifest manifest =
              Manifests.mergeAcknowledgements(
                  header, baseManifest, acknowledgements, context.getDeployment().fingerprint());
          UploadCheck.verifyUploads(
              context.getDeployment().store(), manifest, base.getManifestName());
          manifestStore.writeManifest(Manifests.getName(manifest), manifest);
          OwnerCheck.checkOwner(context.getDeployment().store(), metadata);
          return manifest;
        },
        manifest -> {
          lastWrittenManifest = manifest;
          onWritten.accept(manifest);
        },
        failure -> {
          if (failure instanceof UploadCheck.MissingObjectsException missing) {
            upload.rejectObjects(Set.copyOf(missing.getObjectNames()));
          }
          onFailure.accept(failure);
        });
  }
}
