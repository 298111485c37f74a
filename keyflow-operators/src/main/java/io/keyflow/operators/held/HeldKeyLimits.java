package io.keyflow.operators.held;

import static java.util.Comparator.comparingLong;

import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.async.TimeMultiset;
import io.keyflow.state.store.GroupedKey;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The times that the processing-time timers (T1) and the TTL (K6) of later stages must not pass,
 * because the output of held keys would precede them. The call scheduler has the same limits for
 * the keys that only await a call.
 *
 * <p>Thread ownership: the keyed task.
 */
final class HeldKeyLimits {
  private record Limit(long dueMillis, long sourceTime, long failureMillis, long number) {}

  private final Map<GroupedKey, Limit> limitsByKey = new HashMap<>();
  private final NavigableSet<Limit> dueLimits =
      new TreeSet<>(comparingLong(Limit::dueMillis).thenComparingLong(Limit::number));
  private final TimeMultiset sourceTimes = new TimeMultiset();
  private final boolean isStageAsync;
  private long nextNumber;

  HeldKeyLimits(boolean isStageAsync) {
    this.isStageAsync = isStageAsync;
  }

  /** Sets the limits of {@code key}, whose first item has been held since {@code failureMillis}. */
  void putKey(
      GroupedKey key, HeldKey header, HeldItem.@Nullable Event firstEvent, long failureMillis) {
    long dueMillis = header.readUpToMillis;
    long sourceTime = header.sourceTime;
    if (firstEvent != null) {
      dueMillis = Math.min(dueMillis, firstEvent.clocks().processingTime());
      // Only a call of a keyed function advances the source time of the header.
      sourceTime = isStageAsync ? firstEvent.clocks().sourceTime() : sourceTime;
    }
    HeldItem.Timer timer = header.failedTimer;
    if (timer != null && timer.domain() == TimeDomain.PROCESSING_TIME) {
      dueMillis = Math.min(dueMillis, Math.max(timer.timestamp(), Long.MIN_VALUE + 1) - 1);
    }
    removeKey(key);
    // Long.MIN_VALUE would tell later stages that some split has not been confirmed.
    var limit = new Limit(Math.max(0, dueMillis), sourceTime, failureMillis, nextNumber++);
    limitsByKey.put(key, limit);
    dueLimits.add(limit);
    sourceTimes.addTime(sourceTime);
  }

  void removeKey(GroupedKey key) {
    Limit limit = limitsByKey.isEmpty() ? null : limitsByKey.remove(key);
    if (limit != null) {
      dueLimits.remove(limit);
      sourceTimes.removeTime(limit.sourceTime());
    }
  }

  void clear() {
    limitsByKey.clear();
    dueLimits.clear();
    sourceTimes.clear();
  }

  /** Omits, also in later calls, the keys that have failed before {@code minFailureMillis}. */
  long getDueLimitMillis(long minFailureMillis) {
    while (!dueLimits.isEmpty() && dueLimits.first().failureMillis() < minFailureMillis) {
      dueLimits.removeFirst();
    }
    return dueLimits.isEmpty() ? Long.MAX_VALUE : dueLimits.first().dueMillis();
  }

  long getSourceTimeLimit() {
    return sourceTimes.getMinimum();
  }
}
