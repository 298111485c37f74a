package io.keyflow.runtime;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallWatchdogTest implements Clock {
  private final StallWatchdog watchdog = new StallWatchdog(this, ofSeconds(1));
  private long nowNanos;

  @Test
  void doesNotCountAPauseOfTheWholeProcess() {
    watchdog.recordProgress();
    assertThat(measureAfter(ofSeconds(1))).isZero();

    assertThat(measureAfter(ofSeconds(600))).isEqualTo(ofSeconds(2));
  }

  @Test
  void throwsAfterAMinuteWithoutProgress() {
    watchdog.recordProgress();
    for (int seconds = 0; seconds <= 60; seconds++) {
      assertThat(measureAfter(ofSeconds(1))).isEqualTo(ofSeconds(seconds));
    }

    assertThatThrownBy(() -> measureAfter(ofSeconds(1))).hasMessageContaining("stuck for 60 s");
  }

  @Override
  public long getElapsedNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private Duration measureAfter(Duration delay) {
    nowNanos += delay.toNanos();
    return watchdog.measureStall();
  }
}
