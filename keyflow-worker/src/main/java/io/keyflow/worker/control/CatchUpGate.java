package io.keyflow.worker.control;

import io.keyflow.runtime.Clock;
import io.keyflow.worker.dataflow.CatchUpSample;
import io.keyflow.worker.task.SourceConfig;
import java.time.Duration;

/**
 * Decides when this worker answers for all of its keys again in a recovery (R2). It does so at once
 * if it has finished its replay and has a lag under {@code source.catch-up-lag}. The replay's
 * timers, and with {@code source.serve-while-behind} also the lag, are awaited for only {@link
 * #TIMEOUT}, from when every member has its state and the replay has reached any catch-up offsets.
 * Those offsets have no timeout, and a watermark that waits for idle splits has a longer one. A
 * deployment answers no key early (R4), so with that setting it awaits only the replay, and no
 * backlog.
 *
 * <p>Thread ownership: the control thread.
 */
final class CatchUpGate {

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Such a watermark is admitted about a second after its arrival (K7). */
  private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(3);

  /** For the timeouts, and for a lag that decreases gradually. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

  private static final long NOT_YET = Long.MAX_VALUE;

  private final ControlContext context;
  private final Clock clock;
  private final SourceConfig config;
  private final Runnable openListener;
  private long markerNanos = NOT_YET;
  private long jobRestoredNanos = NOT_YET;
  private boolean hasCatchUpOffsets;
  private boolean awaitsOnlyReplay;

  private boolean isWaiting;
  private boolean isCheckScheduled;

  CatchUpGate(ControlContext context, Runnable openListener) {
    this.context = context;
    this.clock = context.environment().getClock();
    this.config = context.settings().source();
    this.openListener = openListener;
  }

  /** Without catch-up offsets, the timeout does not wait for markers that follow a backlog. */
  void startAttempt(boolean newHasCatchUpOffsets, boolean newAwaitsOnlyReplay) {
    awaitsOnlyReplay = newAwaitsOnlyReplay;
    isWaiting = true;
    hasCatchUpOffsets = newHasCatchUpOffsets;
    markerNanos = NOT_YET;
    jobRestoredNanos = NOT_YET;
  }

  /** Ends the wait without calling the listener. */
  void cancelWait() {
    isWaiting = false;
  }

  void onJobRestored() {
    jobRestoredNanos = Math.min(jobRestoredNanos, clock.getElapsedNanos());
    checkProgress();
  }

  /** Every task has the catch-up marker of every source, and so knows its lag. */
  void onCatchUpMarkers() {
    markerNanos = clock.getElapsedNanos();
    checkProgress();
  }

  void onLagDropped() {
    if (markerNanos != NOT_YET) {
      checkProgress();
    }
  }

  private void checkProgress() {
    if (!isWaiting) {
      return;
    }
    boolean hasMarkers = markerNanos != NOT_YET;
    boolean hasTimedOut = hasTimedOutSince(hasCatchUpOffsets ? markerNanos : jobRestoredNanos);
    if ((hasTimedOut && config.serveWhileBehind()) || (hasMarkers && isCaughtUp(hasTimedOut))) {
      cancelWait();
      openListener.run();
      return;
    }
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      context
          .scheduler()
          .schedule(
              CHECK_INTERVAL,
              () -> {
                isCheckScheduled = false;
                checkProgress();
              });
    }
  }

  private boolean isCaughtUp(boolean hasTimedOut) {
    CatchUpSample sample = context.dataflow().sampleCatchUp();
    return (awaitsOnlyReplay || sample.lagMillis() < config.catchUpLag().toMillis())
        && (sample.isReplayed() || hasTimedOut);
  }

  private boolean hasTimedOutSince(long startNanos) {
    long nowNanos = clock.getElapsedNanos();
    long waitStartNanos = Math.max(startNanos, jobRestoredNanos);
    return nowNanos - TIMEOUT.toNanos() >= waitStartNanos
        && (nowNanos - WATERMARK_TIMEOUT.toNanos() >= waitStartNanos
            || !context.dataflow().sampleCatchUp().isAwaitingWatermark());
  }
}
