package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** M4, K2. */
class UndoLimitTest {
  @Test
  void reportsTheTurnoverAlsoAfterTheRecordsAreDiscarded() {
    try (var test = new TestStore(TestStore.LAYOUT, 4, 10_000)) {
      test.runCheckpoint();
      for (int index = 0; test.store.getStatistics().undoLogBytes() < 5000; index++) {
        test.addElement("k" + index, TestStore.LIST, "x");
      }
      assertThat(test.store.getStatistics().undoTurnover()).isBetween(0.45, 0.55);

      test.runCheckpoint();
      assertThat(test.store.getStatistics().undoTurnover()).isBetween(0.45, 0.55);
    }
  }

  /** A burst can write this much while a paused worker keeps barriers from completing. */
  @Test
  @ExpectedFailure(bug = "110", message = "rolled back without the store")
  void returnsToTheLatestBarrierAfterMoreChangesThanTheUndoLimit() {
    try (var test = new TestStore(TestStore.LAYOUT, 4, 1024)) {
      test.addElement("key", TestStore.LIST, "first");
      test.runCheckpoint();
      for (int index = 0; index < 20_000; index++) {
        test.addElement("k" + index, TestStore.LIST, "x");
        test.finishMaintenance(0);
      }

      assertThat(test.recoverState()).as("rolled back without the store").isTrue();
    }
  }
}
