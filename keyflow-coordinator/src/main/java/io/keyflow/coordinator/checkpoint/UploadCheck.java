package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.CheckpointStore.ObjectInfo;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a checkpoint from completing unless the leader sees its objects (N2). A write to an
 * unmounted share succeeds, on the local disk.
 */
final class UploadCheck {
  /** Acknowledged objects are absent from the leader's store, or have another size there. */
  static final class MissingObjectsException extends IOException {
    private final transient List<String> objectNames;

    MissingObjectsException(List<String> objectNames) {
      super(
          "The leader's checkpoint.uri lacks %d acknowledged objects, such as %s. Check that every node has the store mounted."
              .formatted(objectNames.size(), objectNames.getFirst()));
      this.objectNames = objectNames;
    }

    List<String> getObjectNames() {
      return objectNames;
    }
  }

  private UploadCheck() {}

  /** Blocks for a listing and a size request. */
  static void verifyUploads(CheckpointStore store, Manifest manifest, String previousManifestName)
      throws IOException {
    List<CheckpointObject> uploads =
        manifest.getObjectsList().stream()
            .filter(object -> object.getCheckpointId() == manifest.getCheckpointId())
            .toList();
    if (manifest.hasParent() || uploads.size() < manifest.getObjectsCount() || uploads.isEmpty()) {
      // The leader itself can have lost the store with the earlier objects.
      var _ = store.getObjectSize(previousManifestName);
    }
    verifyObjects(store, manifest.getClusterId(), uploads);
  }

  /** Blocks for one listing for each checkpoint that has written any of {@code objects}. */
  static void verifyObjects(CheckpointStore store, String clusterId, List<CheckpointObject> objects)
      throws IOException {
    Set<ObjectInfo> stored = new HashSet<>();
    for (long id : objects.stream().map(CheckpointObject::getCheckpointId).distinct().toList()) {
      stored.addAll(store.listAllObjects(ObjectNames.getCheckpointPrefix(clusterId, id)));
    }
    List<String> missingNames =
        objects.stream()
            .filter(
                object -> !stored.contains(new ObjectInfo(object.getName(), object.getSizeBytes())))
            .map(CheckpointObject::getName)
            .toList();
    if (!missingNames.isEmpty()) {
      throw new MissingObjectsException(missingNames);
    }
  }
}
