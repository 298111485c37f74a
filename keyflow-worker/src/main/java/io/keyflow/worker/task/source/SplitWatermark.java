package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.time.EventTime;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.WatermarkProgress;
import io.keyflow.worker.shuffle.Watermark;
import java.time.Duration;

/**
 * The watermark and the idleness of one split (K7), which continue from its position. It compares
 * each event's time with the wall clock and with its record's timestamp, and passes what remains to
 * an {@link EventTimeline}. See journal/clocks.md.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitWatermark {
  /** Sums of a few timestamps and durations within this bound cannot overflow. */
  private static final long MAX_MAGNITUDE_MILLIS = 1L << 60;

  private static final long MIN_STEP_MILLIS = 1000;

  /** In 1973. A record timestamp below it is in seconds, or was never set. */
  private static final long MIN_RECORD_TIMESTAMP = 100_000_000_000L;

  /** The years 2001 to 2096 in seconds. As milliseconds, they are five weeks of 1970. */
  private static final long MIN_SECONDS_TIMESTAMP = 1_000_000_000L;

  private static final long MAX_SECONDS_TIMESTAMP = 4_000_000_000L;

  /** A longer time between two signs of progress is not counted as reading time. */
  private static final long MAX_READING_GAP_NANOS = SECONDS.toNanos(1);

  /** Periods of half the jump delay: events in four of them span at least the whole delay. */
  private static final int LIVE_PERIOD_COUNT = 4;

  private static final int MIN_LIVE_JUMP_PERIOD_COUNT = 2;

  /** A shorter gap can be the time that a recovery has taken, which is not counted as silence. */
  private static final long MIN_BACKFILL_AGE_MILLIS = 120_000;

  /** Shorter durations are left out of positions, which keeps those of busy splits small. */
  private static final long MIN_STORED_DURATION_NANOS = MILLISECONDS.toNanos(100);

  /** Precedes every reading of a monotonic clock, also after a shift to another worker's clock. */
  static final long NEVER_CONFIRMED_NANOS = Long.MIN_VALUE / 4;

  private final long maxDisorderMillis;
  private final long maxSkewMillis;
  private final long maxStepMillis;
  private final long idleTimeoutNanos;
  private final long periodNanos;
  private final EventTimeline timeline;

  /** Unlike the timeline, it counts times ahead of their records, and never decreases. */
  private long maxEventMillis = EventTimeline.NONE;

  private boolean hasNewEvents;
  private long sampleNanos;
  private long progressNanos;
  private long activeNanos;
  private long headNanos;

  /** For how long earlier readers found the split empty after {@code activeNanos}. */
  private long restoredEmptyNanos;

  private long readUpToNanos = Long.MIN_VALUE;

  // The events of the present period whose time agrees with the wall clock, less all others.
  private long liveEventExcess;
  private long latestLiveMillis;
  private long periodReadingNanos;
  private int livePeriodCount;

  SplitWatermark(EventTime<?> eventTime, Duration jumpDelay, long nowNanos) {
    maxDisorderMillis = convertToMillis(eventTime.maxDisorder());
    maxSkewMillis = convertToMillis(eventTime.maxClockSkew());
    maxStepMillis = Math.max(MIN_STEP_MILLIS, maxSkewMillis + maxDisorderMillis);
    idleTimeoutNanos = NANOSECONDS.convert(eventTime.idleTimeout());
    periodNanos = jumpDelay.toNanos() / 2;
    timeline = new EventTimeline(maxDisorderMillis, maxStepMillis, jumpDelay.toNanos());
    sampleNanos = nowNanos;
    progressNanos = nowNanos;
    activeNanos = nowNanos;
    headNanos = nowNanos;
  }

  /** Adds an event, in offset order. {@code recordTimestamp} is at most {@code wallMillis}. */
  void addEvent(long eventMillis, long recordTimestamp, long wallMillis) {
    long latestMillis = wallMillis + maxSkewMillis;
    if (eventMillis > latestMillis + maxDisorderMillis || eventMillis < -MAX_MAGNITUDE_MILLIS) {
      return;
    }
    maxEventMillis = Math.max(maxEventMillis, eventMillis);
    // A clock that is slightly fast must not use up the disorder that other events are allowed.
    long timestamp = eventMillis > latestMillis ? wallMillis : eventMillis;
    long previousHeadMillis = timeline.getHeadMillis();
    if (isUnsetOrInSeconds(timestamp)) {
      // It counts only in a split without better timestamps, and holds back no other split.
      if (previousHeadMillis < MAX_SECONDS_TIMESTAMP) {
        timeline.addTimestamp(timestamp, 0);
      }
      return;
    }
    hasNewEvents = true;
    long silenceMillis = 0;
    if (timestamp >= wallMillis - maxStepMillis - maxDisorderMillis) {
      liveEventExcess++;
      latestLiveMillis = timestamp;
      silenceMillis = NANOSECONDS.toMillis(sampleNanos - headNanos);
      // A backfill that pauses cannot contradict a jump to the present, so that needs lasting
      // input.
      if (livePeriodCount < MIN_LIVE_JUMP_PERIOD_COUNT
          && previousHeadMillis >= MAX_SECONDS_TIMESTAMP
          && timestamp
              > previousHeadMillis + maxStepMillis + silenceMillis + MIN_BACKFILL_AGE_MILLIS) {
        return;
      }
    } else {
      liveEventExcess--;
    }
    boolean isAheadOfRecord =
        timestamp > recordTimestamp + maxSkewMillis && recordTimestamp >= MIN_RECORD_TIMESTAMP;
    // A gap in live input is no jump, because as much time has passed here.
    timeline.addTimestamp(isAheadOfRecord ? recordTimestamp : timestamp, silenceMillis);
    if (timeline.getHeadMillis() > previousHeadMillis) {
      headNanos = sampleNanos;
    }
  }

  /** Records the progress of reading. See {@link SplitState#addSample}. */
  void addSample(long newReadUpToNanos, boolean seemsEmpty, long nowNanos) {
    if (hasNewEvents || seemsEmpty || newReadUpToNanos > readUpToNanos) {
      long durationNanos = Math.min(nowNanos - progressNanos, MAX_READING_GAP_NANOS);
      progressNanos = nowNanos;
      timeline.addReadingTime(durationNanos);
      followLiveMajority(durationNanos);
    }
    if (hasNewEvents) {
      activeNanos = nowNanos;
      restoredEmptyNanos = 0;
    }
    hasNewEvents = false;
    readUpToNanos = newReadUpToNanos;
    sampleNanos = nowNanos;
  }

  /** Records that the input has been paused for memory since the last progress. */
  void addMemoryPause(long nowNanos) {
    timeline.addPausedTime(Math.min(nowNanos - progressNanos, MAX_READING_GAP_NANOS));
    progressNanos = nowNanos;
  }

  Watermark getWatermark() {
    long millis = subtractDisorder(timeline.getTrustedMillis());
    long emptyNanos = getEmptyNanos();
    // A split that was idle stays so, but no watermark passes it until this reader has confirmed
    // that.
    return emptyNanos > 0 && emptyNanos >= idleTimeoutNanos
        ? new Watermark(millis, true, Math.max(readUpToNanos, NEVER_CONFIRMED_NANOS))
        : new Watermark(millis, false);
  }

  /** Returns the watermark in the form that {@link Watermark#applyFirstJumps} needs. */
  Watermark getMergeableWatermark() {
    Watermark watermark = getWatermark();
    if (watermark.isIdle() || watermark.millis() != Long.MIN_VALUE) {
      return watermark;
    }
    // A file's header can precede its first event.
    long firstMillis = timeline.getNextTrustedMillis();
    return Watermark.ofFirstJump(
        subtractDisorder(isUnsetOrInSeconds(firstMillis) ? timeline.getHeadMillis() : firstMillis));
  }

  /** Returns the watermark of a split that has no further events. */
  Watermark getEndedWatermark() {
    return Watermark.ofEndedSplit(
        subtractDisorder(timeline.getTrustedMillis()),
        Math.max(maxEventMillis, timeline.getHeadMillis()));
  }

  /** Continues from a checkpoint, or from the end of a replayed segment. */
  void restorePosition(SplitPosition position) {
    WatermarkProgress progress = position.getWatermarkProgress();
    timeline.restoreTimes(
        position.hasEventTimeMillis()
            ? position.getEventTimeMillis() + maxDisorderMillis + 1
            : EventTimeline.NONE,
        position.hasPendingEventTimeMillis()
            ? position.getPendingEventTimeMillis()
            : EventTimeline.NONE,
        progress.getJumpsList());
    maxEventMillis =
        Math.max(
            maxEventMillis,
            progress.hasMaxEventMillis() ? progress.getMaxEventMillis() : timeline.getHeadMillis());
    restoredEmptyNanos = MILLISECONDS.toNanos(progress.getEmptyMillis());
    activeNanos = sampleNanos - restoredEmptyNanos;
    headNanos = sampleNanos - MILLISECONDS.toNanos(progress.getSilenceMillis());
    latestLiveMillis = progress.getLatestLiveMillis();
    liveEventExcess = progress.getLiveEventExcess();
    periodReadingNanos = MILLISECONDS.toNanos(progress.getPeriodReadingMillis());
    livePeriodCount = progress.getLivePeriodCount();
  }

  void writePosition(SplitPosition.Builder position) {
    long trustedMillis = timeline.getTrustedMillis();
    if (trustedMillis != EventTimeline.NONE) {
      position.setEventTimeMillis(subtractDisorder(trustedMillis));
    }
    position.clearPendingEventTimeMillis();
    if (timeline.getHeadMillis() > trustedMillis) {
      position.setPendingEventTimeMillis(timeline.getHeadMillis());
    }
    WatermarkProgress progress = createProgress();
    position.clearWatermarkProgress();
    if (progress.getSerializedSize() > 0) {
      position.setWatermarkProgress(progress);
    }
  }

  private WatermarkProgress createProgress() {
    WatermarkProgress.Builder progress =
        WatermarkProgress.newBuilder()
            .setEmptyMillis(convertToStoredMillis(getEmptyNanos()))
            .setSilenceMillis(convertToStoredMillis(sampleNanos - headNanos));
    timeline.writeJumps(progress);
    if (maxEventMillis > timeline.getHeadMillis()) {
      progress.setMaxEventMillis(maxEventMillis);
    }
    if (latestLiveMillis > Math.max(0, timeline.getTrustedMillis())) {
      progress
          .setLatestLiveMillis(latestLiveMillis)
          .setLiveEventExcess(liveEventExcess)
          .setPeriodReadingMillis(NANOSECONDS.toMillis(periodReadingNanos))
          .setLivePeriodCount(livePeriodCount);
    }
    return progress.build();
  }

  /** Returns for how long the split is confirmed to have had no event. */
  private long getEmptyNanos() {
    return hasNewEvents
        ? 0
        : Math.max(readUpToNanos, activeNanos + restoredEmptyNanos) - activeNanos;
  }

  private static long convertToStoredMillis(long durationNanos) {
    return durationNanos < MIN_STORED_DURATION_NANOS ? 0 : NANOSECONDS.toMillis(durationNanos);
  }

  /**
   * A producer whose clock is behind cancels every jump of the others. It cannot hold back a
   * lasting majority that agrees with the wall clock.
   */
  private void followLiveMajority(long durationNanos) {
    periodReadingNanos += durationNanos;
    if (periodReadingNanos < periodNanos) {
      return;
    }
    if (liveEventExcess < 0) {
      livePeriodCount = 0;
    } else if (liveEventExcess > 0) {
      livePeriodCount = Math.min(livePeriodCount + 1, LIVE_PERIOD_COUNT);
      if (livePeriodCount == LIVE_PERIOD_COUNT) {
        timeline.trustTimestamp(latestLiveMillis);
      }
    }
    liveEventExcess = 0;
    periodReadingNanos = 0;
  }

  private long subtractDisorder(long timestamp) {
    return timestamp == EventTimeline.NONE ? Long.MIN_VALUE : timestamp - maxDisorderMillis - 1;
  }

  private static boolean isUnsetOrInSeconds(long timestamp) {
    return timestamp < MAX_SECONDS_TIMESTAMP
        && (timestamp <= 0 || timestamp >= MIN_SECONDS_TIMESTAMP);
  }

  private static long convertToMillis(Duration duration) {
    return Math.min(MILLISECONDS.convert(duration), MAX_MAGNITUDE_MILLIS);
  }
}
