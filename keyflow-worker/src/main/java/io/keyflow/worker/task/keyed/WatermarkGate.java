package io.keyflow.worker.task.keyed;

import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.task.source.SplitLag;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays a watermark that leaves out idle splits until each of them has been found empty after its
 * arrival (K7). A split's idleness is always a report about the past: when a burst reaches several
 * idle splits, the first one to be read would otherwise make the others' events late.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class WatermarkGate {
  /** Covers {@link SplitLag#END_VALIDITY_NANOS}, and a producer's writes to several splits. */
  private static final long MARGIN_NANOS = 1_000_000_000;

  private static final long MIN_INTERVAL_NANOS = 100_000_000;
  private static final int MAX_PENDING_COUNT = 64;

  private record Pending(long millis, long arrivalNanos) {}

  /** In ascending order of both components. */
  private final Deque<Pending> pending = new ArrayDeque<>();

  /** Returns the time to which the stage may advance, or {@code Long.MIN_VALUE}. */
  long admitWatermark(Watermark watermark, long nowNanos) {
    // A sender or a new split that has no time yet must not cancel the pending watermarks.
    if (watermark.millis() == Long.MIN_VALUE) {
      return Long.MIN_VALUE;
    }
    if (watermark.idleReadUpToNanos() == Watermark.NO_IDLE_SPLIT) {
      pending.clear();
      return watermark.millis();
    }
    // A split that has become active again lowers the watermarks that were computed without it.
    Pending lowered = null;
    while (!pending.isEmpty() && pending.getLast().millis() > watermark.millis()) {
      lowered = pending.removeLast();
    }
    if (lowered != null) {
      pending.addLast(new Pending(watermark.millis(), lowered.arrivalNanos()));
    } else if (pending.isEmpty() || shouldAppend(watermark, nowNanos)) {
      pending.addLast(new Pending(watermark.millis(), nowNanos));
    }
    long admittedMillis = Long.MIN_VALUE;
    while (!pending.isEmpty()
        && pending.getFirst().arrivalNanos() + MARGIN_NANOS <= watermark.idleReadUpToNanos()) {
      admittedMillis = pending.removeFirst().millis();
    }
    return admittedMillis;
  }

  /** A watermark that is left out here arrives again with the idle splits' next confirmation. */
  private boolean shouldAppend(Watermark watermark, long nowNanos) {
    Pending last = pending.getLast();
    return watermark.millis() > last.millis()
        && nowNanos - last.arrivalNanos() >= MIN_INTERVAL_NANOS
        && pending.size() < MAX_PENDING_COUNT;
  }
}
