package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowViewDetectorTest {
  private final SlowViewDetector detector =
      new SlowViewDetector(List.of("first", "second"), new SimpleMeterRegistry());

  @Test
  void ignoresRarePausesInFastView() {
    for (int pauseIndex = 0; pauseIndex < 40; pauseIndex++) {
      recordReads(1, 30_000);
      assertThat(detector.isSlowView(0)).isFalse();
      recordReads(1_000, 2);
    }
  }

  @Test
  void marksOnlySlowViewUntilItIsFastAgain() {
    recordReads(100_000, 1_000);
    recordReads(100, 2);
    assertThat(detector.isSlowView(0)).isTrue();
    assertThat(detector.isSlowView(1)).isFalse();

    recordReads(1_001, 2);
    assertThat(detector.isSlowView(0)).isFalse();
  }

  /** A connection's reads of a slow view pass through the pool one at a time. */
  @Test
  void ignoresTheFirstReadsOfAColdWorker() {
    recordReads(4, 20_000);
    recordReads(200, 100);
    assertThat(detector.isSlowView(0))
        .as("a fast view counts as slow after its cold reads")
        .isFalse();
  }

  @Test
  void marksAColdViewAfterThreeLongReads() {
    recordReads(3, 35_000);

    assertThat(detector.isSlowView(0)).isTrue();
  }

  @Test
  void grantsTheAllowanceForColdReadsOnlyOnce() {
    recordReads(35, 10_000);
    assertThat(detector.isSlowView(0)).isTrue();
    detector.advanceTime(TimeUnit.MINUTES.toNanos(1));
    assertThat(detector.isSlowView(0)).isFalse();

    recordReads(5, 10_000);

    assertThat(detector.isSlowView(0)).isTrue();
  }

  @Test
  void ignoresElapsedTimeWithoutCpuTime() {
    for (int index = 0; index < 100; index++) {
      detector.recordRead(createQuery("key"), 300_000_000, 2_000);
    }

    assertThat(detector.isSlowView(0)).isFalse();
  }

  @Test
  void recoversWithoutReads() {
    recordReads(1_000, 1_000_000);
    assertThat(detector.isSlowView(0)).isTrue();

    detector.advanceTime(TimeUnit.SECONDS.toNanos(11));

    assertThat(detector.isSlowView(0)).isFalse();
  }

  @Test
  void slowKeyDoesNotMarkItsViewAndRecovers() {
    detector.markSlowKey(createQuery("key"));
    recordReads(100, 500_000);
    assertThat(detector.isSlowView(0)).isFalse();
    assertThat(detector.isSlowKey(createQuery("key"))).isTrue();
    assertThat(detector.isSlowKey(createQuery("other"))).isFalse();

    recordReads(1, 2);

    assertThat(detector.isSlowKey(createQuery("key"))).isFalse();
  }

  private static Query createQuery(String key) {
    var query = new Query();
    query.setTarget(0, Unpooled.copiedBuffer(key, UTF_8), 0, key.length());
    return query;
  }

  private void recordReads(int readCount, long durationMicros) {
    for (int index = 0; index < readCount; index++) {
      detector.recordRead(createQuery("key"), durationMicros * 1_000, durationMicros * 1_000);
    }
  }
}
