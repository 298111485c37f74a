package io.keyflow.worker.shuffle;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The channels, routers and links of one worker in one ownership epoch. A new epoch gets new ones,
 * so no queued record, credit or alignment can cross into it (B1).
 *
 * <p>Thread ownership: the control thread until the {@link Exchange} has it, then the exchange
 * thread.
 */
public final class EpochChannels {
  /**
   * One worker's part in an epoch.
   *
   * @param failureHandler called on the exchange thread
   * @param connectionListener called on the exchange thread once every peer has sent a message
   */
  public record Membership(
      OwnershipEpoch epoch,
      WorkerRoutes routes,
      Consumer<AttemptFailure> failureHandler,
      Runnable connectionListener) {}

  /** The ends of one stage's shuffle, in the order of the tasks passed to {@link #addStage}. */
  public record StageEndpoints(List<ChannelWriter> writers, List<ChannelReader> readers) {}

  /** The exchange visits routers in hop order and links last, so it needs no wake-up for those. */
  private static final Runnable NO_WAKE_UP = EpochChannels::skipWakeUp;

  private final Membership membership;
  private final ShuffleConfig config;
  private final BatchPool pool;
  private final Runnable wakeUpExchange;
  private final Topology topology;
  private final @Nullable Rounds rounds;
  private final WorkerRoutes routes;
  private final List<Router> routers = new ArrayList<>();
  private final Map<Long, PeerLink> linksByIncarnation = new LinkedHashMap<>();
  private final List<ChannelWriter> taskInputs = new ArrayList<>();
  private final List<Channel> channels = new ArrayList<>();
  private @Nullable List<WorkerDescriptor> sparePeers;
  private PauseRequest initialPauseRequest = PauseRequest.NONE;
  private int nextChannelId;
  private int contactedPeerCount;

  EpochChannels(
      Membership membership,
      ShuffleConfig config,
      BatchPool pool,
      RoundClock roundClock,
      Runnable wakeUpExchange) {
    this.membership = membership;
    this.config = config;
    this.pool = pool;
    this.wakeUpExchange = wakeUpExchange;
    routes = membership.routes();
    topology = routes.getTopology();
    rounds =
        topology instanceof GatewayTopology gateways
            ? new Rounds(roundClock, config.getNanosPerMessage(), gateways.getMachineCount())
            : null;
  }

  /** Sets what the channels of later {@link #addStage} calls request until their readers do. */
  public void setInitialPauseRequest(PauseRequest request) {
    initialPauseRequest = request;
  }

  /**
   * Builds the shuffle into the next keyed stage. All workers add the stages in the same order.
   *
   * @param producers the wake-up of each local task that writes to the stage
   * @param consumers the wake-up of each local task of the stage
   * @param taskBytesPerNano the combined capacity of the consumers
   */
  public StageEndpoints addStage(
      List<Runnable> producers, List<Runnable> consumers, DoubleSupplier taskBytesPerNano) {
    var endpoints = new StageEndpoints(new ArrayList<>(), new ArrayList<>());
    List<ChannelReader> inputs = new ArrayList<>();
    for (Runnable wakeUpProducer : producers) {
      var channel = createChannel(wakeUpExchange, wakeUpProducer);
      var writer = new ChannelWriter(channel, pool);
      writer.setRounds(rounds);
      endpoints.writers().add(writer);
      inputs.add(new ChannelReader(channel, pool));
    }
    for (int hop = 0; hop < topology.getHopCount(); hop++) {
      inputs = addHop(hop, inputs, new CreditWindow(config, taskBytesPerNano));
    }
    List<ChannelWriter> outputs = new ArrayList<>();
    for (Runnable wakeUpConsumer : consumers) {
      var channel = createChannel(wakeUpConsumer, wakeUpExchange);
      outputs.add(new ChannelWriter(channel, pool));
      endpoints.readers().add(new ChannelReader(channel, pool));
    }
    routers.add(
        new Router(
            inputs,
            outputs,
            List.of(),
            routes.getTaskTable(),
            new CreditWindow(config, taskBytesPerNano)));
    taskInputs.addAll(outputs);
    return endpoints;
  }

  /** Returns the size of the queued batches and markers. The control thread may call it. */
  public long sumQueuedBytes() {
    return channels.stream().mapToLong(Channel::getQueuedBytes).sum();
  }

  OwnershipEpoch getEpoch() {
    return membership.epoch();
  }

  /** {@code tickListener} follows each timer that can change {@link FlushPolicy#isTicking}. */
  FlushPolicy createFlushPolicy(Scheduler scheduler, Clock clock, Runnable tickListener) {
    List<PeerLink> links = List.copyOf(linksByIncarnation.values());
    if (rounds == null || !(topology instanceof GatewayTopology gateways)) {
      return new BudgetFlushPolicy(
          scheduler, clock, config.getNanosPerMessage(), links, taskInputs);
    }
    return gateways.isGateway(routes.getWorkerIndex())
        ? new GatewayFlushPolicy(scheduler, clock, rounds, links, taskInputs, tickListener)
        : new MemberFlushPolicy(scheduler, clock, rounds, links, taskInputs);
  }

  /** A mesh is too small to need it, and the job's code must not delay a gateway. */
  boolean canShareThread() {
    return topology instanceof GatewayTopology gateways
        ? !gateways.isGateway(routes.getWorkerIndex())
        : topology.getHopCount() > 1;
  }

  void reportIfConnected() {
    if (contactedPeerCount == linksByIncarnation.size()) {
      membership.connectionListener().run();
    }
  }

  List<Router> getRouters() {
    return routers;
  }

  /** Returns the writers of the channels to the keyed tasks, which the exchange must flush. */
  List<ChannelWriter> getTaskInputs() {
    return taskInputs;
  }

  Map<Long, PeerLink> getLinksByIncarnation() {
    return linksByIncarnation;
  }

  Set<Long> listMemberIncarnations() {
    return routes.getMemberIncarnations();
  }

  /** Returns the result of {@link Topology#listSparePeers}, which no recovery has to compute. */
  List<WorkerDescriptor> getSparePeers() {
    if (sparePeers == null) {
      sparePeers =
          Arrays.stream(topology.listSparePeers(routes.getWorkerIndex()))
              .mapToObj(index -> routes.getAssignment().getWorkers(index).getWorker())
              .toList();
    }
    return sparePeers;
  }

  /** Adds the router that sends {@code inputs} over a hop, and returns the receiving ends. */
  private List<ChannelReader> addHop(int hop, List<ChannelReader> inputs, CreditWindow window) {
    int self = routes.getWorkerIndex();
    int channelId = nextChannelId++;
    var localChannel = createChannel(NO_WAKE_UP, wakeUpExchange);
    var localOutput = new ChannelWriter(localChannel, pool);
    List<ChannelWriter> outputs = new ArrayList<>();
    for (int receiver : topology.listReceivers(hop, self)) {
      outputs.add(receiver == self ? localOutput : addOutbound(receiver, channelId));
    }
    routers.add(new Router(inputs, outputs, List.of(localOutput), routes.getHopTable(hop), window));
    List<ChannelReader> readers = new ArrayList<>();
    for (int sender : topology.listSenders(hop, self)) {
      readers.add(
          sender == self ? new ChannelReader(localChannel, pool) : addInbound(sender, channelId));
    }
    return readers;
  }

  private ChannelWriter addOutbound(int receiver, int channelId) {
    var channel = createChannel(NO_WAKE_UP, NO_WAKE_UP);
    var writer = new ChannelWriter(channel, pool, ChannelWriter.REMOTE_TIME_STEP_NANOS);
    getLink(receiver).addOutbound(channelId, channel, writer);
    return writer;
  }

  private ChannelReader addInbound(int sender, int channelId) {
    var channel = createChannel(NO_WAKE_UP, NO_WAKE_UP);
    var reader = new ChannelReader(channel, pool);
    getLink(sender).addInbound(new InboundChannel(channelId, channel, reader));
    return reader;
  }

  private Channel createChannel(Runnable wakeUpReader, Runnable wakeUpWriter) {
    var channel = new Channel(wakeUpReader, wakeUpWriter);
    channel.setPauseRequest(initialPauseRequest);
    channels.add(channel);
    return channel;
  }

  private static void skipWakeUp() {}

  private PeerLink getLink(int workerIndex) {
    WorkerDescriptor peer = routes.getAssignment().getWorkers(workerIndex).getWorker();
    return linksByIncarnation.computeIfAbsent(
        peer.getIncarnation(),
        _ ->
            new PeerLink(
                membership.epoch().value(),
                topology.getHopCount(),
                peer,
                topology.getLinkKind(routes.getWorkerIndex(), workerIndex),
                membership.failureHandler(),
                () -> {
                  contactedPeerCount++;
                  reportIfConnected();
                }));
  }
}
