package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.findMember;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.ReportRequest;
import io.keyflow.protocol.coordinators.StoredMember;
import io.keyflow.runtime.config.ConfigException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Level;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Starts and stops a Ratis server together with its start-up gate and its storage directory, and
 * keeps it in step with the configuration. A node with an empty disk gets a new server whenever it
 * learns that it is another member than it assumed.
 *
 * <p>Thread ownership: thread-safe. One thread follows the configuration and opens the gate.
 */
final class RaftMember implements Closeable {
  /** Referenced here because java.util.logging forgets the level of an unreferenced logger. */
  private static final java.util.logging.Logger GRPC_LOG =
      java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  private static final Duration STARTUP_STEP_INTERVAL = Duration.ofMillis(10);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final BinaryOperator<CoordinatorConfiguration> SELECT_NEWER =
      BinaryOperator.maxBy(Comparator.comparingLong(CoordinatorConfiguration::getVersion));

  private final RaftMemberConfig config;
  private final ReplicatedStateMachine state;
  private final Function<LogDirectory, StateMachine> stateMachineFactory;
  private final ThreadFactory threadFactory;
  private final StartupGate gate = new StartupGate();
  private final ViewService viewService = new ViewService();
  private final StorageDirectory storage;
  private final ClusterIdentity identity;
  private final ElectionGuard elections;
  private final DiskLatency disks;
  private final DiskProbe diskProbe;
  private final PeerMonitor peers;
  private final MemberAdmission admission;
  private final List<Thread> threads = new ArrayList<>();

  /** The newest configuration in a peer's request, which finds a member that knows no peer. */
  private final AtomicReference<CoordinatorConfiguration> announced =
      new AtomicReference<>(CoordinatorConfiguration.getDefaultInstance());

  /** Replaced only in the constructor, if the log is corrupt. */
  private volatile KnownMembers members;

  private volatile RatisServer server;
  private volatile boolean isClosed;

  /** Whether the replay of the log has yielded the cluster ID, or has ended without one. */
  private volatile boolean isIdentityLoaded;

  RaftMember(
      RaftMemberConfig config,
      ReplicatedStateMachine state,
      ClusterRecord clusterRecord,
      Function<LogDirectory, StateMachine> stateMachineFactory,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.config = config;
    this.state = state;
    this.stateMachineFactory = stateMachineFactory;
    this.threadFactory =
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler((_, cause) -> fatalErrorHandler.accept(cause))
            .factory();
    this.identity = new ClusterIdentity(state::getClusterId);
    this.members =
        new KnownMembers(config, StoredMember.getDefaultInstance(), state::getConfiguration);
    this.elections = new ElectionGuard(gate, this::isMember, state::getConfiguration);
    this.disks = new DiskLatency(this::getMemberCount, System::nanoTime);
    GRPC_LOG.setLevel(Level.SEVERE);
    checkPortIsFree();
    this.storage = new StorageDirectory(config.storageDirectory());
    this.diskProbe = new DiskProbe(storage.resolveSibling(".probe"));
    try {
      this.server = recoverServer();
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
    this.peers = new PeerMonitor(config, members, gate, identity, disks, threadFactory);
    this.admission = new MemberAdmission(config, members, gate, identity, clusterRecord);
    startThread("raft-member", this::followConfiguration);
    startThread("raft-disk-probe", diskProbe);
    startThread("raft-election-prober", this::probeElections);
  }

  RaftServer.Division getDivision() {
    return server.getDivision();
  }

  KnownMembers getMembers() {
    return members;
  }

  PeerMonitor getPeers() {
    return peers;
  }

  DiskLatency getDisks() {
    return disks;
  }

  ViewService getViewService() {
    return viewService;
  }

  /** Call it at least once per {@link DiskLatency#SAMPLE_INTERVAL}. Does not block. */
  void sampleLocalDisk() {
    disks.recordLatency(getDivision().getId().toString(), diskProbe.getLatencyMillis());
  }

  /** Returns whether Ratis has stopped after an error. */
  boolean hasFailed() {
    // Only an unbound node replaces its server.
    return members.isBound() && !getDivision().getInfo().isAlive();
  }

  boolean isMember() {
    return members.findExclusion().isEmpty();
  }

  boolean hasAppliedStartupPosition() {
    return gate.allowsAnswers(getDivision().getStateMachine().getLastAppliedTermIndex());
  }

  /** Returns the index of the last entry that the leader has reported to this follower, or -1. */
  long getLeaderLastIndex() {
    RaftPeerId leaderId = getDivision().getInfo().getLeaderId();
    return Optional.ofNullable(leaderId)
        .flatMap(id -> findMember(members.getConfiguration(), id.toString()))
        .flatMap(peers::findReport)
        .map(CoordinatorReport::getLastEntryIndex)
        .orElse(-1L);
  }

  /** Explains why this member, or else one of its peers, takes no part in Raft. */
  Optional<String> describeWait() {
    return admission
        .getWaitReason()
        .or(
            () ->
                members.getConfiguration().getMembersList().stream()
                    .flatMap(member -> peers.findReport(member).stream())
                    .filter(report -> !report.getWaitReason().isEmpty())
                    .findFirst()
                    .map(
                        report ->
                            "No coordinator is the leader. %s reports: %s"
                                .formatted(report.getRaftName(), report.getWaitReason())));
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    // An interrupt would close a file that the first thread is writing.
    threads.subList(1, threads.size()).forEach(Thread::interrupt);
    LockSupport.unpark(threads.getFirst());
    try (storage) {
      try {
        threads.getFirst().join();
        peers.close();
      } finally {
        server.closeServer();
      }
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private int getMemberCount() {
    return members.getConfiguration().getMembersCount();
  }

  private void startThread(String name, Runnable task) {
    Thread thread = requireNonNull(threadFactory.newThread(task));
    thread.setName(name);
    threads.add(thread);
    thread.start();
  }

  private void followConfiguration() {
    // Before its log is replayed, a member could mistake itself for one without a cluster.
    // Polls and votes need no other applied state, so they overlap the rest of the replay.
    long commitIndex = getDivision().getRaftLog().getLastCommittedIndex();
    while (!isClosed) {
      isIdentityLoaded |=
          !state.getClusterId().isEmpty()
              || getDivision().getInfo().getLastAppliedIndex() >= commitIndex;
      if (isIdentityLoaded) {
        try {
          runStep();
        } catch (IOException e) {
          throw new UncheckedIOException(e.getMessage(), e);
        }
      }
      LockSupport.parkNanos((gate.isOpen() ? STEP_INTERVAL : STARTUP_STEP_INTERVAL).toNanos());
    }
  }

  private void runStep() throws IOException {
    Optional<String> replacement = peers.findReplacement();
    if (replacement.isPresent()) {
      throw new IOException("Another process has replaced this coordinator. " + replacement.get());
    }
    // The positions in a report count only together with its configuration.
    var replies = peers.getReplies();
    members.learnConfiguration(
        replies.values().stream()
            .flatMap(reply -> reply.report().stream())
            .map(CoordinatorReport::getConfiguration)
            .reduce(announced.get(), SELECT_NEWER));
    members.storeConfiguration();
    if (!members.getName().equals(server.getName())) {
      server.closeServer();
      server = startServer();
    }
    CoordinatorConfiguration configuration = members.getConfiguration();
    server.setAddresses(configuration);
    identity.setPeerNames(isMember() ? listMemberNames(configuration) : List.of());
    Set<NodeAddress> addresses = new HashSet<>(members.listAddresses());
    if (gate.isClosed()) {
      addresses.addAll(members.listSeeds());
    }
    addresses.remove(config.address());
    peers.setAddresses(addresses);
    admission.advance(replies, this::createReport);
    elections.updateElections();
  }

  private void probeElections() {
    while (gate.isClosed() && !isClosed) {
      LockSupport.parkNanos(STEP_INTERVAL.toNanos());
    }
    if (!isClosed) {
      new ElectionProber(getDivision()).run();
    }
  }

  private RatisServer recoverServer() throws IOException {
    RatisServer started;
    try {
      if (storage.hasLog()) {
        StoredMember stored = KnownMembers.readMember(config);
        members = new KnownMembers(config, stored, state::getConfiguration);
        if (stored.getDiverged()) {
          storage.discardLog("The Raft log is from a time when this was the only coordinator");
          members = members.unbindDirectory();
        }
      } else {
        members =
            new KnownMembers(
                config, KnownMembers.readUnboundMember(config), state::getConfiguration);
      }
      started = startServer();
    } catch (ConfigException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      storage.replaceIfCorrupt(e, getMemberCount() != 1);
      members = members.unbindDirectory();
      started = startServer();
    }
    int storedMemberCount = started.getDivision().getRaftConf().getAllPeers().size();
    if (members.getConfiguration().getVersion() == 0 && storedMemberCount != getMemberCount()) {
      started.closeServer();
      throw new IOException(
          "cluster.coordinators has %d addresses, but the log in %s has %d members. Start with the previous list, and change the members with `keyflow coordinators`."
              .formatted(config.seeds().size(), config.storageDirectory(), storedMemberCount));
    }
    return started;
  }

  private RatisServer startServer() throws IOException {
    if (!members.isBound()) {
      storage.clearDirectory();
    }
    var logDirectory = new LogDirectory(config.storageDirectory());
    var parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            new RaftPortGuard(members::listHosts)
                .configureServer(builder)
                .addService(ReportService.createService(this::handleReportRequest))
                .addService(viewService.createDefinition()));
    config.createTlsConfig().ifPresent(tls -> GrpcConfigKeys.TLS.setConf(parameters, tls));
    var created =
        new RatisServer(
            members.getName(),
            members.getConfiguration(),
            config.createProperties(getMemberCount() != 1),
            parameters,
            new RequestFilter(gate, identity, elections, logDirectory),
            stateMachineFactory.apply(logDirectory));
    created.startServer(disks);
    return created;
  }

  private CoordinatorReport handleReportRequest(ReportRequest request) {
    if (!isIdentityLoaded || !getDivision().getInfo().isAlive()) {
      throw Status.UNAVAILABLE.withDescription("it is loading its log").asRuntimeException();
    }
    if (members.isBound() && request.getClusterId().equals(identity.getClusterId())) {
      announced.accumulateAndGet(request.getConfiguration(), SELECT_NEWER);
    }
    return createReport();
  }

  /** The order of the reads matters: each value is at least as new as those before it. */
  private CoordinatorReport createReport() {
    RatisServer current = server;
    RaftServer.Division division = current.getDivision();
    var report =
        CoordinatorReport.newBuilder()
            .setRaftName(current.getName())
            .setAddress(config.address().toString())
            .setDiskId(members.getDiskId())
            .setProcessId(identity.getProcessId())
            .putAllProcesses(identity.listPeerProcesses())
            .setAdmitted(!gate.isClosed())
            .setCaughtUp(gate.isOpen())
            .setName(members.isBound() ? members.getName() : "")
            .setClusterId(identity.getClusterId())
            .setFeatureLevel(state.getFeatureLevel())
            .setFsyncMillis(diskProbe.getLatencyMillis())
            .setWaitReason(admission.getWaitReason().orElse(""));
    long term = division.getInfo().getCurrentTerm();
    boolean isLeader = division.getInfo().isLeader();
    MemberPosition position = MemberPosition.readPosition(division);
    RaftConfiguration voters = division.getRaftConf();
    ElectionGuard.listVoterSets(voters)
        .forEach(names -> report.addVoterSetsBuilder().addAllNames(names));
    long appliedIndex = division.getInfo().getLastAppliedIndex();
    CoordinatorConfiguration applied = state.getConfiguration();
    CoordinatorConfiguration stored = members.getStoredConfiguration();
    return report
        .setLeader(isLeader && term == position.term())
        .setTerm(position.term())
        .setLastEntryTerm(position.lastEntry().getTerm())
        .setLastEntryIndex(position.lastEntry().getIndex())
        .setVoterSetIndex(voters.getLogEntryIndex())
        .setAppliedIndex(stored.getVersion() >= applied.getVersion() ? appliedIndex : -1)
        .setConfiguration(stored)
        .build();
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
