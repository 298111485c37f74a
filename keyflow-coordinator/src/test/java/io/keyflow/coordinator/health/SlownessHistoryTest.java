package io.keyflow.coordinator.health;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.health.SlownessHistory.JobSample;
import io.keyflow.runtime.CpuContention;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlownessHistoryTest {
  private final SlownessHistory history = new SlownessHistory(ofSeconds(5), 0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"1000, 400, 1000, true", "1000, 400, 1600, false", "1000, 1000, 1600, false"})
  void distinguishesMoreInputFromTheEndOfABriefDecrease(
      double steadyRate, double latestRate, double slowPeriodRate, boolean isConclusive) {
    recordSamples(30, steadyRate, false);
    recordSamples(2, latestRate, false);

    recordSamples(16, slowPeriodRate, true);

    assertThat(history.isConclusive(createJobSample(), false, 0)).isEqualTo(isConclusive);
  }

  private void recordSamples(int seconds, double recordsPerSecond, boolean isSlow) {
    var load =
        new MemberLoad(
            1, recordsPerSecond, 5000, 5000, 0.5, 0.5, 0, false, "machine", 0, CpuContention.NONE);
    for (int second = 0; second < seconds; second++) {
      nowNanos += ofSeconds(1).toNanos();
      history.recordSample(load, isSlow, createJobSample());
    }
  }

  private JobSample createJobSample() {
    return new JobSample(nowNanos, 1, true, 0, 5000);
  }
}
