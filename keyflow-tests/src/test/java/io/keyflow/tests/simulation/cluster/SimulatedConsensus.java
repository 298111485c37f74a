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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A model of what Raft guarantees: one order of committed entries, and commits only by the leader
 * of the latest term while it reaches a majority. A deposed leader learns that late, and a failed
 * append may still commit. A starting member takes no part until it has reached all others (C6).
 * Ratis and the start-up gate have their own tests with real disks and sockets.
 */
public final class SimulatedConsensus {
  private static final Duration REPLICATION_INTERVAL = Duration.ofMillis(50);
  private static final Duration APPEND_TIMEOUT = Duration.ofMillis(500);
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(2);

  private record Entry(long term, ByteString command) {}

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
  private long term;
  private long electionNanos;

  SimulatedConsensus(EventQueue events, SimulatedNetwork network) {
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
    elected.leaderTerm = newTerm;
    elected.applyEntries(() -> elected.listener.onLeadershipAcquired(newTerm));
    restartElectionTimeout();
  }

  public MetadataStateMachine getCommittedState() {
    return committedState;
  }

  Optional<SimulatedProcess> findLeader() {
    return Optional.ofNullable(leader).map(member -> member.process);
  }

  private void replicateOrElect() {
    members.values().forEach(Member::pollPeers);
    if (leader != null && leader.leaderTerm == term && leader.hasQuorum()) {
      restartElectionTimeout();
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
    }

    void joinGroup(LeadershipListener leadershipListener, Runnable caughtUpListener) {
      listener = leadershipListener;
      onCaughtUp = caughtUpListener;
      members.put(process.getHost(), this);
      committedEntries
          .subList(0, events.getRandom().nextInt(committedEntries.size() + 1))
          .forEach(entry -> stateMachine.applyCommand(entry.term(), entry.command().toByteArray()));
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
      return process.getHost();
    }

    @Override
    public CoordinatorConfiguration getConfiguration() {
      return CoordinatorConfigurations.createInitial(
          members.keySet().stream().map(host -> new NodeAddress(host, 7000)).toList());
    }

    @Override
    public List<String> getPeerNames() {
      return members.keySet().stream().filter(host -> !host.equals(process.getHost())).toList();
    }

    @Override
    public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
      viewSupplier = supplier;
    }

    @Override
    public CompletableFuture<byte[]> fetchView(String peerName) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      Scheduler.Cancellable timeout =
          thread.schedule(
              VIEW_TIMEOUT, () -> result.completeExceptionally(new IOException("No reply")));
      events.schedule(
          events.drawMillis(1, 4),
          () -> {
            Member peer = members.get(peerName);
            if (canReach(peer)) {
              var _ =
                  peer.viewSupplier
                      .get()
                      .thenAcceptAsync(
                          view -> {
                            timeout.cancel();
                            result.complete(view);
                          },
                          thread);
            }
          });
      return result;
    }

    @Override
    public void transferLeadership(String peerName) {
      long requestTerm = leaderTerm;
      events.schedule(
          events.drawMillis(10, 150),
          () -> {
            Member peer = members.get(peerName);
            if (requestTerm == term && leaderTerm == term && canReplicateTo(peer)) {
              leaderTerm = 0;
              thread.execute(listener::onLeadershipLost);
              startTerm(peer);
            }
          });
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
            .filter(this::canReplicateTo)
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
      return members.values().stream().anyMatch(this::canReplicateTo);
    }

    private void pollPeers() {
      hasPolledPeers =
          hasPolledPeers
              || members.values().stream()
                  .allMatch(member -> member.equals(this) || canReach(member));
    }

    private boolean canReplicateTo(Member other) {
      return hasPolledPeers && other.hasPolledPeers && canReach(other);
    }

    private boolean canReach(Member other) {
      String host = process.getHost();
      String otherHost = other.process.getHost();
      return !host.equals(otherHost)
          && process.isRunning()
          && other.process.isRunning()
          && network.canDeliver(host, otherHost)
          && network.canDeliver(otherHost, host);
    }
  }
}
