package io.keyflow.coordinator.health;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.store.StoredCheckpoints;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The probes of the external systems that a leader needs. */
public final class DependencyProbes {
  /** Names no object. It is requested while the cluster has no manifest. */
  private static final String ABSENT_OBJECT_NAME = "access-probe";

  private DependencyProbes() {}

  /** Returns the probes by the phrase that names their system in a message. */
  public static Map<String, AccessProbe> createProbes(
      Map<String, Source> sources, Map<String, Sink> sinks, AccessProbe storeProbe) {
    Map<String, AccessProbe> probes = new TreeMap<>();
    sources.forEach(
        (name, source) -> probes.put("source '%s'".formatted(name), source.createProbe()));
    sinks.forEach((name, sink) -> probes.put("sink '%s'".formatted(name), sink.createProbe()));
    probes.put("the checkpoint store", storeProbe);
    return probes;
  }

  /** Returns a probe that requests the size of the latest manifest. */
  public static AccessProbe createStoreProbe(
      CheckpointStore store, Supplier<ClusterMetadata> metadata) {
    return () -> checkStore(store, metadata.get());
  }

  /** The manifest must exist, because an unmounted file system looks like an empty store. */
  private static void checkStore(CheckpointStore store, ClusterMetadata metadata)
      throws IOException {
    boolean hasManifest = metadata.getCheckpointsCount() > 0;
    String objectName =
        hasManifest
            ? MetadataQueries.getDurableCheckpoint(metadata).getManifestName()
            : ABSENT_OBJECT_NAME;
    try {
      var _ = store.getObjectSize(objectName);
    } catch (NoSuchFileException e) {
      if (hasManifest && !hasLaterManifest(store, metadata)) {
        throw new IOException("the manifest %s does not exist".formatted(objectName), e);
      }
    }
  }

  /** The leader can have deleted the latest manifest that a lagging coordinator knows. */
  private static boolean hasLaterManifest(CheckpointStore store, ClusterMetadata metadata)
      throws IOException {
    long checkpointId = MetadataQueries.getDurableCheckpointId(metadata).value();
    return StoredCheckpoints.listLaterCheckpoints(store, metadata.getClusterId(), checkpointId)
        .names()
        .stream()
        .anyMatch(name -> ObjectNames.parseManifestId(name).isPresent());
  }
}
