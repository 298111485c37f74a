package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockChains;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteSnapshot;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
  private final CheckpointStore store;
  private final ManifestStore manifestStore;

  /** The latest manifests with and without a parent that were written here, or read first. */
  private volatile @Nullable StoredManifest lastEntry;

  private volatile @Nullable StoredManifest lastParent;

  private record StoredManifest(String name, Manifest manifest) {}

  ManifestWriter(LeaderContext context) {
    this.context = context;
    this.store = context.getStore();
    this.manifestStore = new ManifestStore(store);
  }

  /** Writes the commit record of a snapshot or of an entry of the checkpoint log (D1). */
  void writeManifest(Upload upload, Consumer<Manifest> onWritten, Consumer<Exception> onFailure) {
    ClusterMetadata metadata = context.getMetadata();
    String baseName = MetadataQueries.getDurableCheckpoint(metadata).getManifestName();
    CompletedCheckpoint snapshot = MetadataQueries.getLatestSnapshot(metadata);
    List<CheckpointAcknowledgement> acknowledgements = upload.getObjects().listReceived();
    List<CheckpointObject> keptObjects = upload.getKeptParts().objects();
    writeManifest(
        upload,
        upload.isLogged()
            ? MetadataQueries.getDurableCheckpointId(metadata).value()
            : snapshot.getCheckpointId(),
        () -> {
          List<CheckpointObject> newObjects =
              BlockChains.removeSupersededBlocks(
                  Stream.concat(
                          keptObjects.stream(), Manifests.listObjects(acknowledgements).stream())
                      .toList());
          Manifest base = readStoredManifest(baseName);
          Manifest.Builder manifest =
              Manifests.mergeAcknowledgements(
                  upload.getHeader(),
                  base,
                  acknowledgements,
                  context.getJobs().getConfiguredJob().fingerprint());
          if (upload.isLogged() && base.getJob().equals(manifest.getJob())) {
            Manifests.appendToLog(manifest, baseName, base, snapshot, newObjects);
            if (manifest.hasSegments()) {
              SegmentSets.subtractParent(
                  manifest, readStoredManifest(manifest.getParent().getName()));
            }
          } else {
            // A parent could have blocks of a stage that an upgrade has removed.
            Manifests.appendObjects(
                manifest,
                resolveManifest(base),
                newObjects,
                upload.isLogged() ? base.getCheckpointId() : snapshot.getCheckpointId());
          }
          Manifest merged = manifest.build();
          UploadCheck.verifyObjects(store, merged.getClusterId(), keptObjects);
          storeManifest(getManifestName(upload), merged, baseName);
          OwnerCheck.checkOwner(store, metadata);
          return merged;
        },
        onWritten,
        onFailure);
  }

  /**
   * A former leader can still write the manifest of an upload that this one has adopted, with
   * another parent. Adding the term gives each later writer a higher name of its own (C11).
   */
  String getManifestName(Upload upload) {
    Manifest header = upload.getHeader();
    return ObjectNames.getManifestName(
        header.getClusterId(),
        header.getCheckpointId(),
        header.getAttempt() + (upload.isAdopted() ? context.getTerm() : 0));
  }

  /** Writes the manifest of the snapshot that was taken at the barrier of {@code entry}. */
  void writeSnapshotManifest(
      Upload upload,
      CompletedCheckpoint entry,
      Consumer<CompleteSnapshot> onWritten,
      Consumer<Exception> onFailure) {
    long previousSnapshotId = MetadataQueries.getLatestSnapshotId(context.getMetadata()).value();
    List<CheckpointObject> newObjects = Manifests.listObjects(upload.getObjects().listReceived());
    String name =
        ObjectNames.getSnapshotName(
            upload.getHeader().getClusterId(), entry.getCheckpointId(), entry.getAttempt());
    writeManifest(
        upload,
        previousSnapshotId,
        () -> {
          Manifest base = resolveManifest(readStoredManifest(entry.getManifestName()));
          Manifest.Builder manifest = base.toBuilder().clearObjects();
          Manifests.appendObjects(manifest, base, newObjects, previousSnapshotId);
          storeManifest(name, manifest.build(), entry.getManifestName());
          return CompleteSnapshot.newBuilder()
              .setCheckpointId(entry.getCheckpointId())
              .setManifestName(name)
              .setSizeBytes(newObjects.stream().mapToLong(CheckpointObject::getSizeBytes).sum())
              .build();
        },
        onWritten,
        onFailure);
  }

  /** {@code write} adds the objects of {@code upload} to those of {@code baseCheckpointId}. */
  private <T> void writeManifest(
      Upload upload,
      long baseCheckpointId,
      Callable<T> write,
      Consumer<T> onWritten,
      Consumer<Exception> onFailure) {
    Optional<String> omission =
        new CompletenessCheck(
                upload.getObjects().indexReceivedByIncarnation(),
                context.getConfig().keyGroupCount(),
                baseCheckpointId,
                upload.isAdopted() && upload.isLogged())
            .findOmission();
    if (omission.isPresent()) {
      upload.recordOmission();
      context.recordEvent(
          "checkpoint_incomplete",
          Map.of(
              "checkpoint_id",
              upload.getId().value(),
              "adopted",
              upload.isAdopted(),
              "cause",
              omission.get()));
      onFailure.accept(new IOException("The objects are incomplete: " + omission.get()));
      return;
    }
    context.callBlocking(
        write,
        onWritten,
        failure -> {
          if (failure instanceof UploadCheck.MissingObjectsException missing) {
            upload.rejectObjects(Set.copyOf(missing.getObjectNames()));
          }
          upload.recordStoreError(failure.toString());
          onFailure.accept(failure);
        });
  }

  private void storeManifest(String name, Manifest manifest, String baseName) throws IOException {
    UploadCheck.verifyUploads(store, manifest, baseName);
    manifestStore.writeManifest(name, manifest);
    if (manifest.hasParent()) {
      lastEntry = new StoredManifest(name, manifest);
    } else {
      lastParent = new StoredManifest(name, manifest);
    }
  }

  private Manifest resolveManifest(Manifest manifest) throws IOException {
    return manifest.hasParent()
        ? BlockChains.resolveEntry(readStoredManifest(manifest.getParent().getName()), manifest)
        : manifest;
  }

  private Manifest readStoredManifest(String name) throws IOException {
    for (StoredManifest cached : Arrays.asList(lastEntry, lastParent)) {
      if (cached != null && cached.name().equals(name)) {
        return cached.manifest();
      }
    }
    Manifest manifest = manifestStore.readStoredManifest(name);
    if (manifest.hasSegments() && !manifest.hasParent() && lastParent == null) {
      lastParent = new StoredManifest(name, manifest);
    }
    return manifest;
  }
}
