package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;

/**
 * The layout of a savepoint: a store of its own, with one manifest and the objects that it lists.
 * {@link #MANIFEST_NAME} is written last, so a savepoint that has it is complete.
 */
public final class Savepoints {
  public static final String MANIFEST_NAME = "savepoint.manifest";

  static final String OPERATION_PREFIX = "savepoint-";
  static final String CLAIM_SUFFIX = ".claim";
  static final String MANIFEST_SUFFIX = ".manifest";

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

  /**
   * Returns the name of a complete savepoint's manifest. A former leader can replace {@link
   * #MANIFEST_NAME}, so that counts only if no {@link SavepointWriter} has written the savepoint.
   */
  public static String findManifestName(CheckpointStore store) throws IOException {
    List<String> names = listOperationObjects(store);
    return names.stream()
        .filter(name -> name.endsWith(CLAIM_SUFFIX))
        .map(name -> name.replace(CLAIM_SUFFIX, MANIFEST_SUFFIX))
        .filter(names::contains)
        .findFirst()
        .orElse(MANIFEST_NAME);
  }

  static List<String> listOperationObjects(CheckpointStore store) throws IOException {
    return store.listAllObjects(OPERATION_PREFIX).stream()
        .map(CheckpointStore.ObjectInfo::name)
        .filter(name -> !name.contains("/"))
        .toList();
  }

  /** Returns a reader whose only output is the rejected records of {@code savepoint}. */
  public static CheckpointReader openRejectedRecords(CheckpointStore store, Manifest savepoint) {
    return new CheckpointReader(
        store, Manifest.newBuilder().addObjects(savepoint.getRejectedRecords()).build());
  }
}
