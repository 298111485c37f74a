package io.keyflow.worker.task.keyed;

/**
 * Tells whether a keyed task has taken its input so late that the {@link WatermarkGate} of another
 * task can be ahead of its own (R4).
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class InputDelay {
  /** No gate admits a watermark sooner after its arrival. */
  private static final long MIN_DELAY_NANOS = 100_000_000;

  /** A gate admits a watermark within about this time, and is then level with the others. */
  private static final long RECOVERY_NANOS = 1_500_000_000;

  private static final long NEVER = Long.MIN_VALUE;

  private long previousStepNanos = NEVER;
  private long backlogStartNanos = NEVER;
  private long delayEndNanos = NEVER;

  /** Precedes each step. */
  void recordStep(boolean hasInput, long nowNanos) {
    if (backlogStartNanos == NEVER) {
      backlogStartNanos = nowNanos;
    } else if (nowNanos - backlogStartNanos >= MIN_DELAY_NANOS) {
      delayEndNanos = nowNanos + RECOVERY_NANOS;
    }
    backlogStartNanos = hasInput ? backlogStartNanos : NEVER;
    previousStepNanos = nowNanos;
  }

  boolean isDelayed(boolean hasInput, long nowNanos) {
    long startNanos = backlogStartNanos == NEVER ? previousStepNanos : backlogStartNanos;
    return nowNanos < delayEndNanos || (hasInput && nowNanos - MIN_DELAY_NANOS >= startNanos);
  }
}
