package io.keyflow.bench.command;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.EventLogChecker;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.ClusterMonitor;
import io.keyflow.bench.cluster.KafkaTopic;
import io.keyflow.bench.cluster.ResourceUsage;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.CpuNoise;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.bench.fault.FaultKind;
import io.keyflow.bench.fault.FaultSchedule;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.network.VirtualMachines;
import io.keyflow.bench.report.BenchReport;
import io.keyflow.bench.report.FaultRecord;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.report.MergedLoad;
import io.keyflow.bench.report.RecoveryAnalysis;
import io.keyflow.bench.workload.ScanModel;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.local.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The phases of a benchmark on a local cluster: {@link #prepareState}, then one measurement. */
final class LocalBenchmark implements AutoCloseable {
  private static final Duration MIN_WARM_UP = Duration.ofSeconds(10);

  /** Lets the broker finish deleting the preloaded records. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(4);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration PROTECTION_TIMEOUT = Duration.ofMinutes(3);

  /** A recovery can restore a checkpoint that is two intervals old. */
  private static final int RETAINED_INTERVAL_COUNT = 3;

  private static final Duration TIME_AFTER_HANDOFF = Duration.ofSeconds(2);

  private final TestCluster cluster;
  private final @Nullable VirtualMachines machines;
  private final LoadGenerator load;
  private final ClusterMonitor monitor;
  private final Random random = new Random();
  private @Nullable CpuNoise noise;
  private @Nullable Long preloadScansPerSecond;
  private boolean awaitsProtection;

  /** The resource usage of each group of processes at one instant. */
  private record Usage(
      ResourceUsage workers,
      ResourceUsage coordinators,
      ResourceUsage kafka,
      ResourceUsage generator) {}

  LocalBenchmark(TestCluster cluster, @Nullable VirtualMachines machines, LoadGenerator load) {
    this.machines = machines;
    this.cluster = cluster;
    this.load = load;
    monitor = new ClusterMonitor(cluster.getAdmin());
  }

  /** Slows a fifth of the worker machines until {@link #close}. No fault is injected into them. */
  void startNoise(long seed) {
    noise = new CpuNoise(cluster, requireNonNull(machines, "noise needs separate machines"), seed);
    StepLog.printStep("Started the noise on %s", noise.getWorkers());
  }

  private List<String> getNoisyWorkers() {
    return noise == null ? List.of() : noise.getWorkers();
  }

  /**
   * Fills every history unless they are imported, then runs at full load until that state is
   * checkpointed and the code is warm.
   */
  void prepareState(Workload workload) throws InterruptedException {
    random.setSeed(workload.seed());
    awaitsProtection =
        workload.archive() != null && machines != null && cluster.getCheckpointConfig().backups();
    if (workload.archive() == null) {
      preloadHistories(workload);
    } else {
      waitUntilStable();
      load.adoptArchive();
    }
    long endMillis = LoadClock.getMillis();

    StepLog.printStep(
        "Warming up at %,d scans/s and %,d queries/s",
        workload.scansPerSecond(), workload.queriesPerSecond());
    try (var topic = new KafkaTopic(cluster.createLoadTarget())) {
      var preloadEndOffsets = topic.getEndOffsets();
      load.startScans();
      load.startQueries();
      cluster.getAdmin().waitForNewCheckpoint();
      // Otherwise the kernel would write gigabytes of them to disk during the measurement.
      topic.deleteRecordsBefore(preloadEndOffsets);
    }
    Thread.sleep(SETTLING_TIME);
    LoadClock.sleepUntil(endMillis + MIN_WARM_UP.toMillis());
  }

  private void preloadHistories(Workload workload) {
    long scanCount = (long) workload.parcelCount() * ScanModel.HISTORY_LENGTH;
    StepLog.printStep("Preloading %,d scans", scanCount);
    long startMillis = LoadClock.getMillis();
    load.preloadHistories();
    preloadScansPerSecond = scanCount * 1000 / (LoadClock.getMillis() - startMillis);
  }

  /** Measures the steady state for at least {@code duration}, then the recovery from each fault. */
  ObjectNode measureLoad(Duration duration, List<FaultKind> faults, Optional<Duration> faultDelay)
      throws IOException, InterruptedException {
    Duration checkpointInterval = cluster.getCheckpointConfig().interval();
    try (var topic = new KafkaTopic(cluster.createLoadTarget())) {
      // Bounds the disk space of a long run.
      Duration retention =
          RECOVERY_TIMEOUT.plus(checkpointInterval.multipliedBy(RETAINED_INTERVAL_COUNT));
      topic.setConfig("retention.ms", Long.toString(retention.toMillis()));
    }
    var schedule =
        new FaultSchedule(cluster.getAdmin(), random, cluster.getCheckpointConfig(), faultDelay);
    waitUntilStable();
    StepLog.printStep("Measuring the steady state");
    long startMillis = Math.ceilDiv(LoadClock.getMillis(), 1000) * 1000;
    LoadClock.sleepUntil(startMillis);
    Usage start = measureUsage();
    Thread.sleep(duration);
    Optional<FaultSchedule.Plan> firstPlan =
        faults.isEmpty()
            ? Optional.empty()
            : Optional.of(schedule.waitUntilNearFault(faults.getFirst()));
    Usage end = measureUsage();
    List<FaultRecord> faultRecords = new ArrayList<>();
    for (FaultKind kind : faults) {
      FaultSchedule.Plan plan =
          faultRecords.isEmpty() ? firstPlan.orElseThrow() : schedule.waitUntilNearFault(kind);
      faultRecords.add(measureFault(schedule, plan, faultRecords.size() < faults.size() - 1));
    }
    ObjectNode report = finishRun(new Interval(startMillis, LoadClock.getMillis()), faultRecords);
    return addUsage(report, start, end);
  }

  /**
   * Measures the time to apply a backlog, with queries and checkpoints running.
   *
   * @param doublingDelay the time after which the workers are doubled, if they are
   */
  ObjectNode measureDrain(long scanCount, Optional<Duration> doublingDelay)
      throws IOException, InterruptedException {
    StepLog.printStep("Producing a backlog of %,d scans", scanCount);
    load.stopScans();
    load.stopQueries();
    List<FaultRecord> faults = new ArrayList<>();
    Usage start =
        load.drainBacklog(
            scanCount,
            () -> {
              StepLog.printStep("Draining the backlog");
              load.startQueries();
              return measureUsage();
            },
            () -> {
              if (doublingDelay.isPresent()) {
                faults.add(doubleWorkersUnderBacklog(doublingDelay.get()));
              }
            });
    Usage end = measureUsage();
    var drain = new Interval(start.workers().timeMillis(), end.workers().timeMillis());
    ObjectNode report = finishRun(drain, faults);
    report
        .put("scans_per_second", Math.round(scanCount / drain.toSeconds()))
        .put("drain_seconds", drain.toSeconds());
    return addUsage(report, start, end);
  }

  private FaultRecord doubleWorkersUnderBacklog(Duration delay) throws InterruptedException {
    var injector = new FaultInjector(cluster, random);
    long startMillis = LoadClock.getMillis() + delay.toMillis();
    LoadClock.sleepUntil(startMillis);
    injector.doubleWorkers();
    long remainingScanCount = cluster.getAdmin().waitForLeader().sourceLagRecords();
    if (remainingScanCount == 0) {
      throw new CommandException(
          "The backlog ended before the new workers had joined. Increase --backlog.");
    }
    StepLog.printStep("Doubled the workers with a backlog of %,d scans", remainingScanCount);
    LoadClock.sleepUntil(LoadClock.getMillis() + RecoveryAnalysis.STABLE_SECOND_COUNT * 1000);
    return new FaultRecord(
        FaultKind.DOUBLE_WORKERS.toString(),
        injector.getAffectedNodes(),
        new Interval(startMillis, LoadClock.getMillis()),
        FaultKind.DOUBLE_WORKERS.getJustifiedRollbackCount());
  }

  /** Injects one fault and waits for the recovery. If another follows, repairs the cluster. */
  private FaultRecord measureFault(
      FaultSchedule schedule, FaultSchedule.Plan plan, boolean hasNextFault)
      throws InterruptedException {
    FaultKind kind = plan.kind();
    var analysis =
        new RecoveryAnalysis(load.getTimeline(), cluster.getNodeNames(NodeRole.WORKER).size());
    var injector = new FaultInjector(cluster, machines, random);
    injector.excludeWorkers(getNoisyWorkers());
    LoadClock.sleepUntil(plan.timeMillis());
    long faultMillis = LoadClock.getMillis();
    kind.injectFault(injector);
    StepLog.printStep("Injected %s into %s", kind, injector.getAffectedNodes());
    if (kind.isPlanned()) {
      // The seconds before the move may have been good, and its checkpoint is part of its cost.
      cluster.getAdmin().waitForStatus("the handoff to end", status -> status.handoff() == null);
      Thread.sleep(TIME_AFTER_HANDOFF);
    }
    // A query in flight counts as not good, so a recovery that is found stays found.
    Supplier<OptionalLong> recoveryFinder =
        () -> analysis.findRecoveryMillis(new Interval(faultMillis, LoadClock.getMillis() - 200));
    Polling.waitUntil(RECOVERY_TIMEOUT, () -> recoveryFinder.get().isPresent());
    if (awaitsProtection) {
      Polling.waitUntil(PROTECTION_TIMEOUT, monitor::isProtected);
    }
    var interval = new Interval(faultMillis, LoadClock.getMillis());
    recoveryFinder.get().ifPresent(millis -> StepLog.printStep("Recovery took %d ms", millis));
    schedule.confirmPlacement(plan, faultMillis);
    var record =
        new FaultRecord(
            kind.toString(),
            injector.getAffectedNodes(),
            interval,
            kind.getJustifiedRollbackCount());
    if (hasNextFault || kind == FaultKind.SLOW_WORKER || kind == FaultKind.DEGRADE_MACHINE) {
      StepLog.printStep("Restoring the cluster to its full size");
      injector.undoFault();
    }
    if (hasNextFault) {
      cluster.getProcesses().waitUntilReady(AdminView.WAIT_TIMEOUT);
      cluster
          .getNodeNames(NodeRole.COORDINATOR)
          .forEach(node -> cluster.waitForProbe(node, "/readyz"));
      try (var topic = new KafkaTopic(cluster.createLoadTarget())) {
        topic.waitUntilReplicated(AdminView.WAIT_TIMEOUT);
      }
      waitUntilStable();
    }
    return record;
  }

  private void waitUntilStable() {
    // A noisy machine may be drained.
    var workers = new ArrayList<>(cluster.getNodeNames(NodeRole.WORKER));
    workers.removeAll(getNoisyWorkers());
    cluster
        .getAdmin()
        .waitUntilStable(workers, machines != null && cluster.getCheckpointConfig().backups());
  }

  private ObjectNode finishRun(Interval measured, List<FaultRecord> faults)
      throws IOException, InterruptedException {
    StepLog.printStep("Comparing the parcels with the oracle");
    var violations = new Violations();
    var merged =
        MergedLoad.mergeRecords(List.of(load.finishRun(measured)), Duration.ZERO, violations);
    List<Event> events = Event.readLogs(List.of(cluster.getProcesses().getDirectory()));
    EventLogChecker.checkEvents(events, violations);
    long diskBytes = cluster.measureWorkerDiskBytes();
    long storeBytes = cluster.measureStoreBytes();
    StepLog.printStep("Removing the cluster");
    return BenchReport.createReport(
            merged, monitor.createRecord(), events, faults, violations.getSummary())
        .put("worker_disk_bytes", diskBytes)
        .put("store_bytes", storeBytes)
        .put("preload_scans_per_second", preloadScansPerSecond)
        .put("noisy_worker_count", getNoisyWorkers().size());
  }

  private Usage measureUsage() {
    return new Usage(
        cluster.measureUsage(NodeRole.WORKER),
        cluster.measureUsage(NodeRole.COORDINATOR),
        cluster.measureUsage(NodeRole.KAFKA),
        ResourceUsage.measureProcesses(List.of(ProcessHandle.current())));
  }

  private static ObjectNode addUsage(ObjectNode report, Usage start, Usage end) {
    double workerCores = end.workers().getBusyCoresSince(start.workers());
    return report
        .put(
            "scans_per_cpu_second",
            Math.round(report.path("scans_per_second").asDouble() / workerCores))
        .put("worker_cpu_cores", workerCores)
        .put("worker_resident_bytes", end.workers().residentBytes())
        .put("coordinator_cpu_cores", end.coordinators().getBusyCoresSince(start.coordinators()))
        .put("kafka_cpu_cores", end.kafka().getBusyCoresSince(start.kafka()))
        .put("generator_cpu_cores", end.generator().getBusyCoresSince(start.generator()));
  }

  @Override
  public void close() {
    monitor.close();
    if (noise != null) {
      noise.close();
    }
  }
}
