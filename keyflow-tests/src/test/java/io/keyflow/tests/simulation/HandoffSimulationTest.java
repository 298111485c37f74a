package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random runs with small faults at the steps of many handoffs. */
@Tag("long")
class HandoffSimulationTest {
  @ParameterizedTest
  @ValueSource(ints = {55, 177, 211})
  void keepsEveryInvariantWithLateBackupLinks(int seedIndex) {
    RandomSimulation.Coverage coverage =
        new RandomSimulation(RandomSimulation.FIRST_HANDOFF_SEED + seedIndex, 0)
            .runSimulation(_ -> {});

    assertThat(coverage.switchedHandoffCount()).isPositive();
  }

  /** M7. Any change of the schedule can make this seed miss the case. */
  @Test
  @ExpectedFailure(
      bug = "protection-lowered-after-join",
      message = "lowers the protection",
      intermittent = true)
  void keepsTheBackupsOfAJoinedWorkerThroughAnElectionAndTheNextHandoff() {
    keepsEveryInvariantWithLateBackupLinks(61);
  }
}
