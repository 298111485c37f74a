package io.keyflow.operators.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerChainLimitTest {
  private static final int KEY_COUNT = 66_000;

  @Test
  void endsMoreEndlessChainsThanItHasDepthsFor() {
    var limit = new TimerChainLimit();
    int endedCount = 0;
    for (long round = 0; round <= TimerChainLimit.MAX_CHAIN_LENGTH; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        TimerChainLimit.Link link = limit.beginCall(Integer.toString(key), round);
        if (link.isLast()) {
          endedCount++;
          assertThat(round).isEqualTo(TimerChainLimit.MAX_CHAIN_LENGTH);
        } else {
          link.addSuccessor(round + 1);
        }
        limit.finishCall(link);
      }
    }

    assertThat(endedCount).isEqualTo(KEY_COUNT);
  }
}
