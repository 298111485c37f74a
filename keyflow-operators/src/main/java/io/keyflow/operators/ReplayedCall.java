package io.keyflow.operators;

import io.keyflow.api.time.TimeDomain;
import org.jspecify.annotations.Nullable;

/**
 * The times that a {@link ReplayClock} gives one call of the job's code, and that call's use of
 * them.
 *
 * <p>Thread ownership: the thread of the call.
 */
final class ReplayedCall {
  final long keyHash;
  final BarrierRange range;
  final long processingMillis;

  /**
   * By how much {@link #processingMillis} can exceed the call's first time or, for a
   * processing-time timer, the time at which it is due.
   */
  final long delayMillis;

  /** Null for an event. */
  final HeldItem.@Nullable Timer timer;

  boolean hasReadTime;

  /** The latest registered processing-time timer whose delay fits in the lost duration. */
  long maxRegisteredMillis = Long.MIN_VALUE;

  /** The least delay of those timers. */
  long minTimerDelayMillis = Long.MAX_VALUE;

  /** The latest timer within the lost duration from the present, perhaps by the system clock. */
  long futureTimerMillis = Long.MIN_VALUE;

  /** Whether the registration of such a timer undoes the call and defers its key. */
  boolean isDeferrable;

  /** Whether the call is undone in any case. It runs only to show the timers that it registers. */
  boolean needsOrdering;

  /** Null unless the call's key was deferred. */
  @Nullable SystemClockProbe probe;

  private final ReplayClock clock;

  ReplayedCall(
      ReplayClock clock,
      long keyHash,
      BarrierRange range,
      long processingMillis,
      long delayMillis,
      HeldItem.@Nullable Timer timer) {
    this.clock = clock;
    this.keyHash = keyHash;
    this.range = range;
    this.processingMillis = processingMillis;
    this.delayMillis = delayMillis;
    this.timer = timer;
  }

  long readProcessingMillis() {
    hasReadTime = true;
    return processingMillis;
  }

  void recordTimer(TimeDomain domain, long timestamp) {
    if (domain == TimeDomain.PROCESSING_TIME
        && timer == null
        && !hasReadTime
        && timestamp >= clock.getWallMillis()
        && timestamp - clock.getWallMillis() <= clock.getLostDurationMillis()) {
      futureTimerMillis = Math.max(futureTimerMillis, timestamp);
    }
    if (domain == TimeDomain.PROCESSING_TIME
        && timestamp >= processingMillis
        && timestamp - processingMillis <= clock.getLostDurationMillis()) {
      minTimerDelayMillis = Math.min(minTimerDelayMillis, timestamp - processingMillis);
      maxRegisteredMillis = Math.max(maxRegisteredMillis, timestamp);
    }
  }

  boolean needsDeferral() {
    if (isDeferrable && futureTimerMillis != Long.MIN_VALUE) {
      clock.recordUndoneTimer(futureTimerMillis);
      return true;
    }
    return needsOrdering
        || (isDeferrable && maxRegisteredMillis != Long.MIN_VALUE)
        || (probe != null
            && probe.recordCall(
                clock.mayUseSystemClock(this) ? futureTimerMillis : SystemClockProbe.NO_TIMER));
  }

  /** Returns whether the call has registered a timer that may have fired in a lost checkpoint. */
  boolean hasShortTimer() {
    return maxRegisteredMillis != Long.MIN_VALUE || futureTimerMillis != Long.MIN_VALUE;
  }

  /**
   * Returns whether to repeat the call instead of recording {@code failure}. One that depends on
   * the time may have succeeded in a retry before the lost checkpoint, so its key returns to the
   * present.
   */
  boolean prepareRetry(Throwable failure) {
    boolean isRetried =
        !FunctionCaller.needsReplacementAfter(failure)
            && hasReadTime
            && clock.advanceKeyToPresent(this);
    if (!isRetried) {
      clock.recordFailure(this);
    }
    return isRetried;
  }

  /** Returns an upper bound on the job time with which the call's changes were first stamped. */
  long getMaxJobMillis() {
    ReplayTimeline timeline = clock.getTimeline();
    // A held event keeps the job time of its arrival.
    int index = timer == null ? range.endIndex() : timeline.getCompletionIndex(range.endIndex());
    return index == timeline.getBarrierCount()
        ? Long.MAX_VALUE
        : timeline.getBarrier(index).maxJobMillis();
  }

  long encodeRange() {
    return clock.getTimeline().encodeRange(range);
  }

  long encodeOutputRange() {
    return clock.getTimeline().encodeRange(clock.getOutputRange(this));
  }

  void recordCommit(boolean hasOutput) {
    clock.recordCommit(this, hasOutput);
  }
}
