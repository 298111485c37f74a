package io.keyflow.bench.workload;

import io.keyflow.runtime.config.ConfigException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The input of a run. Counts and rates are totals over all load processes.
 *
 * @param parcelCount those that exist at the start, delivered ones included
 * @param subscriptionCount the parcels that have a subscription, evenly spaced by their index
 * @param scanFile a JSON Lines file that supplies the scans' content, or null for synthetic content
 * @param archive null if the parcels never change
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
    @Nullable String scanFile,
    @Nullable Archive archive) {
  /** The final check must end before the parcels that it has selected expire. */
  private static final long MIN_TIME_TO_LIVE_SECONDS = 300;

  /**
   * Parcels that are imported, created, delivered and expired. See {@link ParcelPopulation}.
   *
   * @param lateScanShare the fraction of scans that is for delivered parcels
   * @param maxRunSeconds the time for whose new parcels the oracle has room
   */
  public record Archive(int activeParcelCount, double lateScanShare, long maxRunSeconds) {
    public Archive {
      requireRange("--late-scan-share", lateScanShare, 0, 1);
    }
  }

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
    requireRange("--subscriptions", subscriptionCount, 0, archive == null ? parcelCount : 0);
    if (archive != null) {
      requireRange("--active-parcels", archive.activeParcelCount(), 1, parcelCount / 2);
      requireRange(
          "--scan-rate",
          scansPerSecond,
          1,
          (int) ((long) parcelCount * ScanModel.HISTORY_LENGTH / MIN_TIME_TO_LIVE_SECONDS));
      requireRange(
          "The number of parcels that --parcels, --scan-rate and --duration give",
          parcelCount + archive.maxRunSeconds() * scansPerSecond / ScanModel.HISTORY_LENGTH,
          1,
          1_500_000_000);
    }
  }

  /** A workload without an archive. */
  public Workload(
      long seed,
      int parcelCount,
      int partitionCount,
      int scansPerSecond,
      int queriesPerSecond,
      int clientCount,
      int subscriptionCount,
      Skew skew,
      @Nullable String scanFile) {
    this(
        seed,
        parcelCount,
        partitionCount,
        scansPerSecond,
        queriesPerSecond,
        clientCount,
        subscriptionCount,
        skew,
        scanFile,
        null);
  }

  /** A workload without an archive or subscriptions. */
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

  public int countActiveParcels() {
    return archive == null ? parcelCount : archive.activeParcelCount();
  }

  /** Returns the index from which on no parcel is ever scanned. */
  public int countPossibleParcels() {
    return parcelCount
        + (archive == null ? 0 : (int) (archive.maxRunSeconds() * computeNewParcelsPerSecond()));
  }

  public double computeNewParcelsPerSecond() {
    return archive == null ? 0 : (double) scansPerSecond / ScanModel.HISTORY_LENGTH;
  }

  /** Returns the job's TTL at which an archive keeps its size. */
  public long computeTimeToLiveSeconds() {
    return (long) Math.ceil(parcelCount / computeNewParcelsPerSecond());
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
