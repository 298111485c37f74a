package io.keyflow.query;

import static io.keyflow.query.StarvationDetector.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.keyflow.query.StarvationDetector.SchedulerTimes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
  private Optional<SchedulerTimes> times = Optional.of(new SchedulerTimes(0, 0));
  private int readCount;
  private int starvationCount;
  private final StarvationDetector detector =
      new StarvationDetector(
          () -> {
            readCount++;
            return times;
          },
          _ -> starvationCount++,
          0);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "behind for lack of a core, 30, 70, 1",
    "saturated on its own core, 95,  5, 0",
    "delayed but often idle,    15, 50, 0",
    "idle,                       1,  0, 0"
  })
  void reportsOnlyAThreadThatWaitsForACoreAndIsNeverIdle(
      String condition, int runPercent, int waitPercent, int expectedCount) {
    detector.checkThread(PERIOD_NANOS);
    times =
        Optional.of(
            new SchedulerTimes(PERIOD_NANOS * runPercent / 100, PERIOD_NANOS * waitPercent / 100));

    detector.checkThread(2 * PERIOD_NANOS);
    detector.checkThread(3 * PERIOD_NANOS);

    assertThat(starvationCount).as(condition).isEqualTo(expectedCount);
  }

  @Test
  void readsTheStatisticsOncePerPeriod() {
    for (int index = 1; index <= 1000; index++) {
      detector.checkThread(index * PERIOD_NANOS / 100);
    }

    assertThat(readCount).isEqualTo(10);
  }

  @Test
  void comparesNoTimesAcrossAFailedRead() {
    detector.checkThread(PERIOD_NANOS);
    times = Optional.empty();
    detector.checkThread(2 * PERIOD_NANOS);
    times = Optional.of(new SchedulerTimes(PERIOD_NANOS / 2, PERIOD_NANOS / 2));
    detector.checkThread(3 * PERIOD_NANOS);

    assertThat(starvationCount).isZero();
  }

  @Test
  void readsTheRunTimeOfTheCurrentThread() {
    assumeTrue(Files.exists(Path.of("/proc/self/schedstat")), "requires scheduler statistics");
    long startNanos = SchedulerStatistics.readTimes().orElseThrow().runNanos();

    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(() -> SchedulerStatistics.readTimes().orElseThrow().runNanos() > startNanos);
  }
}
