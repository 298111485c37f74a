package io.keyflow.coordinator.raft;

/** The sizes of one member's recent commands. Thread-safe. */
final class CommandSizes {
  private long bytesSinceSnapshot;
  private int maxBytesSinceSnapshot;
  private int previousMaxBytes;

  synchronized void recordCommand(int commandBytes) {
    maxBytesSinceSnapshot = Math.max(maxBytesSinceSnapshot, commandBytes);
  }

  synchronized void recordAppliedCommand(int commandBytes) {
    recordCommand(commandBytes);
    bytesSinceSnapshot += commandBytes;
  }

  synchronized void recordSnapshot() {
    previousMaxBytes = maxBytesSinceSnapshot;
    maxBytesSinceSnapshot = 0;
    bytesSinceSnapshot = 0;
  }

  synchronized long getBytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  /** Returns the size of the largest command since the snapshot before the last. */
  synchronized int getMaxRecentBytes() {
    return Math.max(previousMaxBytes, maxBytesSinceSnapshot);
  }
}
