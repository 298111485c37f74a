package io.keyflow.bench.workload;

/**
 * Which parcels exist at a time. Without an archive, all of them are active forever.
 *
 * <p>In an archive, parcels are created in the order of their indexes, at the rate that gives each
 * a full history on average. The newest ones are active: each holds one rank of the traffic's skew,
 * until a new parcel takes that rank over. It is then delivered, and expires with the job's TTL.
 *
 * <p>Thread-safe.
 */
public final class ParcelPopulation {
  /** The oldest twentieth may expire before a scan or a query arrives. */
  private static final int PARCELS_PER_EXPIRING_PARCEL = 20;

  private static final int PARCELS_PER_UNTOUCHED_PARCEL = 8;

  /** {@code oldestIndex} is that of the oldest parcel that had not expired at {@code millis}. */
  private record Origin(long millis, int oldestIndex) {}

  private final int parcelCount;
  private final int activeCount;
  private final int maxCount;
  private final double parcelsPerMilli;
  private volatile Origin origin = new Origin(Long.MAX_VALUE, 0);

  public ParcelPopulation(Workload workload) {
    parcelCount = workload.parcelCount();
    activeCount = workload.countActiveParcels();
    maxCount = workload.countPossibleParcels();
    parcelsPerMilli = workload.computeNewParcelsPerSecond() / 1000;
  }

  /** Starts the creation of parcels. The imported ones below {@code oldestIndex} have expired. */
  public void startTurnover(long nowMillis, int oldestIndex) {
    origin = new Origin(nowMillis, oldestIndex);
  }

  /** Returns the index after the newest parcel's. */
  public int getEndIndex(long nowMillis) {
    long endIndex = parcelCount + countCreatedParcels(nowMillis);
    if (endIndex > maxCount) {
      throw new IllegalStateException(
          "The run has created more than the %d parcels that --duration allows for"
              .formatted(maxCount - parcelCount));
    }
    return (int) endIndex;
  }

  public int getFirstActiveIndex(long nowMillis) {
    return getEndIndex(nowMillis) - activeCount;
  }

  /** Returns the index from which on no parcel expires soon. */
  public int getFirstLastingIndex(long nowMillis) {
    return parcelsPerMilli == 0
        ? 0
        : getOldestIndex(nowMillis) + parcelCount / PARCELS_PER_EXPIRING_PARCEL;
  }

  /** Returns the index of the oldest parcel that existed when the turnover started. */
  public int getInitialOldestIndex() {
    return origin.oldestIndex();
  }

  /** Returns the index below which every parcel that gets no late scan is due to have expired. */
  public int getExpiredEndIndex(long nowMillis) {
    // A parcel that has been active in this run can have had a scan until its delivery.
    return (int)
        Math.max(
            Math.min(getOldestIndex(nowMillis), parcelCount - activeCount),
            countCreatedParcels(nowMillis) - activeCount);
  }

  /** Some parcels never get a late scan, so that their index alone tells when they expire. */
  public static boolean allowsLateScans(int parcelIndex) {
    return RandomBits.selectIndex(RandomBits.mixBits(parcelIndex), PARCELS_PER_UNTOUCHED_PARCEL)
        > 0;
  }

  /**
   * Returns the active parcel with {@code rank}. A rank beyond the active parcels gives one that
   * never exists.
   */
  public int findActiveParcel(int rank, long nowMillis) {
    if (rank >= activeCount) {
      return maxCount + rank - activeCount;
    }
    int firstIndex = getFirstActiveIndex(nowMillis);
    return firstIndex + Math.floorMod(rank - firstIndex, activeCount);
  }

  /** Returns the delivered parcel at {@code fraction} of the way from the oldest to the newest. */
  public int findDeliveredParcel(double fraction, long nowMillis) {
    int firstIndex = getFirstLastingIndex(nowMillis);
    return firstIndex + (int) (fraction * (getFirstActiveIndex(nowMillis) - firstIndex));
  }

  /** Returns the index below which parcels may have expired. */
  public int getOldestIndex(long nowMillis) {
    return (int) (origin.oldestIndex() + countCreatedParcels(nowMillis));
  }

  private long countCreatedParcels(long nowMillis) {
    return (long) (Math.max(0, nowMillis - origin.millis()) * parcelsPerMilli);
  }
}
