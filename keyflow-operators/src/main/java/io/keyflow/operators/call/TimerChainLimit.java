package io.keyflow.operators.call;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ends the periodic event-time timers of a stage whose bounded input has ended. At the final
 * watermark each timer is due, so they would never stop. A timer's depth is the number of timers
 * after the input's last event time that have led to it, each by registering the next.
 *
 * <p>The depths of a limited number of timers are stored, those that fire first. If there are more,
 * and one chain has reached the limit, the others that have got as far in event time end with it.
 *
 * <p>Thread ownership: the keyed task. A call changes only its own {@link Link}.
 */
final class TimerChainLimit {
  static final int MAX_CHAIN_LENGTH = 100;
  static final String REJECTION_CAUSE =
      "The bounded input has ended, and since its last event time over %d timers in a row have each registered the next. Register none if getWatermark() is EventTime.FINAL_WATERMARK, or override hasFiniteTimerChains()"
          .formatted(MAX_CHAIN_LENGTH);

  private static final int MAX_STORED_DEPTH_COUNT = 1 << 16;

  private record Timer(String key, long timestamp) {}

  /** The call of one timer, with the timers that it has registered and deleted. */
  static final class Link {
    private final Timer timer;
    private final int depth;
    private final List<Timer> successors = new ArrayList<>();
    private final List<Timer> deletedTimers = new ArrayList<>();

    private Link(Timer timer, int depth) {
      this.timer = timer;
      this.depth = depth;
    }

    /** Returns whether the call may register no event-time timer. */
    boolean isLast() {
      return depth >= MAX_CHAIN_LENGTH;
    }

    void addSuccessor(long timestamp) {
      successors.add(new Timer(timer.key(), timestamp));
    }

    void deleteTimer(long timestamp) {
      var deleted = new Timer(timer.key(), timestamp);
      successors.removeIf(deleted::equals);
      deletedTimers.add(deleted);
    }
  }

  private final NavigableMap<Timer, Integer> depthsByTimer =
      new TreeMap<>(Comparator.comparingLong(Timer::timestamp).thenComparing(Timer::key));
  private boolean hasOmittedDepths;
  private long firstEndTimestamp = Long.MAX_VALUE;

  /** Precedes the call of an event-time timer after the input's last event time. */
  Link beginCall(String key, long timestamp) {
    var timer = new Timer(key, timestamp);
    int defaultDepth = hasOmittedDepths && timestamp >= firstEndTimestamp ? MAX_CHAIN_LENGTH : 0;
    return new Link(timer, depthsByTimer.getOrDefault(timer, defaultDepth));
  }

  /** Follows a successful call. */
  void finishCall(Link link) {
    depthsByTimer.remove(link.timer);
    link.deletedTimers.forEach(depthsByTimer::remove);
    if (link.isLast()) {
      firstEndTimestamp = Math.min(firstEndTimestamp, link.timer.timestamp());
    }
    for (Timer successor : link.successors) {
      depthsByTimer.merge(successor, link.depth + 1, Math::max);
      if (depthsByTimer.size() > MAX_STORED_DEPTH_COUNT) {
        depthsByTimer.pollLastEntry();
        hasOmittedDepths = true;
      }
    }
  }

  void clear() {
    depthsByTimer.clear();
    hasOmittedDepths = false;
    firstEndTimestamp = Long.MAX_VALUE;
  }
}
