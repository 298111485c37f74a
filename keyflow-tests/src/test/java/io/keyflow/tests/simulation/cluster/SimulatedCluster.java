package io.keyflow.tests.simulation.cluster;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.events.EventLog;
import io.keyflow.tests.simulation.check.AnswerChecker;
import io.keyflow.tests.simulation.check.CheckpointChecker;
import io.keyflow.tests.simulation.check.DeploymentChecker;
import io.keyflow.tests.simulation.check.IndexChecker;
import io.keyflow.tests.simulation.check.OutputChecker;
import io.keyflow.tests.simulation.check.ReplicationChecker;
import io.keyflow.tests.simulation.check.TimeChecker;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.IndexedStages;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.testsupport.connector.SimulatedSink;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Coordinators, workers, a producer and a client, with every safety check attached. */
public final class SimulatedCluster implements AutoCloseable {
  /** The host of the client, which partitions between nodes do not affect. */
  public static final String CLIENT_HOST = "client";

  static final int NODE_PORT = 7000;
  private static final int MAX_FULLY_PROBED_WORKER_COUNT = 10;

  private final EventQueue events;
  private final ClusterSpec spec;
  private final ClusterSpec.Sections sections;
  private final SimulatedNetwork network;
  private final SimulatedConsensus consensus;
  private final SimulatedStore store;
  private final SimulatedSource source;
  private final SimulatedSource historySource;
  private final SimulatedSink sink;
  private final SimulatedSink deadLetterSink;
  private final SimulatedSink auditSink;
  private final InputProducer producer;
  private final DeploymentChecker deploymentChecker;
  private final IndexChecker indexChecker;
  private final CheckpointChecker checkpointChecker;
  private final TimeChecker timeChecker;
  private final AnswerChecker answerChecker;
  private final OutputChecker outputChecker;
  private final ReplicationChecker replicationChecker;
  private final SimulatedClient client;
  private final Map<String, SimulatedCoordinator> coordinators = new TreeMap<>();
  private final Map<Integer, SimulatedWorker> workers = new TreeMap<>();
  private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  private final Map<Long, SimulatedWorker> incarnations = new LinkedHashMap<>();
  private final Map<String, SimulatedQueryServer> queryServers = new HashMap<>();
  private final List<EventLog> coordinatorEventListeners = new ArrayList<>();
  private final List<BiConsumer<String, String>> eventListeners = new ArrayList<>();
  private final Map<String, Long> eventCounts = new HashMap<>();

  private String jobFingerprint = "version-1";

  private long observedEpoch;
  private final Map<Integer, Map<String, String>> settingsByWorker = new TreeMap<>();
  private long assignmentCount;
  private String assignmentCause = "";

  /** Starts all nodes. Nothing runs until {@code events} does. */
  public SimulatedCluster(EventQueue events, ClusterSpec spec) {
    this.events = events;
    this.spec = spec;
    sections = spec.bindSections(Map.of());
    network = new SimulatedNetwork(events);
    consensus = new SimulatedConsensus(events, network, sections.cluster().coordinators());
    store = new SimulatedStore(events);
    source = new SimulatedSource(events);
    historySource = new SimulatedSource(events);
    sink = new SimulatedSink(events);
    deadLetterSink = new SimulatedSink(events);
    IntStream.range(0, spec.splitCount()).forEach(_ -> source.addSplit());
    producer =
        new InputProducer(events, source, spec.job(), spec.getKeyGroupCount(), spec.getKeyCount());
    timeChecker = new TimeChecker(events, producer, sections.source().resolveMaxTimerDelay());
    producer.getCallService().setLastAttemptListener(timeChecker::recordFailedCall);
    auditSink = new SimulatedSink(events);
    deploymentChecker = new DeploymentChecker(events, producer, auditSink);
    indexChecker = new IndexChecker(events, deploymentChecker);
    checkpointChecker =
        new CheckpointChecker(
            events,
            store.createFaultFreeView(),
            producer,
            timeChecker,
            deploymentChecker,
            indexChecker);
    answerChecker = new AnswerChecker(events, producer, sections.source(), spec.job().hasCalls());
    outputChecker =
        new OutputChecker(events, sink, checkpointChecker::isDurable, deploymentChecker);
    replicationChecker = new ReplicationChecker(events, sections.checkpoint().backupCount());
    store.setDeletionListener(checkpointChecker::checkDeletion);
    consensus.getCommittedState().addListener(this::checkCommit);
    coordinatorEventListeners.add(checkpointChecker::checkEvent);
    coordinatorEventListeners.add(replicationChecker::checkEvent);
    addEventListener(
        (_, type) -> {
          // Random probes would seldom meet an overlap of two owners that lasts a millisecond (H2).
          if (type.equals("key_groups_acquired")
              && workers.size() <= MAX_FULLY_PROBED_WORKER_COUNT) {
            events.schedule(
                Duration.ZERO, () -> IntStream.range(0, 2).forEach(_ -> probeAllKeys()));
          }
          // Nor would they meet most of the answers that precede the end of a replay (R4).
          if ((type.equals("attempt_restored") || type.equals("attempt_caught_up"))
              && workers.size() <= MAX_FULLY_PROBED_WORKER_COUNT) {
            events.schedule(Duration.ZERO, this::probeAllKeys);
          }
        });
    sections.cluster().coordinators().forEach(address -> startCoordinator(address.host()));
    IntStream.range(0, spec.workerCount()).forEach(this::startWorker);
    client = new SimulatedClient(this, createProcess(CLIENT_HOST, List.of()));
    events.scheduleRepeatedly(
        () -> events.drawMillis(1, 50),
        () ->
            workers
                .get(events.getRandom().nextInt(workers.size()))
                .probeKey(
                    events.drawElement(spec.job().getStageNames()),
                    events.drawElement(producer.getKeys())));
    if (spec.job().hasIndexes()) {
      events.scheduleRepeatedly(() -> events.drawMillis(1, 50), this::probeIndex);
      addEventListener(
          (_, type) -> {
            if (type.startsWith("attempt_") || type.equals("key_groups_acquired")) {
              events.schedule(Duration.ZERO, this::probeIndex);
            }
          });
    }
  }

  private void probeIndex() {
    for (SimulatedWorker worker : workers.values()) {
      IndexedStages.COUNT_VALUES.forEach(worker::probeIndex);
    }
  }

  public EventQueue getEvents() {
    return events;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedConsensus getConsensus() {
    return consensus;
  }

  public SimulatedStore getStore() {
    return store;
  }

  public SimulatedSource getSource() {
    return source;
  }

  /** Returns the data of {@link CountingJob#HISTORY_SOURCE}, which has no split at first. */
  public SimulatedSource getHistorySource() {
    return historySource;
  }

  public SimulatedSink getSink() {
    return sink;
  }

  public SimulatedSink getDeadLetterSink() {
    return deadLetterSink;
  }

  SimulatedSink getAuditSink() {
    return auditSink;
  }

  public DeploymentChecker getDeploymentChecker() {
    return deploymentChecker;
  }

  public IndexChecker getIndexChecker() {
    return indexChecker;
  }

  public InputProducer getProducer() {
    return producer;
  }

  public SimulatedClient getClient() {
    return client;
  }

  public AnswerChecker getAnswerChecker() {
    return answerChecker;
  }

  public TimeChecker getTimeChecker() {
    return timeChecker;
  }

  void recordFailedCall(String stage, InputEvent event) {
    answerChecker.recordFailedCall(stage, event);
    timeChecker.recordFailedCall(event);
  }

  public CheckpointChecker getCheckpointChecker() {
    return checkpointChecker;
  }

  public ReplicationChecker getReplicationChecker() {
    return replicationChecker;
  }

  /** Returns the state after all committed entries, which no coordinator may have seen yet. */
  public ClusterMetadata getMetadata() {
    return consensus.getCommittedState().getMetadata();
  }

  /** Returns the latest process of each worker, by index. */
  public List<SimulatedWorker> getWorkers() {
    return List.copyOf(workers.values());
  }

  /**
   * Returns the latest process of each member of the committed configuration, oldest member first.
   */
  public List<SimulatedCoordinator> getCoordinators() {
    return consensus.getCommittedConfiguration().getMembersList().stream()
        .map(member -> getCoordinator(NodeAddress.parse(member.getAddress()).host()))
        .toList();
  }

  public SimulatedCoordinator getCoordinator(String host) {
    return coordinators.get(host);
  }

  /** Returns the coordinators that have been removed, or have not been added. */
  public List<SimulatedCoordinator> getNonMembers() {
    List<SimulatedCoordinator> members = getCoordinators();
    return coordinators.values().stream().filter(other -> !members.contains(other)).toList();
  }

  /** Returns the members of the current attempt, dead ones included. */
  public List<SimulatedWorker> getMembers() {
    return getMetadata().getAttempt().getAssignment().getWorkersList().stream()
        .map(member -> getIncarnation(member.getWorker().getIncarnation()))
        .toList();
  }

  /** Returns the coordinator that was elected last, or any before the first election. */
  public SimulatedCoordinator getLeader() {
    return consensus
        .findLeader()
        .map(process -> coordinators.get(process.getHost()))
        .orElse(getCoordinators().getFirst());
  }

  public List<SimulatedCoordinator> getFollowers() {
    return getCoordinators().stream().filter(other -> !other.equals(getLeader())).toList();
  }

  /** Returns how many assignments the job has had: one per attempt and per switched handoff. */
  public long getAssignmentCount() {
    return assignmentCount;
  }

  /** Returns the cause of the attempt or the handoff that made the current assignment. */
  public String getAssignmentCause() {
    return assignmentCause;
  }

  /** Returns the workers that hold backups of {@code owner} at the replicated checkpoint. */
  public List<SimulatedWorker> getBackups(SimulatedWorker owner) {
    return getMetadata().getReplicatedCheckpoint().getHoldingsList().stream()
        .filter(holding -> holding.getIncarnation() == owner.getIncarnation())
        .flatMap(holding -> holding.getBackupsList().stream())
        .map(backup -> getIncarnation(backup.getHolderIncarnation()))
        .toList();
  }

  public boolean isServing() {
    return MetadataQueries.isServing(getMetadata())
        && getMembers().stream().allMatch(SimulatedWorker::isServing);
  }

  public void addCoordinatorEventListener(EventLog listener) {
    coordinatorEventListeners.add(listener);
  }

  /** {@code listener} receives the host and the type of each event of any node. */
  public void addEventListener(BiConsumer<String, String> listener) {
    eventListeners.add(listener);
  }

  public long getEventCount(String type) {
    return eventCounts.getOrDefault(type, 0L);
  }

  /** Returns whether a running worker answers for each key, and checks every worker's answers. */
  public boolean probeAllKeys() {
    boolean areAllAnswered = true;
    for (String stage : spec.job().getStageNames()) {
      for (String key : producer.getKeys()) {
        boolean isAnswered = false;
        for (SimulatedWorker worker : workers.values()) {
          isAnswered |= worker.probeKey(stage, key) && worker.getProcess().isRunning();
        }
        areAllAnswered &= isAnswered;
      }
    }
    return areAllAnswered;
  }

  /** Sets the job fingerprint of the nodes that start from now on. */
  public void setJobFingerprint(String fingerprint) {
    jobFingerprint = fingerprint;
  }

  /** Returns the disk that all processes of the worker with this index use. */
  public SimulatedDisk getDisk(int workerIndex) {
    return disks.computeIfAbsent(workerIndex, _ -> new SimulatedDisk(events));
  }

  /** Returns the modifiable settings that only the next processes of this worker have. */
  public Map<String, String> getWorkerSettings(int index) {
    return settingsByWorker.computeIfAbsent(index, _ -> new TreeMap<>());
  }

  /**
   * Starts the worker with this index, or with the next unused one, unless its process is alive.
   */
  public void startWorker(int index) {
    if (!workers.containsKey(index) || !workers.get(index).getProcess().isAlive()) {
      SimulatedWorker worker =
          new SimulatedWorker(
              this,
              createProcess(
                  "worker-" + index,
                  List.of(
                      (type, fields) ->
                          replicationChecker.checkWorkerEvent("worker-" + index, type, fields))),
              index);
      workers.put(index, worker);
      incarnations.put(worker.getIncarnation(), worker);
      queryServers.put(worker.getName(), worker.getQueryServer());
    }
  }

  /** Starts the coordinator on {@code host} unless its process is alive. */
  public void startCoordinator(String host) {
    startCoordinator(host, Map.of());
  }

  /** Like {@link #startCoordinator(String)}, with settings that only this process has. */
  public void startCoordinator(String host, Map<String, String> settings) {
    if (!coordinators.containsKey(host) || !coordinators.get(host).getProcess().isAlive()) {
      SimulatedCoordinator coordinator =
          new SimulatedCoordinator(
              this, createProcess(host, coordinatorEventListeners), spec.bindSections(settings));
      coordinators.put(host, coordinator);
      queryServers.put(host, coordinator.getQueryServer());
    }
  }

  /** Starts a coordinator with an empty disk on a new host, which it returns. */
  public String startNewCoordinator() {
    String host = "coordinator-" + coordinators.size();
    restartWithEmptyDisk(host);
    return host;
  }

  public void restartWithEmptyDisk(String host) {
    if (coordinators.containsKey(host)) {
      getCoordinator(host).getProcess().killProcess();
    }
    consensus.eraseDisk(host);
    startCoordinator(host);
  }

  @Override
  public void close() {
    store.getStall().deactivate();
    incarnations.values().forEach(SimulatedWorker::releaseMemory);
  }

  OutputChecker getOutputChecker() {
    return outputChecker;
  }

  ClusterSpec.Sections getSections() {
    return sections;
  }

  String getJobFingerprint() {
    return jobFingerprint;
  }

  SimulatedWorker getIncarnation(long incarnation) {
    return incarnations.get(incarnation);
  }

  SimulatedQueryServer getQueryServer(String host) {
    return queryServers.get(host);
  }

  private SimulatedProcess createProcess(String host, List<EventLog> listeners) {
    events.writeTrace(host + " starts");
    return new SimulatedProcess(
        events,
        network,
        host,
        (type, fields) -> {
          events.writeTrace(host + " " + type + " " + new TreeMap<>(fields));
          eventCounts.merge(type, 1L, Long::sum);
          if (type.equals("lease_acquired")) {
            checkLease(host, (Long) fields.get("attempt"));
          }
          listeners.forEach(listener -> listener.recordEvent(type, fields));
          eventListeners.forEach(listener -> listener.accept(host, type));
        });
  }

  private void checkCommit(ClusterMetadata metadata) {
    if (observedEpoch != MetadataQueries.getEpoch(metadata).value()) {
      observedEpoch = MetadataQueries.getEpoch(metadata).value();
      assignmentCount++;
      assignmentCause =
          metadata.hasHandoff()
              ? metadata.getHandoff().getCause()
              : metadata.getAttempt().getCause();
    }
    deploymentChecker.checkCommit(metadata);
    checkpointChecker.checkCommit(metadata);
    replicationChecker.checkCommit(metadata);
    answerChecker.recordCommit(metadata, checkpointChecker.getLatestContent());
  }

  /**
   * At an attempt's first lease, another worker that is ready holds one of an earlier attempt.
   * After a stop of its clock, its answers are checked instead (L11).
   */
  private void checkLease(String holder, long attempt) {
    // A grant that was in transit when the clock stopped seems unexpired when it is read.
    if (answerChecker.isSuperseded(attempt)
        && workers.values().stream()
            .anyMatch(
                worker -> worker.getName().equals(holder) && worker.hasClockStoppedDuringLease())) {
      return;
    }
    if (answerChecker.recordLease(attempt)) {
      for (SimulatedWorker worker : workers.values()) {
        events.checkInvariant(
            worker.getName().equals(holder)
                || !worker.getProcess().isAlive()
                || worker.hasClockStoppedDuringLease()
                || !worker.getController().getQueryBackend().isReady(),
            () ->
                "L3: %s got a lease for attempt %d while %s held an earlier one"
                    .formatted(holder, attempt, worker.getName()));
      }
    }
  }
}
