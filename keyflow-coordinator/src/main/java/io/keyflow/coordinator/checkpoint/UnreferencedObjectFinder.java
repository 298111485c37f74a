package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.UnreferencedSegmentFinder;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the objects that retention may delete (K4).
 *
 * <p>Thread ownership: calls block, and must not overlap.
 */
final class UnreferencedObjectFinder {
  /** The page size of Amazon S3's listings. */
  private static final int OBJECTS_PER_REQUEST = 1000;

  private record References(
      long checkpointId,
      long minPendingSegmentCheckpointId,
      List<String> objectNames,
      Optional<String> parentName) {}

  private final CheckpointStore store;
  private final UnreferencedSegmentFinder segmentFinder;
  private final Map<String, References> referencesByManifest = new HashMap<>();
  private Set<String> previouslyReferenced = Set.of();
  private int remainingCallCountWithoutListing;

  UnreferencedObjectFinder(CheckpointStore store) {
    this.store = store;
    segmentFinder = new UnreferencedSegmentFinder(store);
  }

  /**
   * Returns the cluster's objects that are older than the latest of {@code retained} and that none
   * of them references, except those of the pending snapshot. No later checkpoint can reference
   * these, so the result stays valid after the leader is deposed.
   *
   * @throws IOException if any retained manifest is unreadable, because its references are then
   *     unknown
   */
  List<String> findUnreferencedObjects(
      String clusterId, List<CompletedCheckpoint> retained, long pendingSnapshotId)
      throws IOException {
    Set<String> referenced = new HashSet<>();
    for (CompletedCheckpoint checkpoint : retained) {
      addReferences(checkpoint.getManifestName(), referenced);
      if (!checkpoint.getSnapshotManifestName().isEmpty()) {
        addReferences(checkpoint.getSnapshotManifestName(), referenced);
      }
    }
    referencesByManifest.keySet().retainAll(referenced);
    long latestId =
        retained.stream().mapToLong(CompletedCheckpoint::getCheckpointId).max().orElse(0);
    return listCandidates(clusterId, referenced)
        .filter(name -> !referenced.contains(name))
        .filter(
            name -> {
              long id = ObjectNames.parseCheckpointId(clusterId, name).orElse(latestId);
              return id < latestId && (pendingSnapshotId == 0 || id != pendingSnapshotId);
            })
        .sorted()
        .toList();
  }

  /**
   * Returns the segments that neither the checkpoints of the preceding {@link
   * #findUnreferencedObjects} nor any later state can refer to.
   *
   * @param lastAllocatedId the highest checkpoint ID in the log, since the previous call ended
   */
  List<String> findUnreferencedSegments(String clusterId, long lastAllocatedId) throws IOException {
    var manifests = new TreeMap<Long, References>();
    referencesByManifest
        .values()
        .forEach(manifest -> manifests.put(manifest.checkpointId(), manifest));
    return manifests.isEmpty()
        ? List.of()
        : segmentFinder.findUnreferencedSegments(
            new UnreferencedSegmentFinder.Retained(
                clusterId,
                manifests.navigableKeySet(),
                requireNonNull(manifests.lastEntry()).getValue().minPendingSegmentCheckpointId(),
                lastAllocatedId));
  }

  /**
   * Deletes the manifests of the aborted checkpoints after {@code durableId}, up to {@code
   * abortedId}, and returns their other objects. A restore without a log so finds no manifest whose
   * objects are gone.
   */
  List<String> discardAbortedCheckpoints(String clusterId, long durableId, long abortedId)
      throws IOException {
    List<String> names = new ArrayList<>();
    for (CheckpointStore.ObjectInfo object :
        store.listObjectsAfter(
            ObjectNames.getClusterPrefix(clusterId),
            ObjectNames.getCheckpointPrefix(clusterId, durableId + 1))) {
      long id = ObjectNames.parseCheckpointId(clusterId, object.name()).orElse(durableId);
      if (id <= durableId || id > abortedId) {
        continue;
      }
      if (ObjectNames.parseManifestId(object.name()).isPresent()) {
        store.deleteObject(object.name());
      } else {
        names.add(object.name());
      }
    }
    return names;
  }

  /**
   * Only a listing finds what aborted checkpoints wrote, and what a deletion has missed. One that
   * takes n requests is made in every nth call.
   */
  private Stream<String> listCandidates(String clusterId, Set<String> referenced)
      throws IOException {
    Stream<String> candidates;
    if (remainingCallCountWithoutListing > 0) {
      remainingCallCountWithoutListing--;
      candidates = previouslyReferenced.stream();
    } else {
      candidates =
          store.listAllObjects(ObjectNames.getClusterPrefix(clusterId)).stream()
              .map(CheckpointStore.ObjectInfo::name);
      remainingCallCountWithoutListing = referenced.size() / OBJECTS_PER_REQUEST;
    }
    previouslyReferenced = referenced;
    return candidates;
  }

  private void addReferences(String manifestName, Set<String> referenced) throws IOException {
    if (!referenced.add(manifestName)) {
      return;
    }
    References references = referencesByManifest.get(manifestName);
    if (references == null) {
      Manifest manifest = new ManifestStore(store).readStoredManifest(manifestName);
      segmentFinder.addManifest(manifest);
      // Consecutive manifests share most names, and a sink outage retains many of them.
      references =
          new References(
              manifest.getCheckpointId(),
              manifest.hasMinPendingSegmentCheckpointId()
                  ? manifest.getMinPendingSegmentCheckpointId()
                  : Long.MAX_VALUE,
              manifest.getObjectsList().stream().map(object -> object.getName().intern()).toList(),
              Optional.of(manifest.getParent().getName()).filter(_ -> manifest.hasParent()));
      referencesByManifest.put(manifestName, references);
    }
    referenced.addAll(references.objectNames());
    if (references.parentName().isPresent()) {
      addReferences(references.parentName().get(), referenced);
    }
  }
}
