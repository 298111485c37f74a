package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.util.List;

/**
 * The part of the {@link Rounds} of a worker that is not a gateway. Usually no timer fires: the
 * source's delivery causes the round's message to the gateway, and the gateway's message causes the
 * delivery to the keyed tasks.
 */
final class MemberFlushPolicy implements FlushPolicy {
  /** Records for the worker's own key groups wait until then for the gateway's message. */
  private static final double TASK_PHASE = 0.95;

  private final RoundFlusher linkFlusher;
  private final RoundFlusher taskFlusher;

  MemberFlushPolicy(
      Scheduler scheduler,
      Clock clock,
      Rounds rounds,
      List<PeerLink> links,
      List<ChannelWriter> taskInputs) {
    linkFlusher =
        new RoundFlusher(
            scheduler,
            clock,
            rounds,
            LinkKind.GATHER.getPhase(),
            new FlushTarget(links, List.of()),
            null);
    taskFlusher =
        new RoundFlusher(
            scheduler, clock, rounds, TASK_PHASE, new FlushTarget(List.of(), taskInputs), null);
  }

  @Override
  public void requestFlush(long nowNanos, boolean hasReceived) {
    if (linkFlusher.hasTimer() || linkFlusher.hasFlushedInRound(nowNanos)) {
      linkFlusher.requestFlush(nowNanos);
    } else {
      linkFlusher.flushContent(nowNanos);
    }
    if (hasReceived) {
      taskFlusher.flushContent(nowNanos);
    } else {
      taskFlusher.requestFlush(nowNanos);
    }
  }

  @Override
  public void cancelTimers() {
    linkFlusher.cancelTimer();
    taskFlusher.cancelTimer();
  }
}
