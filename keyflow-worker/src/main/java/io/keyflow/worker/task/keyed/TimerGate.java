package io.keyflow.worker.task.keyed;

import io.keyflow.worker.shuffle.Progress;

/**
 * Keeps a task's processing-time timers behind its input, from the start of an epoch or a lag of
 * over a second until the task has caught up (T1). An event that was in the input before a timer's
 * timestamp thus precedes that timer, however long the job was interrupted.
 *
 * <p>Thread ownership: the keyed task's thread. Times in milliseconds are cluster times.
 */
final class TimerGate {
  /** A task with at most this lag has caught up, once it has applied the input of that moment. */
  private static final long MAX_CAUGHT_UP_LAG_MILLIS = 500;

  private static final long MAX_OPEN_LAG_MILLIS = 1000;

  private long inputMillis = Progress.UNKNOWN_TIME;
  private long openingMillis = Long.MAX_VALUE;
  private boolean isOpen;

  /** The time of the input whose watermark has no due event-time timer left. */
  private long firedInputMillis = Progress.UNKNOWN_TIME;

  // The input that becomes the fired one when the timers up to its watermark have fired.
  private long pendingInputMillis = Progress.UNKNOWN_TIME;
  private long pendingWatermarkMillis = Long.MIN_VALUE;

  /** Records a {@link Progress#dueMillis} of the task's input. */
  void advanceInput(long newInputMillis, long nowMillis) {
    inputMillis = newInputMillis;
    if (inputMillis >= nowMillis - MAX_CAUGHT_UP_LAG_MILLIS) {
      openingMillis = Math.min(openingMillis, nowMillis);
    }
    isOpen |= inputMillis >= openingMillis;
  }

  /** Returns whether every split upstream has been read to an end that it had in this epoch. */
  boolean isInputConfirmed() {
    return inputMillis != Progress.UNKNOWN_TIME;
  }

  /** Returns the time up to which timers are due. */
  long advanceDueMillis(long nowMillis) {
    if (inputMillis < nowMillis - MAX_OPEN_LAG_MILLIS) {
      isOpen = false;
      openingMillis = Long.MAX_VALUE;
    }
    return isOpen ? nowMillis : Math.min(inputMillis, nowMillis);
  }

  /**
   * Returns the {@link Progress#dueMillis} for later stages, which precedes the output of this
   * task's remaining timers.
   *
   * @param nextTimerMillis the first processing-time timer, or {@code Long.MAX_VALUE}
   * @param firedMillis the watermark up to which all event-time timers have fired
   */
  long computeOutputMillis(long nextTimerMillis, long firedMillis, long watermarkMillis) {
    if (firedMillis >= watermarkMillis) {
      firedInputMillis = inputMillis;
      pendingInputMillis = inputMillis;
      pendingWatermarkMillis = Long.MIN_VALUE;
    } else if (firedMillis >= pendingWatermarkMillis) {
      firedInputMillis = pendingInputMillis;
      pendingInputMillis = inputMillis;
      pendingWatermarkMillis = watermarkMillis;
    }
    return nextTimerMillis == Long.MAX_VALUE
        ? firedInputMillis
        : Math.min(firedInputMillis, Math.max(nextTimerMillis, Long.MIN_VALUE + 1) - 1);
  }
}
