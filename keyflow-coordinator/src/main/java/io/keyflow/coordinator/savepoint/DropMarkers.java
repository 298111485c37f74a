package io.keyflow.coordinator.savepoint;

import io.keyflow.api.connector.CheckpointStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * Empty objects that name the restores which have dropped a split that was read. Such a split
 * leaves no position, but its held and rejected events remain. The objects survive a lost log, and
 * that of a failed restore only makes more records ambiguous. Every method blocks.
 */
final class DropMarkers {
  private static final String SAVEPOINT_MARKER_NAME = "dropped-split";

  private DropMarkers() {}

  static void writeMarker(CheckpointStore store, String clusterId, long checkpointId)
      throws IOException {
    store.writeObject(getPrefix(clusterId) + checkpointId, new byte[0]);
  }

  /** Returns the checkpoint of the latest such restore, or 0 if there is none. */
  static long readLastCheckpointId(CheckpointStore store, String clusterId) throws IOException {
    String prefix = getPrefix(clusterId);
    return store.listAllObjects(prefix).stream()
        .map(object -> object.name().substring(prefix.length()))
        .filter(suffix -> suffix.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  /** Notes in {@code savepoint} if {@code clusterId} has dropped a split. */
  static void copyToSavepoint(CheckpointStore store, String clusterId, CheckpointStore savepoint)
      throws IOException {
    if (readLastCheckpointId(store, clusterId) > 0) {
      savepoint.writeObject(SAVEPOINT_MARKER_NAME, new byte[0]);
    }
  }

  static boolean hasSavepointMarker(CheckpointStore savepoint) throws IOException {
    try {
      return savepoint.getObjectSize(SAVEPOINT_MARKER_NAME) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static String getPrefix(String clusterId) {
    return "replays/" + clusterId + "/dropped-";
  }
}
