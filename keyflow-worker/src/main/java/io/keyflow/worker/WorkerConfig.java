package io.keyflow.worker;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.runtime.config.ByteSize;
import io.keyflow.runtime.config.Setting;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The {@code worker} section. Construction replaces each count of 0 by a value for this machine.
 */
public record WorkerConfig(
    @Setting(
            defaultValue = "0",
            description = "Threads per keyed stage. 0: half of the available cores, from 1 to 8.")
        int keyedTaskCount,
    @Setting(
            defaultValue = "0",
            description = "Threads per source. 0: half of the available cores, from 1 to 8.")
        int sourceTaskCount,
    @Setting(
            defaultValue = "0",
            description =
                "Threads that apply a restore from the store. 0: the available cores, from 4 to 16.")
        int restoreParallelism,
    @Setting(
            description =
                "Identifies workers that share a machine. Default: `node.advertised-host`.")
        String machine,
    @Setting(
            defaultValue = "0B",
            description =
                "Memory for keyed state and backups. Beyond it, the least recently changed keys move to `node.data-directory`. 0B: 55% of the memory that the worker can have beside its JVM, or less if it needs room to take over from a lost machine.")
        ByteSize stateMemory,
    @Setting(
            defaultValue = "0B",
            description =
                "The most state that this worker holds in memory. Input pauses at 90% of it. 0B: half of the memory that the worker can have beside its JVM.")
        ByteSize stateCapacity,
    @Setting(
            defaultValue = "0B",
            description =
                "Limit of this worker's resident memory. Its cgroup limits it too. 0B: the cgroup does, or else the free memory of the machine.")
        ByteSize memoryLimit,
    @Setting(
            defaultValue = "1.35",
            description =
                "Off-heap memory kept resident for each byte of state. The spare part lets a restore avoid page faults; with few workers, 1.2 + 1.1 / (workers - 1) avoids them all.")
        double residentMemoryRatio,
    @Setting(
            defaultValue = "25s",
            description =
                "After SIGTERM, how long the move of a worker's key groups may make no progress before the worker exits anyway.")
        Duration drainTimeout,
    @Setting(
            defaultValue = "5s",
            description =
                "Before a new worker joins a running job, it runs the job's functions on recent input and empty state for this long, queries that state through a temporary loopback port, and discards the results. It takes up to four times as long until 10,000 queries have run. Without that, its first answers are late until its code is compiled. A worker without partitions does the same with the decoder. 0s disables both.")
        Duration warmUpDuration,
    @Setting(
            defaultValue = "10s",
            description =
                "How long the job's code may take for one event or timer before the call is cancelled and the event is held. Pauses of the process do not count.")
        Duration functionTimeout,
    @Setting(
            defaultValue = "128MiB",
            description =
                "The size of one keyed task's held events at which input pauses. At most 512MiB.")
        ByteSize heldEventsSize,
    @Setting(
            defaultValue = "/dev/shm",
            description =
                "A tmpfs directory that the workers of one machine share, to prove that a crashed worker's process has ended and to divide the machine's memory.")
        Path lockDirectory) {
  private static final int MAX_THREAD_COUNT = 256;

  /** Keeps the block of a full key group with its held events within the range of an array. */
  private static final long MAX_HELD_EVENTS_BYTES = 512 << 20;

  public WorkerConfig {
    int coreCount = Runtime.getRuntime().availableProcessors();
    keyedTaskCount =
        resolveThreadCount(
            "worker.keyed-task-count", keyedTaskCount, Math.clamp(coreCount / 2, 1, 8));
    sourceTaskCount =
        resolveThreadCount(
            "worker.source-task-count", sourceTaskCount, Math.clamp(coreCount / 2, 1, 8));
    restoreParallelism =
        resolveThreadCount(
            "worker.restore-parallelism", restoreParallelism, Math.clamp(coreCount, 4, 16));
    checkSetting(
        residentMemoryRatio >= 1 && residentMemoryRatio <= 3,
        "worker.resident-memory-ratio",
        residentMemoryRatio,
        "1..3");
    checkSetting(
        functionTimeout.isPositive(),
        "worker.function-timeout",
        functionTimeout,
        "a positive duration");
    checkSetting(
        heldEventsSize.bytes() > 0 && heldEventsSize.bytes() <= MAX_HELD_EVENTS_BYTES,
        "worker.held-events-size",
        heldEventsSize,
        "1B..512MiB");
    checkSetting(
        !drainTimeout.isNegative(),
        "worker.drain-timeout",
        drainTimeout,
        "a duration of at least 0");
  }

  private static int resolveThreadCount(String key, int configuredCount, int defaultCount) {
    checkSetting(
        configuredCount >= 0 && configuredCount <= MAX_THREAD_COUNT,
        key,
        configuredCount,
        "0.." + MAX_THREAD_COUNT);
    return configuredCount == 0 ? defaultCount : configuredCount;
  }
}
