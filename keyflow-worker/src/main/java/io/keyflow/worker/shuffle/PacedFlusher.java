package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which partly filled batches are sent. After a pause in the traffic they are
 * sent at once, so a record on an idle worker is not delayed, and batches grow with the load.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class PacedFlusher {
  private final Scheduler scheduler;
  private final Clock clock;
  private final FlushTarget target;
  private final IntToLongFunction waitNanosByFlushCount;
  private long nextFlushNanos;
  private Scheduler.@Nullable Cancellable timer;

  PacedFlusher(
      Scheduler scheduler,
      Clock clock,
      FlushTarget target,
      IntToLongFunction waitNanosByFlushCount) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.target = target;
    this.waitNanosByFlushCount = waitNanosByFlushCount;
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Sends the waiting content now if the rate allows it, and otherwise as soon as it does. */
  void requestFlush(long nowNanos) {
    if (timer != null || !target.hasContent()) {
      return;
    }
    if (nowNanos >= nextFlushNanos) {
      flushContent();
    } else {
      timer = scheduler.schedule(Duration.ofNanos(nextFlushNanos - nowNanos), this::flushContent);
    }
  }

  private void flushContent() {
    timer = null;
    nextFlushNanos =
        clock.getElapsedNanos() + waitNanosByFlushCount.applyAsLong(target.flushContent());
  }
}
