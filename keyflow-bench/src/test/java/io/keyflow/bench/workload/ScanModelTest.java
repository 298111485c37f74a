package io.keyflow.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.bench.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanModelTest {
  private static final String SAMPLE =
      "{\"parcel_id\":\"é/1\",\"scan_id\":1,\"event_time\":2,\"facility\":\"F\",\"status\":\"S\",\"lat\":0.123456789012345,\"lon\":-1e-7,\"extra\":1}";

  private static Workload createWorkload(Workload.Skew skew, Path scanFile) {
    return new Workload(
        5, 100_000, 8, 1, 1, 1, skew, scanFile == null ? null : scanFile.toString());
  }

  @Test
  void closedFormsEqualAFoldOverTheProducedJson() {
    assertMatchesFold(new ScanModel(createWorkload(Workload.Skew.NONE, null)));
  }

  @Test
  void samplesAFileWithAByteOrderMarkCrlfAndBlankLines(@TempDir Path directory) throws IOException {
    var model =
        new ScanModel(
            createWorkload(
                Workload.Skew.NONE,
                Files.writeString(
                    directory.resolve("scans"), "\uFEFF" + SAMPLE + "\r\n\r\n" + SAMPLE)));

    assertMatchesFold(model);
    assertThat(List.of(model.getParcelId(0), model.getParcelId(1))).containsExactly("é/1", "é/1~1");
    assertThat(model.getScan(0, 0).lat()).isEqualTo(0.123456789012345);
  }

  @Test
  void namesTheScanThatAFileCannotSupply(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scans"), SAMPLE + "\n" + SAMPLE.replace("status", "state"));

    assertThatThrownBy(() -> FileScanContent.readFile(file))
        .hasMessageContainingAll("Scan 2", "status");
  }

  @Test
  void parcelIdsAreDistinct() {
    var model = new ScanModel(createWorkload(Workload.Skew.NONE, null));

    assertThat(IntStream.range(0, 200_000).mapToObj(model::getParcelId).distinct().count())
        .isEqualTo(200_000);
  }

  @Test
  void trafficHasTheConfiguredSkew() {
    var baseSampler = ParcelSampler.createForScans(createWorkload(Workload.Skew.NONE, null), 0);
    Workload skewed = createWorkload(new Workload.Skew(0, 0.25, 0.2), null);
    var model = new ScanModel(skewed);
    int[] queries =
        IntStream.generate(ParcelSampler.createForQueries(skewed, 0)::sampleParcelIndex)
            .limit(100_000)
            .toArray();

    assertThat(
            IntStream.generate(baseSampler::sampleParcelIndex)
                .limit(100_000)
                .filter(index -> index < 1_000)
                .count())
        .isBetween(21_000L, 22_100L);
    assertThat(IntStream.of(queries).filter(index -> index == 0).count())
        .isBetween(25_000L, 28_000L);
    assertThat(IntStream.of(queries).filter(index -> index >= skewed.parcelCount()).count())
        .isBetween(800L, 1_200L);
    assertThat(
            IntStream.range(0, 100_000).filter(index -> model.getPartition(index, 0) == 0).count())
        .isBetween(19_000L, 21_000L);
  }

  @Test
  void partsOfShardsCoverEachParcelOnce() {
    List<Integer> parcels = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Shard part = new Shard(index % 3, 3).getPart(index / 3, 4);
      IntStream.range(0, part.countParcels(101))
          .map(part::toParcelIndex)
          .filter(part::containsParcel)
          .forEach(parcels::add);
    }

    assertThat(parcels)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 101).boxed().toList());
  }

  private static void assertMatchesFold(ScanModel model) {
    var buffer = new JsonBuffer();
    Comparator<Scan> order =
        Comparator.comparingLong(Scan::eventTime).thenComparingLong(Scan::scanId);
    for (int parcelIndex = 0; parcelIndex < 20; parcelIndex++) {
      List<Scan> scans = new ArrayList<>();
      long checksum = 0;
      for (int scanIndex = 0; scanIndex < 200; scanIndex++) {
        Scan scan =
            Json.MAPPER.readValue(model.encodeScan(parcelIndex, scanIndex, buffer), Scan.class);
        scans.add(scan);
        checksum = (checksum + scan.scanId()) % (1L << 53);

        assertThat(scan).isEqualTo(model.getScan(parcelIndex, scanIndex));
        assertThat(model.findScanIndex(parcelIndex, scan)).isEqualTo(scanIndex);
        assertThat(model.getChecksum(parcelIndex, scans.size())).isEqualTo(checksum);
        assertThat(scans.get(model.getLatestScanIndex(parcelIndex, scans.size())))
            .isEqualTo(Collections.max(scans, order));
      }
      assertThat(scans)
          .as("some scans are out of order")
          .isNotEqualTo(scans.stream().sorted(order).toList());
    }
  }
}
