package io.keyflow.worker.task.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The time up to which later stages' timers are due, behind this task's own timers (T1). */
class TimerGateTest {
  private static final long NONE = Long.MAX_VALUE;

  private final TimerGate gate = new TimerGate();

  @Test
  void staysBeforeAnOverdueTimerAfterTheInputHasCaughtUp() {
    gate.advanceInput(10_000, 10_000);
    gate.advanceInput(12_000, 12_000);

    assertThat(gate.computeOutputMillis(11_000, NONE, 0)).isEqualTo(10_999);
    assertThat(gate.computeOutputMillis(NONE, NONE, 0)).isEqualTo(12_000);
  }

  @Test
  void followsTheEventTimeTimersOfATaskThatAlwaysHasDueOnes() {
    gate.advanceInput(10_000, 10_000);
    assertThat(gate.computeOutputMillis(NONE, NONE, 100)).isEqualTo(10_000);
    gate.advanceInput(11_000, 11_000);
    assertThat(gate.computeOutputMillis(NONE, 150, 200)).isEqualTo(10_000);
    gate.advanceInput(12_000, 12_000);
    assertThat(gate.computeOutputMillis(NONE, 199, 300)).isEqualTo(10_000);

    assertThat(gate.computeOutputMillis(NONE, 250, 300)).isEqualTo(11_000);
    assertThat(gate.computeOutputMillis(NONE, 300, 300)).isEqualTo(12_000);
  }
}
