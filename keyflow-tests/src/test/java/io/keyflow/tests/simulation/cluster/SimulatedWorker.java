package io.keyflow.tests.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadRefusedException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.tests.simulation.check.AnswerChecker;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.IndexedStages;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.tests.simulation.workload.JobRevision.Defect;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.worker.Worker;
import io.keyflow.worker.WorkerSettings;
import io.keyflow.worker.control.WorkerController;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** One production worker process, with faults that act inside its job's code. */
public final class SimulatedWorker {
  private static final Duration RECORD_COST = Duration.ofNanos(200_000);

  /** At the simulation's low input rate, this keeps a task busy for most of the time. */
  private static final Duration SLOW_RECORD_COST = Duration.ofMillis(80);

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final int index;
  private final SimulatedStore store;
  private final long incarnation;
  private final FaultPeriod sourceOutage;
  private final FaultPeriod slowdown;
  private final FaultPeriod taskHang;
  private final FaultPeriod queryHang;
  private final FaultPeriod userCodeFailure;
  private final WorkerController controller;
  private final BackendReader serverReader;
  private final BackendReader probeReader;
  private final SimulatedQueryServer queryServer;
  private Duration recordCost = RECORD_COST;
  private Duration sourceDelay = Duration.ZERO;
  private final Map<String, Duration> costsByStage = new HashMap<>();
  private final List<FaultPeriod> defectHangs = new ArrayList<>();
  private int loadedJobCount;
  private int heapExhaustionCount;
  private int lastViewRevision;
  private boolean isProbing;
  private boolean movesAuditStage;
  private long clockStopEndMillis;
  private long clockStopNanos = -1;
  private Duration queryCost = Duration.ZERO;
  private long everyCallHangsUntilNanos;

  SimulatedWorker(SimulatedCluster cluster, SimulatedProcess process, int index) {
    this.cluster = cluster;
    this.process = process;
    this.index = index;
    EventQueue events = cluster.getEvents();
    incarnation = events.getRandom().nextLong() | 1;
    process.setSimulatedDisk(cluster.getDisk(index));
    store = cluster.getStore().createNodeView();
    store.setReadListener(
        name -> {
          if (name.endsWith(".data") || name.endsWith(".manifest")) {
            cluster.getReplicationChecker().recordStoreRead();
          }
        });
    sourceOutage = new FaultPeriod(events);
    slowdown = new FaultPeriod(events);
    taskHang = new FaultPeriod(events);
    queryHang = new FaultPeriod(events);
    userCodeFailure = new FaultPeriod(events);
    Map<String, String> ownSettings = new HashMap<>(cluster.getWorkerSettings(index));
    ownSettings.put("worker.machine", "machine-" + getMachineIndex());
    ClusterSpec.Sections sections = cluster.getSpec().bindSections(ownSettings);
    NodeConfig node =
        Settings.bind(
            NodeConfig.class,
            Map.of(
                "name",
                getName(),
                "zone",
                cluster.getSpec().hasZones()
                    ? "zone-" + getMachineIndex() % ClusterSpec.ZONE_COUNT
                    : "",
                "listen-host",
                getName(),
                "port",
                Integer.toString(SimulatedCluster.NODE_PORT)));
    controller =
        Worker.start(
            process,
            new WorkerSettings(
                node,
                sections.cluster(),
                sections.lease(),
                sections.checkpoint(),
                sections.recovery(),
                sections.worker(),
                sections.shuffle(),
                sections.source()),
            createJob(JobRevision.CONFIGURED, cluster.getJobFingerprint()),
            this::loadJob,
            store,
            incarnation,
            this::isProvablyDead);
    // A serving worker reads a manifest only to clean its disk, for which nothing waits.
    store.setBackgroundReads(
        name -> (name.endsWith(".snapshot") || name.endsWith(".manifest")) && isServing());
    serverReader = controller.getQueryBackend().createReader();
    probeReader = controller.getQueryBackend().createReader();
    queryServer =
        new SimulatedQueryServer(
            cluster,
            process,
            getMachineIndex() + 1L,
            controller.getQueryBackend(),
            query ->
                readAndCheck(
                    serverReader,
                    query.view(),
                    query.key(),
                    query.activatedAttempt(),
                    query.sendMillis()));
  }

  public int getIndex() {
    return index;
  }

  public int getMachineIndex() {
    return index / cluster.getSpec().workersPerMachine();
  }

  public String getName() {
    return process.getHost();
  }

  public long getIncarnation() {
    return incarnation;
  }

  /** Returns where the worker receives backups and serves the state of handoffs. */
  public Endpoint getTransferEndpoint() {
    return new NodeAddress(getName(), SimulatedCluster.NODE_PORT).getTransferEndpoint();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public WorkerController getController() {
    return controller;
  }

  public SimulatedStore getStore() {
    return store;
  }

  public FaultPeriod getSourceOutage() {
    return sourceOutage;
  }

  public void setRecordCost(Duration recordCost) {
    this.recordCost = recordCost;
  }

  /** Sets the cost of a record in one stage. */
  public void setRecordCost(String stageName, Duration cost) {
    costsByStage.put(stageName, cost);
  }

  /**
   * Suspends the source for each record. A cost would advance only its clock, so that it would find
   * its splits empty at a time for which nothing has been produced yet.
   */
  public void setSourceDelay(Duration delay) {
    sourceDelay = delay;
  }

  /** Makes each client's read of an existing key occupy the query thread for {@code queryCost}. */
  public void setQueryCost(Duration queryCost) {
    this.queryCost = queryCost;
  }

  /**
   * Makes this process declare the audit stage of later jobs at the other end of the graph (J4).
   */
  public void moveAuditStage() {
    movesAuditStage = true;
  }

  public FaultPeriod getSlowdown() {
    return slowdown;
  }

  public void hangEveryCallUntil(long endNanos) {
    everyCallHangsUntilNanos = endNanos;
  }

  /** Suspends one task thread in the middle of an event, while heartbeats continue. */
  public FaultPeriod getTaskHang() {
    return taskHang;
  }

  /** Suspends the query thread between its read of a value and its lease check (L4). */
  public FaultPeriod getQueryHang() {
    return queryHang;
  }

  public FaultPeriod getUserCodeFailure() {
    return userCodeFailure;
  }

  /** Drops other workers' requests for this worker's clock. */
  public FaultPeriod getClockRequestLoss() {
    return queryServer.getClockRequestLoss();
  }

  public void stopClockFor(Duration duration) {
    process.getClock().stopFor(duration);
    clockStopNanos = process.getClock().getElapsedNanos();
    clockStopEndMillis =
        Math.max(clockStopEndMillis, cluster.getEvents().getWallMillis() + duration.toMillis());
  }

  /** Sends a query that no router redirects and no partition delays. */
  public void queryDirectly(
      String view, String key, boolean isClientWitness, Runnable answerListener) {
    SimulatedQuery query =
        cluster.getClient().createQuery("direct", getName(), view, key, isClientWitness);
    if (process.isAlive()) {
      queryServer
          .getThread()
          .execute(
              () ->
                  queryServer.readKey(
                      query, answer -> answer.ifPresent(_ -> answerListener.run())));
    }
  }

  /** Returns whether only a witness can tell whether this worker's lease has expired. */
  boolean hasClockStoppedDuringLease() {
    WitnessedLease lease = controller.getQueryBackend().getWitnessedLease();
    return clockStopNanos >= (lease == null ? 0 : lease.term().get().requestNanos());
  }

  /** Returns the number of jobs that have been loaded and not unloaded. */
  public int getLoadedJobCount() {
    return loadedJobCount;
  }

  /** Returns the number of calls that would have stopped a real process for full collections. */
  public int getHeapExhaustionCount() {
    return heapExhaustionCount;
  }

  /** Lets the calls of jobs with a defect return. */
  public void endDefectHangs() {
    defectHangs.forEach(FaultPeriod::deactivate);
  }

  public boolean isServing() {
    return process.isRunning() && controller.getQueryBackend().isReady();
  }

  SimulatedQueryServer getQueryServer() {
    return queryServer;
  }

  /**
   * Checks what this worker would answer at this instant, even if it is paused or no client would
   * ask it. Returns whether it answers. After a stop of its clock, it gets a query instead.
   */
  boolean probeKey(String view, String key) {
    if (hasClockStoppedDuringLease()) {
      queryDirectly(view, key, false, () -> {});
      return false;
    }
    isProbing = true;
    try {
      return process.isAlive()
          && readAndCheck(
                  probeReader,
                  view,
                  key,
                  cluster.getAnswerChecker().getActivatedAttemptNumber(),
                  cluster.getEvents().getWallMillis())
              .isPresent();
    } catch (ReadPendingException _) {
      queryDirectly(view, key, false, () -> {}); // That answer is checked after the key's load.
      return false;
    } finally {
      isProbing = false;
    }
  }

  /** Runs {@code probe} as {@link #probeKey} reads, unless the worker's clock has stopped. */
  void runProbe(Consumer<BackendReader> probe) {
    if (process.isAlive() && !hasClockStoppedDuringLease()) {
      isProbing = true;
      probe.accept(probeReader);
      isProbing = false;
    }
  }

  /**
   * Checks this worker's answer for a value of {@link IndexedStages#COUNT_INDEX}, if it has one.
   */
  void probeIndex(String value) {
    List<String> viewNames = controller.getQueryBackend().getViewNames();
    int viewIndex = viewNames.indexOf(IndexedStages.COUNT_INDEX);
    if (viewIndex < 0 || !process.isAlive() || hasClockStoppedDuringLease()) {
      return;
    }
    byte[] key = value.getBytes(UTF_8);
    var result = new ReadResult();
    probeReader.selectViews(viewNames);
    boolean isAnswered;
    try {
      isAnswered = probeReader.read(viewIndex, KeyGroups.getKeyGroup(key), key, key.length, result);
    } catch (ReadRefusedException | ReadPendingException _) {
      isAnswered = false; // The index is being filled, or the value is cold.
    }
    if (isAnswered) {
      cluster
          .getIndexChecker()
          .checkAnswer(
              result.getAttempt(),
              value,
              JsonMapper.shared().readTree(result.getJson(), 0, result.getJsonLength()));
    }
  }

  /** Frees the worker's off-heap memory after the run. */
  void releaseMemory() {
    List.of(taskHang, queryHang).forEach(FaultPeriod::deactivate);
    endDefectHangs();
    process.loseMachine();
    controller.requestStop();
    process.drainThreads();
    serverReader.close();
    probeReader.close();
  }

  private Optional<ReadResult> readAndCheck(
      BackendReader reader, String view, String key, long attemptAtSend, long sendMillis) {
    byte[] keyBytes = key.getBytes(UTF_8);
    ReadResult result = new ReadResult();
    AnswerChecker.ReadStart start = cluster.getAnswerChecker().startRead(incarnation, view, key);
    List<String> viewNames = controller.getQueryBackend().getViewNames();
    reader.selectViews(viewNames);
    try {
      if (!reader.read(
              viewNames.indexOf(view),
              KeyGroups.getKeyGroup(keyBytes),
              keyBytes,
              keyBytes.length,
              result)
          || !process.isAlive()) {
        return Optional.empty();
      }
    } catch (KeyHeldException _) {
      if (!mayAnswerAfterDeposal(attemptAtSend)) {
        cluster.getAnswerChecker().checkHeldKey(view, key);
      }
      return Optional.empty();
    }
    if (result.isPresent()) {
      cluster.getDeploymentChecker().checkAnswer(result.getAttempt(), lastViewRevision);
    }
    if (mayAnswerAfterDeposal(attemptAtSend)
        && result.getAttempt() >= attemptAtSend
        && result.getAttempt() < cluster.getAnswerChecker().getActivatedAttemptNumber()) {
      return Optional.of(result);
    }
    var answer =
        new AnswerChecker.Answer(
            view,
            key,
            result.getAttempt(),
            result.getVersion(),
            result.getLagMillis(),
            Totals.parseJson(result.getJson(), 0, result.getJsonLength()));
    cluster
        .getAnswerChecker()
        .checkAnswer(
            incarnation,
            start,
            answer,
            // To a client, a stop that ends after it has sent its query is a delay of the reply.
            sendMillis < clockStopEndMillis ? sendMillis : cluster.getEvents().getWallMillis());
    cluster
        .getAnswerChecker()
        .checkRollback(incarnation, answer, controller.getQueryBackend().isReady());
    return Optional.of(result);
  }

  /**
   * P4 requires ownership at one instant after a query was sent. Only a worker whose clock has kept
   * running must still be the owner when it answers.
   */
  private boolean mayAnswerAfterDeposal(long attemptAtSend) {
    return hasClockStoppedDuringLease()
        && attemptAtSend < cluster.getAnswerChecker().getActivatedAttemptNumber();
  }

  private WorkerJob loadJob(JobDescriptor job) throws IOException {
    JobJars.readJar(store, job.getCode(), OutputStream.nullOutputStream());
    JobRevision revision = JobRevision.of(job);
    if (revision.defect() == Defect.WORKER_CANNOT_LOAD) {
      throw new ConfigException("Injected fault: the job cannot be loaded");
    }
    return createJob(movesAuditStage ? revision.withMovedAudit() : revision, job.getFingerprint());
  }

  private WorkerJob createJob(JobRevision revision, String fingerprint) {
    Defect defect = revision.defect();
    JobGraph graph =
        JobBuilder.buildGraph(
            new CountingJob(
                cluster.getSpec().job(),
                revision,
                event -> {
                  injectDefect(defect, Defect.SOURCE_FUNCTION_THROWS, Defect.SOURCE_FUNCTION_HANGS);
                  exhaustHeapIf(defect == Defect.SOURCE_FUNCTION_EXHAUSTS_HEAP);
                  if (sourceDelay.isPositive()) {
                    cluster.getEvents().runFor(sourceDelay);
                  }
                  cluster.getProducer().getSourceFaults().injectFaults(event);
                },
                (stage, event) -> {
                  injectDefect(defect, Defect.FUNCTION_THROWS, Defect.FUNCTION_HANGS);
                  if (defect == Defect.FUNCTION_LACKS_CLASS && event.offset() % 3 == 0) {
                    throw new NoClassDefFoundError("Injected fault");
                  }
                  exhaustHeapIf(defect == Defect.FUNCTION_EXHAUSTS_HEAP);
                  injectEventFaults(stage, event);
                },
                () -> {
                  injectDefect(defect, Defect.VIEW_THROWS, Defect.VIEW_HANGS);
                  injectViewFaults();
                  lastViewRevision = revision.number();
                },
                cluster.getEvents()::getWallMillis,
                reply -> cluster.getProducer().getCallService().startCall(incarnation, reply)));
    loadedJobCount++;
    Map<String, Source> sources = new TreeMap<>();
    sources.put(CountingJob.SOURCE, cluster.getSource().createNodeView(sourceOutage));
    if (revision.readsHistory()) {
      sources.put(
          CountingJob.HISTORY_SOURCE, cluster.getHistorySource().createNodeView(sourceOutage));
    }
    return new WorkerJob(
        graph,
        fingerprint,
        sources,
        Map.of(),
        ClassLoader.getSystemClassLoader(),
        () -> loadedJobCount--);
  }

  private void exhaustHeapIf(boolean condition) {
    if (condition) {
      heapExhaustionCount++;
      throw new OutOfMemoryError("Injected fault");
    }
  }

  private void injectDefect(Defect defect, Defect throwing, Defect hanging) {
    if (defect == throwing) {
      throw new IllegalStateException("Injected fault: " + defect);
    }
    if (defect == hanging) {
      defectHangs.add(new FaultPeriod(cluster.getEvents()));
      defectHangs.getLast().activateFor(Duration.ofSeconds(30));
      defectHangs.getLast().suspendCaller();
    }
  }

  private void injectEventFaults(String stage, InputEvent event) {
    process
        .getClock()
        .addTaskCost(
            slowdown.isActive() ? SLOW_RECORD_COST : costsByStage.getOrDefault(stage, recordCost));
    if (cluster.getEvents().getNowNanos() < everyCallHangsUntilNanos) {
      taskHang.activateFor(
          Duration.ofNanos(everyCallHangsUntilNanos - cluster.getEvents().getNowNanos()));
    }
    if (taskHang.isActive()) {

      cluster.recordFailedCall(stage, event);
    }
    taskHang.suspendCaller();
    if (userCodeFailure.isActive() || cluster.getProducer().isPoisoned(event)) {
      cluster.recordFailedCall(stage, event);
      throw new IllegalStateException("Injected fault: the keyed function failed");
    }
  }

  private void injectViewFaults() {
    if (!isProbing) {
      process.getClock().addTaskCost(queryCost);
      queryHang.suspendCaller();
    }
  }

  private boolean isProvablyDead(long peerIncarnation) {
    SimulatedWorker peer = cluster.getIncarnation(peerIncarnation);
    return peer.getMachineIndex() == getMachineIndex()
        && !peer.process.isAlive()
        && !peer.process.hasLostMachine();
  }
}
