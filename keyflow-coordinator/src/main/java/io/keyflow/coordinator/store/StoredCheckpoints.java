package io.keyflow.coordinator.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What the names of a store's checkpoint objects and manifests show about its clusters. */
public record StoredCheckpoints(List<String> names) {
  /** Blocks. */
  public static StoredCheckpoints listStore(CheckpointStore store) throws IOException {
    return new StoredCheckpoints(
        store.listAllObjects(ObjectNames.ROOT_PREFIX).stream()
            .map(CheckpointStore.ObjectInfo::name)
            .toList());
  }

  /** Lists only the later checkpoints of one cluster, which normally takes one request. Blocks. */
  public static StoredCheckpoints listLaterCheckpoints(
      CheckpointStore store, String clusterId, long checkpointId) throws IOException {
    return new StoredCheckpoints(
        store
            .listObjectsAfter(
                ObjectNames.getClusterPrefix(clusterId),
                ObjectNames.getCheckpointPrefix(clusterId, checkpointId + 1))
            .stream()
            .map(CheckpointStore.ObjectInfo::name)
            .toList());
  }

  public List<String> selectNames(String prefix) {
    return names.stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Returns the clusters, other than {@code clusterId}, that have a manifest. */
  List<String> listOtherClusters(String clusterId) {
    return names.stream()
        .filter(name -> ObjectNames.parseManifestId(name).isPresent())
        .map(ObjectNames::parseClusterId)
        .filter(id -> !id.equals(clusterId))
        .distinct()
        .toList();
  }

  /**
   * Returns the cluster, other than {@code clusterId}, with the highest manifest. One must exist.
   */
  String getLatestOtherCluster(String clusterId) {
    return names.stream()
        .filter(name -> ObjectNames.parseManifestId(name).isPresent())
        .filter(name -> !ObjectNames.parseClusterId(name).equals(clusterId))
        .max(Comparator.comparingLong(name -> ObjectNames.parseManifestId(name).orElseThrow()))
        .map(ObjectNames::parseClusterId)
        .orElseThrow();
  }

  Optional<String> findOtherClustersObject(String clusterId) {
    return names.stream()
        .filter(name -> !ObjectNames.parseClusterId(name).equals(clusterId))
        .findFirst();
  }

  OptionalLong findMaxCheckpointId(String clusterId) {
    return names.stream()
        .flatMapToLong(name -> ObjectNames.parseCheckpointId(clusterId, name).stream())
        .max();
  }

  /** Returns the highest checkpoint ID of all clusters. */
  public OptionalLong findMaxCheckpointId() {
    return names.stream()
        .flatMapToLong(
            name -> ObjectNames.parseCheckpointId(ObjectNames.parseClusterId(name), name).stream())
        .max();
  }

  /** Returns the highest attempt number of all clusters. */
  public OptionalLong findMaxAttempt() {
    return names.stream().flatMapToLong(name -> ObjectNames.parseAttempt(name).stream()).max();
  }
}
