package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.UnknownFieldSet;
import io.keyflow.api.time.EventTime;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.ExpiryLimit;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.task.JobClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The times of one keyed task in one epoch. It gives them to the operator, and records those that a
 * checkpoint restores.
 *
 * <p>Invariants: processing time is the cluster's (T2). Source time, on which TTL runs, passes no
 * timer that was due before it (T1). An epoch starts with the greatest source time of the stage's
 * tasks, so a task that can be behind the others records how far its own key groups have expired.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class StageClocks {
  /**
   * Smaller corrections of the cluster time are errors of its measurement, and are not followed
   * backwards.
   */
  private static final long MIN_BACKWARD_STEP_MILLIS = 1000;

  /** A barrier's source time, with the times up to which timers were due at its arrival. */
  private record PendingSourceTime(
      long sourceMillis, long watermarkMillis, long processingMillis) {}

  private final KeyedOperator operator;
  private final Clock clock;
  private final JobClock jobClock;
  private final TimerGate timerGate;
  private final @Nullable Duration timeToLive;

  /** In a stage with an index, a key has expired only once it is removed (Q7). */
  private final boolean isExpiryLogged;

  private final boolean isBounded;
  private final StageWatermark.Builder saved;
  private final BitSet keyGroups;
  private final long restoredJobMillis;

  /** The restored limits of this task's key groups, until it has fired their overdue timers. */
  private final List<ExpiryLimit> expiryLimits = new ArrayList<>();

  private long forwardedSourceMillis = Long.MIN_VALUE;
  private long processingMillis;
  private long dueMillis = Long.MIN_VALUE;
  private boolean isOutputIdle;

  /** Later stages may have advanced up to this processing time while the output was idle. */
  private long idleUntilMillis = Long.MIN_VALUE;

  private @Nullable PendingSourceTime pending;

  /** Continues the clocks of {@code plan} in {@code operator}, which has the plan's key groups. */
  StageClocks(
      KeyedTask.Definition<?> definition,
      KeyedOperator operator,
      KeyedTaskPlan plan,
      TimerGate timerGate) {
    this.operator = operator;
    this.timerGate = timerGate;
    clock = definition.clock();
    jobClock = plan.epoch().jobClock();
    timeToLive = definition.stage().timeToLive();
    isExpiryLogged = !definition.stage().indexes().isEmpty();
    // Merging the tasks' clocks would multiply the fields of earlier releases.
    saved = plan.clocks().toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    restoredJobMillis = saved.hasJobTimeMillis() ? saved.getJobTimeMillis() : Long.MIN_VALUE;
    if (saved.hasJobTimeMillis()) {
      jobClock.startOnce(saved.getJobTimeMillis(), clock.getElapsedNanos());
    }
    operator.advanceWatermark(saved.getEventTimeMillis());
    isBounded = definition.eventTime().isBounded();
    if (saved.hasInputEndMillis()) {
      operator.endEventTime(saved.getInputEndMillis());
    }
    keyGroups = plan.keyGroups();
    saved.getExpiryLimitsList().forEach(this::restoreLimit);
    if (saved.hasMaxExpiredTimeMillis()) {
      operator.expireKeysUpTo(saved.getMaxExpiredTimeMillis());
    }
    operator.advanceSourceTime(saved.getSourceTimeMillis());
    if (saved.getSnapshotTimes().hasIdleUntilMillis()) {
      idleUntilMillis = saved.getSnapshotTimes().getIdleUntilMillis();
    }
    advanceToPresent(false);
  }

  /**
   * Must precede the calls of each step.
   *
   * @param isStateFull whether input is paused until this worker's state shrinks. Timers then do
   *     not wait for the input, which waits for them
   */
  void advanceToPresent(boolean isStateFull) {
    long clusterMillis = clock.getClusterMillis();
    if (clusterMillis > processingMillis
        || clusterMillis <= processingMillis - MIN_BACKWARD_STEP_MILLIS) {
      processingMillis = clusterMillis;
    }
    dueMillis = isStateFull ? processingMillis : timerGate.advanceDueMillis(processingMillis);
    operator.advanceProcessingTime(processingMillis, dueMillis);
    idleUntilMillis = isOutputIdle ? processingMillis : idleUntilMillis;
    // Idle advance can take the watermark beyond the end of bounded input.
    operator.setMinTimerOutputMillis(
        saved.hasInputEndMillis() && saved.getEventTimeMillis() > saved.getInputEndMillis()
            ? Math.max(idleUntilMillis, saved.getEventTimeMillis() + 1)
            : idleUntilMillis);
    long nowNanos = clock.getElapsedNanos();
    operator.advanceJobTime(jobClock.convertToJobMillis(nowNanos));
    operator.getHeldEvents().advanceTime(nowNanos);
  }

  /** Sets whether later stages may advance their event time without this one. */
  void setOutputIdle(boolean newIsOutputIdle) {
    isOutputIdle = newIsOutputIdle;
  }

  long getProcessingMillis() {
    return processingMillis;
  }

  /** Returns whether a processing-time timer is overdue, but waits for the input (T1). */
  boolean isTimerWaitingForInput() {
    long timerMillis = operator.getNextProcessingTimerMillis();
    return timerMillis > dueMillis && timerMillis <= processingMillis;
  }

  /** Returns the time up to which processing-time timers are due. */
  long getDueMillis() {
    return dueMillis;
  }

  long getEventTimeMillis() {
    return saved.getEventTimeMillis();
  }

  void advanceEventTime(long watermarkMillis) {
    if (watermarkMillis > saved.getEventTimeMillis()) {
      saved.setEventTimeMillis(watermarkMillis);
      operator.advanceWatermark(watermarkMillis);
    }
  }

  /** Returns the operator's watermark, which unlike {@link #getEventTimeMillis} can be final. */
  long getDueEventMillis() {
    return saved.hasInputEndMillis() ? EventTime.FINAL_WATERMARK : getEventTimeMillis();
  }

  /** Makes the watermark final if the input's {@link Watermark#endMillis} shows its end (K15). */
  void applyInputEnd(long endMillis) {
    if (endMillis != Watermark.NOT_ENDED && awaitsInputEnd()) {
      saved.setInputEndMillis(endMillis);
      operator.endEventTime(endMillis);
    }
  }

  /** A leaving worker lacks the other workers' input, so it cannot tell the end. */
  private boolean awaitsInputEnd() {
    return isBounded && !saved.hasInputEndMillis() && !keyGroups.isEmpty();
  }

  /** Returns the greatest watermark at which the output of no event-time timer is late. */
  long getTimerLimitMillis() {
    long timerMillis = operator.getNextEventTimerMillis();
    return timerMillis == Long.MAX_VALUE
        ? Watermark.NO_TIMER_LIMIT
        : Math.max(timerMillis, Long.MIN_VALUE + 1) - 1;
  }

  /**
   * Takes the times of {@code barrier}, and returns the barrier for later stages. Keys expire only
   * with {@link #applySourceTime}.
   */
  Barrier recordBarrier(Barrier barrier) {
    long previousJobMillis =
        saved.hasJobTimeMillis() ? saved.getJobTimeMillis() : JobClock.UNKNOWN_TIME;
    if (barrier.jobTimeMillis() > previousJobMillis) {
      saved.setJobTimeMillis(barrier.jobTimeMillis());
    }
    long admittedMillis = admitSourceTime(barrier.sourceTimeMillis());
    // A leaving worker's barrier lacks the other workers' input, so its time is not the stage's.
    if (!keyGroups.isEmpty()) {
      saved.setSourceTimeMillis(Math.max(saved.getSourceTimeMillis(), admittedMillis));
    }
    recordExpiredTime();
    if (admittedMillis != Long.MIN_VALUE) {
      expiryLimits.forEach(limit -> applyLimit(limit, Long.MAX_VALUE));
      expiryLimits.clear();
    }
    recordExpiryLimits();
    recordDelayedCalls();
    long limitMillis = Math.min(admittedMillis, operator.getHeldEvents().getSourceTimeLimit());
    // It never decreases, so a later task that skips a barrier does not stay behind the others.
    forwardedSourceMillis =
        Math.max(forwardedSourceMillis, Math.min(barrier.sourceTimeMillis(), limitMillis));
    return barrier.limitSourceTime(forwardedSourceMillis);
  }

  /** Returns the clocks of the latest barrier's snapshot. */
  StageWatermark getSavedClocks() {
    return saved.build();
  }

  /** Directly follows the start of the snapshot. */
  void applySourceTime() {
    operator.advanceSourceTime(saved.getSourceTimeMillis());
  }

  /**
   * Expires again what a barrier of an earlier attempt had expired, after the replay of that
   * attempt's input and timers (R4). Its job time beyond the restored one was rolled back, so the
   * writes of the replay may precede that.
   */
  void regainSourceTime(long earlierMillis) {
    if (keyGroups.isEmpty()) {
      return; // No handoff would pass that time on, so the stage's could decrease (K6).
    }
    saved.setSourceTimeMillis(
        Math.max(saved.getSourceTimeMillis(), Math.min(earlierMillis, restoredJobMillis)));
    applySourceTime();
  }

  /**
   * Returns the source time to apply at a barrier, or {@code Long.MIN_VALUE}. No key may expire
   * before a timer that was due earlier, and that could read or write it.
   */
  private long admitSourceTime(long sourceMillis) {
    PendingSourceTime previous = pending;
    var latest = new PendingSourceTime(sourceMillis, getDueEventMillis(), processingMillis);
    if (haveTimersFired(latest.watermarkMillis(), latest.processingMillis())) {
      pending = null;
      return sourceMillis;
    }
    if (previous != null
        && !haveTimersFired(previous.watermarkMillis(), previous.processingMillis())) {
      return Long.MIN_VALUE;
    }
    pending = latest;
    return previous == null ? Long.MIN_VALUE : previous.sourceMillis();
  }

  private boolean haveTimersFired(long watermarkMillis, long timeMillis) {
    return getTimerLimitMillis() >= watermarkMillis
        && operator.getNextProcessingTimerMillis() > timeMillis;
  }

  /**
   * A snapshot has expired keys that no sweep has removed yet. A longer TTL must not revive them.
   */
  private void recordExpiredTime() {
    if (timeToLive != null
        && !isExpiryLogged
        && saved.getSourceTimeMillis() >= MILLISECONDS.convert(timeToLive)) {
      saved.setMaxExpiredTimeMillis(
          Math.max(
              saved.getMaxExpiredTimeMillis(),
              saved.getSourceTimeMillis() - MILLISECONDS.convert(timeToLive)));
    }
  }

  private void restoreLimit(ExpiryLimit limit) {
    BitSet limited = KeyGroupSets.decode(limit.getKeyGroups());
    limited.and(keyGroups);
    if (!limited.isEmpty()) {
      expiryLimits.add(JobTime.createExpiryLimit(limited, limit.getMaxExpiredTimeMillis()));
      applyLimit(expiryLimits.getLast(), limit.getMaxExpiredTimeMillis());
    }
  }

  private void applyLimit(ExpiryLimit limit, long timestamp) {
    KeyGroupSets.decode(limit.getKeyGroups()).stream()
        .forEach(keyGroup -> operator.limitExpiry(keyGroup, timestamp));
  }

  private void recordExpiryLimits() {
    saved.clearExpiryLimits().addAllExpiryLimits(expiryLimits);
    // Another task may have regained a greater source time, up to the restored job time.
    boolean mayTrailOtherTasks =
        !isExpiryLogged && !keyGroups.isEmpty() && saved.getSourceTimeMillis() < restoredJobMillis;
    if (timeToLive != null
        && (mayTrailOtherTasks || !haveTimersFired(getDueEventMillis(), processingMillis))) {
      BitSet others = (BitSet) keyGroups.clone();
      expiryLimits.forEach(limit -> others.andNot(KeyGroupSets.decode(limit.getKeyGroups())));
      saved.addExpiryLimits(
          JobTime.createExpiryLimit(
              others, saved.hasMaxExpiredTimeMillis() ? saved.getMaxExpiredTimeMillis() : -1));
    }
  }

  private void recordDelayedCalls() {
    HeldEvents heldEvents = operator.getHeldEvents();
    SnapshotTimes.Builder times =
        SnapshotTimes.newBuilder()
            .setAwaitsInputEnd(awaitsInputEnd() || operator.hasOpenProcessingWindows())
            .setHasDelayedCalls(
                !haveTimersFired(getDueEventMillis(), processingMillis)
                    || heldEvents.getSizeBytes() > 0);
    if (heldEvents.getReadUpToLimitMillis() != Long.MAX_VALUE) {
      times.setHeldReadUpToMillis(heldEvents.getReadUpToLimitMillis());
    }
    if (idleUntilMillis > saved.getEventTimeMillis()) {
      times.setIdleUntilMillis(idleUntilMillis);
    }
    saved.setSnapshotTimes(times);
  }
}
