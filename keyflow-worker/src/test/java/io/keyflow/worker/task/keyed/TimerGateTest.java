package io.keyflow.worker.task.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The time up to which later stages' timers are due, behind asynchronous calls (T1, K16). */
class TimerGateTest {
  private static final long NONE = Long.MAX_VALUE;
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private final TimerGate gate = new TimerGate(Duration.ofNanos(MAX_DELAY_NANOS));

  @Test
  void waitsForAKeyWhoseCallOfACatchUpFailsAfterTheInputHasCaughtUp() {
    gate.advanceInput(10_000, 10_000);
    assertThat(gate.computeOutputMillis(NONE, false, 7000, 0)).isEqualTo(7000);

    assertThat(gate.computeOutputMillis(NONE, true, NONE, 0)).isEqualTo(7000);
    assertThat(gate.computeOutputMillis(NONE, true, NONE, MAX_DELAY_NANOS)).isEqualTo(10_000);
  }

  @Test
  void waitsForALaterCallOnlyUntilItsKeyFails() {
    gate.advanceInput(10_000, 10_000);
    gate.advanceInput(12_000, 12_000);
    assertThat(gate.computeOutputMillis(NONE, false, 11_000, 0)).isEqualTo(11_000);

    assertThat(gate.computeOutputMillis(NONE, true, NONE, 0)).isEqualTo(12_000);
  }
}
