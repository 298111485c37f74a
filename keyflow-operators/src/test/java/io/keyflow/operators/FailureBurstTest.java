package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.operators.held.HeldEvents;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The keys of a burst of failures are held at once, although they are indexed later. */
class FailureBurstTest {
  private static final int KEY_COUNT = 3000;
  private static final long STEP_NANOS = 100_000_000;

  private boolean isFailing = true;
  private final TestOperator test =
      new TestOperator(
          (event, context) -> {
            if (isFailing || event.equals("invalid")) {
              throw new IllegalStateException("unreachable");
            }
            context.emit(event);
          },
          _ -> {});
  private final HeldEvents heldEvents = test.operator.getHeldEvents();

  @BeforeEach
  void failKeys() {
    sendEvents("key", "valid");
    isFailing = false;
  }

  @AfterEach
  void closeOperator() {
    test.close();
  }

  @Test
  void countsListsAndRetriesEveryKeyOnRequest() {
    assertThat(heldEvents.getSummary().keyCount()).isEqualTo(KEY_COUNT);

    test.retryFailedItems();

    assertThat(test.outputs).hasSize(KEY_COUNT);
  }

  @Test
  void retriesOnTimeAfterTheBurst() {
    heldEvents.advanceTime(250_000_000);
    test.applyDueItems();

    assertThat(test.outputs).hasSize(KEY_COUNT);
  }

  @Test
  void postponesRetriesForAtMostTwoSecondsWhileMoreKeysFail() {
    for (int step = 1; step <= 20; step++) {
      assertThat(test.outputs.size()).isLessThanOrEqualTo(1000);
      heldEvents.advanceTime(step * STEP_NANOS);
      sendEvents("step" + step + "-", "invalid");
      test.applyDueItems();
    }

    assertThat(test.outputs).hasSize(KEY_COUNT);
  }

  private void sendEvents(String keyPrefix, String event) {
    for (int index = 0; index < KEY_COUNT; index++) {
      test.sendEvents(keyPrefix + index, 0, event);
    }
  }
}
