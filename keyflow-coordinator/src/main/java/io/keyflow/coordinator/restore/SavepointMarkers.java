package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.Locale;

/**
 * Empty objects that tell the store from which a savepoint was taken from an empty replacement or
 * an earlier backup. Only the former shows what has become of the savepoint's rejected records.
 */
public final class SavepointMarkers {
  private SavepointMarkers() {}

  public static void writeMarker(CheckpointStore store, Manifest savepoint) throws IOException {
    store.writeObject(getName(savepoint), new byte[0]);
  }

  /** Returns false for a manifest that has no list of rejected records to use instead. */
  static boolean isMarkerMissing(CheckpointStore store, Manifest manifest) throws IOException {
    return manifest.hasRejectedRecords() && store.listAllObjects(getName(manifest)).isEmpty();
  }

  private static String getName(Manifest savepoint) {
    return String.format(
        Locale.ROOT,
        "replays/%s/%012d.savepoint",
        savepoint.getClusterId(),
        savepoint.getCheckpointId());
  }
}
