package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.task.SourceConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitStallsTest {
  private static final long MAX_DELAY_SECONDS = 30;

  /** Split 1 never advances. */
  private final SplitStalls stalls =
      new SplitStalls(
          List.of(SplitPosition.getDefaultInstance(), SplitPosition.getDefaultInstance()),
          true,
          Duration.ofSeconds(MAX_DELAY_SECONDS),
          0);

  @Test
  void awaitsASplitWhileTheReaderDeliversTheBacklogOfAnother() {
    for (int second = 1; second <= 100; second++) {
      stalls.addSample(0, second, Progress.UNKNOWN_TIME, true, SECONDS.toNanos(second));
    }
    addLiveSample(101);
    assertThat(isWaitingAt(102)).isTrue();

    for (int second = 103; second <= 102 + MAX_DELAY_SECONDS; second++) {
      addLiveSample(second);
    }
    assertThat(stalls.computeReadUpToNanos(SECONDS.toNanos(102 + MAX_DELAY_SECONDS)))
        .isEqualTo(SECONDS.toNanos(102 + MAX_DELAY_SECONDS));
  }

  @Test
  void awaitsASplitWhileTheReaderDeliversABacklogThatHasBegunInThisEpoch() {
    addLiveSample(1);
    stalls.addSample(1, 0, SECONDS.toNanos(1), true, SECONDS.toNanos(1));
    for (int second = 2; second <= 100; second++) {
      stalls.addSample(0, second, SECONDS.toNanos(1 + second / 5), true, SECONDS.toNanos(second));
    }

    assertThat(stalls.computeReadUpToNanos(SECONDS.toNanos(100))).isEqualTo(SECONDS.toNanos(1));
  }

  @Test
  void limitsTheDefaultWaitOnlyForAReaderThatKnowsNoEnd() {
    List<SplitPosition> positions = List.of(SplitPosition.getDefaultInstance());
    var busy = new SplitStalls(positions, true, SourceConfig.UNLIMITED_TIMER_DELAY, 0);
    var unreachable = new SplitStalls(positions, true, SourceConfig.UNLIMITED_TIMER_DELAY, 0);
    for (int second = 1; second <= 100; second++) {
      busy.addSample(0, second, Progress.UNKNOWN_TIME, false, SECONDS.toNanos(second));
      unreachable.addSample(0, 0, Progress.UNKNOWN_TIME, false, SECONDS.toNanos(second));
    }

    assertThat(busy.computeReadUpToNanos(SECONDS.toNanos(100))).isEqualTo(Progress.NO_INPUT);
    assertThat(unreachable.computeReadUpToNanos(SECONDS.toNanos(100)))
        .isEqualTo(Progress.UNKNOWN_TIME);
  }

  @Test
  void doesNotAwaitABacklogWithoutAKnownEnd() {
    for (int second = 1; second <= MAX_DELAY_SECONDS; second++) {
      stalls.addSample(0, second, Progress.UNKNOWN_TIME, false, SECONDS.toNanos(second));
    }

    assertThat(isWaitingAt(MAX_DELAY_SECONDS)).isFalse();
  }

  @Test
  void excludesALongWaitForLaterTasks() {
    stalls.endStep(true, 0);
    stalls.beginStep(SECONDS.toNanos(100));

    assertThat(isWaitingAt(100)).isTrue();
    stalls.endStep(false, SECONDS.toNanos(100));
    for (int second = 101; second < 100 + MAX_DELAY_SECONDS; second++) {
      stalls.beginStep(SECONDS.toNanos(second));
    }
    assertThat(isWaitingAt(100 + MAX_DELAY_SECONDS)).isFalse();
  }

  @Test
  void countsTheShortWaitsOfABusyTask() {
    for (int second = 0; second < MAX_DELAY_SECONDS; second++) {
      stalls.endStep(true, SECONDS.toNanos(second));
      stalls.beginStep(SECONDS.toNanos(second + 1) - 1);
      stalls.endStep(false, SECONDS.toNanos(second + 1));
    }

    assertThat(isWaitingAt(MAX_DELAY_SECONDS)).isFalse();
  }

  private void addLiveSample(long second) {
    stalls.addSample(0, second, SECONDS.toNanos(second), true, SECONDS.toNanos(second));
  }

  private boolean isWaitingAt(long second) {
    return stalls.computeReadUpToNanos(SECONDS.toNanos(second)) == Progress.UNKNOWN_TIME;
  }
}
