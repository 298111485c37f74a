package io.keyflow.coordinator.raft;

import io.keyflow.routing.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Starts and stops a Ratis server together with its start-up gate and its storage directory. */
final class RaftMember implements Closeable {
  /** Referenced here because java.util.logging forgets the level of an unreferenced logger. */
  private static final java.util.logging.Logger GRPC_LOG =
      java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofMillis(10);

  private final RaftMemberConfig config;
  private final Consumer<Throwable> fatalErrorHandler;
  private final StartupGate gate = new StartupGate();
  private final ViewService viewService = new ViewService();
  private final StorageDirectory storage;
  private final RaftServer.Division division;
  private final PeerPoller poller;
  private final ClusterIdentity identity;
  private final LogDirectory logDirectory;
  private final DiskLatency disks;
  private final DiskProbe diskProbe;
  private final List<Thread> threads = new ArrayList<>();

  /** Whether the replay of the log has yielded the cluster ID, or has ended without one. */
  private volatile boolean isIdentityLoaded;

  RaftMember(
      RaftMemberConfig config,
      Supplier<String> loggedClusterId,
      Function<LogDirectory, StateMachine> stateMachineFactory,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.config = config;
    this.fatalErrorHandler = fatalErrorHandler;
    this.identity = new ClusterIdentity(loggedClusterId);
    this.logDirectory = new LogDirectory(config.storageDirectory());
    GRPC_LOG.setLevel(Level.SEVERE);
    checkPortIsFree();
    this.storage = new StorageDirectory(config.storageDirectory());
    this.diskProbe = new DiskProbe(storage.resolveSibling(".probe"));
    this.disks = new DiskLatency(config.members().size(), System::nanoTime);
    try {
      this.division = recoverServer(() -> stateMachineFactory.apply(logDirectory));
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
    this.poller =
        new PeerPoller(config, gate, identity, disks, () -> MemberPosition.readPosition(division));
    ElectionTimeouts.installTimeouts(division, disks);
    startThread("raft-peer-poller", this::contactPeers);
    startThread("raft-disk-probe", diskProbe);
    config
        .listPeerIndexes()
        .forEach(
            index -> startThread("raft-peer-monitor-" + index, () -> poller.monitorPeer(index)));
  }

  RaftServer.Division getDivision() {
    return division;
  }

  DiskLatency getDisks() {
    return disks;
  }

  /** Call it at least once per {@link DiskLatency#SAMPLE_INTERVAL}. Does not block. */
  void sampleLocalDisk() {
    disks.recordLatency(division.getId().toString(), diskProbe.getLatencyMillis());
  }

  ViewService getViewService() {
    return viewService;
  }

  boolean hasAppliedStartupPosition() {
    return gate.allowsAnswers(division.getStateMachine().getLastAppliedTermIndex());
  }

  /** Returns the index of the last entry that the leader has reported to this follower, or -1. */
  long getLeaderLastIndex() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null ? -1 : poller.getLastIndex(leaderId);
  }

  Optional<String> getPollFailure() {
    return poller.getFailure();
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    try (storage;
        poller;
        var _ = division.getRaftServer()) {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void startThread(String name, Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .uncaughtExceptionHandler((_, cause) -> fatalErrorHandler.accept(cause))
            .start(task));
  }

  private void contactPeers() {
    // Before its log is replayed, a member could mistake itself for one without a cluster.
    // Polls and votes need no other applied state, so they overlap the rest of the replay.
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    try {
      while (identity.getClusterId().isEmpty()
          && division.getInfo().getLastAppliedIndex() < commitIndex) {
        Thread.sleep(REPLAY_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      return;
    }
    isIdentityLoaded = true;
    poller.run();
    new ElectionProber(division).run();
  }

  private RaftServer.Division recoverServer(Supplier<StateMachine> stateMachineFactory)
      throws IOException {
    RaftServer.Division started;
    RaftServer server = buildServer(stateMachineFactory.get());
    try {
      started = startServer(server);
    } catch (IOException | RuntimeException e) {
      storage.replaceIfCorrupt(e, config.isReplicated());
      started = startServer(buildServer(stateMachineFactory.get()));
    }
    int storedMemberCount = started.getRaftConf().getAllPeers().size();
    if (storedMemberCount != config.members().size()) {
      started.getRaftServer().close();
      throw new IOException(
          "cluster.coordinators has %d addresses, but the log in %s has %d members. To change the count, restore a savepoint into a new cluster."
              .formatted(config.members().size(), config.storageDirectory(), storedMemberCount));
    }
    return started;
  }

  private RaftServer buildServer(StateMachine stateMachine) throws IOException {
    var builtServer = new CompletableFuture<RaftServer>();
    var positionService =
        PositionService.createService(config.memberIndex(), () -> createReport(builtServer.join()));
    var parameters = new Parameters();
    GatedRpcType.setFilter(parameters, new RequestFilter(gate, identity, logDirectory));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            new RaftPortGuard(config.members().stream().map(Endpoint::host).toList())
                .configureServer(builder)
                .addService(positionService)
                .addService(viewService.createDefinition()));
    config.createTlsConfig().ifPresent(tls -> GrpcConfigKeys.TLS.setConf(parameters, tls));
    builtServer.complete(
        RaftServer.newBuilder()
            .setServerId(RaftMemberConfig.getPeerId(config.memberIndex()))
            .setGroup(config.createGroup())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(config.createProperties())
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build());
    return builtServer.join();
  }

  private static RaftServer.Division startServer(RaftServer server) throws IOException {
    try {
      server.start();
      return server.getDivision(RaftMemberConfig.GROUP_ID);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  private MemberReport createReport(RaftServer server) {
    if (!isIdentityLoaded) {
      throw Status.UNAVAILABLE.withDescription("it is replaying its log").asRuntimeException();
    }
    try {
      return new MemberReport(
          MemberPosition.readPosition(server.getDivision(RaftMemberConfig.GROUP_ID)),
          identity.getProcessId(),
          diskProbe.getLatencyMillis(),
          identity.getClusterId(),
          !gate.isClosed(),
          IntStream.range(0, config.members().size()).mapToObj(this::getProcessId).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long getProcessId(int memberIndex) {
    return memberIndex == config.memberIndex()
        ? identity.getProcessId()
        : identity.getPeerProcessId(RaftMemberConfig.getPeerId(memberIndex).toString());
  }

  /** Ratis exits the JVM if it cannot bind its port. */
  private void checkPortIsFree() throws IOException {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(config.listenHost(), config.getPort()));
    } catch (IOException e) {
      throw new IOException(
          "Cannot listen for Raft on %s:%d (node.port + 3): %s"
              .formatted(config.listenHost(), config.getPort(), e.getMessage()),
          e);
    }
  }
}
