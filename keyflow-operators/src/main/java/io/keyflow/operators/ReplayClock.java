package io.keyflow.operators;

import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.ReplayTimeline.Barrier;
import io.keyflow.state.store.GroupedKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each call of a fallback's replay the clocks under which it first ran (R2, K6).
 *
 * <p>Only the barriers around a call are known. It sees the processing time of the later one, and
 * its writes get that one's job time, so no timer fires and no key expires earlier than the first
 * time. A key's processing time never decreases. {@link #getAwaitedTimerMillis} covers the timers
 * that these rules postpone.
 *
 * <p>Thread ownership: the keyed task.
 */
public final class ReplayClock {
  /** Further keys share one entry of {@link #timesByKeyHash}, which postpones their timers. */
  private static final int MAX_KEY_COUNT = 100_000;

  /**
   * The least processing time and end index of a key's next call, and whether it has read a time or
   * emitted.
   */
  private record KeyTimes(
      long processingMillis, int endIndex, boolean hasReadTime, boolean hasEventOutput) {}

  /** After this long, timers that had run late stop catching up, which may be impossible. */
  private static final long MAX_LATE_TIMER_CATCH_UP_MILLIS = 1000;

  private static final long NO_TIME = Long.MIN_VALUE;

  private final ReplayTimeline timeline;
  private final long lostDurationMillis;
  private final Map<Long, KeyTimes> timesByKeyHash = new HashMap<>();
  private final Map<Long, Long> wallMillisByUndoneTimer = new HashMap<>();
  private KeyTimes otherKeyTimes;
  private long wallMillis;
  private boolean isInputComplete;
  private boolean hasFreeMemory = true;
  private boolean usesPresentTime;
  private boolean isOrderingEnabled;
  private boolean hasPostponedInput;
  private boolean hasPostponedOutput;

  // The duration of consecutive steps in which timers have read a recorded time.
  private long timerCatchUpMillis;
  private long lastTimerStepMillis;
  private boolean isTimerStep;

  private long maxLostTimerDelayMillis = Long.MAX_VALUE;
  private long maxEventDelayMillis;
  private long maxTimerDelayMillis;
  private long maxPostponedTimerMillis = NO_TIME;

  /**
   * Creates the clock of one task and epoch.
   *
   * @param awaitedTimerMillis the {@link #getAwaitedTimerMillis} of the restored state, or 0
   * @param hasUnknownKeyTimes whether the restored state had {@link #hasKeyTimes}
   */
  public ReplayClock(
      ReplayTimeline timeline,
      long lostDurationMillis,
      long awaitedTimerMillis,
      boolean hasUnknownKeyTimes) {
    this.timeline = timeline;
    this.lostDurationMillis = lostDurationMillis;
    otherKeyTimes =
        hasUnknownKeyTimes || !timeline.isRecorded()
            ? new KeyTimes(Long.MAX_VALUE, timeline.getBarrierCount(), true, true)
            : new KeyTimes(NO_TIME, 0, false, false);
    hasPostponedOutput = hasUnknownKeyTimes;
    if (awaitedTimerMillis > 0) {
      maxPostponedTimerMillis = awaitedTimerMillis;
      maxEventDelayMillis = Math.max(0, awaitedTimerMillis - timeline.getEndMillis());
    }
  }

  /**
   * Must precede the calls that see {@code newWallMillis}.
   *
   * @param newIsInputComplete whether the task has the catch-up marker
   * @param newHasFreeMemory whether events and timers may wait for that marker
   */
  public void advanceTime(
      long newWallMillis, boolean newIsInputComplete, boolean newHasFreeMemory) {
    timerCatchUpMillis += isTimerStep ? lastTimerStepMillis : 0;
    lastTimerStepMillis = isTimerStep ? newWallMillis - wallMillis : 0;
    isTimerStep = false;
    wallMillis = newWallMillis;
    isInputComplete = newIsInputComplete;
    hasFreeMemory = newHasFreeMemory;
  }

  /** Returns the time up to which a timer of the replay may have fired in the lost checkpoint. */
  public long getAwaitedTimerMillis() {
    return Math.min(maxPostponedTimerMillis, timeline.getEndMillis() + getMaxDelayMillis());
  }

  /** Returns whether the clocks of some key's next call depend on its earlier calls. */
  public boolean hasKeyTimes() {
    return !timesByKeyHash.isEmpty() || otherKeyTimes.endIndex() > 0;
  }

  /**
   * Returns whether a processing-time timer fires only before a later event of its key, because an
   * event that has not been replayed yet may delete it.
   */
  public boolean areTimersSuspended() {
    return timeline.isRecorded() && !isInputComplete && hasFreeMemory;
  }

  /**
   * Sets whether every key's events are applied in the order of their barriers. Otherwise the
   * output of an event gets the range of a later one that has overtaken it.
   */
  public void setOrderingEnabled(boolean isEnabled) {
    isOrderingEnabled = isEnabled;
  }

  /** Sets the greatest delay of any timer that the stage had registered by the lost checkpoint. */
  public void setMaxLostTimerDelayMillis(long delayMillis) {
    maxLostTimerDelayMillis = delayMillis;
  }

  /** Returns whether each event must be deferred, because an earlier one may still arrive. */
  boolean ordersAllKeys() {
    return isOrderingEnabled && areTimersSuspended() && !usesPresentTime;
  }

  /**
   * Returns whether some output may have a later range than it first had, as when a function drops
   * duplicates, and the replay delivers the later one first.
   */
  public boolean hasPostponedOutput() {
    return hasPostponedOutput || hasPostponedInput || usesPresentTime;
  }

  /** Records an earlier stage's {@link #hasPostponedOutput}, so that no range expires a key. */
  public void markInputAsPostponed() {
    hasPostponedInput = true;
  }

  boolean hasPostponedInput() {
    return hasPostponedInput;
  }

  boolean isInputComplete() {
    return isInputComplete;
  }

  ReplayTimeline getTimeline() {
    return timeline;
  }

  /** {@code metadata} must have the source timestamp with which the record arrived. */
  BarrierRange findRecordRange(RecordMetadata metadata) {
    if (isInputComplete) {
      return timeline.getNewInputRange();
    }
    return ReplayTimeline.isEncodedRange(metadata.getSourceTimestamp())
        ? timeline.decodeRange(metadata.getSourceTimestamp())
        : timeline.findRecordRange(
            HeldSplitNumbers.removeMark(metadata.getSplit()), metadata.getSourceOffset());
  }

  /** Returns a processing time by which a call of {@code range} had run, even if it was held. */
  long getProcessingMillis(BarrierRange range) {
    int index = timeline.getCompletionIndex(range.endIndex());
    return index == timeline.getBarrierCount()
        ? wallMillis
        : Math.min(wallMillis, timeline.getBarrier(index).maxProcessingMillis());
  }

  ReplayedCall createEventCall(GroupedKey key, BarrierRange range) {
    return createCall(computeKeyHash(key), range, null);
  }

  private ReplayedCall createCall(
      long keyHash, BarrierRange range, HeldItem.@Nullable Timer timer) {
    long millis = Math.max(getProcessingMillis(range), getKeyMillis(keyHash));
    long minMillis =
        Math.max(
            timeline.getBarrier(range.startIndex()).minProcessingMillis(),
            timeline.getResumeMillis(range.startIndex() + 1));
    if (timer == null) {
      minMillis =
          Math.clamp(
              timeline.getFirstEventMillis(range.startIndex()),
              minMillis,
              Math.max(minMillis, millis));
    }
    return new ReplayedCall(
        this, keyHash, range, millis, isNewInput(range) ? 0 : millis - minMillis, timer);
  }

  ReplayedCall createTimerCall(GroupedKey key, HeldItem.Timer timer) {
    long keyHash = computeKeyHash(key);
    long timestamp = timer.timestamp();
    int minEndIndex = getKeyTimes(keyHash).endIndex();
    if (timer.domain() == TimeDomain.EVENT_TIME) {
      int index = timeline.findBarrierIndex(Barrier::watermarkMillis, timestamp);
      return createCall(keyHash, new BarrierRange(index - 1, Math.max(index, minEndIndex)), timer);
    }
    if (timestamp > addTimerDelay(timeline.getEndMillis())) {
      return new ReplayedCall(this, keyHash, timeline.getNewInputRange(), wallMillis, 0, timer);
    }
    int dueIndex = timeline.findBarrierIndex(Barrier::maxProcessingMillis, timestamp);
    long resumeMillis = timeline.getResumeMillis(dueIndex);
    usesPresentTime |=
        timerCatchUpMillis > MAX_LATE_TIMER_CATCH_UP_MILLIS
            && timeline.hasRunDelayedCalls(Math.min(dueIndex, timeline.getBarrierCount() - 1));
    long dueMillis = Math.min(wallMillis, Math.max(timestamp, resumeMillis));
    long millis = Math.max(dueMillis, getKeyMillis(keyHash));
    long minMillis =
        Math.max(0, timestamp) - (timestamp <= maxPostponedTimerMillis ? getMaxDelayMillis() : 0);
    var range =
        new BarrierRange(
            timeline.findBarrierIndex(Barrier::maxProcessingMillis, minMillis) - 1,
            Math.max(minEndIndex, timeline.findBarrierIndex(Barrier::minProcessingMillis, millis)));
    return new ReplayedCall(this, keyHash, range, millis, millis - dueMillis, timer);
  }

  /** The end indexes of a key's output never decrease, so a later stage may sort by them. */
  BarrierRange getOutputRange(ReplayedCall call) {
    int endIndex = Math.max(call.range.endIndex(), getKeyTimes(call.keyHash).endIndex());
    return new BarrierRange(call.range.startIndex(), timeline.getCompletionIndex(endIndex));
  }

  /** Records the effects of a call that has been committed. */
  void recordCommit(ReplayedCall call, boolean hasOutput) {
    KeyTimes previous = getKeyTimes(call.keyHash);
    // An earlier call may have stored the time that it read.
    boolean dependsOnTime = call.hasReadTime || previous.hasReadTime();
    boolean mayPostponeTimers;
    if (call.timer == null || call.timer.domain() == TimeDomain.EVENT_TIME) {
      mayPostponeTimers = dependsOnTime && !(isInputComplete && isNewInput(call.range));
      maxEventDelayMillis = Math.max(maxEventDelayMillis, dependsOnTime ? call.delayMillis : 0);
    } else {
      long delayMillis = call.hasReadTime ? call.delayMillis : 0;
      mayPostponeTimers = delayMillis > 0 || call.timer.timestamp() <= maxPostponedTimerMillis;
      isTimerStep |= call.hasReadTime && call.processingMillis < wallMillis;
      maxTimerDelayMillis = Math.max(maxTimerDelayMillis, delayMillis);
    }
    if (hasMovedTimer(call)
        || (mayUseSystemClock(call) && (call.probe == null || call.probe.followsSystemClock()))) {
      maxPostponedTimerMillis = Math.max(maxPostponedTimerMillis, call.futureTimerMillis);
      maxEventDelayMillis =
          Math.max(maxEventDelayMillis, call.delayMillis + wallMillis - call.processingMillis);
    }
    if (mayPostponeTimers) {
      maxPostponedTimerMillis = Math.max(maxPostponedTimerMillis, call.maxRegisteredMillis);
    }
    // A call that only changes state can decide what the key's next call does, as in a join.
    var times =
        new KeyTimes(
            Math.max(previous.processingMillis(), call.processingMillis),
            Math.max(previous.endIndex(), call.range.endIndex()),
            dependsOnTime,
            previous.hasEventOutput() || (hasOutput && call.timer == null));
    // Without ordering, an overtaken call that emits may also have swapped outputs with a later
    // one.
    hasPostponedOutput |=
        call.timer == null
            && (!hasOutput || !isOrderingEnabled)
            && previous.hasEventOutput()
            && call.range.endIndex() < previous.endIndex();
    if (!times.equals(previous)) {
      setKeyTimes(call.keyHash, times);
    }
  }

  /**
   * Gives all later calls the present time. Without deferral, a timer from a recorded time could
   * fire before the event of another split that had deleted it.
   */
  void advanceAllKeysToPresent() {
    usesPresentTime = true;
  }

  /** Gives the key's later calls the present time. Returns false if {@code call} had it. */
  boolean advanceKeyToPresent(ReplayedCall call) {
    if (call.processingMillis == wallMillis) {
      return false;
    }
    advanceKeyToPresent(call.keyHash);
    return true;
  }

  void advanceKeyToPresent(GroupedKey key) {
    advanceKeyToPresent(computeKeyHash(key));
  }

  private void advanceKeyToPresent(long keyHash) {
    boolean hasReadTime = getKeyTimes(keyHash).hasReadTime();
    setKeyTimes(
        keyHash, new KeyTimes(Long.MAX_VALUE, timeline.getBarrierCount(), hasReadTime, true));
  }

  /** A call that fails now may have had output, unless it stayed held until the lost checkpoint. */
  void recordFailure(ReplayedCall call) {
    int count = timeline.getBarrierCount();
    for (int index = call.range.endIndex(); index < count && !hasPostponedOutput; index++) {
      hasPostponedOutput =
          !timeline.getBarrier(index).hasDelayedCalls() || timeline.hasRunDelayedCalls(index);
    }
  }

  /** Exempts a deferred key from {@link #MAX_KEY_COUNT}. The size of held events limits those. */
  void reserveKeyTimes(GroupedKey key) {
    timesByKeyHash.putIfAbsent(computeKeyHash(key), otherKeyTimes);
  }

  private void setKeyTimes(long keyHash, KeyTimes times) {
    if (timesByKeyHash.size() < MAX_KEY_COUNT || timesByKeyHash.containsKey(keyHash)) {
      timesByKeyHash.put(keyHash, times);
    } else {
      otherKeyTimes = times;
    }
  }

  /** Returns the latest timer of the replay that may first have been due at {@code millis}. */
  long addTimerDelay(long millis) {
    return Math.clamp(maxPostponedTimerMillis, millis, millis + getMaxDelayMillis());
  }

  long getWallMillis() {
    return wallMillis;
  }

  /** Records the {@link ReplayedCall#futureTimerMillis} of a call that will be repeated. */
  void recordUndoneTimer(long timestamp) {
    wallMillisByUndoneTimer.put(timestamp, wallMillis);
  }

  /** A timer is absolute if an undone call has registered the same one at an earlier time. */
  boolean mayUseSystemClock(ReplayedCall call) {
    return call.futureTimerMillis != NO_TIME
        && !isNewInput(call.range)
        && wallMillisByUndoneTimer.getOrDefault(call.futureTimerMillis, wallMillis)
            >= wallMillis - 1;
  }

  /** Returns whether the call cannot have had its timer the first time, as with a rounded clock. */
  private boolean hasMovedTimer(ReplayedCall call) {
    return call.futureTimerMillis != NO_TIME
        && !isNewInput(call.range)
        && call.futureTimerMillis - getProcessingMillis(call.range) > maxLostTimerDelayMillis;
  }

  long getLostDurationMillis() {
    return lostDurationMillis;
  }

  private static long computeKeyHash(GroupedKey key) {
    return ((long) key.text().hashCode() << Integer.SIZE) | key.keyGroup();
  }

  private boolean isNewInput(BarrierRange range) {
    return range.startIndex() == timeline.getBarrierCount() - 1;
  }

  private long getMaxDelayMillis() {
    return maxEventDelayMillis + maxTimerDelayMillis;
  }

  private long getKeyMillis(long keyHash) {
    return usesPresentTime
        ? wallMillis
        : Math.min(wallMillis, getKeyTimes(keyHash).processingMillis());
  }

  private KeyTimes getKeyTimes(long keyHash) {
    return timesByKeyHash.isEmpty()
        ? otherKeyTimes
        : timesByKeyHash.getOrDefault(keyHash, otherKeyTimes);
  }
}
