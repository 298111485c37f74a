package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.worker.shuffle.Watermark;
import org.junit.jupiter.api.Test;

class WatermarkGateTest {
  private final WatermarkGate gate = new WatermarkGate();

  @Test
  void keepsAPendingWatermarkUntilANewSplitHasATimeAndThenLowersIt() {
    assertThat(admitWatermark(2000, 0, 0)).isEqualTo(Long.MIN_VALUE);
    assertThat(admitWatermark(Long.MIN_VALUE, 2, 5)).isEqualTo(Long.MIN_VALUE);

    assertThat(admitWatermark(1000, 2, 6)).isEqualTo(1000);
  }

  private long admitWatermark(long millis, int idleReadUpToSeconds, int nowSeconds) {
    return gate.admitWatermark(
        new Watermark(millis, false, SECONDS.toNanos(idleReadUpToSeconds)),
        SECONDS.toNanos(nowSeconds));
  }
}
