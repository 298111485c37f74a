package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowViewDetectorTest {
  private final SlowViewDetector detector =
      new SlowViewDetector(List.of("first", "second"), new SimpleMeterRegistry());

  @Test
  void ignoresRarePausesInFastView() {
    for (int pauseIndex = 0; pauseIndex < 20; pauseIndex++) {
      recordReads(1, 30_000);
      assertThat(detector.isSlow(0)).isFalse();
      recordReads(1_000, 2);
    }
  }

  @Test
  void marksOnlySlowViewUntilItIsFastAgain() {
    recordReads(100_000, 1_000);
    recordReads(100, 2);
    assertThat(detector.isSlow(0)).isTrue();
    assertThat(detector.isSlow(1)).isFalse();

    recordReads(20_000, 2);
    assertThat(detector.isSlow(0)).isFalse();
  }

  private void recordReads(int readCount, long durationMicros) {
    for (int index = 0; index < readCount; index++) {
      detector.recordRead(0, durationMicros * 1_000);
    }
  }
}
