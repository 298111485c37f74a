package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Locale;

/**
 * Names the objects of one savepoint, and completes it. Several operations can write to one
 * location, because a former leader can continue at any time. Each has an ID in all its names, and
 * writes a claim before it lists the location, so at most one has both a claim and a manifest.
 *
 * <p>Thread ownership: thread-safe.
 */
public final class SavepointWriter {
  private final CheckpointStore target;
  private final String operationId;

  /** {@code operationId} is random. */
  public SavepointWriter(CheckpointStore target, long operationId) {
    this.target = target;
    this.operationId = HexFormat.of().toHexDigits(operationId);
  }

  public String getObjectName(Manifest manifest, int objectIndex) {
    return String.format(
        Locale.ROOT,
        "%s-%d-%s-%05d.data",
        manifest.getClusterId(),
        manifest.getCheckpointId(),
        operationId,
        objectIndex);
  }

  /** Completes the savepoint, or throws if another operation has begun to. Blocks. */
  public void commitManifest(Manifest manifest) throws IOException {
    String namePrefix = Savepoints.OPERATION_PREFIX + operationId;
    String claimName = namePrefix + Savepoints.CLAIM_SUFFIX;
    // Some tools omit empty objects from a copy.
    target.writeObject(claimName, new byte[] {'\n'});
    boolean hasOtherClaim =
        Savepoints.listOperationObjects(target).stream()
            .anyMatch(name -> name.endsWith(Savepoints.CLAIM_SUFFIX) && !name.equals(claimName));
    if (hasOtherClaim || Savepoints.isSavepoint(target)) {
      target.deleteObject(claimName);
      throw new IOException(
          "Another operation has written a savepoint to %s meanwhile. Give each savepoint a new location."
              .formatted(target));
    }
    var manifests = new ManifestStore(target);
    manifests.writeManifest(namePrefix + Savepoints.MANIFEST_SUFFIX, manifest);
    manifests.writeManifest(Savepoints.MANIFEST_NAME, manifest);
  }
}
