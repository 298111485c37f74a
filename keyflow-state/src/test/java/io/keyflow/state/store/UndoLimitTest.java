package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** M4, K2. */
class UndoLimitTest {
  /** Under a long backlog, barriers are rare enough for this. */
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
