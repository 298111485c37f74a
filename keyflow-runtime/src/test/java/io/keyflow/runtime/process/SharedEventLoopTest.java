package io.keyflow.runtime.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.Tasklet;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SharedEventLoopTest {
  private final SharedEventLoop loop =
      new NettyTransport("shared", "127.0.0.1", Optional::empty, Runnable::run, () -> "")
          .getEventLoop();
  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
  private final AtomicInteger runningStepCount = new AtomicInteger();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile boolean haveStepsOverlapped;
  private volatile long waitNanos = Tasklet.WAIT_FOR_WAKE_UP;
  private final TaskletThread thread =
      new TaskletThread(
          "own",
          new Tasklet() {
            @Override
            public long runStep() {
              if (runningStepCount.incrementAndGet() > 1) {
                haveStepsOverlapped = true;
              }
              for (Runnable command = commands.poll(); command != null; command = commands.poll()) {
                command.run();
              }
              runningStepCount.decrementAndGet();
              return waitNanos;
            }

            @Override
            public boolean canShareThread() {
              return true;
            }

            @Override
            public void onStop() {
              stopped.countDown();
            }
          },
          new TaskletPause(System::nanoTime),
          () -> loop);

  @BeforeEach
  void startSharing() {
    loop.setShared(true);
    thread.start();
    runOnSharedThread(() -> {});
  }

  @AfterEach
  void stopTasklet() throws InterruptedException {
    thread.stop();
    stopped.await();
    assertThat(haveStepsOverlapped).isFalse();
  }

  @Test
  void losesNoWakeUpWhileTheTaskletChangesThreads() {
    for (int count = 0; count < 300; count++) {
      loop.setShared(false);
      var _ = fetchThreadName();
      loop.setShared(true);
      runOnSharedThread(() -> {});
    }
  }

  @Test
  void runsAStepAfterTheRequestedWait() throws InterruptedException {
    runOnSharedThread(() -> waitNanos = 1_000_000);

    for (int count = 0; count < 10; count++) {
      var hasRun = new CountDownLatch(1);
      commands.add(hasRun::countDown);
      hasRun.await();
    }
  }

  @Test
  void continuesOnANewThreadWhileAStepHangs() throws InterruptedException {
    var release = new CompletableFuture<Boolean>();
    runOnSharedThread(release::join);
    var hasRunTask = new CountDownLatch(1);
    loop.execute(hasRunTask::countDown);

    while (!hasRunTask.await(10, MILLISECONDS)) {
      loop.replaceStalledThread();
    }
    release.complete(true);

    while (!fetchThreadName().equals("own")) {
      Thread.sleep(1);
    }
  }

  /** Returns when {@code action} has started. */
  private void runOnSharedThread(Runnable action) {
    while (true) {
      var isShared = new CompletableFuture<Boolean>();
      commands.add(
          () -> {
            isShared.complete(Thread.currentThread().getName().startsWith("shared"));
            if (isShared.join()) {
              action.run();
            }
          });
      thread.wakeUp();
      if (isShared.join()) {
        return;
      }
      LockSupport.parkNanos(100_000);
    }
  }

  private String fetchThreadName() {
    var name = new CompletableFuture<String>();
    commands.add(() -> name.complete(Thread.currentThread().getName()));
    thread.wakeUp();
    return name.join();
  }
}
