package io.keyflow.worker.task.keyed;

import io.keyflow.runtime.Clock;
import io.keyflow.state.ChangeSignal;
import io.keyflow.worker.shuffle.InputOffsets;
import io.keyflow.worker.task.SplitCatalog;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The input that one keyed task has applied, for reads that name a position (Q5). Offsets reach the
 * task only while such reads request them.
 *
 * <p>Thread ownership: the task's thread publishes. Any thread may call the public methods.
 */
public final class AppliedOffsets {
  /** The state of {@code keyGroups} in {@code attempt} reflects {@code offsets}. */
  public record Snapshot(
      long attempt, BitSet keyGroups, SplitCatalog splits, InputOffsets offsets) {}

  /** A request lasts for one to two of these, and so covers the longest wait of a read. */
  private static final long REQUEST_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final Clock clock;
  private final Runnable wakeUpTask;
  private final ChangeSignal signal = new ChangeSignal();
  private volatile @Nullable Snapshot snapshot;
  private volatile long requestEndNanos = Long.MIN_VALUE;

  public AppliedOffsets(Clock clock, Runnable wakeUpTask) {
    this.clock = clock;
    this.wakeUpTask = wakeUpTask;
  }

  public void requestOffsets() {
    long nowNanos = clock.getElapsedNanos();
    if (requestEndNanos < nowNanos + REQUEST_NANOS) {
      requestEndNanos = nowNanos + 2 * REQUEST_NANOS;
      wakeUpTask.run();
    }
  }

  /** Returns null before the task's first epoch. */
  public @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  /** See {@link ChangeSignal#getNextChange}. */
  public CompletableFuture<?> getNextChange() {
    return signal.getNextChange();
  }

  boolean isRequested() {
    long endNanos = requestEndNanos;
    return endNanos != Long.MIN_VALUE && clock.getElapsedNanos() < endNanos;
  }

  void publishSnapshot(Snapshot newSnapshot) {
    snapshot = newSnapshot;
    signal.signalChange();
  }
}
