package io.keyflow.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.process.WatchdogTimer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ReadMonitorTest {
  private static final long READ_NANOS = 10_000_000;
  private static final int READ_COUNT = 20;

  private final List<Long> timerDelaysNanos = new ArrayList<>();
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final SlowViewDetector detector = new SlowViewDetector(List.of("view"), registry);
  private final Query query = new Query();

  @BeforeEach
  void loadClasses() throws InterruptedException {
    var _ = startsSamples(0);
  }

  @Test
  void startsSamplesAfterAReadThatHasBlocked() throws InterruptedException {
    assertThat(startsSamples(1)).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startsNoSamplesAfterAReadThatWasOnlyPreempted() throws InterruptedException {
    int startCount = 0;
    for (int index = 0; index < READ_COUNT; index++) {
      startCount += startsSamples(0) ? 1 : 0;
    }

    // A safepoint or a page fault can block any one read.
    assertThat(startCount).isLessThan(READ_COUNT / 2);
  }

  /** Reports one read of a new view, which takes {@link #READ_NANOS} by the wall clock. */
  private boolean startsSamples(long sleepMillis) throws InterruptedException {
    timerDelaysNanos.clear();
    var monitor = new ReadMonitor(detector, () -> false);
    monitor.setWatchdog(createWatchdog());
    long startNanos = System.nanoTime() + READ_NANOS;
    monitor.beginRead(query, startNanos);
    if (sleepMillis > 0) {
      Thread.sleep(sleepMillis);
    }
    var _ = monitor.endRead();
    var _ = monitor.recordCost(startNanos, startNanos + READ_NANOS);
    return timerDelaysNanos.contains(ReadMonitor.SAMPLE_INTERVAL_NANOS);
  }

  private ViewWatchdog createWatchdog() {
    var pool =
        new ReadPool(
            new ReadLimits(1, 1 << 20, 1 << 20, Duration.ofSeconds(1), Duration.ofSeconds(1)),
            detector,
            new QueryMetrics(registry),
            _ -> {
              throw new AssertionError("No read is submitted to the pool");
            });
    var timer =
        new WatchdogTimer() {
          @Override
          public void setDelay(long delayNanos) {
            timerDelaysNanos.add(delayNanos);
          }

          @Override
          public void awaitExpiry() {
            throw new AssertionError("The watchdog's thread is not started");
          }

          @Override
          public void close() {}
        };
    return new ViewWatchdog(pool, detector, timer, _ -> {});
  }
}
