package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.DamagedObjects;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The checkpoint that a restore replaces, possibly because it is damaged. Every method blocks.
 *
 * @param manifest the default instance if there is none, or if it is damaged
 */
record ReplacedCheckpoint(
    Manifest manifest, Optional<String> damagedManifestName, HeldEventReader heldEvents) {
  static ReplacedCheckpoint openCheckpoint(
      CheckpointStore store,
      Optional<String> manifestName,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory)
      throws IOException {
    var manifests = new ManifestStore(store);
    boolean isReadable =
        manifestName.isPresent()
            && DamagedObjects.findDamage(
                    store, manifestName.get(), () -> manifests.readManifest(manifestName.get()))
                .isEmpty();
    Manifest manifest =
        isReadable ? manifests.readManifest(manifestName.get()) : Manifest.getDefaultInstance();
    return new ReplacedCheckpoint(
        manifest,
        manifestName.filter(_ -> !isReadable),
        heldEventReaderFactory.apply(new CheckpointReader(store, manifest)));
  }

  /** Describes what a restore loses in each damaged object, unless it reads all input again. */
  List<String> describeDamage() throws IOException {
    return Stream.concat(damagedManifestName.stream(), heldEvents.listDamagedObjects().stream())
        .map("the damaged object %s: any held events of its key groups are lost"::formatted)
        .toList();
  }
}
