package io.keyflow.bench.workload;

import java.util.SplittableRandom;

/**
 * Selects parcel floor(N * u^3) for a uniform u, which approximates a Zipf distribution with
 * exponent 2/3: the busiest 1% of the parcels get 22% of the traffic. Confined to one thread.
 */
public final class ParcelSampler {
  private static final double UNKNOWN_PARCEL_QUERY_SHARE = 0.01;

  private final SplittableRandom random;
  private final int parcelCount;
  private final double hotKeyShare;
  private final double unknownShare;

  private ParcelSampler(long seed, int parcelCount, double hotKeyShare, double unknownShare) {
    this.random = new SplittableRandom(seed);
    this.parcelCount = parcelCount;
    this.hotKeyShare = hotKeyShare;
    this.unknownShare = unknownShare;
  }

  /** Samplers with equal arguments return the same sequence. */
  public static ParcelSampler createForScans(Workload workload, int streamIndex) {
    return new ParcelSampler(
        RandomBits.getBits(workload.seed(), 2L * streamIndex),
        workload.countActiveParcels(),
        workload.skew().hotKeyScanShare(),
        0);
  }

  /**
   * One sample in 100 is a parcel that is never scanned: its index is at least the parcel count.
   */
  public static ParcelSampler createForQueries(Workload workload, int streamIndex) {
    return new ParcelSampler(
        RandomBits.getBits(workload.seed(), 2L * streamIndex + 1),
        workload.countActiveParcels(),
        workload.skew().hotKeyQueryShare(),
        UNKNOWN_PARCEL_QUERY_SHARE);
  }

  public int sampleParcelIndex() {
    double category = random.nextDouble();
    if (category < hotKeyShare) {
      return 0;
    }
    if (category < hotKeyShare + unknownShare) {
      return parcelCount + random.nextInt(parcelCount);
    }
    double uniform = random.nextDouble();
    return (int) (parcelCount * uniform * uniform * uniform);
  }
}
