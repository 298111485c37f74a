package io.keyflow.routing;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The owner of every key group in one ownership epoch. Immutable and thread-safe.
 *
 * <p>Invariant: each key group below {@link #getKeyGroupCount} has exactly one owner. Owners and
 * addresses never change within an epoch, so the epoch is the table's version for routing.
 */
public final class LocationTable {
  private static final int WORKER_INDEX_BITS = 16;
  private static final int WORKER_INDEX_MASK = (1 << WORKER_INDEX_BITS) - 1;

  private final String clusterId;
  private final long epoch;
  private final int keyGroupCount;
  private final List<WorkerLocation> workers;

  /** One sorted entry per range: its first key group above the index of its owner. */
  private final int[] rangeEntries;

  private volatile byte @Nullable [] encoded;

  /**
   * Creates a table.
   *
   * @throws IllegalArgumentException if a key group has no owner or several owners
   */
  public LocationTable(String clusterId, long epoch, List<WorkerLocation> workers) {
    if (epoch < 0 || workers.size() > WORKER_INDEX_MASK) {
      throw new IllegalArgumentException(
          "Invalid location table: epoch %d must not be negative and worker count %d must be at most %d"
              .formatted(epoch, workers.size(), WORKER_INDEX_MASK));
    }
    this.clusterId = clusterId;
    this.epoch = epoch;
    this.workers = List.copyOf(workers);
    this.rangeEntries = indexRanges(this.workers);
    this.keyGroupCount =
        workers.stream()
            .flatMap(worker -> worker.ranges().stream())
            .mapToInt(KeyGroupRange::size)
            .sum();
  }

  /**
   * Decodes the result of {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed
   */
  public static LocationTable decode(byte[] bytes) {
    return LocationTableCodec.decode(bytes);
  }

  /**
   * Returns the versioned binary form, which takes about 35 bytes per worker. It is computed once.
   */
  public byte[] encode() {
    byte[] bytes = encoded;
    if (bytes == null) {
      bytes = LocationTableCodec.encode(this);
      encoded = bytes;
    }
    return bytes.clone();
  }

  public String getClusterId() {
    return clusterId;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns {@link KeyGroups#COUNT}, except in simulations, which assign fewer key groups. */
  public int getKeyGroupCount() {
    return keyGroupCount;
  }

  public List<WorkerLocation> getWorkers() {
    return workers;
  }

  public boolean hasWorkerAt(Endpoint respAddress) {
    for (WorkerLocation worker : workers) {
      if (worker.respAddress().equals(respAddress)) {
        return true;
      }
    }
    return false;
  }

  public WorkerLocation getOwner(int keyGroup) {
    return workers.get(getOwnerIndex(keyGroup));
  }

  /** Returns the index in {@link #getWorkers} of the owner of {@code keyGroup}. */
  public int getOwnerIndex(int keyGroup) {
    Objects.checkIndex(keyGroup, keyGroupCount);
    // No worker has the index WORKER_INDEX_MASK, so the search always returns an insertion point.
    int searchKey = (keyGroup << WORKER_INDEX_BITS) | WORKER_INDEX_MASK;
    return rangeEntries[-Arrays.binarySearch(rangeEntries, searchKey) - 2] & WORKER_INDEX_MASK;
  }

  private static int[] indexRanges(List<WorkerLocation> workers) {
    int rangeCount = 0;
    for (WorkerLocation worker : workers) {
      rangeCount += worker.ranges().size();
    }
    long[] entriesWithEnds = new long[rangeCount];
    int rangeIndex = 0;
    for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
      for (KeyGroupRange range : workers.get(workerIndex).ranges()) {
        int entry = (range.start() << WORKER_INDEX_BITS) | workerIndex;
        entriesWithEnds[rangeIndex++] = ((long) entry << Integer.SIZE) | range.end();
      }
    }
    Arrays.sort(entriesWithEnds);
    int[] entries = new int[rangeCount];
    int previousEnd = 0;
    for (int index = 0; index < rangeCount; index++) {
      entries[index] = (int) (entriesWithEnds[index] >>> Integer.SIZE);
      checkAdjacent(previousEnd, entries[index] >>> WORKER_INDEX_BITS);
      previousEnd = (int) entriesWithEnds[index];
    }
    checkAdjacent(previousEnd, Math.max(previousEnd, 1));
    return entries;
  }

  private static void checkAdjacent(int previousEnd, int nextStart) {
    if (previousEnd != nextStart) {
      throw new IllegalArgumentException(
          "Invalid location table: key group %d has %s"
              .formatted(
                  Math.min(previousEnd, nextStart),
                  previousEnd < nextStart ? "no owner" : "several owners"));
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LocationTable table
        && epoch == table.epoch
        && clusterId.equals(table.clusterId)
        && workers.equals(table.workers);
  }

  @Override
  public int hashCode() {
    return Objects.hash(clusterId, epoch, workers);
  }

  @Override
  public String toString() {
    return "LocationTable[clusterId=%s, epoch=%d, workerCount=%d]"
        .formatted(clusterId, epoch, workers.size());
  }
}
