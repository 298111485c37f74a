package io.keyflow.runtime.process;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.Tasklet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TaskletThreadTest {
  @Test
  void losesNoWakeUpWhenAStepConsumesTheParkPermit() throws InterruptedException {
    var pendingCount = new AtomicInteger();
    var processed = new Semaphore(0);
    var thread =
        new TaskletThread(
            "test",
            () -> {
              processed.release(pendingCount.getAndSet(0));
              LockSupport.parkNanos(1);
              return Tasklet.WAIT_FOR_WAKE_UP;
            },
            new TaskletPause(System::nanoTime),
            () -> null);
    thread.start();
    for (int index = 0; index < 2_000; index++) {
      pendingCount.lazySet(1);
      thread.wakeUp();
      assertThat(processed.tryAcquire(1, MINUTES)).as("item %d processed", index).isTrue();
    }
    thread.stop();
  }
}
