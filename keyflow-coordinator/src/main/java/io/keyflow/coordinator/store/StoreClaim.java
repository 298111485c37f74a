package io.keyflow.coordinator.store;

import static io.keyflow.protocol.CoordinatorConfigurations.hasChangedMembers;
import static io.keyflow.protocol.CoordinatorConfigurations.listAddresses;
import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * One leader's claim to the checkpoint store. Stores need no conditional write: a cluster writes
 * its own record and then lists the records, so of two concurrent claimants at least one sees the
 * other and withdraws.
 *
 * <p>A renewal only reads, unless the leader, the attempt or the coordinators have changed, or a
 * {@link TakeoverCheck} has left a challenge.
 *
 * <p>Thread ownership: calls block, and must not overlap.
 */
final class StoreClaim {

  private final CheckpointStore store;
  private final StoreOwners owners;
  private final ClusterLocation configured;
  private final long term;
  private final long leaderId;
  private long renewalCount;
  private boolean isHeld;
  private String recordName = "";
  private long recordAttempt;
  private long recordConfigurationVersion;
  private Optional<IOException> writeFailure = Optional.empty();
  private boolean isUnconfirmed;
  private boolean isReplaced;

  StoreClaim(CheckpointStore store, ClusterLocation configured, long term, long leaderId) {
    this.store = store;
    this.owners = new StoreOwners(store);
    this.configured = configured;
    this.term = term;
    this.leaderId = leaderId;
  }

  /**
   * Acquires or renews the claim, and returns the conflict that prevents it, if any.
   *
   * @param isTakeover whether an operator's restore has approved replacing other owners
   */
  Optional<WaitReason> renewClaim(ClusterMetadata metadata, boolean isTakeover) throws IOException {
    writeFailure = Optional.empty();
    Optional<WaitReason> conflict = writeClaim(metadata, isTakeover);
    isHeld = conflict.isEmpty();
    return conflict;
  }

  /**
   * Returns whether the latest renewal has found a successor's record instead of this cluster's.
   */
  boolean isReplaced() {
    return isReplaced;
  }

  /** Returns why the latest renewal could not write, although it has kept the claim. */
  Optional<IOException> getWriteFailure() {
    return writeFailure;
  }

  /** Returns whether the log was written in another location. Thread-safe, and does not block. */
  boolean isRelocated(ClusterMetadata metadata) {
    return metadata.getCheckpointsCount() > 0
        && metadata.hasLocation()
        && !StoreOwners.isSameLocation(metadata.getLocation(), observeLocation(metadata));
  }

  /** Returns the location that this leader claims and logs. Thread-safe, and does not block. */
  ClusterLocation getLocation(ClusterMetadata metadata) {
    long loggedId = isRelocated(metadata) ? 0 : metadata.getLocation().getId();
    return observeLocation(metadata).toBuilder().setId(loggedId == 0 ? leaderId : loggedId).build();
  }

  /** Once the members have changed, each runs only at the address that the log has for it. */
  private ClusterLocation observeLocation(ClusterMetadata metadata) {
    return observeLocation(configured, metadata);
  }

  static ClusterLocation observeLocation(ClusterLocation configured, ClusterMetadata metadata) {
    return hasChangedMembers(metadata.getCoordinators())
        ? configured.toBuilder()
            .clearCoordinators()
            .addAllCoordinators(listAddresses(metadata.getCoordinators()))
            .build()
        : configured;
  }

  private Optional<WaitReason> writeClaim(ClusterMetadata metadata, boolean isTakeover)
      throws IOException {
    String clusterId = metadata.getClusterId();
    isReplaced = false;
    if (!isTakeover && isRelocated(metadata)) {
      return Optional.of(describeRelocation(metadata));
    }
    Map<String, List<String>> otherRecords = new TreeMap<>(owners.listRecords());
    List<String> ownRecords = requireNonNullElse(otherRecords.remove(clusterId), List.of());
    if (!isTakeover && !otherRecords.isEmpty()) {
      String ownerId = otherRecords.keySet().iterator().next();
      isReplaced = ownRecords.isEmpty() || owners.hasLaterCheckpoint(ownerId, metadata);
      if (isReplaced) {
        owners.deleteObjects(ownRecords); // A late record would keep the successor from saving.
      }
      return withdrawClaim(metadata, ownerId);
    }
    boolean isRecorded = false;
    for (String name : ownRecords) {
      if (name.equals(recordName)) {
        isRecorded = true;
        continue;
      }
      Optional<StoreOwner> stored = owners.readRecord(name);
      Optional<WaitReason> successor = findSuccessor(metadata, name, stored);
      if (!isTakeover && metadata.getCheckpointsCount() > 0 && successor.isPresent()) {
        isReplaced =
            ownRecords.size() == 1
                || stored.filter(other -> hasLaterAttempt(other, metadata)).isPresent();
        if (isReplaced) {
          ClusterLocation location = getLocation(metadata);
          owners.deleteObjects(
              ownRecords.stream()
                  .filter(own -> !own.equals(name) && StoreOwners.isNamedAfter(own, location))
                  .toList());
        }
        return successor;
      }
      if (stored.isPresent() && isAhead(stored.get(), metadata)) {
        return Optional.of(
            describeOldLog(
                "a leader of term %d in attempt %d"
                    .formatted(stored.get().getTerm(), stored.get().getAttempt())));
      }
      isRecorded |= stored.isPresent();
    }
    if (!isHeld) {
      Optional<WaitReason> conflict = checkObjects(metadata, isTakeover || isRecorded);
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    for (List<String> names : otherRecords.values()) {
      owners.deleteObjects(names);
    }
    isUnconfirmed |= !isRecorded;
    try {
      updateRecord(metadata, ownRecords);
    } catch (IOException e) {
      // A full store must not stop its owner, which has to publish output and delete objects.
      if (!isRecorded || isTakeover) {
        throw e;
      }
      writeFailure = Optional.of(e);
    }
    if (isUnconfirmed) {
      List<String> otherClaimants = owners.listOtherOwners(clusterId);
      if (!otherClaimants.isEmpty()) {
        return withdrawClaim(metadata, otherClaimants.getFirst());
      }
      isUnconfirmed = false;
    }
    return Optional.empty();
  }

  /** Returns the conflict if another location can have written the record {@code name}. */
  private Optional<WaitReason> findSuccessor(
      ClusterMetadata metadata, String name, Optional<StoreOwner> stored) {
    if (stored.isEmpty()
        && !StoreOwners.isNamedAfter(name, getLocation(metadata))
        && !StoreOwners.isNamedAfter(name, metadata.getLocation())) {
      return Optional.of(
          new WaitReason(
              WaitReason.Code.STORE_NOT_OWNED,
              "The owner record %s of checkpoint.uri %s is corrupt, and can be that of a copy of this cluster. Stop this cluster if a copy has replaced it; otherwise run `keyflow restore --take-over %s`."
                  .formatted(name, configured.getStore(), metadata.getClusterId())));
    }
    return stored
        .map(StoreOwner::getLocation)
        .filter(other -> !StoreOwners.isSameLocation(other, getLocation(metadata)))
        .map(other -> describeSuccessor(metadata.getClusterId(), other));
  }

  /** Returns whether a leader that this log does not know has written {@code stored}. */
  private boolean isAhead(StoreOwner stored, ClusterMetadata metadata) {
    return stored.getTerm() > term
        || (stored.getTerm() == term && stored.getLeaderId() != leaderId)
        || stored.getAttempt() > metadata.getAttempt().getNumber();
  }

  /** Returns whether a copy of this cluster that wrote {@code stored} has run after it (C9). */
  static boolean hasLaterAttempt(StoreOwner stored, ClusterMetadata metadata) {
    return stored.getAttempt()
        > Math.max(metadata.getAttempt().getNumber(), metadata.getMinAttempt());
  }

  /** Only an ID for an upload counts, because an old log allocates the others too (M8). */
  private Optional<WaitReason> checkObjects(ClusterMetadata metadata, boolean isEntitled)
      throws IOException {
    StoredCheckpoints checkpoints =
        isEntitled
            ? StoredCheckpoints.listLaterCheckpoints(
                store, metadata.getClusterId(), metadata.getLastUploadCheckpointId())
            : StoredCheckpoints.listStore(store);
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

  /** Answers a challenge by a deletion and by a write, so that one of them may fail. */
  private void updateRecord(ClusterMetadata metadata, List<String> ownRecords) throws IOException {
    List<String> challenges = owners.listChallenges();
    long attempt = metadata.getAttempt().getNumber();
    try {
      if (!challenges.isEmpty()
          || !ownRecords.contains(recordName)
          || attempt != recordAttempt
          || metadata.getCoordinators().getVersion() != recordConfigurationVersion) {
        recordName =
            owners.writeRecord(
                metadata.getClusterId(),
                StoreOwner.newBuilder()
                    .setLocation(getLocation(metadata))
                    .setTerm(term)
                    .setLeaderId(leaderId)
                    .setRenewalCount(++renewalCount)
                    .setAttempt(attempt)
                    .setCoordinators(metadata.getCoordinators())
                    .build());
        recordAttempt = attempt;
        recordConfigurationVersion = metadata.getCoordinators().getVersion();
        // A takeover can have deleted the previous record since the listing.
        isUnconfirmed = true;
      }
    } finally {
      owners.deleteObjects(challenges);
    }
    owners.deleteObjects(ownRecords.stream().filter(name -> !name.equals(recordName)).toList());
  }

  private Optional<WaitReason> withdrawClaim(ClusterMetadata metadata, String ownerId)
      throws IOException {
    if (isUnconfirmed) {
      owners.deleteObjects(owners.listRecords().getOrDefault(metadata.getClusterId(), List.of()));
      isUnconfirmed = false;
    }
    return Optional.of(describeOtherCluster(metadata, "belongs to cluster " + ownerId));
  }

  private WaitReason describeOtherCluster(ClusterMetadata metadata, String finding) {
    return metadata.getCheckpointsCount() == 0
        ? new WaitReason(
            WaitReason.Code.STORE_NOT_EMPTY,
            "The coordinators have no checkpoint, but checkpoint.uri %s %s. If that cluster has lost its log, run `keyflow restore`. Otherwise set checkpoint.uri to an empty location."
                .formatted(configured.getStore(), finding))
        : new WaitReason(
            WaitReason.Code.STORE_NOT_OWNED,
            "This is cluster %s, but checkpoint.uri %s %s. Stop this cluster if that one has replaced it; otherwise correct checkpoint.uri."
                .formatted(metadata.getClusterId(), configured.getStore(), finding));
  }

  private WaitReason describeSuccessor(String clusterId, ClusterLocation successor) {
    return new WaitReason(
        WaitReason.Code.STORE_NOT_OWNED,
        "Cluster %s has moved to %s. Stop this copy. If the other one will not run again, run `keyflow restore --take-over %1$s` instead."
            .formatted(clusterId, StoreOwners.describeLocation(successor)));
  }

  private WaitReason describeOldLog(String finding) {
    return new WaitReason(
        WaitReason.Code.STORE_NOT_OWNED,
        ("checkpoint.uri %s has seen %s, which the coordinators' log lacks: the log is old, or a copy of this cluster runs."
                + " Stop any copy. To continue from the store, stop all nodes, remove the coordinators' raft directories, start the nodes and run `keyflow restore`.")
            .formatted(configured.getStore(), finding));
  }

  private WaitReason describeRelocation(ClusterMetadata metadata) {
    return new WaitReason(
        WaitReason.Code.STORE_NOT_OWNED,
        ("The log of cluster %s was written with %s, but is now used with %s. If the cluster has moved and the original will not run again,"
                + " run `keyflow restore --take-over %1$s`. If this is a copy, remove its raft directories, and start it with an empty store and checkpoint.initial-savepoint.")
            .formatted(
                metadata.getClusterId(),
                StoreOwners.describeLocation(metadata.getLocation()),
                StoreOwners.describeLocation(observeLocation(metadata))));
  }
}
