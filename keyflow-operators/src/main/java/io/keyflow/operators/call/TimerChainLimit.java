package io.keyflow.operators.call;

import java.util.HashMap;
import java.util.Map;

/**
 * Ends the periodic event-time timers of a stage whose bounded input has ended. At the final
 * watermark each timer is due, so they would never stop. It counts, for a sample of the keys, the
 * timers after the input's last event time that register another. Timers fire in timestamp order,
 * so when one key exceeds the limit, the others have got as far, and the limit applies to all.
 *
 * <p>Thread ownership: the keyed task.
 */
final class TimerChainLimit {
  static final int MAX_CHAIN_LENGTH = 100;
  static final String REJECTION_CAUSE =
      "The bounded input has ended, and since its last event time a key's timers have registered further ones over %d times. Register none if getWatermark() is EventTime.FINAL_WATERMARK, or override hasFiniteTimerChains()"
          .formatted(MAX_CHAIN_LENGTH);

  private static final int MAX_SAMPLED_KEY_COUNT = 1024;

  private final Map<String, Integer> lengthsByKey = new HashMap<>();
  private long maxTimestamp = Long.MAX_VALUE;

  /** Returns whether the timer at {@code timestamp} may register another. */
  boolean permitsSuccessor(long timestamp) {
    return timestamp <= maxTimestamp;
  }

  /** Records a successful call of an event-time timer after the input's last event time. */
  void recordCall(String key, long timestamp, boolean hasSuccessor) {
    if (!hasSuccessor) {
      lengthsByKey.remove(key);
    } else if (lengthsByKey.size() < MAX_SAMPLED_KEY_COUNT || lengthsByKey.containsKey(key)) {
      int length = lengthsByKey.getOrDefault(key, 0) + 1;
      lengthsByKey.put(key, length);
      if (length >= MAX_CHAIN_LENGTH) {
        maxTimestamp = Math.min(maxTimestamp, timestamp);
      }
    }
  }

  void clear() {
    lengthsByKey.clear();
    maxTimestamp = Long.MAX_VALUE;
  }
}
