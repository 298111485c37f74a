package io.keyflow.worker.shuffle;

import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.Transport;
import io.micrometer.core.instrument.DistributionSummary;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Runs a worker's routers and links on the I/O thread of the shuffle transport: the exchange
 * thread.
 *
 * <p>Full batches, barriers, catch-up markers, the progress that ends a recovery and needed credit
 * are sent at once, and partly filled batches and watermarks as a {@link FlushPolicy} decides.
 *
 * <p>In a large cluster, a gateway reads its connections only at its timers unless it aligns a
 * barrier, and another small worker runs its tasks on this thread. Neither applies in prompt mode:
 * during a handoff or a backlog, and after the start of an epoch.
 *
 * <p>Thread ownership: any thread may call the public methods.
 */
public final class Exchange {
  /** Covers a recovery's replay. */
  private static final long PROMPT_NANOS_AFTER_EPOCH_CHANGE = 2_000_000_000;

  private static final long PROMPT_NANOS_AFTER_BACKLOG = 200_000_000;

  /** A larger process has several tasks of each kind, whose steps should overlap. */
  private static final int MAX_SHARING_PROCESSOR_COUNT = 3;

  private static final long NO_ABORT = Long.MIN_VALUE;

  private record RunningEpoch(EpochChannels channels, FlushPolicy flushPolicy) {}

  private final ShuffleConfig config;
  private final TableSynchronizer tables;
  private final Clock clock;
  private final Scheduler scheduler;
  private final BatchPool pool = new BatchPool();
  private final PeerConnections connections;
  private final AtomicBoolean isStepScheduled = new AtomicBoolean();
  private final AtomicLong pendingAbortId = new AtomicLong(NO_ABORT);
  private final AtomicLong promptUntilNanos = new AtomicLong();
  private final Transport transport;
  private final RoundClock roundClock = new RoundClock();

  // Confined to the exchange thread.
  private final List<RunningEpoch> epochs = new ArrayList<>();
  private List<Router> routers = List.of();
  private List<PeerLink> links = List.of();
  private List<ChannelWriter> taskInputs = List.of();
  private boolean hasReceived;

  /** {@code transport} must carry nothing else. */
  private Exchange(
      NodeEnvironment environment,
      Transport transport,
      ShuffleConfig config,
      TableSynchronizer tables,
      long incarnation) {
    this.tables = tables;
    this.config = config;
    this.clock = environment.getClock();
    this.transport = transport;
    scheduler = transport.getScheduler();
    DistributionSummary sentMessageBytes =
        DistributionSummary.builder("keyflow.shuffle.sent")
            .description("Messages sent to other workers")
            .baseUnit("bytes")
            .register(environment.getMeterRegistry());
    var codec = new ShuffleCodec(transport.getAllocator(), pool);
    connections =
        new PeerConnections(
            transport,
            new PeerConnection.Context(
                incarnation, codec, clock, roundClock, tables, sentMessageBytes),
            this::listSparePeers,
            () -> {
              hasReceived = true;
              wakeUp();
            });
  }

  /** Creates the exchange that accepts connections from other workers on {@code port}. */
  public static Exchange startExchange(
      NodeEnvironment environment,
      ShuffleConfig config,
      TableSynchronizer tables,
      long incarnation,
      int port) {
    Transport transport =
        environment.getProcessorCount() <= MAX_SHARING_PROCESSOR_COUNT
            ? environment.createSharedTransport("shuffle")
            : environment.createTransport("shuffle");
    var exchange = new Exchange(environment, transport, config, tables, incarnation);
    exchange.connections.startListening(port);
    return exchange;
  }

  /** Creates an exchange for epochs whose only member is this worker. */
  public static Exchange createLocalExchange(
      NodeEnvironment environment, ShuffleConfig config, long incarnation) {
    return new Exchange(
        environment,
        environment.createTransport("local-shuffle"),
        config,
        TableSynchronizer.NONE,
        incarnation);
  }

  /** Returns channels to which the caller adds every stage before {@link #startEpoch}. */
  public EpochChannels createChannels(EpochChannels.Membership membership) {
    // The tasks should be on their own threads before their next commands.
    extendPromptMode(PROMPT_NANOS_AFTER_EPOCH_CHANGE);
    transport.setThreadShared(false);
    return new EpochChannels(membership, config, pool, roundClock, this::wakeUp);
  }

  /**
   * Moves the tasks to their own threads, and opens the missing connections of an epoch that may
   * start soon. Both are undone later if it does not.
   */
  public void prepareEpoch(WorkerRoutes routes) {
    extendPromptMode(PROMPT_NANOS_AFTER_EPOCH_CHANGE);
    List<WorkerDescriptor> peers = routes.listPeers();
    scheduler.execute(() -> connections.openMissingConnections(peers));
  }

  /** Discards everything in flight and starts to use {@code channels}. */
  public void startEpoch(EpochChannels channels) {
    scheduler.execute(
        () -> {
          endEpochs(_ -> true);
          runEpoch(channels);
          connections.startEpoch(
              channels.getEpoch(),
              channels.getLinksByIncarnation(),
              channels.listMemberIncarnations());
          applyChannels();
        });
  }

  /** Discards everything in flight, for an epoch of which this worker is not a member. */
  public void skipEpoch(OwnershipEpoch epoch) {
    scheduler.execute(
        () -> {
          endEpochs(_ -> true);
          connections.startEpoch(epoch, Map.of(), Set.of());
          applyChannels();
        });
  }

  /** Runs the channels of a handoff's epoch beside the present ones. */
  public void addEpoch(EpochChannels channels) {
    scheduler.execute(
        () -> {
          endEpochs(channels.getEpoch()::equals);
          runEpoch(channels);
          channels.reportIfConnected();
          connections.addEpoch(channels.getEpoch(), channels.getLinksByIncarnation());
          applyChannels();
        });
  }

  /** From now on, the peers of this epoch too count in {@link #getUnreachableIncarnations}. */
  public void enterEpoch(OwnershipEpoch epoch) {
    scheduler.execute(() -> connections.enterEpoch(epoch));
  }

  public void removeEpoch(OwnershipEpoch epoch) {
    scheduler.execute(
        () -> {
          endEpochs(epoch::equals);
          connections.removeEpoch(epoch);
          applyChannels();
        });
  }

  /** Resumes the inputs that these checkpoints block, and ignores their remaining barriers. */
  public void abortCheckpointsUpTo(CheckpointId checkpointId) {
    scheduler.execute(
        () -> {
          routers.forEach(router -> router.abortCheckpointsUpTo(checkpointId.value()));
          wakeUp();
        });
  }

  /**
   * Like {@link #abortCheckpointsUpTo}, but without a wake-up, for a caller whose next barrier
   * causes one.
   */
  public void abortCheckpointsBeforeNextStep(CheckpointId checkpointId) {
    pendingAbortId.accumulateAndGet(checkpointId.value(), Math::max);
  }

  /** Returns the peers of the current attempt that cannot be connected or do not answer. */
  public List<Long> getUnreachableIncarnations() {
    return connections.getUnreachableIncarnations();
  }

  private List<WorkerDescriptor> listSparePeers() {
    return epochs.stream().flatMap(epoch -> epoch.channels().getSparePeers().stream()).toList();
  }

  private void runEpoch(EpochChannels channels) {
    for (ChannelWriter taskInput : channels.getTaskInputs()) {
      taskInput.setBatchObserver(
          batch -> batch.setTableRequirementNumber(tables.getRequirementNumber()));
    }
    epochs.add(
        new RunningEpoch(
            channels,
            channels.createFlushPolicy(
                scheduler, clock, () -> updateThreadMode(clock.getElapsedNanos()))));
  }

  private void endEpochs(Predicate<OwnershipEpoch> isEnded) {
    for (Iterator<RunningEpoch> iterator = epochs.iterator(); iterator.hasNext(); ) {
      RunningEpoch epoch = iterator.next();
      if (isEnded.test(epoch.channels().getEpoch())) {
        epoch.flushPolicy().cancelTimers();
        iterator.remove();
      }
    }
  }

  private void applyChannels() {
    routers = new ArrayList<>();
    taskInputs = new ArrayList<>();
    links = new ArrayList<>();
    for (RunningEpoch epoch : epochs) {
      routers.addAll(epoch.channels().getRouters());
      taskInputs.addAll(epoch.channels().getTaskInputs());
      links.addAll(epoch.channels().getLinksByIncarnation().values());
    }
    extendPromptMode(PROMPT_NANOS_AFTER_EPOCH_CHANGE);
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
    boolean hasBacklog = false;
    long abortId = pendingAbortId.getAndSet(NO_ABORT);
    for (Router router : routers) {
      if (abortId != NO_ABORT) {
        router.abortCheckpointsUpTo(abortId);
      }
      router.transferElements(nowNanos);
      hasBacklog |= router.isBusy();
    }
    for (PeerLink link : links) {
      if (link.hasUrgentContent()) {
        hasBacklog |= link.hasUrgentCredit();
        link.sendContent();
      }
    }
    for (ChannelWriter taskInput : taskInputs) {
      if (taskInput.hasUrgentProgress()) {
        taskInput.flush();
      }
    }
    for (RunningEpoch epoch : epochs) {
      epoch.flushPolicy().requestFlush(nowNanos, hasReceived);
    }
    hasReceived = false;
    if (hasBacklog) {
      extendPromptMode(PROMPT_NANOS_AFTER_BACKLOG);
    }
    updateThreadMode(nowNanos);
  }

  private void extendPromptMode(long durationNanos) {
    promptUntilNanos.accumulateAndGet(clock.getElapsedNanos() + durationNanos, Math::max);
  }

  private void updateThreadMode(long nowNanos) {
    boolean isSteady = nowNanos >= promptUntilNanos.get() && epochs.size() == 1;
    transport.setThreadShared(isSteady && epochs.getFirst().channels().canShareThread());
    boolean canDefer = isSteady && epochs.getFirst().flushPolicy().isTicking();
    for (int index = 0; canDefer && index < routers.size(); index++) {
      canDefer = !routers.get(index).isAligning();
    }
    transport.setReadsDeferred(canDefer);
  }
}
