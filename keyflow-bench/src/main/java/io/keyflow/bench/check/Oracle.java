package io.keyflow.bench.check;

import static io.keyflow.bench.workload.ScanModel.CHECKSUM_MASK;

import io.keyflow.bench.workload.Scan;
import io.keyflow.bench.workload.ScanModel;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Counts the scans produced for each parcel of one shard, and decides which values those scans can
 * explain. A parcel's scans are in different partitions, so the job may have applied any subset.
 *
 * <p>Thread-safe. A scan is counted before it is sent, so no correct answer is ahead of the oracle.
 */
public final class Oracle {
  /** Bounds the cost of one answer. A search that would test more subsets is skipped. */
  private static final int MAX_SUBSET_COUNT = 500;

  private final ScanModel model;
  private final Shard shard;
  private final int parcelCount;
  private final int importedCount;
  private final AtomicIntegerArray producedCounts;
  private final AtomicIntegerArray dueCounts;

  public Oracle(Workload workload, Shard shard) {
    this.model = new ScanModel(workload);
    this.shard = shard;
    parcelCount = workload.countPossibleParcels();
    importedCount = workload.archive() == null ? 0 : workload.parcelCount();
    producedCounts = new AtomicIntegerArray(shard.countParcels(parcelCount));
    dueCounts = new AtomicIntegerArray(producedCounts.length());
    for (int index = 0; index < shard.countParcels(importedCount); index++) {
      producedCounts.setPlain(index, ScanModel.HISTORY_LENGTH);
      dueCounts.setPlain(index, ScanModel.HISTORY_LENGTH);
    }
  }

  public ScanModel getModel() {
    return model;
  }

  public Shard getShard() {
    return shard;
  }

  /** Returns the number of parcels in this oracle's shard that can have scans. */
  public int getLocalParcelCount() {
    return producedCounts.length();
  }

  /** Counts one more scan of the parcel, and returns its index. */
  public int addScan(int parcelIndex) {
    return producedCounts.getAndIncrement(shard.toLocalIndex(parcelIndex));
  }

  /** Records that the parcel's first {@code scanCount} scans were produced before this run. */
  public void setInitialCount(int parcelIndex, int scanCount) {
    producedCounts.set(shard.toLocalIndex(parcelIndex), scanCount);
    setDueCount(parcelIndex, scanCount);
  }

  /** Records that a fresh answer must reflect the parcel's first {@code scanCount} scans. */
  public void setDueCount(int parcelIndex, int scanCount) {
    dueCounts.setRelease(shard.toLocalIndex(parcelIndex), scanCount);
  }

  public int getProducedCount(int parcelIndex) {
    return parcelIndex < parcelCount ? producedCounts.get(shard.toLocalIndex(parcelIndex)) : 0;
  }

  public int getDueCount(int parcelIndex) {
    return parcelIndex < parcelCount ? dueCounts.get(shard.toLocalIndex(parcelIndex)) : 0;
  }

  /** Returns the number of the parcel's scans that the imported savepoint has. */
  public int getImportedCount(int parcelIndex) {
    return parcelIndex < importedCount ? ScanModel.HISTORY_LENGTH : 0;
  }

  /** Returns whether {@code answer} counts fewer scans than have been produced. */
  public boolean isBehind(int parcelIndex, LocationAnswer answer) {
    return answer.getScanCount() < getProducedCount(parcelIndex);
  }

  /**
   * Returns whether the answer's count and checksum are those of the parcel's first {@code
   * requiredCount} scans plus some of its later ones. For a key with so many scans in flight that
   * their subsets cannot be enumerated, only the count is compared.
   */
  public boolean reflectsScans(int parcelIndex, LocationAnswer answer, int requiredCount) {
    int scanCount = answer.getScanCount();
    int producedCount = getProducedCount(parcelIndex);
    if (scanCount < requiredCount || scanCount > producedCount) {
      return false;
    }
    if (answer.getScanChecksum() == model.getChecksum(parcelIndex, scanCount)) {
      return true;
    }
    int missingCount = producedCount - scanCount;
    int candidateCount = producedCount - requiredCount;
    // Searches for the smaller of two complementary subsets: the missing scans or the applied ones.
    boolean searchMissing = 2 * missingCount <= candidateCount;
    int subsetSize = searchMissing ? missingCount : candidateCount - missingCount;
    long sum =
        searchMissing
            ? model.getChecksum(parcelIndex, producedCount) - answer.getScanChecksum()
            : answer.getScanChecksum() - model.getChecksum(parcelIndex, requiredCount);
    return hasTooManySubsets(candidateCount, subsetSize)
        || hasSubset(parcelIndex, requiredCount, producedCount, subsetSize, sum);
  }

  /** Returns why no subset of the produced scans, each applied once, gives {@code answer}. */
  public Optional<String> findLocationError(int parcelIndex, LocationAnswer answer) {
    if (!model.getParcelId(parcelIndex).equals(answer.key())) {
      return Optional.of("the requested key is " + model.getParcelId(parcelIndex));
    }
    if (!reflectsScans(parcelIndex, answer, getImportedCount(parcelIndex))) {
      int producedCount = getProducedCount(parcelIndex);
      return Optional.of(
          "no subset of the %d produced scans (checksum %d) has this count and checksum"
              .formatted(producedCount, model.getChecksum(parcelIndex, producedCount)));
    }
    LocationAnswer.Location location = answer.value();
    if (location == null) {
      return Optional.empty();
    }
    int latestIndex =
        location.latest() == null ? -1 : model.findScanIndex(parcelIndex, location.latest());
    if (latestIndex < 0 || latestIndex >= getProducedCount(parcelIndex)) {
      return Optional.of("latest is not a produced scan");
    }
    int expectedIndex = model.getLatestScanIndex(parcelIndex, location.scanCount());
    boolean isPrefix =
        location.scanChecksum() == model.getChecksum(parcelIndex, location.scanCount());
    return isPrefix && latestIndex != expectedIndex
        ? Optional.of("expected latest " + model.getScan(parcelIndex, expectedIndex))
        : Optional.empty();
  }

  /**
   * Returns why {@code history} cannot be the last scans to arrive once all produced scans are
   * applied. Its scans from each partition must be that partition's last ones, in order.
   */
  public Optional<String> findHistoryError(int parcelIndex, List<Scan> history) {
    int producedCount = getProducedCount(parcelIndex);
    int expectedLength = Math.min(producedCount, ScanModel.HISTORY_LENGTH);
    if (history.size() != expectedLength) {
      return Optional.of("its length is %d, expected %d".formatted(history.size(), expectedLength));
    }
    Map<Integer, Integer> successorsByPartition = new HashMap<>();
    for (Scan scan : history.reversed()) {
      int scanIndex = model.findScanIndex(parcelIndex, scan);
      if (scanIndex < 0) {
        return Optional.of(scan + " is not a produced scan");
      }
      int partition = model.getPartition(parcelIndex, scanIndex);
      int expectedIndex = successorsByPartition.getOrDefault(partition, producedCount) - 1;
      while (expectedIndex >= 0 && model.getPartition(parcelIndex, expectedIndex) != partition) {
        expectedIndex--;
      }
      if (scanIndex != expectedIndex) {
        return Optional.of(
            "it has scan %d where the order of partition %d requires scan %d"
                .formatted(scanIndex, partition, expectedIndex));
      }
      successorsByPartition.put(partition, scanIndex);
    }
    return Optional.empty();
  }

  /** Like {@link #findHistoryError}, while any of the produced scans may not be applied yet. */
  public Optional<String> findLiveHistoryError(int parcelIndex, List<Scan> history) {
    int producedCount = getProducedCount(parcelIndex);
    int minLength = getImportedCount(parcelIndex);
    if (history.size() < minLength || history.size() > ScanModel.HISTORY_LENGTH) {
      return Optional.of("its length is " + history.size());
    }
    Set<Integer> indexes = new HashSet<>();
    for (Scan scan : history) {
      int scanIndex = model.findScanIndex(parcelIndex, scan);
      if (scanIndex < 0 || scanIndex >= producedCount || !indexes.add(scanIndex)) {
        return Optional.of(scan + " is not a produced scan, or is repeated");
      }
    }
    return Optional.empty();
  }

  private boolean hasSubset(int parcelIndex, int fromIndex, int toIndex, int size, long sum) {
    if (size == 0) {
      return (sum & CHECKSUM_MASK) == 0;
    }
    for (int index = toIndex - 1; index >= fromIndex + size - 1; index--) {
      if (hasSubset(
          parcelIndex, fromIndex, index, size - 1, sum - model.getScanId(parcelIndex, index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasTooManySubsets(int candidateCount, int subsetSize) {
    long subsetCount = 1;
    for (int size = 1; size <= subsetSize && subsetCount <= MAX_SUBSET_COUNT; size++) {
      subsetCount = subsetCount * (candidateCount - size + 1) / size;
    }
    return subsetCount > MAX_SUBSET_COUNT;
  }
}
