package io.keyflow.bench.workload;

import java.util.SplittableRandom;

/**
 * Selects the parcels of scans or queries from a {@link ParcelPopulation}: active ones with the
 * skew of {@link ParcelSampler}, and delivered ones uniformly. Confined to one thread.
 */
public final class TrafficSampler {
  private static final double DELIVERED_QUERY_SHARE = 0.1;

  private final ParcelPopulation population;
  private final ParcelSampler ranks;
  private final SplittableRandom random;
  private final double deliveredShare;
  private final boolean selectsScans;

  private TrafficSampler(
      ParcelPopulation population,
      ParcelSampler ranks,
      long seed,
      double deliveredShare,
      boolean selectsScans) {
    this.population = population;
    this.ranks = ranks;
    this.random = new SplittableRandom(seed);
    this.deliveredShare = deliveredShare;
    this.selectsScans = selectsScans;
  }

  public static TrafficSampler createForScans(
      Workload workload, ParcelPopulation population, int streamIndex) {
    Workload.Archive archive = workload.archive();
    return new TrafficSampler(
        population,
        ParcelSampler.createForScans(workload, streamIndex),
        RandomBits.getBits(~workload.seed(), 2L * streamIndex),
        archive == null ? 0 : archive.lateScanShare(),
        true);
  }

  public static TrafficSampler createForQueries(
      Workload workload, ParcelPopulation population, int streamIndex) {
    return new TrafficSampler(
        population,
        ParcelSampler.createForQueries(workload, streamIndex),
        RandomBits.getBits(~workload.seed(), 2L * streamIndex + 1),
        workload.archive() == null ? 0 : DELIVERED_QUERY_SHARE,
        false);
  }

  public int sampleParcelIndex(long nowMillis) {
    if (deliveredShare == 0 || random.nextDouble() >= deliveredShare) {
      return population.findActiveParcel(ranks.sampleParcelIndex(), nowMillis);
    }
    // One draw for each sample keeps the sequences of all load processes equal.
    int parcelIndex = population.findDeliveredParcel(random.nextDouble(), nowMillis);
    while (selectsScans && !ParcelPopulation.allowsLateScans(parcelIndex)) {
      parcelIndex++;
    }
    return parcelIndex;
  }
}
