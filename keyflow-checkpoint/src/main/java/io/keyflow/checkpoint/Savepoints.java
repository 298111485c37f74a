package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;

/**
 * The layout of a savepoint: a store of its own, with one manifest and the objects that it lists.
 * The manifest is written last, so a savepoint that has one is complete.
 */
public final class Savepoints {
  public static final String MANIFEST_NAME = "savepoint.manifest";

  private Savepoints() {}

  /** The IDs keep two savepoints that were started at one URI from overwriting each other. */
  public static String getObjectName(Manifest manifest, int objectIndex) {
    return String.format(
        Locale.ROOT,
        "%s-%d-%05d.data",
        manifest.getClusterId(),
        manifest.getCheckpointId(),
        objectIndex);
  }

  /** Returns whether {@code store} holds a complete savepoint. */
  public static boolean isSavepoint(CheckpointStore store) throws IOException {
    try {
      return store.getObjectSize(MANIFEST_NAME) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns a reader whose only output is the rejected records of {@code savepoint}. */
  public static CheckpointReader openRejectedRecords(CheckpointStore store, Manifest savepoint) {
    return new CheckpointReader(
        store, Manifest.newBuilder().addObjects(savepoint.getRejectedRecords()).build());
  }
}
