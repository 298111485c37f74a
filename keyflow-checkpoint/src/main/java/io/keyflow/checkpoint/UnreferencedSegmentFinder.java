package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.SegmentDirectory.ParsedName;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/**
 * Finds the segments that retention may delete (K4).
 *
 * <p>All future state descends from a retained checkpoint. So it can refer only to the segments
 * that such a checkpoint lists, to those that were pending at the latest one's barrier, and to
 * those that were written after that barrier. A result thus stays valid after the leader is
 * deposed.
 *
 * <p>Thread ownership: calls must not overlap.
 */
public final class UnreferencedSegmentFinder {
  /** The page size of Amazon S3's listings. */
  private static final int OBJECTS_PER_REQUEST = 1000;

  private static final int MIN_CALLS_PER_LISTING = 5;
  private static final long UNKNOWN_BARRIER = Long.MAX_VALUE;

  /**
   * What the leader's log said before a call.
   *
   * @param manifestIds the checkpoint IDs of the retained manifests and their parents, all of which
   *     have been added
   * @param minPendingCheckpointId that of the latest of them, or {@code Long.MAX_VALUE}
   * @param lastAllocatedId no barrier with a higher ID had started
   */
  public record Retained(
      String clusterId,
      NavigableSet<Long> manifestIds,
      long minPendingCheckpointId,
      long lastAllocatedId) {}

  /** The first and last checkpoint that list a segment. It needs no memory for those between. */
  private record Lifetime(long firstId, long lastId) {
    Lifetime mergeWith(Lifetime other) {
      return new Lifetime(Math.min(firstId, other.firstId), Math.max(lastId, other.lastId));
    }

    boolean containsAny(NavigableSet<Long> checkpointIds) {
      Long id = checkpointIds.ceiling(firstId);
      return id != null && id <= lastId;
    }
  }

  private final CheckpointStore store;
  private final Map<ParsedName, Lifetime> lifetimes = new HashMap<>();

  /** Listed segments of no known manifest. Each was written before all barriers above its value. */
  private final Map<ParsedName, Long> barrierIdsByOrphan = new HashMap<>();

  private int callCountSinceListing;

  public UnreferencedSegmentFinder(CheckpointStore store) {
    this.store = store;
  }

  /** Notes the segments of a manifest as it is stored. Idempotent. */
  public void addManifest(Manifest manifest) {
    SegmentDirectory directory = SegmentDirectory.of(manifest);
    var lifetime = new Lifetime(manifest.getCheckpointId(), manifest.getCheckpointId());
    for (SegmentSets.Entry segment : SegmentSets.decode(manifest.getSegments())) {
      var name = new ParsedName(directory, segment.id());
      lifetimes.merge(name, lifetime, Lifetime::mergeWith);
      barrierIdsByOrphan.remove(name);
    }
  }

  /** Returns object names, each once unless a later listing finds it again. May block. */
  public List<String> findUnreferencedSegments(Retained retained) throws IOException {
    barrierIdsByOrphan.replaceAll((_, id) -> Math.min(id, retained.lastAllocatedId()));
    // A listing that takes n requests is made in every nth call.
    if (++callCountSinceListing
        >= Math.max(MIN_CALLS_PER_LISTING, lifetimes.size() / OBJECTS_PER_REQUEST)) {
      listOrphans(retained.clusterId());
      callCountSinceListing = 0;
    }
    long latestId = retained.manifestIds().isEmpty() ? 0 : retained.manifestIds().getLast();
    List<ParsedName> unreferenced = new ArrayList<>();
    lifetimes.forEach(
        (name, lifetime) -> {
          if (!lifetime.containsAny(retained.manifestIds())) {
            unreferenced.add(name);
          }
        });
    barrierIdsByOrphan.forEach(
        (name, barrierId) -> {
          if (barrierId < latestId) {
            unreferenced.add(name);
          }
        });
    // The names also protect what is written after a view of the log that has become outdated.
    long minKeptId = Math.min(latestId, retained.minPendingCheckpointId());
    unreferenced.removeIf(
        name -> name.id().checkpointId() >= minKeptId || name.directory().generation() > latestId);
    for (ParsedName name : unreferenced) {
      lifetimes.remove(name);
      barrierIdsByOrphan.remove(name);
    }
    return unreferenced.stream()
        .filter(name -> name.directory().clusterId().equals(retained.clusterId()))
        .map(name -> name.directory().getObjectName(name.id()))
        .sorted()
        .toList();
  }

  /** Finds what rollbacks and failed restores have left, and what a deletion has missed. */
  private void listOrphans(String clusterId) throws IOException {
    String pageToken = null;
    do {
      CheckpointStore.ObjectPage page =
          store.listObjects(SegmentDirectory.getClusterPrefix(clusterId), pageToken);
      for (CheckpointStore.ObjectInfo object : page.objects()) {
        SegmentDirectory.parseObjectName(object.name())
            .filter(name -> !lifetimes.containsKey(name))
            .ifPresent(name -> barrierIdsByOrphan.putIfAbsent(name, UNKNOWN_BARRIER));
      }
      pageToken = page.nextPageToken();
    } while (pageToken != null);
  }
}
