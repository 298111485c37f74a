package io.keyflow.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.HistoryTransitions;
import io.keyflow.protocol.history.HistoryUpdate;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.history.StoredSample;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SampleRetentionTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private StoredHistory history = StoredHistory.getDefaultInstance();
  private long nowMillis = 500_000 * HOUR_MILLIS;

  @Test
  void keepsADayWithoutGapsAndCoarserWithAge() {
    recordSamples(32 * HOUR_MILLIS, createSample(3, 0));

    List<StoredSample> samples = history.getSamplesList();
    assertThat(samples).hasSizeLessThan(700);
    assertThat(nowMillis - samples.getFirst().getStartTimeMillis())
        .isBetween(24 * HOUR_MILLIS, 31 * HOUR_MILLIS);
    for (int index = 1; index < samples.size(); index++) {
      assertThat(samples.get(index).getStartTimeMillis())
          .isEqualTo(samples.get(index - 1).getEndTimeMillis());
    }
    assertThat(getDurationAt(nowMillis - 600_000)).isEqualTo(5000);
    assertThat(getDurationAt(nowMillis - 5 * HOUR_MILLIS)).isEqualTo(60_000);
    assertThat(getDurationAt(nowMillis - 20 * HOUR_MILLIS)).isEqualTo(600_000);
  }

  @Test
  void keepsSixHoursOfALargeJobWithinItsBytes() {
    recordSamples(12 * HOUR_MILLIS, createSample(50, 256));

    assertThat(history.getSerializedSize()).isLessThan(3 * SampleRetention.MAX_TIER_BYTES + 20_000);
    assertThat(nowMillis - history.getSamples(0).getStartTimeMillis())
        .isGreaterThan(6 * HOUR_MILLIS);
  }

  @Test
  void keepsAPeakAGapAndAnOutageWhenItMerges() {
    StoredSample usual = createSample(1, 0);
    recordSamples(10_000, usual);
    long peakMillis = nowMillis;
    recordSamples(
        10_000,
        usual.toBuilder()
            .setLagMillis(9000)
            .setRecordsPerSecond(300)
            .setBottleneck("stage:0")
            .build());
    long gapMillis = nowMillis;
    nowMillis += 5000;
    recordSamples(10_000, usual);
    long outageMillis = nowMillis;
    recordSamples(10_000, StoredSample.getDefaultInstance());
    recordSamples(8 * HOUR_MILLIS, usual);

    StoredSample peak = findSample(peakMillis).orElseThrow();
    assertThat(peak.getTier()).isEqualTo(2);
    assertThat(peak.getLagMillis()).isEqualTo(9000);
    assertThat(peak.getRecordsPerSecond()).isEqualTo(200);
    assertThat(peak.getBottleneck()).isEqualTo("stage:0");
    assertThat(findSample(gapMillis)).isEmpty();
    assertThat(findSample(outageMillis).orElseThrow().hasRecordsPerSecond()).isFalse();
  }

  @Test
  void losesNothingToALeaderWhoseClockIsAYearAhead() {
    recordSamples(HOUR_MILLIS, createSample(1, 0));
    long startMillis = history.getSamples(0).getStartTimeMillis();

    nowMillis += 365 * 24 * HOUR_MILLIS;
    recordSamples(60_000, createSample(1, 0));

    assertThat(history.getSamples(0).getStartTimeMillis()).isEqualTo(startMillis);
  }

  @Test
  void regainsItsResolutionAfterSuchALeader() {
    nowMillis += 365 * 24 * HOUR_MILLIS;
    recordSamples(7 * HOUR_MILLIS, createSample(1, 0));

    nowMillis -= 365 * 24 * HOUR_MILLIS;
    recordSamples(3 * HOUR_MILLIS, createSample(1, 0));

    assertThat(getDurationAt(nowMillis - 600_000)).isEqualTo(5000);
    assertThat(getDurationAt(nowMillis - 2 * HOUR_MILLIS)).isEqualTo(60_000);
  }

  private void recordSamples(long durationMillis, StoredSample values) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 5000) {
      HistoryUpdate.Builder update =
          HistoryUpdate.newBuilder()
              .setSequence(history.getSequence() + 1)
              .addSamples(
                  values.toBuilder()
                      .setStartTimeMillis(nowMillis)
                      .setEndTimeMillis(nowMillis + 5000));
      SampleRetention.planChanges(history.getSamplesList(), nowMillis, update);
      history = HistoryTransitions.applyUpdate(history, update.build());
    }
  }

  private Optional<StoredSample> findSample(long timeMillis) {
    return history.getSamplesList().stream()
        .filter(
            sample ->
                sample.getStartTimeMillis() <= timeMillis && timeMillis < sample.getEndTimeMillis())
        .findFirst();
  }

  private long getDurationAt(long timeMillis) {
    StoredSample sample = findSample(timeMillis).orElseThrow();
    return sample.getEndTimeMillis() - sample.getStartTimeMillis();
  }

  private static StoredSample createSample(int operatorCount, int keyLength) {
    StoredSample.Builder sample =
        StoredSample.newBuilder().setLagMillis(300).setRecordsPerSecond(100).setWorkerCount(3);
    for (int index = 0; index < operatorCount; index++) {
      sample
          .addOperatorsBuilder()
          .setId("stage:with-a-name-" + index)
          .setRecordsInPerSecond(100)
          .setRecordsOutPerSecond(100)
          .setBusyRatio(0.1f)
          .setMaxBusyRatio(0.2f)
          .setBackpressureRatio(0.1f);
    }
    for (int index = 0; index < 3; index++) {
      sample
          .addHotKeysBuilder()
          .setStage("stage")
          .setKey("k".repeat(keyLength) + index)
          .setRecordsPerSecond(9);
    }
    return sample.build();
  }
}
