package io.keyflow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.SplitPosition;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SplitStateTest {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  @Test
  void becomesIdleOnlyWhenTheSourceConfirmsAnEmptySplitAfterTheIdleTimeout() {
    var split = new SplitState(SplitPosition.getDefaultInstance(), 0, 0);
    long nowNanos = 0;
    for (; nowNanos < 3 * IDLE_TIMEOUT_NANOS; nowNanos += SAMPLE_INTERVAL_NANOS) {
      split.addLagSample(true, /* lagAgeNanos= */ nowNanos, nowNanos);
      assertThat(split.getEventTime(IDLE_TIMEOUT_NANOS, nowNanos).isIdle()).isFalse();
      assertThat(split.getSourceTime(nowNanos).isIdle()).isFalse();
    }

    split.addLagSample(true, /* lagAgeNanos= */ 0, nowNanos);

    assertThat(split.getEventTime(IDLE_TIMEOUT_NANOS, nowNanos).isIdle()).isTrue();
    assertThat(split.getSourceTime(nowNanos).isIdle()).isTrue();
  }
}
