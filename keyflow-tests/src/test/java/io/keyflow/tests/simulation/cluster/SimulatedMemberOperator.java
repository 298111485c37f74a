package io.keyflow.tests.simulation.cluster;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.MemberChange;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs {@code keyflow coordinators}. A command may be refused or have an unknown outcome. */
public record SimulatedMemberOperator(SimulatedCluster cluster) {
  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(200);

  public CompletableFuture<CoordinatorConfiguration> requestAddition(String host) {
    return cluster.getLeader().getCoordinator().addCoordinator(getAddress(host));
  }

  public CompletableFuture<CoordinatorConfiguration> requestRemoval(String host) {
    return cluster.getLeader().getCoordinator().removeCoordinator(getAddress(host));
  }

  /**
   * Starts a coordinator on a new host, adds it, and returns that host once the change has ended.
   */
  public String addCoordinator() {
    String host = cluster.startNewCoordinator();
    addCoordinator(host);
    return host;
  }

  public void addCoordinator(String host) {
    repeatUntilDone(host, true, () -> requestAddition(host));
  }

  /** Returns once the change has ended. The process keeps running. */
  public void removeCoordinator(String host) {
    repeatUntilDone(host, false, () -> requestRemoval(host));
  }

  public void waitUntilChangeEnds() {
    new ClusterDriver(cluster)
        .waitUntil(() -> "the end of " + getConfiguration(), () -> !getConfiguration().hasChange());
  }

  /**
   * Requests a random change, cancels an addition, or stops or restarts a removed coordinator. It
   * does not wait.
   */
  public void runRandomCommand() {
    EventQueue events = cluster.getEvents();
    List<SimulatedCoordinator> outsiders = cluster.getNonMembers();
    if (!outsiders.isEmpty() && events.drawBoolean(0.3)) {
      SimulatedCoordinator outsider = events.drawElement(outsiders);
      // An addition of this one can still commit, so it always returns.
      outsider.getProcess().killProcess();
      events.schedule(
          events.drawMillis(0, 5000),
          () -> cluster.startCoordinator(outsider.getProcess().getHost()));
    }

    CoordinatorConfiguration configuration = getConfiguration();
    if (configuration.getChange().getPhase() == MemberChange.Phase.PHASE_ADDING) {
      if (events.drawBoolean(0.2)) {
        var _ = requestRemoval(cluster.getCoordinators().getLast().getProcess().getHost());
      }
    } else if (events.getRandom().nextInt(1, CoordinatorConfigurations.MAX_MEMBER_COUNT + 1)
        > configuration.getMembersCount() - 1) {
      var _ = requestAddition(selectCandidate(outsiders));
    } else {
      var _ = requestRemoval(events.drawElement(cluster.getCoordinators()).getProcess().getHost());
    }
  }

  /** A removed coordinator is refused until its disk has been erased. */
  private String selectCandidate(List<SimulatedCoordinator> outsiders) {
    EventQueue events = cluster.getEvents();
    if (outsiders.isEmpty() || events.drawBoolean(0.3)) {
      return cluster.startNewCoordinator();
    }
    String host = events.drawElement(outsiders).getProcess().getHost();
    if (getConfiguration().getFormerAddressesList().contains(getAddress(host).toString())
        && events.drawBoolean(0.8)) {
      cluster.restartWithEmptyDisk(host);
    }
    return host;
  }

  private void repeatUntilDone(
      String host, boolean isMember, Supplier<CompletableFuture<?>> request) {
    new ClusterDriver(cluster)
        .waitUntil(
            () -> "the %s of %s".formatted(isMember ? "addition" : "removal", host),
            () -> {
              if (!getConfiguration().hasChange()) {
                if (CoordinatorConfigurations.findMemberAt(getConfiguration(), getAddress(host))
                        .isPresent()
                    == isMember) {
                  return true;
                }
                var _ = request.get();
                cluster.getEvents().runFor(REPEAT_INTERVAL);
              }
              return false;
            });
  }

  private CoordinatorConfiguration getConfiguration() {
    return cluster.getMetadata().getCoordinators();
  }

  private static NodeAddress getAddress(String host) {
    return new NodeAddress(host, SimulatedCluster.NODE_PORT);
  }
}
