package io.keyflow.worker.shuffle;

import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.util.List;
import java.util.Set;

/** A gateway's part of the {@link Rounds}. Its own tasks get their input with the other workers. */
final class GatewayFlushPolicy implements FlushPolicy {
  private final RoundFlusher[] flushers;

  /** {@code tickListener} follows each run of a timer. */
  GatewayFlushPolicy(
      Scheduler scheduler,
      Clock clock,
      Rounds rounds,
      List<PeerLink> links,
      List<ChannelWriter> taskInputs,
      Runnable tickListener) {
    // A link between two gateways of one machine both gathers and scatters.
    var gather = new FlushTarget(selectLinks(links, Set.of(LinkKind.GATHER)), List.of());
    var remote = new FlushTarget(selectLinks(links, Set.of(LinkKind.REMOTE)), List.of());
    var scatter =
        new FlushTarget(selectLinks(links, Set.of(LinkKind.GATHER, LinkKind.SCATTER)), taskInputs);
    flushers =
        new RoundFlusher[] {
          new RoundFlusher(
              scheduler, clock, rounds, LinkKind.GATHER.getPhase(), gather, tickListener),
          new RoundFlusher(
              scheduler, clock, rounds, LinkKind.REMOTE.getPhase(), remote, tickListener),
          new RoundFlusher(
              scheduler, clock, rounds, LinkKind.SCATTER.getPhase(), scatter, tickListener)
        };
  }

  @Override
  public void requestFlush(long nowNanos, boolean hasReceived) {
    for (RoundFlusher flusher : flushers) {
      flusher.requestFlush(nowNanos);
    }
  }

  @Override
  public boolean isTicking() {
    for (RoundFlusher flusher : flushers) {
      if (flusher.hasTimer()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void cancelTimers() {
    for (RoundFlusher flusher : flushers) {
      flusher.cancelTimer();
    }
  }

  private static List<PeerLink> selectLinks(List<PeerLink> links, Set<LinkKind> kinds) {
    return links.stream().filter(link -> kinds.contains(link.getKind())).toList();
  }
}
