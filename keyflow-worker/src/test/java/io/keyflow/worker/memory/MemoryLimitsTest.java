package io.keyflow.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.config.Settings;
import io.keyflow.worker.WorkerConfig;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A worker that can have 2,000 MiB, of which its JVM takes 368 MiB. */
class MemoryLimitsTest {
  private static final long MIB = 1 << 20;

  @Test
  void leavesRoomForASnapshotOfAllStateByDefault() {
    assertThat(computeLimits(Map.of()))
        .isEqualTo(new MemoryLimits(1600 * MIB, 800 * MIB, "the cgroup"));
  }

  @Test
  void usesAConfiguredMemoryLimitOnlyIfItIsLower() {
    assertThat(computeLimits(Map.of("memory-limit", "1000MiB")))
        .isEqualTo(new MemoryLimits(600 * MIB, 300 * MIB, "worker.memory-limit"));
    assertThat(computeLimits(Map.of("memory-limit", "9GiB"))).isEqualTo(computeLimits(Map.of()));
  }

  @Test
  void usesAConfiguredCapacityAsFarAsTheMemoryAllows() {
    assertThat(computeLimits(Map.of("state-capacity", "1000MiB")))
        .isEqualTo(new MemoryLimits(1300 * MIB, 1000 * MIB, "worker.state-capacity"));
    assertThat(computeLimits(Map.of("state-capacity", "9GiB")))
        .isEqualTo(new MemoryLimits(1600 * MIB, 1360 * MIB, "the cgroup"));
  }

  @Test
  void keepsTheCapacityWhileAGrownHeapMayShrinkAgain() {
    var collectionCount = new AtomicInteger();
    var jvmSize = new JvmSize(collectionCount::incrementAndGet);
    LongFunction<MemoryLimits> takeSample =
        jvmBytes ->
            MemoryLimits.divideMemory(
                2000 * MIB, "the cgroup", jvmBytes, jvmSize.recordSample(jvmBytes), 0);
    assertThat(takeSample.apply(368 * MIB).stateCapacityBytes()).isEqualTo(800 * MIB);
    assertThat(collectionCount).hasValue(0);

    for (int index = 1; index < JvmSize.WINDOW_SAMPLE_COUNT; index++) {
      assertThat(takeSample.apply(1168 * MIB))
          .isEqualTo(new MemoryLimits(800 * MIB, 800 * MIB, "the cgroup"));
    }

    assertThat(collectionCount).hasValue(6);
    assertThat(takeSample.apply(1168 * MIB).stateCapacityBytes()).isEqualTo(400 * MIB);
  }

  private static MemoryLimits computeLimits(Map<String, String> settings) {
    return MemoryMonitor.computeLimits(
        Settings.bind(WorkerConfig.class, settings),
        new SystemMemory.Sample(500 * MIB, 2000 * MIB, "the cgroup"),
        368 * MIB,
        368 * MIB);
  }
}
