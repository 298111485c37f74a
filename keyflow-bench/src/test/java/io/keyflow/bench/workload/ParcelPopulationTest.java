package io.keyflow.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParcelPopulationTest {
  /** Creates 100 parcels a second, each of which is active for 10 s and expires after 1,000 s. */
  private static final Workload ARCHIVE =
      new Workload(
          1,
          100_000,
          1,
          3200,
          1,
          1,
          0,
          Workload.Skew.NONE,
          null,
          new Workload.Archive(1000, 0.5, 3600));

  private final ParcelPopulation population = new ParcelPopulation(ARCHIVE);

  @Test
  void givesEachRankToOneActiveParcelUntilANewOneTakesItOver() {
    population.startTurnover(0, 0);

    assertThat(IntStream.range(0, 1000).map(rank -> population.findActiveParcel(rank, 2500)))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(99_250, 100_250).boxed().toList());
    assertThat(population.findActiveParcel(7, 2500))
        .isEqualTo(population.findActiveParcel(7, 10_000))
        .isEqualTo(population.findActiveParcel(7, 12_500) - 1000);
    assertThat(population.findActiveParcel(1000, 2500)).isEqualTo(ARCHIVE.countPossibleParcels());
  }

  @Test
  void expectsAParcelThatWasActiveToExpireOneTimeToLiveAfterItsDelivery() {
    population.startTurnover(0, 500);

    assertThat(ARCHIVE.computeTimeToLiveSeconds()).isEqualTo(1000);
    assertThat(population.getExpiredEndIndex(10_000)).isEqualTo(1500);
    assertThat(population.getExpiredEndIndex(999_000)).isEqualTo(99_000);
    assertThat(population.getExpiredEndIndex(1_020_000)).isEqualTo(101_000);
  }

  @Test
  void sendsLateScansOnlyToLastingParcelsThatAllowThem() {
    population.startTurnover(0, 0);
    var sampler = TrafficSampler.createForScans(ARCHIVE, population, 0);

    int[] delivered =
        IntStream.generate(() -> sampler.sampleParcelIndex(100_000))
            .limit(10_000)
            .filter(index -> index < 109_000)
            .toArray();

    assertThat(delivered.length).isBetween(4800, 5200);
    assertThat(IntStream.of(delivered))
        .allMatch(index -> index >= 15_000 && ParcelPopulation.allowsLateScans(index));
  }

  @Test
  void leavesTheSequenceOfAWorkloadWithoutAnArchiveUnchanged() {
    var workload = new Workload(1, 1000, 1, 3200, 1, 1, Workload.Skew.NONE, null);
    var sampler = TrafficSampler.createForQueries(workload, new ParcelPopulation(workload), 0);

    assertThat(IntStream.generate(() -> sampler.sampleParcelIndex(5000)).limit(1000).toArray())
        .isEqualTo(
            IntStream.generate(ParcelSampler.createForQueries(workload, 0)::sampleParcelIndex)
                .limit(1000)
                .toArray());
  }
}
