package io.keyflow.coordinator.operation;

import java.util.concurrent.atomic.AtomicLong;

/** The phase of a savepoint or restore, and the bytes read in it. Thread-safe. */
public final class OperationProgress {
  private final AtomicLong processedBytes = new AtomicLong();
  private volatile String phase = "starting";

  public String getPhase() {
    return phase;
  }

  public long getProcessedBytes() {
    return processedBytes.get();
  }

  public void startPhase(String newPhase) {
    processedBytes.set(0);
    phase = newPhase;
  }

  public void addBytes(long byteCount) {
    processedBytes.addAndGet(byteCount);
  }
}
