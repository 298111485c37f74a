package io.keyflow.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Defines scan number {@code scanIndex} of parcel {@code parcelIndex} as a pure function of the
 * seed. The oracle therefore needs one counter per parcel, and no copy of what was produced.
 *
 * <p>Scan IDs are the differences of a pseudorandom sequence, so the sum of a parcel's first n IDs
 * is element n of that sequence. Event times are out of order by up to two scans.
 *
 * <p>Immutable.
 */
public final class ScanModel {
  /** The number of scans in a full history. */
  public static final int HISTORY_LENGTH = 32;

  /** Scan IDs and checksums are taken modulo 2^53. */
  public static final long CHECKSUM_MASK = (1L << 53) - 1;

  private static final long MIN_EVENT_TIME = 1_767_225_600_000L;
  private static final int DAY_MILLIS = 86_400_000;
  private static final int SCAN_INTERVAL_MILLIS = 60_000;
  private static final int DISORDER_SCAN_COUNT = 3;
  private static final byte[] PARCEL_ID_PREFIX = "{\"parcel_id\":".getBytes(UTF_8);
  private static final byte[] SCAN_ID_PREFIX = ",\"scan_id\":".getBytes(UTF_8);
  private static final byte[] EVENT_TIME_PREFIX = ",\"event_time\":".getBytes(UTF_8);

  // Offsets of a scan's values in its parcel's pseudorandom sequence.
  private static final int CHECKSUM_OFFSET = 0;
  private static final int EVENT_TIME_OFFSET = 1;
  private static final int PARTITION_OFFSET = 2;
  private static final int CONTENT_OFFSET = 3;
  private static final long VALUES_PER_SCAN = 4;

  private final long seed;
  private final int partitionCount;
  private final Workload.Skew skew;
  private final ScanContent content;

  public ScanModel(Workload workload) {
    seed = RandomBits.mixBits(workload.seed());
    partitionCount = workload.partitionCount();
    skew = workload.skew();
    content = workload.createContent();
  }

  public String getParcelId(int parcelIndex) {
    return content.getParcelId(parcelIndex);
  }

  /** Returns the sum, modulo 2^53, of the IDs of the parcel's first {@code scanCount} scans. */
  public long getChecksum(int parcelIndex, int scanCount) {
    return scanCount == 0 ? 0 : getBits(parcelIndex, scanCount, CHECKSUM_OFFSET) & CHECKSUM_MASK;
  }

  public long getScanId(int parcelIndex, int scanIndex) {
    return (getChecksum(parcelIndex, scanIndex + 1) - getChecksum(parcelIndex, scanIndex))
        & CHECKSUM_MASK;
  }

  public int getPartition(int parcelIndex, int scanIndex) {
    return skew.selectPartition(getBits(parcelIndex, scanIndex, PARTITION_OFFSET), partitionCount);
  }

  public Scan getScan(int parcelIndex, int scanIndex) {
    return content.createScan(
        parcelIndex,
        getScanId(parcelIndex, scanIndex),
        getEventTime(parcelIndex, scanIndex),
        getPartition(parcelIndex, scanIndex),
        getBits(parcelIndex, scanIndex, CONTENT_OFFSET));
  }

  /** Returns the JSON of {@link #getScan}, assembled in {@code buffer}. */
  public byte[] encodeScan(int parcelIndex, int scanIndex, JsonBuffer buffer) {
    content.appendParcelId(parcelIndex, buffer.appendBytes(PARCEL_ID_PREFIX));
    buffer.appendBytes(SCAN_ID_PREFIX).appendNumber(getScanId(parcelIndex, scanIndex));
    buffer.appendBytes(EVENT_TIME_PREFIX).appendNumber(getEventTime(parcelIndex, scanIndex));
    content.appendRemainingFields(
        getPartition(parcelIndex, scanIndex),
        getBits(parcelIndex, scanIndex, CONTENT_OFFSET),
        buffer);
    return buffer.takeBytes();
  }

  /** Returns the index of the parcel's scan that equals {@code scan} in every field, or -1. */
  public int findScanIndex(int parcelIndex, Scan scan) {
    int maxIndex =
        Math.clamp(
            (scan.eventTime() - getStartTime(parcelIndex)) / SCAN_INTERVAL_MILLIS,
            -1,
            Integer.MAX_VALUE - 1);
    for (int index = maxIndex; index >= 0 && index > maxIndex - DISORDER_SCAN_COUNT; index--) {
      if (getScanId(parcelIndex, index) == scan.scanId()
          && getScan(parcelIndex, index).equals(scan)) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the index with the greatest (event time, scan ID) below a positive {@code scanCount}.
   */
  public int getLatestScanIndex(int parcelIndex, int scanCount) {
    int latestIndex = scanCount - 1;
    for (int index = Math.max(0, scanCount - DISORDER_SCAN_COUNT); index < scanCount - 1; index++) {
      long difference = getEventTime(parcelIndex, index) - getEventTime(parcelIndex, latestIndex);
      if (difference > 0
          || (difference == 0
              && getScanId(parcelIndex, index) > getScanId(parcelIndex, latestIndex))) {
        latestIndex = index;
      }
    }
    return latestIndex;
  }

  private long getEventTime(int parcelIndex, int scanIndex) {
    int delayMillis =
        RandomBits.selectIndex(
            getBits(parcelIndex, scanIndex, EVENT_TIME_OFFSET),
            DISORDER_SCAN_COUNT * SCAN_INTERVAL_MILLIS);
    return getStartTime(parcelIndex) + (long) scanIndex * SCAN_INTERVAL_MILLIS + delayMillis;
  }

  private long getStartTime(int parcelIndex) {
    return MIN_EVENT_TIME
        + RandomBits.selectIndex(RandomBits.getBits(seed, parcelIndex), DAY_MILLIS);
  }

  private long getBits(int parcelIndex, int scanIndex, int offset) {
    return RandomBits.getBits(
        RandomBits.getBits(seed, parcelIndex), scanIndex * VALUES_PER_SCAN + offset);
  }
}
