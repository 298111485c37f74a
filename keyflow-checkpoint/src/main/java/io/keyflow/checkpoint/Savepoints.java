package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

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
   * Returns the name of a complete savepoint's manifest. That is {@link #MANIFEST_NAME}, unless a
   * former leader has replaced it with that of an earlier savepoint, whose objects were deleted.
   *
   * @throws IOException if a copy of an earlier savepoint can have replaced it instead
   */
  public static String findManifestName(CheckpointStore store) throws IOException {
    List<String> names = listOperationObjects(store);
    var manifests = new ManifestStore(store);
    Map<String, Manifest> claimedByName = new TreeMap<>();
    for (String name : names) {
      if (name.endsWith(MANIFEST_SUFFIX)
          && names.contains(name.replace(MANIFEST_SUFFIX, CLAIM_SUFFIX))) {
        claimedByName.put(name, manifests.readStoredManifest(name));
      }
    }
    if (claimedByName.isEmpty()) {
      return MANIFEST_NAME;
    }
    Manifest last = manifests.readStoredManifest(MANIFEST_NAME);
    Map.Entry<String, Manifest> latest =
        Collections.max(
            claimedByName.entrySet(),
            Comparator.comparingLong(entry -> entry.getValue().getCheckpointId()));
    if (last.getCheckpointId() > latest.getValue().getCheckpointId()) {
      return MANIFEST_NAME;
    }
    boolean isClaimed =
        claimedByName.values().stream().anyMatch(claimed -> hasSameState(claimed, last));
    boolean isSameCluster = last.getClusterId().equals(latest.getValue().getClusterId());
    // Without state, only its rejected records can distinguish a manifest.
    if (isClaimed && (last.getObjectsCount() > 0 || claimedByName.containsValue(last))) {
      return MANIFEST_NAME;
    }
    if (lacksObjects(store, last) || (isSameCluster && last.getObjectsCount() == 0)) {
      return latest.getKey();
    }
    if (!isSameCluster) {
      return MANIFEST_NAME;
    }
    throw new IOException(
        "%s has two savepoints: checkpoint %d in %s, and checkpoint %d in %s. To use the first, delete the files %s*%s. To use the second, copy its manifest to %3$s."
            .formatted(
                store,
                last.getCheckpointId(),
                MANIFEST_NAME,
                latest.getValue().getCheckpointId(),
                latest.getKey(),
                OPERATION_PREFIX,
                CLAIM_SUFFIX));
  }

  private static boolean hasSameState(Manifest left, Manifest right) {
    return left.getCheckpointId() == right.getCheckpointId()
        && left.getObjectsList().equals(right.getObjectsList());
  }

  private static boolean lacksObjects(CheckpointStore store, Manifest manifest) throws IOException {
    try {
      for (CheckpointObject object : manifest.getObjectsList()) {
        var _ = store.getObjectSize(object.getName());
      }
      return false;
    } catch (NoSuchFileException _) {
      return true;
    }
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
