package io.keyflow.coordinator.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's claim to the checkpoint store. Stores need no conditional write: a cluster writes
 * its own record and then lists the records, so of two concurrent claimants at least one sees the
 * other and withdraws.
 *
 * <p>Thread ownership: calls block, and must not overlap.
 */
final class StoreClaim {
  private static final Logger LOG = LoggerFactory.getLogger(StoreClaim.class);

  private final CheckpointStore store;
  private final StoreOwners owners;
  private final ClusterLocation location;
  private final long term;
  private final long leaderId;
  private long renewalCount;
  private boolean isHeld;
  private boolean isWritten;
  private boolean isUnconfirmed;

  StoreClaim(CheckpointStore store, ClusterLocation location, long term, long leaderId) {
    this.store = store;
    this.owners = new StoreOwners(store);
    this.location = location;
    this.term = term;
    this.leaderId = leaderId;
  }

  /**
   * Acquires or renews the claim, and returns the conflict that prevents it, if any.
   *
   * @param isTakeover whether an operator's restore has approved replacing other owners
   */
  Optional<WaitReason> renewClaim(ClusterMetadata metadata, boolean isTakeover) throws IOException {
    Optional<WaitReason> conflict = writeClaim(metadata, isTakeover);
    isHeld = conflict.isEmpty();
    return conflict;
  }

  private Optional<WaitReason> writeClaim(ClusterMetadata metadata, boolean isTakeover)
      throws IOException {
    String clusterId = metadata.getClusterId();
    if (!isTakeover
        && metadata.getCheckpointsCount() > 0
        && metadata.hasLocation()
        && !StoreOwners.isSameLocation(metadata.getLocation(), location)) {
      return Optional.of(describeRelocation(metadata));
    }
    List<String> otherOwners = owners.listOtherOwners(clusterId);
    if (!isTakeover && !otherOwners.isEmpty()) {
      return withdrawClaim(metadata, otherOwners.getFirst());
    }
    Optional<StoreOwner> stored = owners.readOwner(clusterId);
    if (stored.isPresent() && isAhead(stored.get(), metadata)) {
      return Optional.of(
          describeOldLog(
              "a leader of term %d in attempt %d"
                  .formatted(stored.get().getTerm(), stored.get().getAttempt())));
    }
    if (!isHeld) {
      Optional<WaitReason> conflict = checkObjects(metadata, isTakeover || stored.isPresent());
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    for (String otherOwner : otherOwners) {
      owners.deleteOwner(otherOwner);
    }
    isUnconfirmed |= stored.isEmpty() && !isHeld;
    writeRecord(metadata, stored.isPresent());
    if (isUnconfirmed) {
      List<String> rivals = owners.listOtherOwners(clusterId);
      if (!rivals.isEmpty()) {
        return withdrawClaim(metadata, rivals.getFirst());
      }
      isUnconfirmed = false;
    }
    return Optional.empty();
  }

  /** Returns whether a leader that this log does not know has written {@code stored}. */
  private boolean isAhead(StoreOwner stored, ClusterMetadata metadata) {
    return stored.getTerm() > term
        || (stored.getTerm() == term && stored.getLeaderId() != leaderId)
        || stored.getAttempt() > metadata.getAttempt().getNumber();
  }

  /** Only an ID for an upload counts, because an old log allocates the others too (M8). */
  private Optional<WaitReason> checkObjects(ClusterMetadata metadata, boolean isEntitled)
      throws IOException {
    StoredCheckpoints checkpoints = StoredCheckpoints.listStore(store);
    OptionalLong maxId = checkpoints.findMaxCheckpointId(metadata.getClusterId());
    if (maxId.orElse(0) > metadata.getLastUploadCheckpointId()) {
      return Optional.of(describeOldLog("checkpoint " + maxId.getAsLong()));
    }
    // Release 0.1.0 wrote no record, so a cluster also owns the store that has its checkpoints.
    if (isEntitled || (maxId.isPresent() && metadata.getCheckpointsCount() > 0)) {
      return Optional.empty();
    }
    return checkpoints
        .findOtherClustersObject(metadata.getClusterId())
        .map(name -> describeOtherCluster(metadata, "already contains " + name));
  }

  /** A full store must not stop its owner, which has to publish output and delete objects. */
  private void writeRecord(ClusterMetadata metadata, boolean isStored) throws IOException {
    try {
      owners.writeOwner(
          metadata.getClusterId(),
          StoreOwner.newBuilder()
              .setLocation(location)
              .setTerm(term)
              .setLeaderId(leaderId)
              .setRenewalCount(++renewalCount)
              .setAttempt(metadata.getAttempt().getNumber())
              .build());
      isWritten = true;
    } catch (IOException e) {
      if (!isStored) {
        throw e;
      }
      if (isWritten) {
        LOG.warn("Cannot renew the owner record in checkpoint.uri: {}", e.toString());
      }
      isWritten = false;
    }
  }

  private Optional<WaitReason> withdrawClaim(ClusterMetadata metadata, String ownerId)
      throws IOException {
    if (isUnconfirmed) {
      owners.deleteOwner(metadata.getClusterId());
      isUnconfirmed = false;
    }
    return Optional.of(describeOtherCluster(metadata, "belongs to cluster " + ownerId));
  }

  private WaitReason describeOtherCluster(ClusterMetadata metadata, String finding) {
    return metadata.getCheckpointsCount() == 0
        ? new WaitReason(
            WaitReason.Code.STORE_NOT_EMPTY,
            "The coordinators have no checkpoint, but checkpoint.uri %s %s. If that cluster has lost its log, run `keyflow restore`. Otherwise set checkpoint.uri to an empty location."
                .formatted(location.getStore(), finding))
        : new WaitReason(
            WaitReason.Code.STORE_NOT_OWNED,
            "This is cluster %s, but checkpoint.uri %s %s. Stop this cluster if that one has replaced it; otherwise correct checkpoint.uri."
                .formatted(metadata.getClusterId(), location.getStore(), finding));
  }

  private WaitReason describeOldLog(String finding) {
    return new WaitReason(
        WaitReason.Code.STORE_NOT_OWNED,
        ("checkpoint.uri %s has seen %s, which the coordinators' log lacks: the log is old, or a copy of this cluster runs."
                + " Stop any copy. To continue from the store, stop all nodes, remove the coordinators' raft directories, start the nodes and run `keyflow restore`.")
            .formatted(location.getStore(), finding));
  }

  private WaitReason describeRelocation(ClusterMetadata metadata) {
    return new WaitReason(
        WaitReason.Code.STORE_NOT_OWNED,
        ("The log of cluster %s was written with %s, but is now used with %s. If the cluster has moved and the original will not run again,"
                + " run `keyflow restore --take-over %1$s`. If this is a copy, remove its raft directories, and start it with an empty store and checkpoint.initial-savepoint.")
            .formatted(
                metadata.getClusterId(),
                StoreOwners.describeLocation(metadata.getLocation()),
                StoreOwners.describeLocation(location)));
  }
}
