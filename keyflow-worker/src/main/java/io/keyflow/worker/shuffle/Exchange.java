package io.keyflow.worker.shuffle;

import io.keyflow.protocol.runtime.Clock;
import io.keyflow.protocol.runtime.NodeEnvironment;
import io.keyflow.protocol.runtime.Scheduler;
import io.keyflow.protocol.transport.Transport;
import io.micrometer.core.instrument.DistributionSummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs a worker's routers and links on the I/O thread of the shuffle transport: the exchange
 * thread.
 *
 * <p>Full batches, barriers, catch-up markers and needed credit are sent at once. Partly filled
 * batches and watermarks share {@code shuffle.message-budget}: after sending n of them, the worker
 * waits for the time that n messages are worth. A record on an idle worker is therefore not
 * delayed, and batches grow with the load and the number of links.
 *
 * <p>Thread ownership: any thread may call the public methods.
 */
public final class Exchange {
  private final ShuffleConfig config;
  private final Clock clock;
  private final Scheduler scheduler;
  private final BatchPool pool = new BatchPool();
  private final PeerConnections connections;
  private final AtomicBoolean isStepScheduled = new AtomicBoolean();
  private final long nanosPerMessage;

  // Confined to the exchange thread.
  private List<Router> routers = List.of();
  private List<PeerLink> links = List.of();
  private long nextFlushNanos;
  private boolean isFlushScheduled;

  /** Starts to accept connections from other workers on {@code port}. */
  public Exchange(NodeEnvironment environment, ShuffleConfig config, long incarnation, int port) {
    this.config = config;
    this.clock = environment.getClock();
    this.nanosPerMessage = Duration.ofSeconds(1).toNanos() / config.messageBudget();
    Transport transport = environment.createTransport("shuffle");
    this.scheduler = transport.getScheduler();
    DistributionSummary sentMessageBytes =
        DistributionSummary.builder("keyflow.shuffle.sent")
            .description("Messages sent to other workers")
            .baseUnit("bytes")
            .register(environment.getMeterRegistry());
    var codec = new ShuffleCodec(transport.getAllocator(), pool);
    connections =
        new PeerConnections(
            transport,
            new PeerConnection.Context(incarnation, codec, clock, sentMessageBytes),
            this::wakeUp);
    connections.startListening(port);
  }

  /** Returns channels to which the caller adds every stage before {@link #startAttempt}. */
  public AttemptChannels createChannels(AttemptChannels.Membership membership) {
    return new AttemptChannels(membership, config, pool, this::wakeUp);
  }

  /** Discards everything in flight and starts to use {@code channels}. */
  public void startAttempt(AttemptChannels channels) {
    scheduler.execute(
        () ->
            enterAttempt(
                channels.getAttempt(), channels.getRouters(), channels.getLinksByIncarnation()));
  }

  /** Discards everything in flight, for an attempt of which this worker is not a member. */
  public void skipAttempt(long attempt) {
    scheduler.execute(() -> enterAttempt(attempt, List.of(), Map.of()));
  }

  /** Resumes the inputs that these checkpoints block, and ignores their remaining barriers. */
  public void abortCheckpointsUpTo(long checkpointId) {
    scheduler.execute(
        () -> {
          routers.forEach(router -> router.abortCheckpointsUpTo(checkpointId));
          wakeUp();
        });
  }

  /** Returns the peers of the current attempt that cannot be connected or do not answer. */
  public List<Long> getUnreachableIncarnations() {
    return connections.getUnreachableIncarnations();
  }

  /** Returns for how long some peer has been unreachable, or 0. Any thread may call this. */
  public long getOutageNanos(long nowNanos) {
    return connections.getOutageNanos(nowNanos);
  }

  private void enterAttempt(
      long attempt, List<Router> newRouters, Map<Long, PeerLink> linksByIncarnation) {
    routers = newRouters;
    links = List.copyOf(linksByIncarnation.values());
    connections.startAttempt(attempt, linksByIncarnation);
    wakeUp();
  }

  private void wakeUp() {
    if (!isStepScheduled.getAndSet(true)) {
      scheduler.execute(this::runStep);
    }
  }

  private void runStep() {
    isStepScheduled.set(false);
    long nowNanos = clock.getElapsedNanos();
    for (Router router : routers) {
      router.transferElements(nowNanos);
    }
    for (PeerLink link : links) {
      if (link.hasUrgentContent()) {
        link.sendContent();
      }
    }
    if (isFlushScheduled) {
      return;
    }
    if (nowNanos >= nextFlushNanos) {
      flushLinks();
    } else if (links.stream().anyMatch(PeerLink::hasDeferrableContent)) {
      isFlushScheduled = true;
      scheduler.schedule(Duration.ofNanos(nextFlushNanos - nowNanos), this::flushLinks);
    }
  }

  private void flushLinks() {
    isFlushScheduled = false;
    nextFlushNanos = clock.getElapsedNanos();
    for (PeerLink link : links) {
      if (link.hasDeferrableContent()) {
        link.sendContent();
        nextFlushNanos += nanosPerMessage;
      }
    }
  }
}
