package io.keyflow.worker.task;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Stopwatch;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How a task spends its time, and how many records it writes. The state changes at most twice per
 * step, and never per record.
 *
 * <p>Thread ownership: the task's thread writes. Any thread may read.
 */
public final class TaskActivity {
  /** What a task does. */
  public enum State {
    /** It waits for input. */
    IDLE,
    /** It runs a step, or has input that waits for a decoder, a cold key, a table or a call. */
    BUSY,
    /** It waits for credit, or for the end of a pause that a later operator has requested. */
    BACKPRESSURED
  }

  private final Stopwatch busyTime = new Stopwatch();
  private final Stopwatch backpressureTime = new Stopwatch();
  private final AtomicLong outputRecordCount = new AtomicLong();
  private State state = State.IDLE;

  /** Reads {@code clock} only if the state changes. */
  public void setState(State newState, Clock clock) {
    if (newState != state) {
      setState(newState, clock.getElapsedNanos());
    }
  }

  void setState(State newState, long nowNanos) {
    state = newState;
    busyTime.setRunning(newState == State.BUSY, nowNanos);
    backpressureTime.setRunning(newState == State.BACKPRESSURED, nowNanos);
  }

  public void addOutputRecords(long recordCount) {
    outputRecordCount.setRelease(outputRecordCount.getPlain() + recordCount);
  }

  public long getOutputRecordCount() {
    return outputRecordCount.get();
  }

  public long getBusyNanos(long nowNanos) {
    return busyTime.getTotalNanos(nowNanos);
  }

  public long getBackpressureNanos(long nowNanos) {
    return backpressureTime.getTotalNanos(nowNanos);
  }
}
