package io.keyflow.coordinator.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/**
 * Detects a takeover that the leader's periodic renewal has not seen yet (C8).
 *
 * <p>An owner writes a manifest and then makes this check, and a successor writes its owner record
 * and then lists the manifests. So the successor finds every checkpoint that can still complete,
 * however long either of them is delayed.
 */
public final class OwnerCheck {
  private OwnerCheck() {}

  /** Throws if {@code store} has a record of another cluster or another location. Blocks. */
  public static void checkOwner(CheckpointStore store, ClusterMetadata metadata)
      throws IOException {
    var owners = new StoreOwners(store);
    for (var records : owners.listRecords().entrySet()) {
      if (!records.getKey().equals(metadata.getClusterId())) {
        throw new IOException("checkpoint.uri belongs to cluster " + records.getKey());
      }
      for (String name : records.getValue()) {
        Optional<StoreOwner> owner;
        try {
          owner = owners.readRecord(name);
        } catch (NoSuchFileException _) {
          checkOwner(store, metadata); // A later record has replaced it since the listing.
          return;
        }
        if (owner.isEmpty() && !StoreOwners.isNamedAfter(name, metadata.getLocation())) {
          throw new IOException("checkpoint.uri has the corrupt owner record " + name);
        }
        if (owner.isPresent()
            && !StoreOwners.isSameLocation(owner.get().getLocation(), metadata.getLocation())) {
          throw new IOException(
              "checkpoint.uri belongs to "
                  + StoreOwners.describeLocation(owner.get().getLocation()));
        }
      }
    }
  }
}
