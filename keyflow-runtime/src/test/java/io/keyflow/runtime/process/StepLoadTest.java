package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepLoadTest {
  @ParameterizedTest
  @CsvSource({"1,32,true", "3,32,true", "8,32,false", "5,5,false", "50,1000,false"})
  void findsOnlyShortAndRareStepsLight(long stepMillis, long periodMillis, boolean expected) {
    var load = new StepLoad(0);

    for (long startMillis = 0; startMillis < 2000; startMillis += periodMillis) {
      load.recordStep(startMillis * 1_000_000, (startMillis + stepMillis) * 1_000_000);
    }

    assertThat(load.isLight()).isEqualTo(expected);
  }

  @Test
  void becomesLightAgainAfterTheBackoff() {
    var load = new StepLoad(0);
    load.recordStep(0, StepLoad.SLOW_STEP_NANOS);
    long endNanos = StepLoad.SLOW_STEP_NANOS + StepLoad.OVERLOAD_BACKOFF_NANOS;

    load.recordStep(endNanos, endNanos);

    assertThat(load.isLight()).isTrue();
  }
}
