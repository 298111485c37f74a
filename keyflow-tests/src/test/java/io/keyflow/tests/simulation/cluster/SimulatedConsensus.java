package io.keyflow.tests.simulation.cluster;

import com.google.protobuf.ByteString;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.LeadershipListener;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.coordinator.metadata.LogEntries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.runtime.Scheduler;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A model of what Raft guarantees: one order of committed entries, and commits only by the leader
 * of the latest term while it reaches a majority. A deposed leader learns that late, and a failed
 * append may still commit. A starting member takes no part until it has reached its witnesses (C6).
 * The voters change by joint consensus, and nobody replicates to a removed member. Ratis and the
 * start-up gate have their own tests with real disks and sockets.
 */
public final class SimulatedConsensus {
  private static final Duration REPLICATION_INTERVAL = Duration.ofMillis(50);
  private static final Duration APPEND_TIMEOUT = Duration.ofMillis(500);
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration STAGING_TIMEOUT = Duration.ofSeconds(2);

  private record Entry(long term, ByteString command) {}

  /**
   * A host's disk. At a start it holds any number of the entries that it has received, or is empty
   * if that number is below {@code minEntryCount}.
   */
  private static final class Disk {
    int minEntryCount;
    int maxEntryCount;
  }

  private final CoordinatorConfiguration initialConfiguration;
  private final Map<String, Disk> disksByHost = new HashMap<>();
  private final EventQueue events;
  private final SimulatedNetwork network;
  private final MetadataStateMachine committedState = new MetadataStateMachine();
  private final List<Entry> committedEntries = new ArrayList<>();
  private final List<Entry> undecidedEntries = new ArrayList<>();
  private final Map<String, Member> members = new TreeMap<>();
  private final FaultPeriod unknownOutcomes;
  private final FaultPeriod lateStepDown;
  private final Map<MetadataCommand.BodyCase, Long> delayEndNanos =
      new EnumMap<>(MetadataCommand.BodyCase.class);
  private @Nullable Member leader;
  private SimulatedVoters voters;
  private long term;
  private long electionNanos;

  SimulatedConsensus(EventQueue events, SimulatedNetwork network, List<NodeAddress> addresses) {
    this.initialConfiguration = CoordinatorConfigurations.createInitial(addresses);
    this.voters =
        SimulatedVoters.of(CoordinatorConfigurations.listMemberNames(initialConfiguration));
    this.events = events;
    this.network = network;
    this.unknownOutcomes = new FaultPeriod(events);
    this.lateStepDown = new FaultPeriod(events);
    events.scheduleRepeatedly(() -> REPLICATION_INTERVAL, this::replicateOrElect);
  }

  /** While active, some appends fail at once and commit later. */
  public FaultPeriod getUnknownOutcomes() {
    return unknownOutcomes;
  }

  /**
   * While active, a leader whose appends fail does not step down. Safety must not depend on that.
   */
  public FaultPeriod getLateStepDown() {
    return lateStepDown;
  }

  /** Holds commands of one type until {@code duration} has passed, while others overtake them. */
  public void delayCommands(MetadataCommand.BodyCase type, Duration duration) {
    delayEndNanos.put(type, events.getNowNanos() + duration.toNanos());
  }

  /** Lets the follower on {@code host} acknowledge entries, but apply none for {@code duration}. */
  public void delayApplying(String host, Duration duration) {
    members.get(host).applyDelay.activateFor(duration);
  }

  /** Elects a leader, possibly the same member, without telling the previous one. */
  public void electLeader() {
    List<Member> candidates = members.values().stream().filter(Member::hasQuorum).toList();
    if (!candidates.isEmpty()) {
      startTerm(events.drawElement(candidates));
    }
  }

  private void startTerm(Member elected) {
    undecidedEntries
        .subList(0, events.getRandom().nextInt(undecidedEntries.size() + 1))
        .forEach(this::commitEntry);
    undecidedEntries.clear();
    long newTerm = ++term;

    leader = elected;
    elected.stagedName = "";
    elected.leaderTerm = newTerm;
    elected.applyEntries(() -> elected.listener.onLeadershipAcquired(newTerm));
    restartElectionTimeout();
  }

  public MetadataStateMachine getCommittedState() {
    return committedState;
  }

  /** Returns the committed configuration or, before the log has one, the initial one. */
  CoordinatorConfiguration getCommittedConfiguration() {
    return selectRecorded(committedState.getConfiguration());
  }

  void eraseDisk(String host) {
    var disk = new Disk();
    disk.minEntryCount = committedEntries.size() + 1;
    disksByHost.put(host, disk);
  }

  private CoordinatorConfiguration selectRecorded(CoordinatorConfiguration configuration) {
    return configuration.getVersion() == 0 ? initialConfiguration : configuration;
  }

  /** Returns the process at the address of {@code name}, unless its disk is another member's. */
  private Optional<Member> findProcess(CoordinatorConfiguration configuration, String name) {
    return CoordinatorConfigurations.findMember(configuration, name)
        .map(member -> members.get(NodeAddress.parse(member.getAddress()).host()))
        .filter(member -> member.name.isEmpty() || member.name.equals(name));
  }

  Optional<SimulatedProcess> findLeader() {
    return Optional.ofNullable(leader).map(member -> member.process);
  }

  private void replicateOrElect() {
    members.values().forEach(Member::pollPeers);
    if (leader != null && leader.leaderTerm == term && leader.hasQuorum()) {
      restartElectionTimeout();
      voters = voters.finishChange();
      leader.replicateEntries();
    } else if (events.getNowNanos() >= electionNanos) {
      electLeader();
    }
  }

  /** The range is that of Ratis's measured failovers. */
  private void restartElectionTimeout() {
    electionNanos = events.getNowNanos() + events.drawMillis(200, 1100).toNanos();
  }

  private long getEarliestAppendNanos(MetadataCommand command) {
    return Math.max(events.getNowNanos(), delayEndNanos.getOrDefault(command.getBodyCase(), 0L));
  }

  private static MetadataCommand decodeCommand(byte[] command) {
    try {
      return LogEntries.decodeCommand(command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void commitEntry(Entry entry) {
    committedEntries.add(entry);
    committedState.applyCommand(entry.term(), entry.command().toByteArray());
  }

  /**
   * The log of one coordinator process. It starts with a disk of any age, and catches up by a
   * snapshot.
   */
  final class Member implements ReplicatedLog, CoordinatorGroup {
    private final SimulatedProcess process;
    private final ReplicatedStateMachine stateMachine;
    private final Scheduler thread;
    private final FaultPeriod applyDelay = new FaultPeriod(events);
    private final Disk disk;
    private String name = "";
    private String stagedName = "";
    private long voterRequestCount;
    private LeadershipListener listener;
    private Runnable onCaughtUp;
    private Supplier<CompletableFuture<byte[]>> viewSupplier;
    private int appliedCount;
    private boolean isCaughtUp;
    private boolean hasPolledPeers;
    private long leaderTerm;

    Member(SimulatedProcess process, ReplicatedStateMachine stateMachine) {
      this.process = process;
      this.stateMachine = stateMachine;
      this.thread = process.createScheduler("raft");
      this.disk = disksByHost.computeIfAbsent(process.getHost(), _ -> new Disk());
    }

    void joinGroup(LeadershipListener leadershipListener, Runnable caughtUpListener) {
      listener = leadershipListener;
      onCaughtUp = caughtUpListener;
      members.put(process.getHost(), this);
      int entryCount = events.getRandom().nextInt(disk.maxEntryCount + 1);
      if (entryCount >= disk.minEntryCount) {
        committedEntries
            .subList(0, entryCount)
            .forEach(
                entry -> stateMachine.applyCommand(entry.term(), entry.command().toByteArray()));
        name = findOwnName(getConfiguration());
      }
    }

    @Override
    public boolean isCaughtUp() {
      return isCaughtUp;
    }

    @Override
    public CompletableFuture<Void> appendCommand(byte[] command) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      Entry entry = new Entry(leaderTerm, ByteString.copyFrom(command));
      MetadataCommand decoded = decodeCommand(command);
      boolean failsEarly = unknownOutcomes.drawFailure(0.4);
      if (failsEarly) {
        result.completeExceptionally(new IOException("Injected fault: the outcome is unknown"));
      }
      events.scheduleAt(
          getEarliestAppendNanos(decoded) + events.drawMillis(1, failsEarly ? 400 : 8).toNanos(),
          () -> finishAppend(entry, result));
      return result;
    }

    @Override
    public String getMemberName() {
      return name;
    }

    @Override
    public CoordinatorConfiguration getConfiguration() {
      return selectRecorded(stateMachine.getConfiguration());
    }

    @Override
    public List<String> getPeerNames() {
      return CoordinatorConfigurations.listMemberNames(getConfiguration()).stream()
          .filter(other -> !other.equals(name))
          .toList();
    }

    @Override
    public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
      viewSupplier = supplier;
    }

    @Override
    public CompletableFuture<byte[]> fetchView(String peerName) {
      return callPeer(
          () -> findProcess(getConfiguration(), peerName), peer -> peer.viewSupplier.get());
    }

    @Override
    public CompletableFuture<CoordinatorReport> fetchReport(NodeAddress address) {
      return callPeer(
          () -> Optional.ofNullable(members.get(address.host())),
          peer ->
              CompletableFuture.completedFuture(
                  CoordinatorReport.newBuilder()
                      .setName(peer.name)
                      .setAddress(address.toString())
                      .setClusterId(peer.stateMachine.getClusterId())
                      .build()));
    }

    @Override
    public void transferLeadership(String peerName) {
      long requestTerm = leaderTerm;
      events.schedule(
          events.drawMillis(10, 150),
          () ->
              findProcess(getConfiguration(), peerName)
                  .filter(peer -> isLeaderOf(requestTerm) && !voters.isJoint())
                  .filter(peer -> canReplicateTo(peer) && peer.hasQuorum())
                  .ifPresent(
                      peer -> {
                        leaderTerm = 0;
                        thread.execute(listener::onLeadershipLost);
                        startTerm(peer);
                      }));
    }

    @Override
    public CompletableFuture<?> setVoters(List<String> names) {
      var result = new CompletableFuture<Void>();
      stagedName = names.stream().filter(other -> !voters.contains(other)).findAny().orElse("");
      long requestTerm = leaderTerm;
      long requestIndex = ++voterRequestCount;
      long deadlineNanos = events.getNowNanos() + STAGING_TIMEOUT.toNanos();
      changeVoters(
          names,
          () ->
              isLeaderOf(requestTerm)
                  && requestIndex == voterRequestCount
                  && events.getNowNanos() < deadlineNanos,
          result);
      return result;
    }

    /** Takes one step of the change after a delay. The next heartbeat ends a joint consensus. */
    private void changeVoters(
        List<String> names, BooleanSupplier mayContinue, CompletableFuture<Void> result) {
      thread.schedule(
          events.drawMillis(5, 60),
          () -> {
            if (!mayContinue.getAsBoolean()) {
              result.completeExceptionally(new IOException("The change did not commit"));
            } else if (voters.equals(SimulatedVoters.of(names)) && hasQuorum()) {
              result.complete(null);
            } else {
              SimulatedVoters joint = voters.startChange(names);
              boolean isStagingDone =
                  stagedName.isEmpty() || hasMember(stagedName, peer -> peer.appliedCount > 0);
              if (!voters.isJoint() && isStagingDone && hasQuorum(joint)) {
                voters = joint;
              }
              changeVoters(names, mayContinue, result);
            }
          });
    }

    private <T> CompletableFuture<T> callPeer(
        Supplier<Optional<Member>> target, Function<Member, CompletableFuture<T>> call) {
      CompletableFuture<T> result = new CompletableFuture<>();
      Scheduler.Cancellable timeout =
          thread.schedule(
              VIEW_TIMEOUT, () -> result.completeExceptionally(new IOException("No reply")));
      events.schedule(
          events.drawMillis(1, 4),
          () ->
              target
                  .get()
                  .filter(this::canReach)
                  .ifPresent(
                      peer -> {
                        var _ =
                            call.apply(peer)
                                .thenAcceptAsync(
                                    reply -> {
                                      timeout.cancel();
                                      result.complete(reply);
                                    },
                                    thread);
                      }));
      return result;
    }

    private boolean isLeaderOf(long expectedTerm) {
      return expectedTerm == term && leaderTerm == term;
    }

    private void finishAppend(Entry entry, CompletableFuture<Void> result) {
      if (entry.term() == term && leaderTerm == term && hasQuorum()) {
        commitEntry(entry);
        applyEntries(() -> result.complete(null));
        // Ratis logs each new commit index, which sends it to the followers at once.
        events.schedule(events.drawMillis(1, 4), this::replicateEntries);
        return;
      }
      if (entry.term() == term) {
        undecidedEntries.add(entry);
      }
      thread.schedule(
          APPEND_TIMEOUT,
          () -> {
            result.completeExceptionally(new IOException("The append did not commit"));
            if (leaderTerm == entry.term() && !lateStepDown.isActive()) {
              leaderTerm = 0;
              listener.onLeadershipLost();
            }
          });
    }

    private void replicateEntries() {
      if (leaderTerm == term) {
        members.values().stream()
            .filter(member -> !member.equals(this) && canReplicateTo(member))
            .filter(member -> voters.contains(member.name) || member.name.equals(stagedName))
            .filter(member -> !member.applyDelay.isActive())
            .forEach(member -> member.applyEntries(() -> {}));
      }
    }

    private void applyEntries(Runnable onApplied) {
      byte[] snapshot = appliedCount == 0 ? committedState.createSnapshot() : null;
      List<Entry> entries =
          snapshot != null
              ? List.of()
              : List.copyOf(committedEntries.subList(appliedCount, committedEntries.size()));
      appliedCount = committedEntries.size();
      disk.maxEntryCount = appliedCount;
      thread.execute(
          () -> {
            if (snapshot != null) {
              restoreSnapshot(snapshot);
            }
            entries.forEach(
                entry -> stateMachine.applyCommand(entry.term(), entry.command().toByteArray()));
            isCaughtUp = true;
            onCaughtUp.run();
            onApplied.run();
          });
    }

    private void restoreSnapshot(byte[] snapshot) {
      try {
        stateMachine.restoreSnapshot(snapshot);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private boolean hasQuorum() {
      return voters.contains(name) && hasQuorum(voters);
    }

    private boolean hasQuorum(SimulatedVoters required) {
      return required.hasQuorum(voter -> hasMember(voter, this::canReplicateTo));
    }

    private boolean hasMember(String memberName, Predicate<Member> condition) {
      return findProcess(getCommittedConfiguration(), memberName).filter(condition).isPresent();
    }

    /** An empty disk learns its name from the witnesses. A removed member never passes. */
    private void pollPeers() {
      if (hasPolledPeers) {
        return;
      }
      CoordinatorConfiguration committed = getCommittedConfiguration();
      String ownName = findOwnName(committed);
      hasPolledPeers =
          !ownName.isEmpty()
              && (name.isEmpty() || name.equals(ownName))
              && new SimulatedVoters(CoordinatorConfigurations.listRaftVoterSets(committed))
                  .hasWitnesses(ownName, peer -> hasMember(peer, this::canReach));
      if (hasPolledPeers) {
        name = ownName;
      }
    }

    private String findOwnName(CoordinatorConfiguration configuration) {
      return CoordinatorConfigurations.findMemberAt(
              configuration, new NodeAddress(process.getHost(), SimulatedCluster.NODE_PORT))
          .map(CoordinatorMember::getName)
          .orElse("");
    }

    private boolean canReplicateTo(Member other) {
      return hasPolledPeers && other.hasPolledPeers && canReach(other);
    }

    private boolean canReach(Member other) {
      String host = process.getHost();
      String otherHost = other.process.getHost();
      return process.isRunning()
          && other.process.isRunning()
          && (equals(other)
              || (network.canDeliver(host, otherHost) && network.canDeliver(otherHost, host)));
    }
  }
}
