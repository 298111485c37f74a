package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Writes and reads checksummed manifests. Thread-safe. */
public final class ManifestStore {
  private final CheckpointStore store;

  public ManifestStore(CheckpointStore store) {
    this.store = store;
  }

  /** Returns once the manifest is durable. After an exception it may or may not exist (C5). */
  public void writeManifest(String name, Manifest manifest) throws IOException {
    new ManifestFile(store, name).writeManifest(manifest);
  }

  /**
   * Lists the store for the manifest of {@code checkpointId}, or for the highest if that is null.
   */
  public String findManifestName(@Nullable Long checkpointId) throws IOException {
    return findManifestName(ObjectNames.ROOT_PREFIX, checkpointId);
  }

  /** Like {@link #findManifestName(Long)}, among the names that start with {@code prefix}. */
  public String findManifestName(String prefix, @Nullable Long checkpointId) throws IOException {
    return selectManifestName(
        store.listAllObjects(prefix).stream().map(CheckpointStore.ObjectInfo::name).toList(),
        checkpointId);
  }

  /** Like {@link #findManifestName(Long)}, among the names of an earlier listing. */
  public String selectManifestName(List<String> listedNames, @Nullable Long checkpointId)
      throws IOException {
    NavigableMap<Long, String> names = ObjectNames.indexManifests(listedNames);
    if (names.isEmpty()) {
      throw new IOException(store + " contains no checkpoint");
    }
    String name = names.get(checkpointId == null ? names.lastKey() : checkpointId);
    if (name == null) {
      throw new IOException(
          "%s has no checkpoint %d, only %s".formatted(store, checkpointId, names.keySet()));
    }
    return name;
  }

  /** Returns a manifest that lists all objects of its checkpoint, and has no parent. */
  public Manifest readManifest(String name) throws IOException {
    return new ManifestFile(store, name).readResolvedManifest(null);
  }

  /** Returns a manifest as it is stored. It lists all output, but not the objects of a parent. */
  public Manifest readStoredManifest(String name) throws IOException {
    return new ManifestFile(store, name).readManifest(null);
  }
}
