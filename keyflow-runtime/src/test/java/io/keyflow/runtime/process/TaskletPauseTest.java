package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.runtime.Tasklet;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TaskletPauseTest {
  private static final Duration PAUSE = Duration.ofMillis(12);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicInteger clockReadCount = new AtomicInteger();
  private final TaskletPause pause =
      new TaskletPause(
          () -> {
            clockReadCount.incrementAndGet();
            return nowNanos.get();
          });

  @Test
  void delaysAStepUntilThePauseHasEnded() {
    var stepCount = new AtomicInteger();
    var thread =
        new TaskletThread(
            "test",
            () -> {
              stepCount.incrementAndGet();
              return Tasklet.WAIT_FOR_WAKE_UP;
            },
            pause,
            () -> null);
    nowNanos.set(PAUSE.toNanos());
    pause.startPause(PAUSE);
    thread.start();
    try {
      await().atMost(TIMEOUT).until(() -> clockReadCount.get() > 5 || stepCount.get() > 0);
      assertThat(stepCount).hasValue(0);

      nowNanos.addAndGet(PAUSE.toNanos());
      await().atMost(TIMEOUT).until(() -> stepCount.get() > 0);
    } finally {
      thread.stop();
    }
  }

  @Test
  void leavesAThirdOfTheTimeUnderContinuousRequests() {
    int pausedMillis = 0;
    for (int millis = 0; millis < 1800; millis++) {
      nowNanos.set(Duration.ofMillis(millis).toNanos());
      pause.startPause(PAUSE);
      pausedMillis += pause.getRemainingNanos() > 0 ? 1 : 0;
    }

    assertThat(pausedMillis).isEqualTo(1200);
  }
}
