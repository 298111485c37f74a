package io.keyflow.operators.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerChainLimitTest {
  private static final int KEY_COUNT = 2000;

  @Test
  void endsPeriodicTimersThatFirstRegisterADistantOne() {
    var limit = new TimerChainLimit();
    int endedCount = 0;

    for (int round = 0; round <= TimerChainLimit.MAX_CHAIN_LENGTH; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        TimerChainLimit.Link link = limit.beginCall("key-" + key, round);
        if (link.isLast()) {
          endedCount++;
        } else {
          link.addSuccessor(1_000_000 + round);
          link.addSuccessor(round + 1);
        }
        limit.finishCall(link);
      }
    }

    assertThat(endedCount).isEqualTo(KEY_COUNT);
  }
}
