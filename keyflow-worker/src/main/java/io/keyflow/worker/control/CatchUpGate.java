package io.keyflow.worker.control;

import io.keyflow.protocol.control.RegainProgress;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.dataflow.CatchUpSample;
import io.keyflow.worker.task.SourceConfig;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this worker answers queries again in a recovery (R2). It does so at once if it has
 * the catch-up markers and a lag under {@code source.catch-up-lag}. With {@code
 * source.serve-while-behind}, two timeouts also end the wait. Both start only when every member has
 * its state, because the replay cannot proceed before then.
 *
 * <ul>
 *   <li>The lag is awaited for {@link #TIMEOUT} after the replay has reached any regain offsets.
 *   <li>The regain offsets are awaited until no member has advanced towards them for {@link
 *       #TIMEOUT}. Each member reports its {@link RegainProgress}, and the leader combines them.
 * </ul>
 *
 * <p>Thread ownership: the control thread.
 */
final class CatchUpGate {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpGate.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** For the timeouts, and for a lag that decreases gradually. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

  private static final long NOT_YET = Long.MAX_VALUE;

  private final ControlContext context;
  private final Clock clock;
  private final SourceConfig config;
  private final Runnable openListener;
  private long markerNanos = NOT_YET;
  private long jobRestoredNanos = NOT_YET;
  private boolean hasOffsetsToRegain;
  private boolean hasRegainEnded;
  private RegainProgress progress = RegainProgress.REGAIN_PROGRESS_NONE;
  private CatchUpSample sample = new CatchUpSample(0, 0, 0);
  private long lastReadNanos;
  private long lastProcessingNanos;
  private boolean isWaiting;
  private boolean isCheckScheduled;

  CatchUpGate(ControlContext context, Runnable openListener) {
    this.context = context;
    this.clock = context.environment().getClock();
    this.config = context.settings().source();
    this.openListener = openListener;
  }

  /** Without offsets to regain, the timeout does not wait for markers that follow a backlog. */
  void startAttempt(boolean newHasOffsetsToRegain) {
    isWaiting = true;
    hasOffsetsToRegain = newHasOffsetsToRegain;
    hasRegainEnded = false;
    markerNanos = NOT_YET;
    jobRestoredNanos = NOT_YET;
    progress =
        hasOffsetsToRegain
            ? RegainProgress.REGAIN_PROGRESS_READING
            : RegainProgress.REGAIN_PROGRESS_NONE;
  }

  /** Ends the wait without calling the listener. */
  void cancelWait() {
    isWaiting = false;
    // Members that still wait need to learn of a blocked split.
    if (progress != RegainProgress.REGAIN_PROGRESS_BLOCKED) {
      progress = RegainProgress.REGAIN_PROGRESS_NONE;
    }
  }

  RegainProgress getProgress() {
    return progress;
  }

  void onJobRestored(boolean newHasRegainEnded) {
    jobRestoredNanos = Math.min(jobRestoredNanos, clock.getElapsedNanos());
    hasRegainEnded = hasOffsetsToRegain && newHasRegainEnded;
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
    boolean hasTimedOut =
        hasRegainEnded || hasTimedOutSince(hasOffsetsToRegain ? markerNanos : jobRestoredNanos);
    if ((hasTimedOut && config.serveWhileBehind())
        || (hasMarkers && context.dataflow().getLagMillis() < config.catchUpLag().toMillis())) {
      if (hasOffsetsToRegain && !hasMarkers) {
        reportStall();
      }
      cancelWait();
      openListener.run();
      return;
    }
    if (hasOffsetsToRegain) {
      updateProgress();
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

  private void updateProgress() {
    CatchUpSample previous = sample;
    sample = context.dataflow().sampleCatchUp();
    if (sample.regainDistance() != previous.regainDistance()) {
      lastReadNanos = clock.getElapsedNanos();
    }
    if (sample.processedRecordCount() != previous.processedRecordCount()) {
      lastProcessingNanos = clock.getElapsedNanos();
    }
    RegainProgress current = classifyProgress();
    if (current != progress) {
      progress = current;
      context.reports().requestReport();
    }
  }

  private RegainProgress classifyProgress() {
    if (!hasTimedOutSince(lastReadNanos)) {
      return RegainProgress.REGAIN_PROGRESS_READING;
    }
    if (sample.regainDistance() > 0) {
      return RegainProgress.REGAIN_PROGRESS_BLOCKED;
    }
    return markerNanos == NOT_YET && !hasTimedOutSince(lastProcessingNanos)
        ? RegainProgress.REGAIN_PROGRESS_APPLYING
        : RegainProgress.REGAIN_PROGRESS_NONE;
  }

  private boolean hasTimedOutSince(long startNanos) {
    return clock.getElapsedNanos() - TIMEOUT.toNanos() >= Math.max(startNanos, jobRestoredNanos);
  }

  private void reportStall() {
    long attempt = context.lifecycle().getProgress().attempt.value();
    LOG.warn(
        "The replay of attempt {} has stalled before the input positions of an earlier attempt. Answers lack that input until it continues, as their lag_ms shows",
        attempt);
    context.environment().getEventLog().recordEvent("catch_up_stalled", Map.of("attempt", attempt));
  }
}
