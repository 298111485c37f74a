package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.memory.Allocator;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Runs random sequences of jobs against a model that converts nothing. Functions, views, pages,
 * rollbacks, backups, log entries and snapshots must all give the model's state, although no
 * deployment changes a stored byte (J3).
 */
class DeploymentModelTest {
  @RepeatedTest(100)
  void matchesModelAndFreesAllMemory(RepetitionInfo repetition) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    try (var history = new DeploymentHistory(new Random(repetition.getCurrentRepetition()))) {
      for (int step = 0; step < 150; step++) {
        history.runStep();
      }
      if (repetition.getCurrentRepetition() <= 5) {
        history.warmUpRecovery();
      }
    }
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }
}
