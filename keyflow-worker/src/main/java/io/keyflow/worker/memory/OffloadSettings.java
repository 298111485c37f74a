package io.keyflow.worker.memory;

/**
 * The settings from which an {@link OffloadPolicy} derives a worker's limit.
 *
 * @param stateMemoryBytes {@code worker.state-memory}; 0 derives it from the {@link MemoryLimits}
 * @param backupCount {@code checkpoint.backup-count}
 * @param hasConfiguredCapacity whether {@code worker.state-capacity} is set
 */
public record OffloadSettings(
    long stateMemoryBytes, int backupCount, boolean hasConfiguredCapacity) {
  /** Keeps all keys in memory. */
  public static final OffloadSettings DISABLED = new OffloadSettings(Long.MAX_VALUE, 0, false);
}
