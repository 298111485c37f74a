package io.keyflow.worker.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SplitLagTest {
  private static final long SECOND = 1_000_000_000;

  private final SplitLag lag = new SplitLag(0, -60 * SECOND, true);

  @Test
  void advancesToTheTimeOfEachEndThatTheTaskHasPassed() {
    // The split grows by 100 offsets per second, and the task reads 50.
    for (long second = 1; second <= 1000; second++) {
      lag.addSample(50 * second, false, 100 * second, second * SECOND, second * SECOND);
    }

    assertThat(lag.getReadUpToNanos()).isBetween(480 * SECOND, 500 * SECOND);
  }

  @Test
  void stopsAdvancingWhenTheSourceNoLongerConfirmsTheEnd() {
    lag.addSample(7, true, 7, SECOND, SECOND);
    lag.addSample(7, true, 7, SECOND, 30 * SECOND);

    assertThat(lag.getReadUpToNanos()).isEqualTo(SECOND + SplitLag.END_VALIDITY_NANOS);
  }

  @Test
  void ignoresAnEndThatWasObservedBeforeTheAttempt() {
    lag.addSample(7, true, 7, -1, SECOND);

    assertThat(lag.isConfirmed()).isFalse();
    assertThat(lag.getReadUpToNanos()).isEqualTo(-60 * SECOND);
  }

  @Test
  void advancesPastTheEndsThatThePreviousReaderObserved() {
    long second = 1_000_000_000;
    var previous = new SplitLag(0, 0, true);
    previous.addSample(0, false, 100, 4 * second, 4 * second);
    previous.addSample(50, false, 200, 8 * second, 8 * second);
    var next = new SplitLag(9 * second, 0, true);
    next.restoreEnds(previous.listUnreadEnds(9 * second), 0, 9 * second);

    next.addSample(150, false, 300, 10 * second, 10 * second);

    assertThat(next.getReadUpToNanos()).isEqualTo(4 * second);
    assertThat(next.isConfirmed()).isFalse();
  }
}
