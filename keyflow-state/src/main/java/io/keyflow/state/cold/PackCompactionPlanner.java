package io.keyflow.state.cold;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the garbage in the checkpoint store, which keeps a pack until its last segment is unused
 * (K13). The segments of other stores count as garbage. So the bound holds for the whole job, and a
 * pack whose key groups have moved apart is eventually rewritten by each of their owners.
 */
public final class PackCompactionPlanner {
  private static final class StoredObject {
    final List<SegmentUsage> segments = new ArrayList<>();
    long sizeBytes;
    long liveBytes;
    boolean isPending;

    double getGarbageShare() {
      return 1 - (double) liveBytes / sizeBytes;
    }
  }

  private PackCompactionPlanner() {}

  /**
   * Returns the inputs of the compactions that free the emptiest packs, one list for each key
   * group. It is empty while the objects of {@code segments} together have little garbage.
   */
  public static List<List<SegmentUsage>> planCompactions(List<SegmentUsage> segments) {
    List<StoredObject> objects = groupByObject(segments);
    long sizeBytes = objects.stream().mapToLong(object -> object.sizeBytes).sum();
    long liveBytes = objects.stream().mapToLong(object -> object.liveBytes).sum();
    double maxSizeBytes = liveBytes / (1 - SegmentUsage.MAX_GARBAGE_SHARE);
    objects.removeIf(
        object ->
            !object.segments.getFirst().id().isPacked()
                || object.getGarbageShare() <= SegmentUsage.MAX_GARBAGE_SHARE);
    objects.sort(Comparator.comparingDouble(StoredObject::getGarbageShare).reversed());
    Map<Integer, List<SegmentUsage>> inputsByKeyGroup = new LinkedHashMap<>();
    for (int index = 0; index < objects.size() && sizeBytes > maxSizeBytes; index++) {
      StoredObject pack = objects.get(index);
      sizeBytes -= pack.sizeBytes - pack.liveBytes;
      for (SegmentUsage segment : pack.segments) {
        inputsByKeyGroup.computeIfAbsent(segment.keyGroup(), _ -> new ArrayList<>()).add(segment);
      }
    }
    return List.copyOf(inputsByKeyGroup.values());
  }

  /** Omits the objects whose installation has not ended. */
  private static List<StoredObject> groupByObject(List<SegmentUsage> segments) {
    Map<SegmentId, StoredObject> objectsById = new LinkedHashMap<>();
    for (SegmentUsage segment : segments) {
      StoredObject object =
          objectsById.computeIfAbsent(segment.id().getObjectId(), _ -> new StoredObject());
      object.segments.add(segment);
      object.sizeBytes = segment.getObjectBytes();
      object.liveBytes += SegmentFormat.HEADER_BYTES + segment.liveBytes();
      object.isPending |= segment.liveBytes() == 0;
    }
    List<StoredObject> objects = new ArrayList<>(objectsById.values());
    objects.removeIf(object -> object.isPending);
    return objects;
  }
}
