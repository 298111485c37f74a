package io.keyflow.tests.operations;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.connectors.store.FileSystemStore;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Damages a file system store. */
final class StoredObjects {
  private StoredObjects() {}

  /** Inverts every block byte of the last object that a manifest lists, and keeps its index. */
  static void corruptLatestObject(Path storeDirectory, String manifestName) throws IOException {
    CheckpointObject object =
        new ManifestStore(new FileSystemStore(storeDirectory))
            .readManifest(manifestName)
            .getObjectsList()
            .getLast();
    Path file = storeDirectory.resolve(object.getName());
    byte[] content = Files.readAllBytes(file);
    for (int offset = 0; offset < object.getIndexOffset(); offset++) {
      content[offset] = (byte) ~content[offset];
    }
    Files.write(file, content);
  }
}
