package io.keyflow.worker.memory;

import io.keyflow.operators.call.HeapExhaustion;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.StateMemory;
import io.keyflow.worker.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the limits of a worker process up to date with its cgroup and its machine.
 *
 * <p>Thread ownership: a thread of its own takes the samples; any thread reads the limits.
 */
public final class MemoryMonitor implements WorkerMemory {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryMonitor.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** A process below a quarter of its limit takes only every fourth sample. */
  private static final int HEADROOM_FACTOR = 4;

  private static final Duration WORKER_COUNT_INTERVAL = Duration.ofSeconds(5);

  /** With the JVM, this stays within the memory that {@code worker.state-capacity} asks for. */
  private static final double ALLOCATABLE_BYTES_PER_CAPACITY_BYTE = 1.3;

  private static final long MIN_TRANSIENT_BYTES = 128 << 20;

  private final WorkerConfig config;
  private final Path dataDirectory;
  private final SystemMemory system = new SystemMemory(Path.of("/"));
  private final JvmSize jvmSize = new JvmSize(System::gc);
  private int workerCount;
  private boolean hasReadFailed;
  private boolean hasHeadroom;
  private volatile MemoryLimits limits;

  private MemoryMonitor(WorkerConfig config, Path dataDirectory, int workerCount) {
    this.dataDirectory = dataDirectory;
    this.config = config;
    this.workerCount = workerCount;
    limits = WorkerMemory.ofStateCapacity(config.stateCapacity().bytes()).getLimits();
  }

  /** Takes the first sample. {@code workerCounter} counts the workers on this machine. */
  public static MemoryMonitor start(
      NodeEnvironment environment,
      WorkerConfig config,
      Path dataDirectory,
      IntSupplier workerCounter) {
    var monitor = new MemoryMonitor(config, dataDirectory, workerCounter.getAsInt());
    monitor.updateLimits();
    LOG.info(
        "This worker has capacity for {} MiB of state, limited by {}",
        monitor.limits.stateCapacityBytes() >> 20,
        monitor.limits.origin());
    Scheduler scheduler = environment.createScheduler("memory");
    monitor.scheduleSample(scheduler);
    scheduler.scheduleRepeatedly(
        WORKER_COUNT_INTERVAL, () -> monitor.workerCount = workerCounter.getAsInt());
    return monitor;
  }

  @Override
  public MemoryLimits getLimits() {
    return limits;
  }

  @Override
  public BooleanSupplier createHeapGrowthCheck() {
    return HeapExhaustion.createGrowthCheck();
  }

  @Override
  public long getAllocatedBytes() {
    return StateMemory.getAllocatedBytes();
  }

  private void scheduleSample(Scheduler scheduler) {
    scheduler.schedule(
        SAMPLE_INTERVAL.multipliedBy(hasHeadroom ? HEADROOM_FACTOR : 1),
        () -> {
          updateLimits();
          scheduleSample(scheduler);
        });
  }

  private void updateLimits() {
    long allocatorBytes = StateMemory.getResidentBytes();
    SystemMemory.Sample sample;
    try {
      sample =
          system.readSample(
              workerCount, config.memoryLimit().bytes() > 0 || config.stateCapacity().bytes() > 0);
    } catch (IOException | RuntimeException e) {
      if (!hasReadFailed) {
        LOG.warn("Cannot read the memory limit; the previous one stays in force: {}", e.toString());
      }
      hasReadFailed = true;
      return;
    }
    // Pages that were taken or released during the reading must not count as the JVM's.
    allocatorBytes = Math.max(allocatorBytes, StateMemory.getResidentBytes());
    long jvmBytes = sample.residentBytes() - allocatorBytes;
    limits = computeLimits(config, sample, jvmBytes, jvmSize.recordSample(jvmBytes));
    hasHeadroom =
        sample.residentBytes() < sample.limitBytes() / HEADROOM_FACTOR
            && config.memoryLimit().bytes() == 0
            && !jvmSize.hasGrown();
    StateMemory.setMaxPrefaultedBytes(limits.stateCapacityBytes());
    StateMemory.configureSpilling(dataDirectory, limits.allocatableBytes());
  }

  static MemoryLimits computeLimits(
      WorkerConfig config, SystemMemory.Sample sample, long jvmBytes, long lastingJvmBytes) {
    long configuredBytes = config.memoryLimit().bytes();
    long capacityBytes = config.stateCapacity().bytes();
    MemoryLimits limits =
        configuredBytes > 0 && configuredBytes < sample.limitBytes()
            ? MemoryLimits.divideMemory(
                configuredBytes, "worker.memory-limit", jvmBytes, lastingJvmBytes, capacityBytes)
            : MemoryLimits.divideMemory(
                sample.limitBytes(), sample.origin(), jvmBytes, lastingJvmBytes, capacityBytes);
    return capacityBytes == 0
        ? limits
        : limits.limitAllocation(
            Math.max(
                (long) (capacityBytes * ALLOCATABLE_BYTES_PER_CAPACITY_BYTE),
                capacityBytes + MIN_TRANSIENT_BYTES));
  }
}
