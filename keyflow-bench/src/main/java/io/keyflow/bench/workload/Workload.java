package io.keyflow.bench.workload;

import io.keyflow.runtime.config.ConfigException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The input of a run. Counts and rates are totals over all load processes.
 *
 * @param subscriptionCount the parcels that have a subscription, evenly spaced by their index
 * @param scanFile a JSON Lines file that supplies the scans' content, or null for synthetic content
 */
public record Workload(
    long seed,
    int parcelCount,
    int partitionCount,
    int scansPerSecond,
    int queriesPerSecond,
    int clientCount,
    int subscriptionCount,
    Skew skew,
    @Nullable String scanFile) {
  /**
   * Skew in addition to the base distribution of {@link ParcelSampler}.
   *
   * @param hotKeyScanShare the fraction of scans that is redirected to parcel 0
   * @param hotKeyQueryShare the fraction of queries that is redirected to parcel 0
   * @param hotPartitionShare the fraction of scans in partition 0, or 0 for even partitions
   */
  public record Skew(double hotKeyScanShare, double hotKeyQueryShare, double hotPartitionShare) {
    public static final Skew NONE = new Skew(0, 0, 0);

    public Skew {
      requireRange("--hot-key-scan-share", hotKeyScanShare, 0, 1);
      requireRange("--hot-key-query-share", hotKeyQueryShare, 0, 1);
      requireRange("--hot-partition-share", hotPartitionShare, 0, 1);
    }

    /** Maps uniform random {@code bits} to a partition. */
    public int selectPartition(long bits, int partitionCount) {
      if (hotPartitionShare == 0 || partitionCount == 1) {
        return RandomBits.selectIndex(bits, partitionCount);
      }
      boolean isHot = (bits & 0xFFFFFF) < hotPartitionShare * 0x1000000;
      return isHot ? 0 : 1 + RandomBits.selectIndex(bits, partitionCount - 1);
    }
  }

  public Workload {
    requireRange("--parcels", parcelCount, 1, 1_000_000_000);
    requireRange("--partitions", partitionCount, 1, 100_000);
    requireRange("--scan-rate", scansPerSecond, 0, 100_000_000);
    requireRange("--query-rate", queriesPerSecond, 0, 10_000_000);
    requireRange("--clients", clientCount, 1, 100_000);
    requireRange("--subscriptions", subscriptionCount, 0, parcelCount);
  }

  /** A workload without subscriptions. */
  public Workload(
      long seed,
      int parcelCount,
      int partitionCount,
      int scansPerSecond,
      int queriesPerSecond,
      int clientCount,
      Skew skew,
      @Nullable String scanFile) {
    this(
        seed,
        parcelCount,
        partitionCount,
        scansPerSecond,
        queriesPerSecond,
        clientCount,
        0,
        skew,
        scanFile);
  }

  ScanContent createContent() {
    return scanFile == null
        ? new GeneratedScanContent(partitionCount)
        : FileScanContent.readFile(Path.of(scanFile));
  }

  private static void requireRange(String option, Number value, int min, int max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new ConfigException(
          "%s is %s, expected a value in %d..%d.".formatted(option, value, min, max));
    }
  }
}
