package io.keyflow.bench.fault;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.network.VirtualMachines;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault, which may involve several nodes, and remembers how to undo it. Targets are
 * chosen from the status at construction, so that choosing them does not delay the fault. Confined
 * to one thread.
 */
public final class FaultInjector {
  private final TestCluster cluster;
  private final @Nullable VirtualMachines machines;
  private final RandomGenerator random;
  private final ClusterStatus initialStatus;
  private final List<String> unselectedWorkers;
  private final List<String> affectedNodes = new ArrayList<>();
  private final Deque<Runnable> undoActions = new ArrayDeque<>();

  public FaultInjector(TestCluster cluster, RandomGenerator random) {
    this(cluster, null, random);
  }

  /** {@code machines} is null if the nodes are not on separate machines. */
  public FaultInjector(
      TestCluster cluster, @Nullable VirtualMachines machines, RandomGenerator random) {
    this.cluster = cluster;
    this.machines = machines;
    this.random = random;
    initialStatus = cluster.getAdmin().waitForLeader();
    unselectedWorkers = new ArrayList<>(cluster.getOwnerNames());
  }

  /** Returns a random owner of key groups that this injector has not returned before. */
  public String selectWorker() {
    if (unselectedWorkers.isEmpty()) {
      throw new CommandException(
          "The fault needs more workers than the cluster has. Increase --workers.");
    }
    return unselectedWorkers.remove(random.nextInt(unselectedWorkers.size()));
  }

  /** Keeps {@link #selectWorker} from returning any of {@code workers}. */
  public void excludeWorkers(List<String> workers) {
    unselectedWorkers.removeAll(workers);
  }

  /** Returns a random broker other than the first, which is Kafka's only controller. */
  public String selectBroker() {
    List<String> brokers = cluster.getNodeNames(NodeRole.KAFKA);
    return brokers.get(random.nextInt(1, brokers.size()));
  }

  public String getLeader() {
    return initialStatus.leader();
  }

  public List<String> getAffectedNodes() {
    return affectedNodes.stream().distinct().toList();
  }

  /**
   * Drops every packet to and from the machine of {@code node}, whose processes keep running.
   * Undoing it kills them. New workers then start on a new machine, while a coordinator or broker
   * starts again at its address.
   */
  public void loseMachine(String node) {
    addReplacement(node, getMachines().disconnectMachine(node));
  }

  /** Loses every machine of a zone at once: a third of the workers, and a follower. */
  public void loseZone() {
    String worker = selectWorker();
    while (getMachines().listZoneRepresentatives(worker).contains(getLeader())) {
      worker = selectWorker();
    }
    Map<String, CompletableFuture<Runnable>> reconnections = new LinkedHashMap<>();
    for (String node : getMachines().listZoneRepresentatives(worker)) {
      reconnections.put(
          node,
          CompletableFuture.supplyAsync(
              () -> getMachines().disconnectMachine(node), Thread.ofPlatform()::start));
    }
    reconnections.forEach((node, reconnection) -> addReplacement(node, reconnection.join()));
  }

  private void addReplacement(String node, Runnable reconnection) {
    VirtualMachines placement = getMachines();
    if (cluster.getProcesses().getNode(node).role() != NodeRole.WORKER) {
      addUndoAction(
          node,
          () -> {
            cluster.killNode(node);
            reconnection.run();
            cluster.restartNode(node);
          });
      return;
    }
    List<String> workers = placement.listNodesBeside(node);
    unselectedWorkers.removeAll(workers);
    workers.forEach(worker -> addUndoAction(worker, () -> cluster.replaceWorker(worker)));
    undoActions.push(() -> placement.replaceMachine(node));
  }

  /** Kills every coordinator and worker, and starts them again, which leaves nothing to undo. */
  public void restartAllNodes() {
    List<String> nodes =
        Stream.of(NodeRole.WORKER, NodeRole.COORDINATOR)
            .flatMap(role -> cluster.getNodeNames(role).stream())
            .toList();
    nodes.forEach(
        node ->
            cluster
                .getProcesses()
                .getNode(node)
                .findProcess()
                .ifPresent(ProcessHandle::destroyForcibly));
    // The election takes longer than a worker's start.
    nodes.reversed().forEach(cluster::restartNode);
    affectedNodes.addAll(nodes);
  }

  /** Returns once the cluster runs its own jar as a new job. */
  public void deployJob() {
    affectedNodes.add("job");
    cluster.deployJob();
  }

  /** Stops the process, which never runs again. Undoing it starts a new one. */
  public void loseNode(String node) {
    cluster.getProcesses().sendSignal(node, "STOP");
    addUndoAction(node, () -> cluster.restartNode(node));
  }

  public void killNode(String node) {
    cluster.killNode(node);
    addUndoAction(node, () -> cluster.restartNode(node));
  }

  /** Stops the process until the fault is undone. */
  public void pauseNode(String node) {
    cluster.getProcesses().sendSignal(node, "STOP");
    addUndoAction(node, () -> cluster.getProcesses().sendSignal(node, "CONT"));
  }

  /** Stops the process, and returns once it runs again. */
  public void pauseNode(String node, Duration duration) throws InterruptedException {
    long endMillis = LoadClock.getMillis() + duration.toMillis();
    pauseNode(node);
    LoadClock.sleepUntil(endMillis);
    undoActions.pop().run();
  }

  /** Sends SIGTERM. Undoing it waits for the process to exit by itself. */
  public void terminateNode(String node) {
    Optional<ProcessHandle> process = cluster.getProcesses().getNode(node).findProcess();
    cluster.getProcesses().sendSignal(node, "TERM");
    addUndoAction(
        node,
        () -> {
          if (!Polling.waitUntil(
              AdminView.WAIT_TIMEOUT, () -> process.filter(ProcessHandle::isAlive).isEmpty())) {
            throw new CommandException(
                "%s did not exit within %d s of SIGTERM."
                    .formatted(node, AdminView.WAIT_TIMEOUT.toSeconds()));
          }
          cluster.restartNode(node);
        });
  }

  public void drainWorker(String worker) {
    cluster.getProcesses().getAdminClient().postJson("/v1/workers/" + worker + "/drain", Map.of());
    addUndoAction(worker, () -> cluster.restartNode(worker));
  }

  /** Returns when the last worker has taken key groups again, which leaves nothing to undo. */
  public void restartWorkersInTurn() {
    while (!unselectedWorkers.isEmpty()) {
      String worker = selectWorker();
      terminateNode(worker);
      undoFault();
      waitUntilJoined(List.of(worker));
    }
  }

  /** Returns when the new workers have taken key groups. They remain in the cluster. */
  public void doubleWorkers() {
    List<String> addedWorkers =
        unselectedWorkers.stream().map(_ -> cluster.getProcesses().addWorker().name()).toList();
    affectedNodes.addAll(addedWorkers);
    waitUntilJoined(addedWorkers);
  }

  private void waitUntilJoined(List<String> workers) {
    List<String> oldIncarnations =
        initialStatus.workers().stream().map(WorkerStatus::incarnation).toList();
    cluster
        .getAdmin()
        .waitForStatus(
            workers + " to own key groups",
            status ->
                status.workers().stream()
                    .filter(worker -> worker.keyGroupCount() > 0)
                    .filter(worker -> !oldIncarnations.contains(worker.incarnation()))
                    .map(WorkerStatus::name)
                    .toList()
                    .containsAll(workers));
  }

  /** Lets the process run for a tenth of the time. */
  public void throttleNode(String node) {
    addUndoAction(
        node,
        new ProcessThrottle(cluster.getProcesses(), List.of(node), () -> Duration.ofMillis(5), 9)
            ::close);
  }

  /** Stops the workers of one machine for half of the time, in bursts that make queries late. */
  public void degradeMachine(String worker) {
    List<String> workers = machines == null ? List.of(worker) : machines.listNodesBeside(worker);
    unselectedWorkers.removeAll(workers);
    affectedNodes.addAll(workers);
    undoActions.push(
        new ProcessThrottle(cluster.getProcesses(), workers, () -> Duration.ofMillis(150), 1)
            ::close);
  }

  /** Drops the packets between two worker machines, both of which still reach all others. */
  public void partitionMachines() {
    String first = selectWorker();
    unselectedWorkers.removeAll(getMachines().listNodesBeside(first));
    String second = selectWorker();
    addUndoAction(first, getMachines().dropPackets(first, second));
    addUndoAction(second, getMachines().dropPackets(second, first));
  }

  private VirtualMachines getMachines() {
    return requireNonNull(machines, "the nodes must be on separate machines");
  }

  /** Waits until the cluster has reacted to the fault so far by starting an attempt. */
  public void waitForNewAttempt() {
    cluster
        .getAdmin()
        .waitForStatus(
            "an attempt after " + initialStatus.attempt(),
            status -> status.attempt() > initialStatus.attempt());
  }

  /** Registers how to undo a change that the caller made to {@code node}. */
  public void addUndoAction(String node, Runnable action) {
    affectedNodes.add(node);
    undoActions.push(action);
  }

  /** Undoes all changes in reverse order, without waiting for the cluster to recover. */
  public void undoFault() {
    while (!undoActions.isEmpty()) {
      undoActions.pop().run();
    }
  }
}
