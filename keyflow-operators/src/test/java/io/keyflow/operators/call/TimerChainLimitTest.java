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

  @Test
  void endsAPeriodicTimerThatStartsAfterFiniteChainsHaveLeftDistantOnes() {
    var limit = new TimerChainLimit();
    for (int key = 0; key < 70_000; key++) {
      callTimer(limit, "key-" + key, 0, 1);
      callTimer(limit, "key-" + key, 1, 1_000_000);
    }

    for (int round = 0; round < TimerChainLimit.MAX_CHAIN_LENGTH; round++) {
      callTimer(limit, "periodic", 2 + round, 3 + round);
    }

    assertThat(limit.beginCall("periodic", 2 + TimerChainLimit.MAX_CHAIN_LENGTH).isLast()).isTrue();
  }

  private static void callTimer(TimerChainLimit limit, String key, long timestamp, long successor) {
    TimerChainLimit.Link link = limit.beginCall(key, timestamp);
    link.addSuccessor(successor);
    limit.finishCall(link);
  }
}
