package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.time.TimeDomain;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key whose timers keep registering a due timer that is no later than the fired one. Such a
 * timer always comes first, so it would stop all others of its task.
 *
 * <p>Thread ownership: the keyed task, outside of calls.
 */
public final class TimerLoopDetector {
  /** A job may divide work into steps by registering the same timer again. */
  static final int MAX_REPETITION_COUNT = 100_000;

  private final Map<String, Integer> repetitionCountsByKey = new HashMap<>();
  private final TimerChainLimit chainLimit = new TimerChainLimit();

  TimerChainLimit getChainLimit() {
    return chainLimit;
  }

  /** Records a timer's call that has returned. Returns its failure if it exceeds the limit. */
  @Nullable Throwable checkCall(FunctionContext<?> context, TimeDomain domain, long timestamp) {
    long eventTimer = context.getMinRegisteredTimestamp(TimeDomain.EVENT_TIME);
    long processingTimer = context.getMinRegisteredTimestamp(TimeDomain.PROCESSING_TIME);
    boolean isEventTimerDue = eventTimer <= context.getWatermark();
    boolean isProcessingTimerDue = processingTimer <= context.getProcessingTime();
    if (!isEventTimerDue && !isProcessingTimerDue) {
      if (!repetitionCountsByKey.isEmpty()) {
        removeKey(context.getKey());
      }
      return null;
    }
    boolean isRepetition =
        domain == TimeDomain.EVENT_TIME
            ? eventTimer <= timestamp || (isProcessingTimerDue && !isEventTimerDue)
            : processingTimer <= timestamp;
    if (!isRepetition
        || requireNonNull(repetitionCountsByKey.merge(context.getKey(), 1, Integer::sum))
            <= MAX_REPETITION_COUNT) {
      return null;
    }
    return new IllegalStateException(
        "The key's timers have registered a due timer without a later timestamp over %d times in a row, last at %s %d"
            .formatted(MAX_REPETITION_COUNT, domain, timestamp));
  }

  public void removeKey(String key) {
    repetitionCountsByKey.remove(key);
  }

  public void clear() {
    repetitionCountsByKey.clear();
    chainLimit.clear();
  }
}
