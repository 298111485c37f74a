package io.keyflow.worker.memory;

/**
 * The settings from which an {@link OffloadPolicy} derives a worker's limit.
 *
 * @param stateMemoryBytes {@code worker.state-memory}; 0 derives it from the {@link MemoryLimits}
 * @param backupCount {@code checkpoint.backup-count}
 */
public record OffloadSettings(long stateMemoryBytes, int backupCount) {
  /** Keeps all keys in memory. */
  public static final OffloadSettings DISABLED = new OffloadSettings(Long.MAX_VALUE, 0);
}
