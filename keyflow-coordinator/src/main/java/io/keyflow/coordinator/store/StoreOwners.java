package io.keyflow.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The owner records of a store, and the challenges to its owner. No name is written twice, because
 * a versioned bucket keeps every version and may limit their number.
 *
 * <p>Thread ownership: thread-safe. Every instance method blocks.
 */
final class StoreOwners {
  private static final String CHALLENGE_PREFIX = ObjectNames.PROBE_PREFIX + "takeover-";

  private final CheckpointStore store;
  private final OwnerRecords records;

  StoreOwners(CheckpointStore store) {
    this.store = store;
    this.records = new OwnerRecords(store);
  }

  /** A common coordinator identifies a location whose ID is lost, or has not been logged. */
  static boolean isSameLocation(ClusterLocation left, ClusterLocation right) {
    return left.getStore().equals(right.getStore())
        && (left.equals(right)
            || (left.getId() != 0 && left.getId() == right.getId())
            || !Collections.disjoint(left.getCoordinatorsList(), right.getCoordinatorsList()));
  }

  static String describeLocation(ClusterLocation location) {
    return "the coordinators %s and the store %s"
        .formatted(String.join(",", location.getCoordinatorsList()), location.getStore());
  }

  /** See {@link OwnerRecords#listRecords}. */
  Map<String, List<String>> listRecords() throws IOException {
    return records.listRecords();
  }

  /** Returns the IDs of the clusters that have a record, except {@code clusterId}. */
  List<String> listOtherOwners(String clusterId) throws IOException {
    return listRecords().keySet().stream().filter(id -> !id.equals(clusterId)).toList();
  }

  /**
   * Returns whether the cluster {@code otherId} has saved a later checkpoint than {@code metadata}
   * has. It has then replaced that cluster for good, also if a late record of that one has arrived.
   */
  boolean hasLaterCheckpoint(String otherId, ClusterMetadata metadata) throws IOException {
    long durableId = MetadataQueries.getDurableCheckpointId(metadata).value();
    return metadata.getCheckpointsCount() > 0
        && StoredCheckpoints.listLaterCheckpoints(store, otherId, durableId)
            .listOtherClusters(metadata.getClusterId())
            .contains(otherId);
  }

  /** See {@link OwnerRecords#readRecord}. */
  Optional<StoreOwner> readRecord(String name) throws IOException {
    return records.readRecord(name);
  }

  static String getRecordName(String clusterId, StoreOwner owner) {
    return OwnerRecords.PREFIX
        + String.format(
            Locale.ROOT, "%s.%016x-%d", clusterId, owner.getLeaderId(), owner.getRenewalCount())
        + formatNameSuffix(owner.getLocation());
  }

  /** Returns whether a record was written in {@code location}. It works for a corrupt one too. */
  static boolean isNamedAfter(String recordName, ClusterLocation location) {
    return recordName.endsWith(formatNameSuffix(location))
        || recordName.endsWith(formatNameSuffix(location.toBuilder().clearId().build()));
  }

  private static String formatNameSuffix(ClusterLocation location) {
    String text =
        location.getStore()
            + (location.getId() == 0
                ? new TreeSet<>(location.getCoordinatorsList()).toString()
                : Long.toHexString(location.getId()));
    return "." + UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }

  /** Returns the record's name. */
  String writeRecord(String clusterId, StoreOwner owner) throws IOException {
    String name = getRecordName(clusterId, owner);
    ByteWriter writer = OwnerRecords.FRAMING.startFile();
    writer.writeBytes(owner.toByteArray());
    store.writeObject(name, OwnerRecords.FRAMING.finishFile(writer));
    return name;
  }

  /** Asks a running owner to show itself, and returns the challenge's name. */
  String writeChallenge() throws IOException {
    String name = CHALLENGE_PREFIX + UUID.randomUUID();
    store.writeObject(name, new byte[0]);
    return name;
  }

  /** Deletes the challenge {@code name}, and returns whether an owner had answered it. */
  boolean withdrawChallenge(String name) throws IOException {
    boolean isAnswered = !listChallenges().contains(name);
    store.deleteObject(name);
    return isAnswered;
  }

  List<String> listChallenges() throws IOException {
    return listNames(CHALLENGE_PREFIX);
  }

  void deleteObjects(List<String> names) throws IOException {
    for (String name : names) {
      store.deleteObject(name);
    }
  }

  private List<String> listNames(String prefix) throws IOException {
    return store.listAllObjects(prefix).stream().map(CheckpointStore.ObjectInfo::name).toList();
  }
}
