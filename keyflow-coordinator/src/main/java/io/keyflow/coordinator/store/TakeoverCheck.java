package io.keyflow.coordinator.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a restore may take the checkpoint store over from another cluster (C8). Without
 * the operator's word, that cluster must be the only candidate and must have run in this location.
 * In no case may it still run.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class TakeoverCheck {
  static final Duration OBSERVATION_PERIOD = StoreOwnership.RENEWAL_INTERVAL.multipliedBy(3);
  private static final Duration MAX_AWAITED_CHECKPOINT_INTERVAL = Duration.ofMinutes(1);

  /** Lets time pass. */
  @FunctionalInterface
  public interface Sleeper {
    void sleep(Duration duration) throws IOException;
  }

  /** What a store shows of the clusters that can own it. */
  public record Activity(
      Map<String, List<StoreOwner>> recordsByCluster, StoredCheckpoints checkpoints) {}

  private final CheckpointStore store;
  private final StoreOwners owners;
  private final ClusterLocation location;
  private final Duration checkpointInterval;
  private final Sleeper sleeper;

  public TakeoverCheck(
      CheckpointStore store,
      ClusterLocation location,
      Duration checkpointInterval,
      Sleeper sleeper) {
    this.store = store;
    this.owners = new StoreOwners(store);
    this.location = location;
    this.checkpointInterval = checkpointInterval;
    this.sleeper = sleeper;
  }

  /**
   * Returns the cluster that a restore replaces, or empty if it replaces none.
   *
   * @param approvedId the cluster that the operator has named
   * @throws IOException if the operator has to name a cluster
   */
  public Optional<String> selectPredecessor(ClusterMetadata metadata, @Nullable String approvedId)
      throws IOException {
    String clusterId = metadata.getClusterId();
    List<String> otherOwners = owners.listOtherOwners(clusterId);
    StoredCheckpoints stored = StoredCheckpoints.listStore(store);
    List<String> writers = stored.listOtherClusters(clusterId);
    if (approvedId != null) {
      if (!approvedId.equals(clusterId)
          && !otherOwners.contains(approvedId)
          && !writers.contains(approvedId)) {
        throw new IOException(
            "--take-over is %s, but %s has no such cluster. Its owners are %s, and %s have checkpoints."
                .formatted(approvedId, store, otherOwners, writers));
      }
      if (approvedId.equals(clusterId) && !otherOwners.isEmpty()) {
        throw new IOException(
            "--take-over is %s, but %s belongs to cluster %s."
                .formatted(approvedId, store, otherOwners.getFirst()));
      }
      long maxStoredId = stored.findMaxCheckpointId().orElse(0);
      if (!approvedId.equals(clusterId)
          && metadata.getCheckpointsCount() > 0
          && maxStoredId > metadata.getLastCheckpointId()
          && !otherOwners.isEmpty()) {
        throw new IOException(
            ("%s has checkpoint %d, but the coordinators' log ends at checkpoint %d, so a restore with this log would repeat output and attempt numbers."
                    + " Stop all nodes, remove the coordinators' raft directories, start the nodes and run `keyflow restore --take-over %s`.")
                .formatted(
                    store, maxStoredId, metadata.getLastCheckpointId(), otherOwners.getFirst()));
      }
      // Clusters of commit 4909ef5, which have no record, can share a store.
      if (metadata.getCheckpointsCount() == 0
          && !writers.isEmpty()
          && !stored.getLatestOtherCluster(clusterId).equals(approvedId)
          && !(otherOwners.contains(approvedId) && writers.contains(approvedId))
          && !otherOwners.isEmpty()) {
        throw new IOException(
            "--take-over is %s, but cluster %s has later checkpoints in %s, whose output would be repeated. Use --take-over %2$s."
                .formatted(approvedId, stored.getLatestOtherCluster(clusterId), store));
      }
      return Optional.of(approvedId);
    }
    if (metadata.getCheckpointsCount() > 0) {
      return Optional.empty();
    }
    for (String ownerId : otherOwners) {
      checkLocation(ownerId);
    }
    List<String> candidates = otherOwners.stream().filter(writers::contains).toList();
    if (candidates.isEmpty()) {
      candidates = writers.isEmpty() ? otherOwners : writers;
    }
    if (candidates.size() > 1) {
      throw new IOException(
          "%s has checkpoints of the clusters %s, and %s has the latest. Name the one that this cluster replaces with --take-over CLUSTER_ID."
              .formatted(store, candidates, stored.getLatestOtherCluster(clusterId)));
    }
    return candidates.stream().findFirst();
  }

  /**
   * Challenges the store's owner and watches the store for some seconds. Throws if another cluster
   * answers or writes to the store. Returns the observation for {@link #fenceOwner}.
   */
  public Activity checkStopped(String clusterId, String predecessorId) throws IOException {
    List<String> watchedIds = new ArrayList<>(owners.listOtherOwners(clusterId));
    watchedIds.add(predecessorId);
    Activity before = readActivity(watchedIds);
    boolean hasRecord = !before.recordsByCluster().getOrDefault(predecessorId, List.of()).isEmpty();
    String challenge = owners.writeChallenge();
    boolean isAnswered;
    try {
      // A cluster of commit 4909ef5 has no record, and shows itself only by its checkpoints.
      sleeper.sleep(
          hasRecord
              ? OBSERVATION_PERIOD
              : OBSERVATION_PERIOD.plus(
                  Collections.min(List.of(checkpointInterval, MAX_AWAITED_CHECKPOINT_INTERVAL))));
      // If the predecessor has no record, only this cluster can be the owner that has answered.
      isAnswered = hasRecord && !owners.listChallenges().contains(challenge);
    } finally {
      store.deleteObject(challenge);
    }
    if (isAnswered || !readActivity(watchedIds).equals(before)) {
      throw createRunningException(predecessorId);
    }
    return before;
  }

  /**
   * Runs {@code claim} under a temporary owner record, after which the predecessor completes no
   * checkpoint ({@link OwnerCheck}). Throws instead if the store has changed since {@code
   * observed}.
   */
  public void fenceOwner(String clusterId, String predecessorId, Activity observed, Runnable claim)
      throws IOException {
    StoreOwner fence =
        StoreOwner.newBuilder()
            .setLocation(location)
            .setLeaderId(UUID.randomUUID().getLeastSignificantBits())
            .build();
    // The record would abort a checkpoint of a running owner.
    if (hasChanged(clusterId, observed, fence)) {
      throw createRunningException(predecessorId);
    }

    try {
      owners.writeRecord(clusterId, fence);
      if (hasChanged(clusterId, observed, fence)) {
        throw createRunningException(predecessorId);
      }
      claim.run();
    } finally {
      store.deleteObject(StoreOwners.getRecordName(clusterId, fence));
    }
  }

  private boolean hasChanged(String clusterId, Activity observed, StoreOwner fence)
      throws IOException {
    List<String> watchedIds = List.copyOf(observed.recordsByCluster().keySet());
    Activity current = readActivity(watchedIds);
    current.recordsByCluster().values().forEach(records -> records.remove(fence));
    return !current.equals(observed) || !watchedIds.containsAll(owners.listOtherOwners(clusterId));
  }

  private IOException createRunningException(String predecessorId) {
    return new IOException(
        "A cluster is still running on %s, so cluster %s cannot be replaced. Stop it first, or give this cluster its own checkpoint.uri and a savepoint."
            .formatted(store, predecessorId));
  }

  private void checkLocation(String ownerId) throws IOException {
    ClusterLocation ownerLocation =
        readRecords(ownerId).stream()
            .max(Comparator.comparingLong(StoreOwner::getTerm))
            .orElse(StoreOwner.getDefaultInstance())
            .getLocation();
    if (!StoreOwners.isSameLocation(ownerLocation, location)) {
      throw new IOException(
          ("The checkpoints belong to cluster %s, with %s; this cluster has %s. To run beside that cluster, use an empty checkpoint.uri and a savepoint."
                  + " To replace it for good, which also publishes its remaining output to its sinks, add --take-over %1$s.")
              .formatted(
                  ownerId,
                  StoreOwners.describeLocation(ownerLocation),
                  StoreOwners.describeLocation(location)));
    }
  }

  private Activity readActivity(List<String> clusterIds) throws IOException {
    Map<String, List<StoreOwner>> recordsByCluster = new HashMap<>();
    for (String id : clusterIds) {
      recordsByCluster.put(id, readRecords(id));
    }
    return new Activity(recordsByCluster, StoredCheckpoints.listStore(store));
  }

  private List<StoreOwner> readRecords(String clusterId) throws IOException {
    List<StoreOwner> records = new ArrayList<>();
    for (String name : owners.listRecords().getOrDefault(clusterId, List.of())) {
      owners.readRecord(name).ifPresent(records::add);
    }
    return records;
  }
}
