package io.keyflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StopwatchTest {
  @Test
  void sumsTheEndedPeriodsAndTheOneInProgress() {
    var stopwatch = new Stopwatch();

    stopwatch.setRunning(true, 1000);
    stopwatch.setRunning(true, 1010);
    stopwatch.setRunning(false, 1030);
    assertThat(stopwatch.getTotalNanos(5000)).isEqualTo(30);

    stopwatch.setRunning(true, 6000);
    assertThat(stopwatch.getTotalNanos(6007)).isEqualTo(37);
  }
}
