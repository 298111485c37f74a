package io.keyflow.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChaosStepTest {
  private static final List<ChaosFault> KINDS = List.of(ChaosFault.values());

  @Test
  void aSeedDeterminesAScheduleThatCoversEveryKindAloneAndCombined() {
    List<ChaosStep> schedule = ChaosStep.createSchedule(1, KINDS, 200);

    assertThat(schedule)
        .isEqualTo(ChaosStep.createSchedule(1, KINDS, 200))
        .isNotEqualTo(ChaosStep.createSchedule(2, KINDS, 200));
    assertThat(schedule)
        .flatMap(ChaosStep::faults)
        .map(ChaosStep.TimedFault::fault)
        .hasSize(200)
        .containsAll(KINDS);
    assertThat(schedule).map(step -> step.faults().size()).containsOnly(1, 2);
  }
}
