package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.listRaftVoterSets;

import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a member start an election only under a configuration that is safe for it. Refusing its
 * requests is not enough: Ratis elects a sole voter without any, and shuts down a candidate that is
 * no voter.
 *
 * <p>Thread-safe. Its methods can take the lock of Ratis.
 */
final class ElectionGuard {
  private final StartupGate gate;
  private final BooleanSupplier isMember;
  private final Supplier<CoordinatorConfiguration> applied;
  private RaftServer.@Nullable Division division;
  private AtomicBoolean isPaused = new AtomicBoolean();
  private int writeCount;

  ElectionGuard(
      StartupGate gate, BooleanSupplier isMember, Supplier<CoordinatorConfiguration> applied) {
    this.gate = gate;
    this.isMember = isMember;
    this.applied = applied;
  }

  /** Returns the voters of the latest configuration entry: two sets during joint consensus. */
  static List<Set<String>> listVoterSets(RaftConfiguration configuration) {
    return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
        .filter(peers -> !peers.isEmpty())
        .map(
            peers ->
                peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()))
        .toList();
  }

  /** Pauses the elections of a server that has not started yet. */
  synchronized void attachDivision(RaftServer.Division newDivision) {
    division = newDivision;
    isPaused = (AtomicBoolean) RatisInternals.getField(getRole(newDivision), "pauseLeaderElection");
    isPaused.set(true);
  }

  /** Runs {@code delivery}, which can change the configuration of Ratis, with elections paused. */
  @Nullable Object deliverWrite(Callable<@Nullable Object> delivery) throws Exception {
    countWrites(1);
    try {
      return delivery.call();
    } finally {
      countWrites(-1);
      updateElections();
    }
  }

  /** Call it periodically. */
  void updateElections() {
    RaftServer.Division resumed = updatePause();
    if (resumed != null && resumed.getInfo().isCandidate()) {
      // A member that timed out during the pause is a candidate without an election.
      synchronized (resumed) {
        var election =
            (AtomicReference<?>) RatisInternals.getField(getRole(resumed), "leaderElection");
        if (resumed.getInfo().isCandidate()
            && resumed.getInfo().isAlive()
            && election.get() == null) {
          RatisInternals.callMethod(getRole(resumed), "startLeaderElection", resumed, false);
        }
      }
    }
  }

  private synchronized void countWrites(int difference) {
    writeCount += difference;
    isPaused.set(true);
  }

  /** Returns the division if this call has ended a pause. */
  private synchronized RaftServer.@Nullable Division updatePause() {
    boolean isAllowed = division != null && writeCount == 0 && allowsElection(division);
    return isPaused.getAndSet(!isAllowed) && isAllowed ? division : null;
  }

  private boolean allowsElection(RaftServer.Division server) {
    RaftConfiguration configuration = server.getRaftConf();
    List<Set<String>> voterSets = listVoterSets(configuration);
    if (gate.isClosed()
        || !isMember.getAsBoolean()
        || voterSets.isEmpty()
        || !voterSets.getFirst().contains(server.getId().toString())
        || (!gate.isOpen() && voterSets.stream().anyMatch(voters -> voters.size() == 1))) {
      return false;
    }
    // The entries after an installed snapshot make Ratis fall back to an earlier configuration.
    return configuration.getLogEntryIndex() > server.getInfo().getLastAppliedIndex()
        || applied.get().getVersion() == 0
        || listRaftVoterSets(applied.get()).stream()
            .map(Set::copyOf)
            .toList()
            .containsAll(voterSets);
  }

  private static Object getRole(RaftServer.Division server) {
    return RatisInternals.getField(server, "role");
  }
}
