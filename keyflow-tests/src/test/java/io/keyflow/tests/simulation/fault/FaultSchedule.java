package io.keyflow.tests.simulation.fault;

import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedDeployer;
import io.keyflow.tests.simulation.cluster.SimulatedMemberOperator;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Injects overlapping faults of a few kinds per run, so that rare combinations recur within it.
 * Half of the faults wait for a protocol step, because random times seldom hit windows of a few
 * milliseconds.
 */
public final class FaultSchedule {
  private static final List<String> PROTOCOL_STEPS =
      List.of(
          "checkpoint_triggered",
          "checkpoint_acknowledged",
          "checkpoint_completed",
          "checkpoint_replicated",
          "worker_suspected",
          "attempt_started",
          "attempt_activated",
          "leader_elected",
          "handoff_started",
          "handoff_committed",
          "handoff_switched");

  private static final List<String> HANDOFF_STEPS =
      List.of(
          "handoff_started",
          "handoff_committed",
          "checkpoint_acknowledged",
          "handoff_switched",
          "key_groups_released",
          "key_groups_acquired");

  private static final List<String> DEPLOYMENT_STEPS =
      List.of(
          "deployment_preparing",
          "job_prepared",
          "deployment_switching",
          "deployment_starting",
          "job_changed",
          "deployment_deployed");
  private static final List<FaultKind> OWNERSHIP_FAULTS =
      List.of(
          FaultKind.PAUSE_WORKER,
          FaultKind.STOP_CLOCKS,
          FaultKind.ISOLATE_WORKER,
          FaultKind.KILL_WORKER,
          FaultKind.RESET_CONNECTIONS);
  private static final List<FaultKind> BACKUP_FAULTS =
      List.of(
          FaultKind.LOSE_MACHINE,
          FaultKind.LOSE_OWNER_AND_BACKUP,
          FaultKind.KILL_PROMOTED_BACKUP,
          FaultKind.STALL_BACKUP);
  private static final List<FaultKind> LEADERSHIP_FAULTS =
      List.of(
          FaultKind.SPURIOUS_ELECTION,
          FaultKind.KILL_LEADER,
          FaultKind.RESTART_COORDINATORS,
          FaultKind.ISOLATE_LEADER_WITH_WORKER,
          FaultKind.DELAY_LOG_COMMANDS);

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final List<FaultKind> kinds;
  private final Set<String> awaitedSteps = new HashSet<>();
  private final boolean hasFrequentMoves;
  private CompletableFuture<?> deployment = CompletableFuture.completedFuture(true);
  private long injectionEndNanos;
  private long faultEndNanos;
  private int faultCount;

  /** With {@code hasFrequentMoves}, handoffs follow each other, and most faults wait for one. */
  public FaultSchedule(SimulatedCluster cluster, boolean hasFrequentMoves) {
    this.cluster = cluster;
    this.hasFrequentMoves = hasFrequentMoves;
    this.events = cluster.getEvents();
    this.kinds =
        new ArrayList<>(
            Stream.generate(() -> events.drawElement(List.of(FaultKind.values())))
                .limit(events.getRandom().nextInt(1, 7))
                .toList());
    // Most invariants matter only when ownership and leadership both change.
    for (List<FaultKind> family : List.of(OWNERSHIP_FAULTS, BACKUP_FAULTS, LEADERSHIP_FAULTS)) {
      if (events.drawBoolean(0.6)) {
        kinds.add(events.drawElement(family));
      }
    }
  }

  /** Makes about a third of the faults of {@link #runFaults} savepoints. */
  public void addSavepoints() {
    kinds.add(FaultKind.WRITE_SAVEPOINT);
    kinds.add(FaultKind.RESTORE_SAVEPOINT);
  }

  /**
   * Lets an operator add and remove coordinators during {@link #runFaults}. Further faults follow
   * the steps of those changes.
   */
  public void startMemberChanges() {
    var operator = new SimulatedMemberOperator(cluster);
    kinds.add(FaultKind.KILL_COORDINATOR);
    kinds.add(FaultKind.ISOLATE_FOLLOWER_WITH_WORKER);
    events.scheduleRepeatedly(
        () -> events.drawMillis(10, 800),
        () -> {
          if (events.getNowNanos() >= injectionEndNanos) {
            return;
          }
          operator.runRandomCommand();
          if (events.drawBoolean(0.1)) {
            awaitedSteps.add("coordinator_membership_changed");
          }
          if (events.drawBoolean(0.1)) {
            String host = new FaultInjector(cluster).selectFollower().getProcess().getHost();
            cluster.getConsensus().delayApplying(host, events.drawMillis(20, 3000));
          }
        });
  }

  /**
   * Lets an operator deploy one job after another during {@link #runFaults}. Further faults follow
   * the steps of those deployments.
   */
  public void startDeployments() {
    var deployer = new SimulatedDeployer(cluster);
    events.scheduleRepeatedly(
        () -> events.drawMillis(10, 1000),
        () -> {
          if (events.getNowNanos() < injectionEndNanos && deployment.isDone()) {
            deployment = deployer.deployRandomJob();
            if (events.drawBoolean(0.4)) {
              awaitedSteps.add(events.drawElement(DEPLOYMENT_STEPS));
            }
          }
        });
  }

  public boolean isDeploying() {
    return !deployment.isDone();
  }

  /** Injects faults for {@code duration}, waits until all have ended, and returns their count. */
  public int runFaults(Duration duration) {
    injectionEndNanos = events.getNowNanos() + duration.toNanos();
    if (events.drawBoolean(0.5)) {
      cluster.getConsensus().getLateStepDown().activateFor(duration);
    }
    cluster.addEventListener(
        (_, type) -> {
          if (awaitedSteps.remove(type)) {
            events.schedule(
                Duration.ofNanos(
                    events.getRandom().nextLong(events.drawBoolean(0.5) ? 2_000_000 : 20_000_000)),
                this::injectFault);
          }
        });
    events.scheduleRepeatedly(
        () -> events.drawMillis(10, 2000),
        () -> {
          if (events.drawBoolean(hasFrequentMoves ? 0.2 : 0.5)) {
            injectFault();
          } else {
            awaitedSteps.add(events.drawElement(hasFrequentMoves ? HANDOFF_STEPS : PROTOCOL_STEPS));
          }
        });
    if (hasFrequentMoves) {
      events.scheduleRepeatedly(
          () -> events.drawMillis(10, 1200),
          () -> {
            if (events.getNowNanos() < injectionEndNanos) {
              new FaultInjector(cluster).requestMove();
            }
          });
    }
    // An operator repeats a command that a failover interrupted.
    events.scheduleRepeatedly(
        () -> Duration.ofSeconds(3),
        () -> {
          var _ = cluster.getLeader().getOperations().resumeJob();
        });
    events.runFor(duration);
    events.runFor(Duration.ofNanos(Math.max(0, faultEndNanos - events.getNowNanos())));
    return faultCount;
  }

  private void injectFault() {
    if (events.getNowNanos() < injectionEndNanos) {
      // The three bounds lie below the eviction timeout, above the lease and above the unhealthy
      // timeout.
      Duration duration =
          events.drawMillis(20, events.drawElement(List.of(1000, 3000, 3000, 8000)));
      FaultKind kind = events.drawElement(kinds);
      if (kind == FaultKind.DEGRADE_MACHINE) {
        duration = duration.multipliedBy(5); // A drain takes three unhealthy timeouts.
      }
      faultEndNanos = Math.max(faultEndNanos, events.getNowNanos() + duration.toNanos());
      faultCount++;
      new FaultInjector(cluster).injectFault(kind, duration);
    }
  }
}
