package io.keyflow.bench.chaos;

import io.keyflow.bench.chaos.ChaosJob.Action;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects the faults of one {@link ChaosStep}, and undoes them together. Confined to one thread.
 */
final class ChaosInjector {
  private static final Duration SHORT_PAUSE_DURATION = Duration.ofMillis(500);
  private static final List<Duration> CLOCK_OFFSETS =
      List.of(Duration.ofSeconds(30), Duration.ofHours(2), Duration.ofDays(60));

  private final TestCluster cluster;
  private final ChaosEnvironment environment;
  private final RandomGenerator random;
  private final FaultInjector injector;
  private final JobFaults jobFaults;
  private final MachineFaults machineFaults;
  private final MemberFaults memberFaults;
  private final ClockStopper clockStopper = new ClockStopper();
  private final List<String> workers;
  private final List<String> coordinators;
  private final List<String> allNodes;

  ChaosInjector(
      TestCluster cluster,
      ChaosEnvironment environment,
      CommandLoad commands,
      RandomGenerator random) {
    this.cluster = cluster;
    this.environment = environment;
    this.random = random;
    injector = new FaultInjector(cluster, random);
    machineFaults = new MachineFaults(cluster, environment, injector);
    memberFaults = new MemberFaults(cluster, injector, random);
    jobFaults = new JobFaults(cluster, commands, injector);
    workers = cluster.getNodeNames(NodeRole.WORKER);
    coordinators = cluster.getNodeNames(NodeRole.COORDINATOR);
    allNodes = Stream.concat(coordinators.stream(), workers.stream()).toList();
  }

  void injectFault(ChaosFault fault) throws IOException, InterruptedException {
    String leader = injector.getLeader();
    Path store = cluster.getProcesses().getDirectory().resolve("checkpoints");
    switch (fault) {
      case KILL_WORKER -> injector.killNode(injector.selectWorker());
      case TERMINATE_WORKER -> injector.terminateNode(injector.selectWorker());
      case PAUSE_WORKER ->
          Stream.of(injector.selectWorker())
              .filter(cluster::isRunning)
              .forEach(injector::pauseNode);
      case ZOMBIE_WORKER -> pauseUntilReplaced(injector.selectWorker());
      case SHORT_PAUSE -> pauseBriefly(injector.selectWorker());
      case LOSE_MACHINE -> machineFaults.loseMachines(List.of(injector.selectWorker()));
      case FREEZE_MACHINE -> freezeMachine(injector.selectWorker());
      case STOP_CLOCK -> stopClock(injector.selectWorker());
      case PAUSE_ALL_WORKERS -> workers.forEach(injector::pauseNode);
      case DRAIN_WORKER -> injector.drainWorker(injector.selectWorker());
      case SLOW_WORKER -> injector.throttleNode(injector.selectWorker());
      case DEGRADE_MACHINE -> machineFaults.degradeMachine();
      case LOSE_ZONE -> machineFaults.loseZone(selectElement(coordinators));
      case PARTITION_MACHINES -> machineFaults.partitionMachines();
      case HANG_TASK -> hangTask(injector.selectWorker());
      case KILL_WORKER_WITHOUT_STORE -> {
        waitUntilProtected(); // A new backup downloads its cold keys from the store.
        injector.addUndoAction("store", DiskFaults.hideDirectory(store));
        waitUntilProtected();
        killUntilReplaced(injector.selectWorker());
      }
      case KILL_OWNER_AND_BACKUP -> killTwoWorkers();
      case KILL_PROMOTED_BACKUP -> {
        waitForLeaderEvent("attempt_started", 1, () -> injector.killNode(injector.selectWorker()));
        injector.killNode(injector.selectWorker());
      }
      case WORKER_AT_UPLOAD -> {
        waitForLeaderEvent(
            selectElement(List.of("checkpoint_triggered", "checkpoint_acknowledged")), 1, () -> {});
        injector.killNode(injector.selectWorker());
      }
      case WORKER_AT_HANDOFF -> killWorkerDuringHandoff(injector.selectWorker());
      case DEPLOY -> injector.deployJob();
      case WORKER_AT_DEPLOYMENT -> killNodeDuringDeployment(injector.selectWorker());
      case LEADER_AT_DEPLOYMENT -> killNodeDuringDeployment(leader);
      case UNREACHABLE_BACKUP -> disconnectBackup(injector.selectWorker());
      case KILL_LEADER -> injector.killNode(leader);
      case TERMINATE_LEADER -> injector.terminateNode(leader);
      case PAUSE_LEADER -> injector.pauseNode(leader);
      case LEADER_AT_TRIGGER -> stopLeaderAtEvent("checkpoint_triggered", 1);
      case LEADER_AT_ACKNOWLEDGEMENT ->
          stopLeaderAtEvent("checkpoint_acknowledged", random.nextBoolean() ? 1 : workers.size());
      case LEADER_AT_COMPLETION -> stopLeaderAtEvent("checkpoint_completed", 1);
      case OLD_COORDINATOR_DISK -> restoreOldDisk(selectElement(coordinators));
      case EMPTY_COORDINATOR_DISK -> replaceDisk(selectElement(coordinators), Map.of());
      case CORRUPT_COORDINATOR_DISK -> corruptDisk(selectElement(coordinators));
      case FULL_COORDINATOR_DISK -> fillCoordinatorDisk(selectElement(coordinators));
      case STALE_MAJORITY -> leaveStaleMajority(leader);
      case REPLACE_FOLLOWER ->
          memberFaults.replaceCoordinator(selectElement(listFollowers(leader)));
      case REPLACE_LEADER -> memberFaults.replaceCoordinator(leader);
      case RESIZE_COORDINATORS -> memberFaults.resizeCoordinators();
      case OLD_DISK_DURING_CHANGE -> memberFaults.restartCoordinatorDuringChange();
      case RETURN_REMOVED_COORDINATOR -> memberFaults.restartRemovedCoordinator();
      case RESTART_SECOND_COORDINATOR -> memberFaults.restartBesideLostCoordinator();
      case KILL_ALL -> allNodes.forEach(injector::killNode);
      case ISOLATE_WORKER -> partitionNode(injector.selectWorker(), allNodes);
      case ISOLATE_LEADER -> partitionNode(leader, allNodes);
      case PARTITION_COORDINATORS -> partitionNode(leader, coordinators);
      case PARTITION_CONTROL -> partitionNode(injector.selectWorker(), coordinators);
      case WORKER_WITHOUT_FOLLOWERS -> {
        String worker = injector.selectWorker();
        partitionNode(worker, listFollowers(leader));
        waitUntilReplaced(worker);
      }
      case STALE_GRANTORS -> leaveStaleGrantors(injector.selectWorker(), leader);
      case PARTITION_WORKERS ->
          partitionNode(injector.selectWorker(), List.of(injector.selectWorker()));
      case PARTITION_ONE_WAY -> dropPackets(selectWorkerOrLeader(), allNodes, random.nextBoolean());
      case WORKER_WITHOUT_KAFKA -> partitionWorkerFromKafka(injector.selectWorker());
      case LEADER_WITHOUT_WORKERS -> impairLeader(() -> partitionNode(leader, workers));
      case LEADER_WITHOUT_ONE_WORKER ->
          impairLeader(() -> partitionNode(leader, List.of(injector.selectWorker())));
      case LEADER_WITHOUT_KAFKA ->
          impairLeader(() -> partitionNode(leader, List.of(TestCluster.KAFKA_NODE)));
      case LEADER_WITHOUT_STORE ->
          impairLeader(
              () ->
                  injector.addUndoAction(
                      leader,
                      DiskFaults.hideDirectoryFrom(cluster.getProcesses().getNode(leader), store)));
      case KILL_KAFKA -> injector.killNode(TestCluster.KAFKA_NODE);
      case PAUSE_KAFKA -> injector.pauseNode(TestCluster.KAFKA_NODE);
      case STORE_OUTAGE -> injector.addUndoAction("store", DiskFaults.hideDirectory(store));
      case FULL_STORE -> workers.forEach(this::rejectWrites);
      case CORRUPT_SNAPSHOT -> {
        injector.addUndoAction(
            "store",
            DiskFaults.corruptFiles(store, random.nextInt(DiskFaults.CORRUPTION_STRIDE_BYTES)));
        killTwoWorkers();
      }
      case S3_ERRORS -> failS3Responses();
      case CLOCK_JUMP -> shiftClock(selectWorkerOrLeader());
      case SLOW_STORE -> {
        setS3Mode(S3FaultProxy.Mode.THROTTLE);
        cluster.getAdmin().waitForNewCheckpoint();
      }
      case FAIL_KEYED_FUNCTION -> jobFaults.failKeyedFunction(Action.THROW_IN_STAGE);
      case HANG_KEYED_FUNCTION -> jobFaults.failKeyedFunction(Action.HANG_IN_STAGE);
      case OVERSIZED_ALLOCATION -> jobFaults.failKeyedFunction(Action.ALLOCATE_IN_STAGE);
      case FAIL_STATELESS_FUNCTION -> jobFaults.failStatelessFunction(Action.THROW_IN_SOURCE);
      case HANG_STATELESS_FUNCTION -> jobFaults.failStatelessFunction(Action.HANG_IN_SOURCE);
      case OVERSIZED_RECORD -> jobFaults.sendOversizedRecord();
      case STALLED_READ -> jobFaults.stallRead();
      case OVERSIZED_READ -> jobFaults.readOversizedValue();
      case IDLE_CONNECTIONS -> exhaustConnections(selectElement(workers));
      case REFUSED_OUTPUT -> jobFaults.refuseOutput();
      case MEMORY_LIMIT -> jobFaults.fillMemory();
      case KILL_WORKER_WITHOUT_KAFKA -> {
        injectFault(random.nextBoolean() ? ChaosFault.KILL_KAFKA : ChaosFault.PAUSE_KAFKA);
        killUntilReplaced(injector.selectWorker());
      }
      case KILL_WORKER_UNDER_BACKLOG -> {
        jobFaults.createBacklog();
        killUntilReplaced(injector.selectWorker());
      }
    }
  }

  List<String> getAffectedNodes() {
    return injector.getAffectedNodes();
  }

  void undoFaults() {
    injector.undoFault();
  }

  private void pauseUntilReplaced(String worker) {
    injector.pauseNode(worker);
    waitUntilReplaced(worker);
  }

  /** Checks L10. An overloaded machine can prolong the pause, but its kernel still answers. */
  private void pauseBriefly(String worker) throws InterruptedException {
    long attempt = cluster.getAdmin().waitForLeader().attempt();
    injector.pauseNode(worker, SHORT_PAUSE_DURATION);
    for (RecoveryTimeline recovery : cluster.getAdmin().waitForNewCheckpoint().recoveries()) {
      if (recovery.attempt() > attempt && recovery.cause().contains("machine does not answer")) {
        throw new CommandException(
            "A pause of %s was taken for the loss of its machine: %s."
                .formatted(worker, recovery.cause()));
      }
    }
  }

  /** Checks L11. */
  private void stopClock(String worker) throws IOException {
    clockStopper.runWhilePaused(
        cluster.getProcesses().getNode(worker),
        () -> {
          partitionNode(worker, allNodes);
          waitUntilReplaced(worker);
        });
  }

  private void freezeMachine(String worker) {
    injector.addUndoAction(worker, environment.getNetwork().disconnectNode(worker));
    injector.pauseNode(worker);
  }

  /** The second is paused first, so that it cannot get new backups between the two kills. */
  private void killTwoWorkers() {
    String second = injector.selectWorker();
    cluster.getProcesses().sendSignal(second, "STOP");
    injector.killNode(injector.selectWorker());
    injector.killNode(second);
  }

  private void killWorkerDuringHandoff(String drained) throws IOException {
    String victim = random.nextBoolean() ? drained : injector.selectWorker();
    waitForLeaderEvent(
        selectElement(List.of("handoff_started", "handoff_committed", "handoff_switched")),
        1,
        () -> injector.terminateNode(drained));
    injector.killNode(victim);
  }

  private void killNodeDuringDeployment(String victim) throws IOException, InterruptedException {
    var deployment = new FutureTask<>(cluster::deployJob, true);
    waitForLeaderEvent(
        selectElement(
            List.of("deployment_preparing", "deployment_switching", "deployment_starting")),
        1,
        () -> Thread.ofPlatform().daemon().start(deployment));
    injector.killNode(victim);
    try {
      var _ = deployment.get();
    } catch (ExecutionException e) {
      throw new CommandException(String.valueOf(e.getCause()), e);
    }
  }

  /** Checks M6. */
  private void disconnectBackup(String holder) {
    waitUntilProtected();
    int port = cluster.getProcesses().getNode(holder).getAddress().getTransferEndpoint().port();
    injector.addUndoAction(holder, environment.getNetwork().dropPacketsToPort(holder, port));
    cluster
        .getAdmin()
        .waitForStatus(
            "a checkpoint without the backups on " + holder,
            status -> status.unprotectedKeyGroupCount() > 0);
    cluster.getAdmin().waitForNewCheckpoint();
  }

  private void waitUntilProtected() {
    cluster.getAdmin().waitUntilStable(workers, true);
  }

  private void killUntilReplaced(String worker) {
    injector.killNode(worker);
    waitUntilReplaced(worker);
  }

  private void waitUntilReplaced(String worker) {
    cluster
        .getAdmin()
        .waitForStatus(
            "the replacement of " + worker,
            status ->
                (status.state() == ClusterStatus.State.RUNNING
                        || ChaosRun.isFallbackWithoutInput(status))
                    && status.workers().stream()
                        .noneMatch(
                            other -> other.name().equals(worker) && other.keyGroupCount() > 0));
  }

  private void partitionWorkerFromKafka(String worker) {
    partitionNode(worker, List.of(TestCluster.KAFKA_NODE));
    cluster
        .getAdmin()
        .waitForStatus(
            worker + " to serve its key groups without splits",
            status ->
                status.state() == ClusterStatus.State.RUNNING
                    && status.workers().stream()
                        .anyMatch(
                            other ->
                                other.name().equals(worker)
                                    && other.splitCount() == 0
                                    && other.keyGroupCount() > 0));
  }

  /** Checks L7: another coordinator takes over without a rollback, and names the former leader. */
  private void impairLeader(Runnable faultAction) {
    ClusterStatus before = cluster.getAdmin().waitForLeader();
    faultAction.run();
    ClusterStatus after =
        cluster
            .getAdmin()
            .waitForStatus(
                "another leader that reports " + before.leader(),
                status ->
                    !status.leader().equals(before.leader())
                        && status.waitReasons().stream()
                            .anyMatch(
                                reason ->
                                    reason.code() == WaitReason.Code.UNHEALTHY_COORDINATOR
                                        && reason.message().startsWith(before.leader())));
    if (after.attempt() != before.attempt()) {
      throw new CommandException(
          "The attempt is %d after a fault of the leader %s alone, expected %d."
              .formatted(after.attempt(), before.leader(), before.attempt()));
    }
  }

  /** A probe and a new client must be answered while the connections are open. */
  private void exhaustConnections(String worker) throws IOException {
    var connections = new IdleConnections();
    injector.addUndoAction(worker, connections::closeConnections);
    Map<String, String> settings = cluster.getProcesses().getClusterFile().settings();
    connections.openConnections(
        cluster.getProcesses().getNode(worker).getAddress().getRespEndpoint(),
        2 * KeyflowConfig.load(settings, Map.of()).query().maxConnections());
    cluster.waitForProbe(worker, "/healthz");
    jobFaults.waitUntilNewClientIsAnswered();
  }

  private void hangTask(String worker) {
    injector.addUndoAction(
        worker, ThreadSuspender.suspendTask(cluster.getProcesses().getNode(worker), random));
    injector.waitForNewAttempt();
  }

  private void stopLeaderAtEvent(String type, int occurrenceCount) throws IOException {
    waitForLeaderEvent(type, occurrenceCount, () -> {});
    if (random.nextBoolean()) {
      injector.killNode(injector.getLeader());
    } else {
      injector.pauseNode(injector.getLeader());
    }
  }

  private void waitForLeaderEvent(String type, int occurrenceCount, Runnable cause)
      throws IOException {
    new LeaderEvents(cluster, injector.getLeader()).waitForEvent(type, occurrenceCount, cause);
  }

  private void restoreOldDisk(String coordinator) throws IOException {
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, coordinator);
    cluster.getAdmin().waitForNewCheckpoint();
    replaceDisk(coordinator, oldFiles);
  }

  private void replaceDisk(String coordinator, Map<Path, byte[]> files) throws IOException {
    injector.killNode(coordinator);
    DiskFaults.replaceFiles(getDataDirectory(coordinator), files);
  }

  private void leaveStaleMajority(String leader) throws IOException {
    List<String> followers = listFollowers(leader);
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, followers.getLast());
    cluster.killNode(followers.getFirst());
    cluster.getAdmin().waitForNewCheckpoint();
    injector.killNode(leader);
    cluster.killNode(followers.getLast());
    DiskFaults.replaceFiles(getDataDirectory(followers.getLast()), oldFiles);
    followers.forEach(cluster::restartNode);
    followers.forEach(follower -> cluster.waitForProbe(follower, "/healthz"));
  }

  private void leaveStaleGrantors(String worker, String leader) throws IOException {
    String staleFollower = listFollowers(leader).getFirst();
    String restartedFollower = listFollowers(leader).getLast();
    Map<Path, byte[]> oldFiles = DiskFaults.copyDisk(cluster, restartedFollower);
    List<String> otherNodes =
        allNodes.stream()
            .filter(node -> !List.of(worker, staleFollower, restartedFollower).contains(node))
            .toList();
    partitionNode(worker, otherNodes);
    partitionNode(staleFollower, otherNodes);
    List<Runnable> repairs =
        List.of(
            environment.getNetwork().dropPackets(worker, restartedFollower),
            environment.getNetwork().dropPackets(restartedFollower, worker));
    try {
      waitUntilReplaced(worker);
      cluster.killNode(restartedFollower);
    } finally {
      repairs.forEach(Runnable::run);
    }
    partitionNode(restartedFollower, List.of(leader));
    DiskFaults.replaceFiles(getDataDirectory(restartedFollower), oldFiles);
    cluster.restartNode(restartedFollower);
    cluster.waitForProbe(restartedFollower, "/healthz");
  }

  private List<String> listFollowers(String leader) {
    return coordinators.stream().filter(node -> !node.equals(leader)).toList();
  }

  private void corruptDisk(String coordinator) throws IOException {
    injector.killNode(coordinator);
    var _ = DiskFaults.corruptFiles(getDataDirectory(coordinator), random.nextInt(200));
  }

  /** A coordinator that cannot write its log may exit, so this fault always ends with a restart. */
  private void fillCoordinatorDisk(String coordinator) {
    injector.addUndoAction(coordinator, () -> cluster.restartNode(coordinator));
    var _ = DiskFaults.rejectWrites(cluster.getProcesses().getNode(coordinator));
  }

  private void rejectWrites(String node) {
    injector.addUndoAction(node, DiskFaults.rejectWrites(cluster.getProcesses().getNode(node)));
  }

  private void partitionNode(String node, List<String> peers) {
    dropPackets(node, peers, true);
    dropPackets(node, peers, false);
  }

  private void dropPackets(String node, List<String> peers, boolean outbound) {
    for (String peer : peers) {
      if (!peer.equals(node)) {
        injector.addUndoAction(
            node,
            environment.getNetwork().dropPackets(outbound ? node : peer, outbound ? peer : node));
      }
    }
  }

  private void failS3Responses() {
    setS3Mode(
        selectElement(
            List.of(
                S3FaultProxy.Mode.SLOW_DOWN, S3FaultProxy.Mode.RESET, S3FaultProxy.Mode.STALL)));
  }

  private void setS3Mode(S3FaultProxy.Mode mode) {
    S3FaultProxy proxy = environment.getS3Proxy();
    proxy.setMode(mode);
    injector.addUndoAction("store", () -> proxy.setMode(S3FaultProxy.Mode.FORWARD));
  }

  private void shiftClock(String node) throws InterruptedException {
    WallClocks clocks = environment.getClocks();
    clocks.setOffset(
        node, selectElement(CLOCK_OFFSETS).multipliedBy(random.nextBoolean() ? 1 : -1));
    injector.addUndoAction(node, () -> clocks.setOffset(node, Duration.ZERO));
    Thread.sleep(WallClocks.MAX_DELAY);
  }

  private String selectWorkerOrLeader() {
    return random.nextBoolean() ? injector.selectWorker() : injector.getLeader();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Path getDataDirectory(String node) {
    return Path.of(cluster.getProcesses().getNode(node).dataDirectory());
  }
}
