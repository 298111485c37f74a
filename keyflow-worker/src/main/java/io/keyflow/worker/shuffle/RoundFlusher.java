package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sends partly filled batches at one phase of the {@link Rounds}. After a pause in the traffic it
 * sends at once, so a record in an idle cluster is not delayed.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class RoundFlusher {
  private static final int IDLE_ROUND_COUNT = 3;

  private final Scheduler scheduler;
  private final Clock clock;
  private final Rounds rounds;
  private final double phase;
  private final FlushTarget target;
  private final @Nullable Runnable tickListener;
  private Scheduler.@Nullable Cancellable timer;
  private long lastFlushNanos;

  /**
   * With a {@code tickListener}, the timer repeats while it finds content, and the listener follows
   * each of its runs. Otherwise a timer runs only while content is waiting.
   */
  RoundFlusher(
      Scheduler scheduler,
      Clock clock,
      Rounds rounds,
      double phase,
      FlushTarget target,
      @Nullable Runnable tickListener) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.rounds = rounds;
    this.phase = phase;
    this.target = target;
    this.tickListener = tickListener;
    lastFlushNanos = clock.getElapsedNanos() - IDLE_ROUND_COUNT * rounds.getPeriodNanos();
  }

  boolean hasTimer() {
    return timer != null;
  }

  boolean hasFlushedInRound(long nowNanos) {
    return nowNanos - lastFlushNanos
        <= rounds.getPeriodNanos() - rounds.getNanosUntilStart(nowNanos);
  }

  /** Ensures that the waiting content is sent at the next phase, or earlier. */
  void requestFlush(long nowNanos) {
    if (timer != null || !target.hasContent()) {
      return;
    }
    if (nowNanos - lastFlushNanos >= IDLE_ROUND_COUNT * rounds.getPeriodNanos()) {
      flushContent(nowNanos);
    } else {
      startTimer(nowNanos);
    }
  }

  /** Sends the waiting content now. */
  void flushContent(long nowNanos) {
    cancelTimer();
    if (target.flushContent() > 0) {
      lastFlushNanos = nowNanos;
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void startTimer(long nowNanos) {
    timer =
        scheduler.schedule(Duration.ofNanos(rounds.getNanosUntil(phase, nowNanos)), this::onTimer);
  }

  private void onTimer() {
    timer = null;
    long nowNanos = clock.getElapsedNanos();
    flushContent(nowNanos);
    if (tickListener != null) {
      if (lastFlushNanos == nowNanos) {
        startTimer(nowNanos);
      }
      tickListener.run();
    }
  }
}
