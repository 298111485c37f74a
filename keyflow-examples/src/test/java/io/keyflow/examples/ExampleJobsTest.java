package io.keyflow.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testkit.JobHarness;
import io.keyflow.testkit.OutputRecord;
import io.keyflow.testkit.RejectedRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleJobsTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void locationHasCountChecksumAndGreatestScan() {
    String latest = formatScan("p", Scan.MAX_SCAN_ID, 20, "B");
    try (var harness = new JobHarness(new ParcelTrackingJob()).withRestoreAfterEachRecord()) {
      sendScans(
          harness,
          formatScan("p", 5, 20, "A"),
          latest,
          latest,
          formatScan("p", 6, 20, "C"),
          formatScan("p", 7, 19, "D"));

      assertThat(harness.queryJson("location", "p"))
          .contains("{\"scan_count\":5,\"scan_checksum\":16,\"latest\":" + latest + "}");
      assertThat(harness.queryJson("location", "unknown")).isEmpty();
    }
  }

  @Test
  void historyHasLast32ScansInArrivalOrder() {
    List<String> scans =
        IntStream.range(0, 70)
            .mapToObj(index -> formatScan("p", index, -index, "F".repeat(index)))
            .toList();
    try (var harness = new JobHarness(new ParcelTrackingJob())) {
      sendScans(harness, scans.toArray(String[]::new));

      assertThat(harness.queryJson("history", "p"))
          .contains("[" + String.join(",", scans.subList(38, 70)) + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"lat\":51.10,\"lon\":-0.0",
        "\"lat\":51,\"lon\":1e-7,\"note\":null",
        "\"lat\":51.131500000000000000001,\"lon\":-114.01060000000001,\"note\":\"\"",
        "\"lat\":0,\"lon\":0,\"note\":\"é中📦 \\\"\\\\\\n\\u0000\\ud83d\""
      })
  void returnsEveryFieldAsItArrived(String members) {
    String scan = formatScan("p", 0, Long.MIN_VALUE, "").replace("\"lat\":1,\"lon\":2", members);
    try (var harness = new JobHarness(new ParcelTrackingJob())) {
      sendScans(harness, scan);

      assertThat(harness.queryJson("history", "p")).contains("[" + scan + "]");
      assertThat(harness.queryJson("location", "p").orElseThrow()).endsWith(scan + "}");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Scan.MAX_SCAN_ID + 1})
  void rejectsScanIdOutOfRange(long scanId) {
    String scan = formatScan("p", scanId, 0, "A");
    try (var harness = new JobHarness(new ParcelTrackingJob())) {
      sendScans(harness, scan);

      assertThat(harness.queryJson("location", "p")).isEmpty();
      assertThat(harness.getRejectedRecords())
          .containsExactly(
              new RejectedRecord(
                  scan, "Invalid Scan: scan_id is " + scanId + ", expected 0..9007199254740991"));
    }
  }

  @Test
  void parcelExpires30DaysAfterItsLastScan() {
    try (var harness = new JobHarness(new ParcelTrackingJob()).withRestoreAfterEachRecord()) {
      sendScans(harness, formatScan("old", 1, 0, "A"), formatScan("rescanned", 2, 0, "A"));
      harness.advanceTime(Duration.ofDays(30).minusMinutes(1));
      assertThat(harness.queryJson("location", "old")).isPresent();
      sendScans(harness, formatScan("rescanned", 3, 0, "A"));

      harness.advanceTime(Duration.ofMinutes(2));

      assertThat(harness.queryJson("location", "old")).isEmpty();
      assertThat(harness.queryJson("location", "rescanned").orElseThrow())
          .contains("\"scan_count\":2");
    }
  }

  @Test
  void inventoryFollowsLatestScanOfEachParcel() {
    try (var harness = new JobHarness(new FacilityInventoryJob()).withRestoreAfterEachRecord()) {
      sendScans(
          harness,
          formatScan("p", 1, 10, "A"),
          formatScan("q", 2, 10, "B"),
          formatScan("p", 3, 30, "B"),
          formatScan("p", 4, 20, "A"),
          formatScan("q", 5, 40, "B"));

      assertThat(harness.queryJson("inventory", "A")).contains("{\"parcel_count\":0}");
      assertThat(harness.queryJson("inventory", "B")).contains("{\"parcel_count\":2}");
    }
  }

  @Test
  void alertsForEachGapLongerThanConfiguredHours() {
    try (var harness =
        new JobHarness(new OverdueParcelAlertJob(), Map.of("hours", "1"))
            .withRestoreAfterEachRecord()) {
      for (long eventTime : new long[] {0, HOUR_MILLIS + 1, HOUR_MILLIS, 2 * HOUR_MILLIS + 2}) {
        sendScans(harness, formatScan("p", 1, eventTime, "A"));
      }
      harness.advanceWatermark(3 * HOUR_MILLIS);

      assertThat(harness.getOutput("parcel-alerts"))
          .extracting(OutputRecord::value)
          .containsExactly("{\"parcel_id\":\"p\",\"last_scan_time\":3600001}");
      assertThat(harness.queryJson("deadlines", "p")).contains("[10800002]");
    }
  }

  @Test
  void raisesNoAlertForAFollowedScanAfterHoursAreLowered() {
    try (var previous = new JobHarness(new OverdueParcelAlertJob());
        var harness = new JobHarness(new OverdueParcelAlertJob(), Map.of("hours", "1"))) {
      sendScans(previous, formatScan("p", 1, 0, "A"));
      harness.restoreCheckpoint(previous.takeCheckpoint());
      sendScans(harness, formatScan("p", 2, 600_000, "A"));
      harness.advanceWatermark(7 * HOUR_MILLIS);

      assertThat(harness.getOutput("parcel-alerts"))
          .extracting(OutputRecord::value)
          .containsExactly("{\"parcel_id\":\"p\",\"last_scan_time\":600000}");
    }
  }

  @Test
  void itemStockIsRemovedAtZeroAndAfterItsTtl() {
    try (var harness =
        new JobHarness(new ItemStockJob(), Map.of("ttl-seconds", "60"))
            .withRestoreAfterEachRecord()) {
      sendMovement(harness, "a", 5);
      sendMovement(harness, "b", 2);
      sendMovement(harness, "a", -1);
      sendMovement(harness, "b", -2);
      assertThat(harness.queryJson("stock", "a")).contains("4");
      assertThat(harness.queryJson("stock", "b")).isEmpty();

      harness.advanceTime(Duration.ofSeconds(61));
      assertThat(harness.queryJson("stock", "a")).isEmpty();
    }
  }

  @Test
  void warehouseAuditCoversTheItemsInStock() {
    try (var harness = new JobHarness(new WarehouseStockJob()).withRestoreAfterEachRecord()) {
      sendMovement(harness, "a", 5);
      sendMovement(harness, "b", 2);
      sendMovement(harness, "c", 1);
      sendMovement(harness, "b", -2);

      assertThat(harness.queryJson("stock", "w")).contains("6");
      assertThat(harness.queryJson("audit", "w"))
          .contains("{\"item_count\":2,\"checksum\":" + (5 * 'a' + 'c') + "}");
    }
  }

  @Test
  void idleStockIsRemovedOneHourAfterItsLastMovement() {
    try (var harness = new JobHarness(new IdleStockJob()).withRestoreAfterEachRecord()) {
      sendMovement(harness, "a", 5);
      harness.advanceTime(Duration.ofMinutes(59));
      sendMovement(harness, "a", 1);
      harness.advanceTime(Duration.ofMinutes(59));
      assertThat(harness.queryJson("stock", "a")).contains("6");

      harness.advanceTime(Duration.ofMinutes(2));
      assertThat(harness.queryJson("stock", "a")).isEmpty();
    }
  }

  @Test
  void truckIndexFollowsParcelsAndHasPages() {
    String loading = "{\"parcel_id\":\"p%d\",\"truck_id\":\"%s\",\"event_time\":%d}";
    try (var harness = new JobHarness(new TruckIndexJob())) {
      for (int index = 0; index < 500; index++) {
        harness.sendRecord("loadings", loading.formatted(index, "A", 1));
      }
      harness.sendRecord("loadings", loading.formatted(7, "B", 2));

      assertThat(harness.queryJson("parcels", "A").orElseThrow()).startsWith("{\"size\":499,");
      assertThat(harness.queryJson("parcels", "B"))
          .contains(
              """
              {"size":1,"first":true,"next_cursor":null,"items":\
              [{"key":"p7","sort_key":2,"value":{}}]}""");
      harness.sendRecord("loadings", loading.formatted(7, "A", 0));
      String cursor =
          harness
              .queryJson("log", "A")
              .orElseThrow()
              .replaceFirst(".*\"next_cursor\":\"(\\w+)\".*", "$1");
      assertThat(harness.queryJson("log", "A", cursor))
          .contains(
              """
              {"size":501,"first":false,"next_cursor":null,"items":\
              [{"parcel_id":"p7","truck_id":"A","event_time":0}]}""");
      assertThat(harness.queryJson("parcels", "B")).as("after an older loading").isPresent();
      assertThat(harness.queryJson("parcels", "C")).isEmpty();
    }
  }

  @Test
  void facilityIndexListsParcelsByTheirLatestScan() {
    try (var harness = new JobHarness(new ParcelFacilityJob())) {
      sendScans(
          harness,
          formatScan("a", 1, 10, "YYC"),
          formatScan("b", 2, 20, "YYC"),
          formatScan("a", 3, 30, "YVR"),
          formatScan("b", 4, 5, "YVR"));

      assertThat(harness.queryJson("facility", "YYC"))
          .contains(
              """
              {"size":1,"first":true,"next_cursor":null,"items":\
              [{"key":"b","sort_key":20,"value":{"status":"ARRIVED"}}]}""");
    }
  }

  private static void sendMovement(JobHarness harness, String itemId, int quantity) {
    harness.sendRecord(
        "movements",
        "{\"item_id\":\"%s\",\"warehouse_id\":\"w\",\"quantity\":%d}".formatted(itemId, quantity));
  }

  private static void sendScans(JobHarness harness, String... scans) {
    Stream.of(scans).forEach(scan -> harness.sendRecord("scans", scan));
  }

  private static String formatScan(String parcelId, long scanId, long eventTime, String facility) {
    return """
        {"parcel_id":"%s","scan_id":%d,"event_time":%d,"facility":"%s","status":"ARRIVED","lat":1,"lon":2}\
        """
        .formatted(parcelId, scanId, eventTime, facility);
  }

  @Test
  void simpleParcelJobGivesTheAnswersOfTheTunedOne() {
    var random = new SplittableRandom(1);
    try (var simple = new JobHarness(new SimpleParcelTrackingJob());
        var tuned = new JobHarness(new ParcelTrackingJob())) {
      for (int count = 0; count < 100; count++) {
        String scan = formatScanOfParcelA(random.nextLong(1L << 53), random.nextInt(20));
        simple.sendRecord("scans", scan);
        tuned.sendRecord("scans", scan);
        for (String view : List.of("location", "history")) {
          assertThat(simple.queryJson(view, "A")).isPresent().isEqualTo(tuned.queryJson(view, "A"));
        }
      }
    }
  }

  @Test
  void alertFiresWithoutFurtherScans() {
    try (var harness = new JobHarness(new OverdueParcelAlertJob())) {
      harness.sendRecord("scans", formatScanOfParcelA(1, JobHarness.START_TIME.toEpochMilli()));
      harness.advanceTime(Duration.ofHours(6));
      assertThat(harness.getOutput("parcel-alerts")).isEmpty();

      harness.advanceTime(Duration.ofMinutes(6));
      assertThat(harness.getOutput("parcel-alerts")).hasSize(1);
    }
  }

  private static String formatScanOfParcelA(long scanId, long eventTime) {
    return "{'parcel_id':'A','scan_id':%d,'event_time':%d,'facility':'F','status':'S','lat':1,'lon':2}"
        .formatted(scanId, eventTime)
        .replace('\'', '"');
  }
}
