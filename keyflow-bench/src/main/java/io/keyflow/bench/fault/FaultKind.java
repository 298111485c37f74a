package io.keyflow.bench.fault;

import java.time.Duration;
import java.util.Locale;

/** The faults of {@code keyflow bench --fault}. */
public enum FaultKind {
  NONE,
  /** The reference fault: every packet to and from a worker machine is dropped, for good. */
  LOSE_MACHINE,
  LOSE_TWO_MACHINES,
  LOSE_MACHINE_AND_LEADER,
  LOSE_MACHINE_AND_BROKER,

  /** The silent loss of a third of the worker machines and of a follower's. */
  LOSE_ZONE,

  /** The workers of one machine run for half of the time. */
  DEGRADE_MACHINE,

  /** Two worker machines cannot reach each other. */
  PARTITION_MACHINES,
  /** The silent loss of the leader's machine alone. */
  LOSE_LEADER,
  /** SIGSTOP of a worker, which is never resumed. */
  PAUSE_WORKER,
  KILL_WORKER,
  /** SIGKILL of the leader. */
  KILL_COORDINATOR,
  /** SIGSTOP of the leader, which is never resumed. */
  PAUSE_COORDINATOR,
  /** A worker at a tenth of its speed. */
  SLOW_WORKER,
  /** SIGSTOP of a worker, and of another once the recovery's attempt has started. */
  SECOND_FAILURE,
  /** SIGSTOP of a worker and the leader together. */
  WORKER_AND_LEADER,
  DRAIN_WORKER,
  /** Each worker in turn gets SIGTERM, exits, starts again and takes key groups. */
  ROLLING_RESTART,
  /** As many workers join as the cluster has. */
  DOUBLE_WORKERS,
  /** {@code keyflow deploy} of the running jar, which the nodes load and compile again. */
  DEPLOY,
  /** A pause of a worker that is too short to justify a rollback. */
  SHORT_PAUSE,
  /** SIGKILL of every coordinator and worker, which start again at once. */
  RESTART_ALL;

  private static final Duration SHORT_PAUSE_DURATION = Duration.ofMillis(900);

  public void injectFault(FaultInjector injector) throws InterruptedException {
    switch (this) {
      case NONE -> {}
      case LOSE_MACHINE -> injector.loseMachine(injector.selectWorker());
      case LOSE_TWO_MACHINES -> {
        injector.loseMachine(injector.selectWorker());
        injector.loseMachine(injector.selectWorker());
      }
      case LOSE_MACHINE_AND_LEADER -> {
        injector.loseMachine(injector.getLeader());
        injector.loseMachine(injector.selectWorker());
      }
      case LOSE_MACHINE_AND_BROKER -> {
        injector.loseMachine(injector.selectWorker());
        injector.loseMachine(injector.selectBroker());
      }
      case LOSE_ZONE -> injector.loseZone();
      case DEGRADE_MACHINE -> injector.degradeMachine(injector.selectWorker());
      case PARTITION_MACHINES -> injector.partitionMachines();
      case LOSE_LEADER -> injector.loseMachine(injector.getLeader());
      case RESTART_ALL -> injector.restartAllNodes();
      case PAUSE_WORKER -> injector.loseNode(injector.selectWorker());
      case KILL_WORKER -> injector.killNode(injector.selectWorker());
      case KILL_COORDINATOR -> injector.killNode(injector.getLeader());
      case PAUSE_COORDINATOR -> injector.loseNode(injector.getLeader());
      case SLOW_WORKER -> injector.throttleNode(injector.selectWorker());
      case SECOND_FAILURE -> {
        injector.loseNode(injector.selectWorker());
        injector.waitForNewAttempt();
        injector.loseNode(injector.selectWorker());
      }
      case WORKER_AND_LEADER -> {
        injector.loseNode(injector.selectWorker());
        injector.loseNode(injector.getLeader());
      }
      case DRAIN_WORKER -> injector.drainWorker(injector.selectWorker());
      case ROLLING_RESTART -> injector.restartWorkersInTurn();
      case DOUBLE_WORKERS -> injector.doubleWorkers();
      case DEPLOY -> injector.deployJob();
      case SHORT_PAUSE -> injector.pauseNode(injector.selectWorker(), SHORT_PAUSE_DURATION);
    }
  }

  /** Returns whether the fault needs the nodes to be on separate machines. */
  public boolean losesMachine() {
    return this == LOSE_LEADER || getLostWorkerMachineCount() > 0;
  }

  public int getLostWorkerMachineCount() {
    return switch (this) {
      case LOSE_MACHINE,
          LOSE_MACHINE_AND_LEADER,
          LOSE_MACHINE_AND_BROKER,
          LOSE_ZONE,
          DEGRADE_MACHINE,
          PARTITION_MACHINES ->
          1;
      case LOSE_TWO_MACHINES -> 2;
      default -> 0;
    };
  }

  /** Returns the number of rollbacks that the recovery from this fault needs. */
  public int getJustifiedRollbackCount() {
    return switch (this) {
      case NONE,
          LOSE_LEADER,
          KILL_COORDINATOR,
          PAUSE_COORDINATOR,
          DEGRADE_MACHINE,
          SLOW_WORKER,
          DRAIN_WORKER,
          ROLLING_RESTART,
          DOUBLE_WORKERS,
          SHORT_PAUSE ->
          0;
      case LOSE_MACHINE,
          LOSE_TWO_MACHINES,
          LOSE_MACHINE_AND_LEADER,
          LOSE_MACHINE_AND_BROKER,
          PAUSE_WORKER,
          KILL_WORKER,
          LOSE_ZONE,
          PARTITION_MACHINES,
          WORKER_AND_LEADER,
          DEPLOY,
          RESTART_ALL ->
          1;
      case SECOND_FAILURE -> 2;
    };
  }

  /** Returns whether the fault is a planned move or a deployment. */
  public boolean isPlanned() {
    return this == DEPLOY
        || this == DRAIN_WORKER
        || this == ROLLING_RESTART
        || this == DOUBLE_WORKERS;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
