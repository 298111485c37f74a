package io.keyflow.tests.simulation.fault;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedOperator;
import io.keyflow.tests.simulation.cluster.SimulatedSavepoint;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedClock;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Injects one fault at a random target, and schedules its end. */
public record FaultInjector(SimulatedCluster cluster) {
  /** Injects a fault that ends, or whose killed nodes restart, after {@code duration}. */
  public void injectFault(FaultKind kind, Duration duration) {
    EventQueue events = cluster.getEvents();
    SimulatedNetwork network = cluster.getNetwork();
    SimulatedWorker worker = events.drawElement(cluster.getWorkers());
    SimulatedProcess leader = cluster.getLeader().getProcess();
    SimulatedProcess node = events.drawBoolean(0.3) ? leader : worker.getProcess();
    String peer = events.drawElement(cluster.getWorkers()).getName();
    boolean affectsAllPeers = events.drawBoolean(0.5);
    events.writeTrace(
        "FAULT %s for %d ms (worker %s, leader %s, node %s, peer %s)"
            .formatted(
                kind,
                duration.toMillis(),
                worker.getName(),
                leader.getHost(),
                node.getHost(),
                affectsAllPeers ? "all" : peer));
    switch (kind) {
      case KILL_WORKER -> killWorker(worker, duration);
      case TERMINATE_WORKER ->
          terminateWorker(worker, worker.getController().requestDrain(), duration);
      case PAUSE_WORKER -> worker.getProcess().pauseFor(duration);
      case PAUSE_MOST_WORKERS ->
          cluster.getWorkers().stream()
              .filter(other -> !other.equals(worker))
              .forEach(other -> other.getProcess().pauseFor(duration));
      case LOSE_MACHINE -> loseMachine(worker.getMachineIndex(), duration);
      case LOSE_TWO_MACHINES -> {
        loseMachine(worker.getMachineIndex(), duration);
        loseMachine(events.drawElement(cluster.getWorkers()).getMachineIndex(), duration);
      }
      case LOSE_ZONE -> loseZone(worker.getMachineIndex() % ClusterSpec.ZONE_COUNT, duration);
      case DEGRADE_MACHINE -> degradeMachine(worker.getMachineIndex(), duration);
      case PARTITION_MACHINES ->
          partitionMachines(
              worker.getMachineIndex(),
              events.drawElement(cluster.getWorkers()).getMachineIndex(),
              duration);
      case FREEZE_MACHINE -> freezeMachine(worker.getMachineIndex(), duration);
      // L11 assumes that a worker's clock and its witness's do not both stop.
      case STOP_CLOCKS -> pauseVirtualMachine(0, duration);
      case DROP_PROBES -> network.getProbeLoss().activateFor(duration);
      case LOSE_OWNER_AND_BACKUP ->
          Stream.concat(Stream.of(worker), cluster.getBackups(worker).stream().limit(1))
              .forEach(lost -> loseMachine(lost.getMachineIndex(), duration));
      case KILL_PROMOTED_BACKUP -> killWorkerAndThenItsBackup(worker, duration);
      case STALL_BACKUP -> network.blockServer(worker.getTransferEndpoint(), duration);
      case SLOW_WORKER -> worker.getSlowdown().activateFor(duration);
      case HANG_TASK -> worker.getTaskHang().activateFor(duration);
      case HANG_QUERY -> worker.getQueryHang().activateFor(duration);
      case FAIL_USER_CODE -> worker.getUserCodeFailure().activateFor(duration);
      case FAIL_SOURCE_DEPENDENCY ->
          cluster.getProducer().getSourceFaults().getOutage().activateFor(duration);
      case FAIL_SOURCE_RECORDS ->
          cluster.getProducer().getSourceFaults().getBadRecords().activateFor(duration);
      case HANG_SOURCE_FUNCTION ->
          cluster.getProducer().getSourceFaults().getHang().activateFor(duration);
      case KILL_LEADER -> stopCoordinator(leader, SimulatedProcess::killProcess, duration);
      case KILL_COORDINATOR ->
          stopCoordinator(
              events.drawElement(cluster.getCoordinators()).getProcess(),
              SimulatedProcess::killProcess,
              duration);
      case RESTART_COORDINATORS ->
          cluster.getCoordinators().forEach(other -> restartCoordinator(other.getProcess()));
      case PAUSE_LEADER -> leader.pauseFor(duration);
      case SPURIOUS_ELECTION -> cluster.getConsensus().electLeader();
      case UNKNOWN_LOG_OUTCOMES ->
          cluster.getConsensus().getUnknownOutcomes().activateFor(duration);
      case DELAY_LOG_COMMANDS ->
          Stream.of(MetadataCommand.BodyCase.values())
              .filter(_ -> events.drawBoolean(0.3))
              .forEach(type -> cluster.getConsensus().delayCommands(type, duration));
      case LOSE_MACHINE_AND_LEADER -> {
        loseMachine(worker.getMachineIndex(), duration);
        stopCoordinator(leader, SimulatedProcess::loseMachine, duration);
      }
      case RESTART_ALL_NODES -> {
        cluster
            .getWorkers()
            .forEach(other -> killWorker(other, events.drawMillis(0, duration.toMillis())));
        cluster
            .getCoordinators()
            .forEach(
                other ->
                    stopCoordinator(
                        other.getProcess(),
                        SimulatedProcess::killProcess,
                        events.drawMillis(0, duration.toMillis())));
      }
      case ISOLATE_WORKER -> isolateNodes(Set.of(worker.getName()), duration);
      case ISOLATE_LEADER -> isolateNodes(Set.of(leader.getHost()), duration);
      case ISOLATE_LEADER_WITH_WORKER ->
          isolateNodes(Set.of(leader.getHost(), worker.getName()), duration);
      case ISOLATE_FOLLOWER_WITH_WORKER ->
          isolateNodes(Set.of(selectFollower().getProcess().getHost(), worker.getName()), duration);
      case PARTITION_FOLLOWERS_FROM_WORKER ->
          network.isolateHost(
              worker.getName(),
              host -> host.startsWith("coordinator") && !host.equals(leader.getHost()),
              duration);
      case PARTITION_WORKERS ->
          network.isolateHost(
              worker.getName(),
              host -> affectsAllPeers ? host.startsWith("worker") : host.equals(peer),
              duration);
      case PARTITION_LEADER_FROM_WORKERS ->
          network.isolateHost(
              leader.getHost(),
              host -> affectsAllPeers ? host.startsWith("worker") : host.equals(peer),
              duration);
      case PARTITION_ONE_WAY -> {
        BiPredicate<String, String> outbound =
            (source, destination) ->
                source.equals(node.getHost()) && (affectsAllPeers || destination.equals(peer));
        network.blockPaths(
            events.drawBoolean(0.5)
                ? outbound
                : (source, destination) -> outbound.test(destination, source),
            duration);
      }
      case DELAY_CLIENT_REPLIES ->
          network.blockPaths(
              (source, destination) ->
                  source.equals(worker.getName())
                      && destination.equals(SimulatedCluster.CLIENT_HOST),
              duration);
      case RESET_CONNECTIONS -> node.resetConnections(0.4);
      case PACKET_LOSS -> network.getPacketLoss().activateFor(duration);
      case WALL_CLOCK_JUMP -> {
        if (node.getHost().startsWith("coordinator")) {
          cluster.getAnswerChecker().recordWallClockJump();
          cluster.getTimeChecker().recordCoordinatorClockJump(node.getHost());
        }
        node.getClock().setWallOffset(Duration.ofHours(events.getRandom().nextInt(-48, 49)));
        events.schedule(duration, () -> node.getClock().setWallOffset(Duration.ZERO));
      }
      case SOURCE_OUTAGE -> cluster.getSource().getOutage().activateFor(duration);
      case SPLIT_OUTAGE -> cluster.getSource().getFirstSplitOutage().activateFor(duration);
      case WORKER_SOURCE_OUTAGE -> worker.getSourceOutage().activateFor(duration);
      case LEADER_DEPENDENCY_OUTAGE ->
          events
              .drawElement(
                  List.of(
                      cluster.getLeader().getSourceOutage(),
                      cluster.getLeader().getSinkOutage(),
                      cluster.getLeader().getStore().getOutage()))
              .activateFor(duration);
      case STORE_OUTAGE -> cluster.getStore().getOutage().activateFor(duration);
      case STORE_FULL -> cluster.getStore().getFullDisk().activateFor(duration);
      case WORKER_STORE_OUTAGE -> worker.getStore().getOutage().activateFor(duration);
      case STORE_ERRORS -> cluster.getStore().getIntermittentErrors().activateFor(duration);
      case STORE_STALL -> cluster.getStore().getStall().activateFor(duration);
      case SINK_ERRORS ->
          events
              .drawElement(List.of(cluster.getSink(), cluster.getDeadLetterSink()))
              .getIntermittentErrors()
              .activateFor(duration);
      case REFUSE_OUTPUT -> {
        cluster.getSink().getRefusals().activateFor(duration);
        new SimulatedOperator(cluster).startRepeating();
      }
      case ADD_WORKER -> cluster.startWorker(cluster.getWorkers().size());
      case DRAIN_WORKER ->
          terminateWorker(
              worker, cluster.getLeader().getOperations().drainWorker(worker.getName()), duration);
      case WRITE_SAVEPOINT -> {
        var _ = new SimulatedSavepoint(cluster).writeSavepoint(false, duration);
      }
      case RESTORE_SAVEPOINT -> {
        var savepoint = new SimulatedSavepoint(cluster);
        var _ =
            savepoint
                .writeSavepoint(true, duration.dividedBy(10))
                .thenCompose(savepoint::restoreSavepoint);
      }
      case ADD_SPLIT -> cluster.getSource().addSplit();
      case SUSPEND_JOB -> suspendJob(_ -> cluster.getLeader().getOperations().resumeJob());
      case RESTORE_CHECKPOINT ->
          suspendJob(
              pin ->
                  cluster
                      .getLeader()
                      .getOperations()
                      .importCheckpoint(0, (_, _, _) -> readIfLatest(pin.checkpoint())));
    }
  }

  /** Gives the leader a reason for a handoff, without a failure. */
  void requestMove() {
    EventQueue events = cluster.getEvents();
    SimulatedWorker worker = events.drawElement(cluster.getWorkers());
    if (events.drawBoolean(0.15)) {
      cluster.getSource().addSplit();
    } else if (events.drawBoolean(0.2) || cluster.getWorkers().size() == 1) {
      cluster.startWorker(cluster.getWorkers().size());
    } else {
      var _ =
          worker
              .getController()
              .requestDrain()
              .thenRun(
                  () ->
                      events.schedule(
                          events.drawMillis(0, 100), () -> killWorker(worker, Duration.ZERO)));
    }
  }

  public void loseMachine(int machineIndex, Duration restartDelay) {
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (worker.getMachineIndex() == machineIndex) {
        worker.getProcess().loseMachine();
        scheduleRestart(worker, restartDelay);
      }
    }
  }

  public void loseZone(int zoneIndex, Duration restartDelay) {
    cluster.getWorkers().stream()
        .map(SimulatedWorker::getMachineIndex)
        .distinct()
        .filter(machineIndex -> machineIndex % ClusterSpec.ZONE_COUNT == zoneIndex)
        .forEach(machineIndex -> loseMachine(machineIndex, restartDelay));
    List<SimulatedCoordinator> coordinators = cluster.getCoordinators();
    for (int index = zoneIndex; index < coordinators.size(); index += ClusterSpec.ZONE_COUNT) {
      stopCoordinator(
          coordinators.get(index).getProcess(), SimulatedProcess::loseMachine, restartDelay);
    }
  }

  /** Stops all workers of a machine together for half of the time, in bursts of up to 200 ms. */
  public void degradeMachine(int machineIndex, Duration duration) {
    EventQueue events = cluster.getEvents();
    Duration stall = events.drawMillis(20, 200);
    Duration period = stall.multipliedBy(2);
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (worker.getMachineIndex() == machineIndex) {
        worker.getProcess().pauseFor(stall);
      }
    }
    if (period.compareTo(duration) < 0) {
      events.schedule(period, () -> degradeMachine(machineIndex, duration.minus(period)));
    }
  }

  /** Drops the packets between the workers of two different machines. */
  public void partitionMachines(int firstIndex, int secondIndex, Duration duration) {
    List<String> peers =
        cluster.getWorkers().stream()
            .filter(worker -> worker.getMachineIndex() == secondIndex)
            .map(SimulatedWorker::getName)
            .toList();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (worker.getMachineIndex() == firstIndex && firstIndex != secondIndex) {
        cluster.getNetwork().isolateHost(worker.getName(), peers::contains, duration);
      }
    }
  }

  public void freezeMachine(int machineIndex, Duration duration) {
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (worker.getMachineIndex() == machineIndex) {
        worker.getProcess().pauseFor(duration);
        cluster.getNetwork().isolateHost(worker.getName(), _ -> true, duration);
      }
    }
  }

  /** Freezes a machine with its clocks. Its wall clock is corrected a second after it resumes. */
  public void pauseVirtualMachine(int machineIndex, Duration duration) {
    freezeMachine(machineIndex, duration);
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (worker.getMachineIndex() == machineIndex) {
        worker.stopClockFor(duration);
        cluster.getTimeChecker().recordClockStop();
        SimulatedClock clock = worker.getProcess().getClock();
        cluster.getEvents().schedule(duration, () -> clock.setWallOffset(duration.negated()));
        cluster
            .getEvents()
            .schedule(duration.plusSeconds(1), () -> clock.setWallOffset(Duration.ZERO));
      }
    }
  }

  /** Returns the leader if it is the only coordinator. */
  SimulatedCoordinator selectFollower() {
    List<SimulatedCoordinator> followers = cluster.getFollowers();
    return followers.isEmpty() ? cluster.getLeader() : cluster.getEvents().drawElement(followers);
  }

  private void killWorkerAndThenItsBackup(SimulatedWorker worker, Duration duration) {
    EventQueue events = cluster.getEvents();
    long endNanos = events.getNowNanos() + duration.toNanos();
    var backups = new ArrayDeque<>(cluster.getBackups(worker).stream().limit(1).toList());
    killWorker(worker, duration);
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("attempt_started")
              && !backups.isEmpty()
              && events.getNowNanos() < endNanos) {
            SimulatedWorker backup = backups.remove();
            events.schedule(
                events.drawMillis(0, events.drawBoolean(0.5) ? 20 : 800),
                () ->
                    killWorker(
                        backup, Duration.ofNanos(Math.max(0, endNanos - events.getNowNanos()))));
          }
        });
  }

  private void killWorker(SimulatedWorker worker, Duration restartDelay) {
    worker.getProcess().killProcess();
    scheduleRestart(worker, restartDelay);
  }

  /**
   * Ends the process after its drain, or at {@code timeout} as a supervisor would, and then
   * restarts it.
   */
  private void terminateWorker(
      SimulatedWorker worker, CompletableFuture<?> drain, Duration timeout) {
    var _ = drain.thenRun(worker.getProcess()::killProcess);
    cluster.getEvents().schedule(timeout, () -> killWorker(worker, Duration.ZERO));
  }

  private void scheduleRestart(SimulatedWorker worker, Duration delay) {
    cluster.getEvents().schedule(delay, () -> cluster.startWorker(worker.getIndex()));
  }

  private void stopCoordinator(
      SimulatedProcess process, Consumer<SimulatedProcess> stopAction, Duration restartDelay) {
    stopAction.accept(process);
    cluster.getEvents().schedule(restartDelay, () -> cluster.startCoordinator(process.getHost()));
  }

  private void restartCoordinator(SimulatedProcess process) {
    process.killProcess();
    String leaseTimeout = cluster.getEvents().drawElement(List.of("200ms", "350ms", "1500ms"));
    cluster.startCoordinator(process.getHost(), Map.of("lease.timeout", leaseTimeout));
  }

  /** Separates {@code hosts} from all other nodes. The client still reaches both sides. */
  public void isolateNodes(Set<String> hosts, Duration duration) {
    hosts.forEach(
        host ->
            cluster
                .getNetwork()
                .isolateHost(
                    host,
                    peer -> !hosts.contains(peer) && !peer.equals(SimulatedCluster.CLIENT_HOST),
                    duration));
  }

  private void suspendJob(Function<PinnedCheckpoint, CompletableFuture<?>> nextOperation) {
    var _ =
        cluster
            .getLeader()
            .getOperations()
            .suspendJob()
            .thenCompose(pin -> nextOperation.apply(pin).whenComplete((_, _) -> pin.close()));
  }

  /**
   * Returning to an earlier checkpoint repeats output by design, which the sink check does not
   * allow.
   */
  private Manifest readIfLatest(CompletedCheckpoint checkpoint) throws IOException {
    if (MetadataQueries.getDurableCheckpointId(cluster.getMetadata()).value()
        != checkpoint.getCheckpointId()) {
      throw new IOException(
          "Checkpoint %d is no longer the latest".formatted(checkpoint.getCheckpointId()));
    }
    return new ManifestStore(cluster.getStore()).readManifest(checkpoint.getManifestName());
  }
}
