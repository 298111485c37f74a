package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.UUID;

/**
 * An empty object that shows a restore without the log that a sink has begun to publish, while no
 * manifest does. Thread-safe. Its methods block.
 */
record StartMarker(CheckpointStore store, String clusterId, String sinkName) {
  private static final int FIRST_MANIFEST_VERSION_WITH_STARTS = 4;

  /** Returns whether a release that recorded no start of a publication wrote {@code manifest}. */
  static boolean predatesRecordedStarts(Manifest manifest) {
    return manifest.getFormatVersion() < FIRST_MANIFEST_VERSION_WITH_STARTS;
  }

  void writeIfAbsent() throws IOException {
    if (!isPresent()) {
      store.writeObject(getName(), new byte[0]);
    }
  }

  boolean isPresent() throws IOException {
    return !store.listAllObjects(getName()).isEmpty();
  }

  private String getName() {
    return "replays/%s/%s.started"
        .formatted(clusterId, UUID.nameUUIDFromBytes(sinkName.getBytes(UTF_8)));
  }
}
