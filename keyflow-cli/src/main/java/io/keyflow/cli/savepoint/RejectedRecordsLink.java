package io.keyflow.cli.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.restore.DroppedSplits;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Function;

/**
 * Refers to the rejected records of an exported savepoint. There can be millions, so an import
 * copies them from that savepoint.
 */
record RejectedRecordsLink(long count, String savepointUri, long checkpointId) {
  private static final int BUFFER_SIZE_BYTES = 256 << 10;

  /** Returns empty for a checkpoint, which has no list, and if no record was ever rejected. */
  static Optional<RejectedRecordsLink> findLink(Manifest manifest, String uri) {
    long count = countRecords(manifest);
    return manifest.hasRejectedRecords() && (count > 0 || manifest.getRejectedRecordCount() > 0)
        ? Optional.of(new RejectedRecordsLink(count, uri, manifest.getCheckpointId()))
        : Optional.empty();
  }

  /**
   * Reads all records.
   *
   * @throws ConfigException unless the savepoint has them
   */
  void verifyRecords(Function<String, CheckpointStore> storeFactory) {
    if (count == 0) {
      return;
    }
    try (CheckpointStore source = storeFactory.apply(savepointUri)) {
      Savepoints.openRejectedRecords(source, readManifest(source))
          .readOutput(OutputRecords.REJECTED_SINK, (_, _) -> {});
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException(
          "Cannot copy the %d rejected records of savepoint %s: %s. Correct rejected_records.savepoint in --positions, or remove rejected_records from each line to import without them"
              .formatted(count, savepointUri, Failures.describeFailure(e)),
          e);
    }
  }

  /** Copies the records to {@code objectName}, and returns the manifest's fields for them. */
  Manifest copyRecords(
      Function<String, CheckpointStore> storeFactory, CheckpointStore target, String objectName)
      throws IOException {
    if (count == 0) {
      return Manifest.newBuilder()
          .setRejectedRecords(CheckpointObject.getDefaultInstance())
          .build();
    }
    try (CheckpointStore source = storeFactory.apply(savepointUri)) {
      Manifest manifest = readManifest(source);
      CheckpointObject object = manifest.getRejectedRecords();
      try (InputStream input = source.openRange(object.getName(), 0, object.getSizeBytes());
          ObjectUpload upload = target.createObject(objectName)) {
        var buffer = new byte[BUFFER_SIZE_BYTES];
        for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
          upload.write(buffer, 0, length);
        }
        upload.commit();
      }
      DroppedSplits.readObjects(source, DroppedSplits.SAVEPOINT_PREFIX)
          .writeObject(target, DroppedSplits.SAVEPOINT_PREFIX);
      return Manifest.newBuilder()
          .setRejectedRecords(object.toBuilder().setName(objectName))
          .setRejectedRecordCount(manifest.getRejectedRecordCount())
          .build();
    }
  }

  private Manifest readManifest(CheckpointStore source) throws IOException {
    Manifest manifest = new ManifestStore(source).readManifest(Savepoints.findManifestName(source));
    if (manifest.getCheckpointId() != checkpointId || countRecords(manifest) != count) {
      throw new IOException(
          "it is of checkpoint %d and has %d, expected checkpoint %d"
              .formatted(manifest.getCheckpointId(), countRecords(manifest), checkpointId));
    }
    return manifest;
  }

  private static long countRecords(Manifest manifest) {
    return manifest.getRejectedRecords().getOutputsList().stream()
        .mapToLong(SinkOutput::getRecordCount)
        .sum();
  }
}
