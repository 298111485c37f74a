package io.keyflow.bench.chaos;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.cluster.KafkaTopic;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Interval;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.status.WorkerStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.CodeSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Executes a schedule against a cluster under load. After each step the cluster must serve from
 * every worker again and complete a new checkpoint, and no key may have been unavailable beyond the
 * step's {@link AvailabilityLimit}.
 */
public final class ChaosRun {
  /**
   * Shorter intervals and backoffs make each step cover more protocol. Leases keep their defaults.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "job.class-name",
          ChaosJob.class.getName(),
          "query.max-connections",
          "400",
          "source.max-held-size",
          "2MiB",
          "checkpoint.interval",
          "500ms",
          "checkpoint.save-interval",
          "250ms",
          "recovery.join-delay",
          "300ms",
          "recovery.max-restart-backoff",
          "2s",
          "recovery.unhealthy-timeout",
          "2s",
          "recovery.quarantine-duration",
          "1s");

  private static final long BASE_STATE_CAPACITY_BYTES = 64 << 20;
  private static final long STATE_CAPACITY_BYTES_PER_PARCEL = 4 << 10;

  /** Little more than the stubs need, so that most parcels are cold. */
  private static final long STATE_MEMORY_BYTES_PER_PARCEL = 100;

  private static final int PROBED_PARCEL_COUNT = 40;

  private final TestCluster cluster;
  private final ChaosEnvironment environment;
  private final LoadGenerator load;
  private final Workload workload;
  private final Duration availabilitySlack;
  private final Violations violations;

  /**
   * {@code availabilitySlack} is added to each {@link AvailabilityLimit}. If positive, it also
   * permits the rollbacks that an overloaded machine causes.
   */
  public ChaosRun(
      TestCluster cluster,
      ChaosEnvironment environment,
      LoadGenerator load,
      Workload workload,
      Duration availabilitySlack,
      Violations violations) {
    this.cluster = cluster;
    this.environment = environment;
    this.load = load;
    this.workload = workload;
    this.availabilitySlack = availabilitySlack;
    this.violations = violations;
  }

  /** Returns the cluster's settings. One worker can hold all parcels, and a fault can fill it. */
  public static Map<String, String> createSettings(Workload workload) {
    var settings = new HashMap<>(SETTINGS);
    CodeSource codeSource = requireNonNull(ChaosJob.class.getProtectionDomain().getCodeSource());
    settings.put(
        "job.jar", Path.of(URI.create(String.valueOf(codeSource.getLocation()))).toString());
    settings.put(
        "worker.state-capacity",
        (BASE_STATE_CAPACITY_BYTES + STATE_CAPACITY_BYTES_PER_PARCEL * workload.parcelCount())
            + "B");
    settings.put(
        "worker.state-memory", STATE_MEMORY_BYTES_PER_PARCEL * workload.parcelCount() + "B");
    return settings;
  }

  /** Stops at the first wrong answer, and returns the number of faults that were injected. */
  public int executeSchedule(List<ChaosStep> steps) throws IOException, InterruptedException {
    int faultCount = 0;
    waitUntilHealthy();
    List<String> parcelIds =
        IntStream.range(0, Math.min(PROBED_PARCEL_COUNT, workload.parcelCount()))
            .mapToObj(load::getParcelId)
            .toList();
    try (var commands = new CommandLoad(cluster.createLoadTarget(), workload.partitionCount());
        var probe =
            new AvailabilityProbe(commands.createClient(), parcelIds, CommandLoad.HEALTHY_KEYS)) {
      // The probe's first queries wait for its client to start and connect.
      long startMillis = LoadClock.getMillis() + AvailabilityProbe.WARM_UP_DURATION.toMillis();
      LoadClock.sleepUntil(startMillis);
      waitUntilAnswered(probe.getRecord(), startMillis);
      probe.getRecord().discardEndedWaits();
      for (ChaosStep step : steps) {
        StepLog.printStep(
            "Fault %d at %d: %s", faultCount + 1, LoadClock.getMillis(), step.faults());
        executeStep(step, commands, probe.getRecord());
        faultCount += step.faults().size();
        if (load.getViolations().countAll() > 0) {
          break;
        }
      }
      commands.verifyCommands(violations);
    }
    return faultCount;
  }

  static boolean hasReason(ClusterStatus status, WaitReason.Code code) {
    return status.waitReasons().stream().anyMatch(reason -> reason.code() == code);
  }

  static boolean isFallbackWithoutInput(ClusterStatus status) {
    return status.restoredCheckpointKind() == CheckpointKind.DURABLE
        && (hasReason(status, WaitReason.Code.SOURCE_UNAVAILABLE)
            || hasReason(status, WaitReason.Code.SOURCE_RECORD_FAILING));
  }

  private void executeStep(ChaosStep step, CommandLoad commands, AvailabilityRecord availability)
      throws IOException, InterruptedException {
    long initialAttempt = cluster.getAdmin().waitForLeader().attempt();
    var injector = new ChaosInjector(cluster, environment, commands, new Random(step.seed()));
    try {
      for (ChaosStep.TimedFault timedFault : step.faults()) {
        injector.injectFault(timedFault.fault());
        Thread.sleep(timedFault.duration());
      }
    } finally {
      injector.undoFaults();
    }
    long undoneMillis = LoadClock.getMillis();
    if (step.faults().stream().anyMatch(timed -> timed.fault().stopsKafka())) {
      try (var topic = new KafkaTopic(cluster.createLoadTarget())) {
        var _ = topic.getEndOffsets(); // The input has returned when the broker answers again.
      }
    }
    long inputReturnMillis = LoadClock.getMillis();
    JobFaults.waitUntil(
        "all commands to be applied",
        () -> {
          retryHeldEvents();
          return commands.hasAppliedAll();
        });
    ClusterStatus status = waitUntilHealthy();
    long healthyMillis = LoadClock.getMillis();
    waitUntilAnswered(availability, healthyMillis);
    List<ChaosFault> faults = step.faults().stream().map(ChaosStep.TimedFault::fault).toList();
    AvailabilityLimit limit =
        status.attempt() > initialAttempt
                && status.restoredCheckpointKind() == CheckpointKind.DURABLE
            ? AvailabilityLimit.combineFallbackLimits(faults, environment.hasBackups())
            : AvailabilityLimit.combineLimits(faults);
    long faultEndMillis =
        limit == AvailabilityLimit.UNTIL_INPUT_RETURNS ? inputReturnMillis : undoneMillis;
    AvailabilityRecord.Result result =
        availability.finishPeriod(limit, availabilitySlack, faultEndMillis, LoadClock.getMillis());
    result
        .violation()
        .or(
            () ->
                limit
                    .findNeedlessRollback(initialAttempt, status.attempt())
                    .filter(_ -> availabilitySlack.isZero()))
        .ifPresent(
            text ->
                violations.addViolation(
                    Violations.Promise.AVAILABILITY, step.faults() + ": " + text));
    StepLog.printStep(
        "  on %s; longest wait %d ms; healthy after %.1f s in attempt %d, term %d",
        injector.getAffectedNodes(),
        result.longestWait().toMillis(),
        (healthyMillis - undoneMillis) / 1e3,
        status.attempt(),
        status.term());
  }

  private static void waitUntilAnswered(AvailabilityRecord availability, long timeMillis) {
    JobFaults.waitUntil(
        "an answer for every probed key", () -> availability.isAnsweredUpTo(timeMillis));
  }

  /** Does what an operator does after a fix, because the job's own retry may be an hour away. */
  private void retryHeldEvents() {
    AdminClient client = cluster.getProcesses().getAdminClient();
    try {
      List<String> ids =
          client
              .getJson("/v1/rejected/records?kind=held")
              .path("records")
              .valueStream()
              .map(record -> record.path("id").asString())
              .toList();
      if (!ids.isEmpty()) {
        StepLog.printStep("  retrying the held events %s", ids);
        var _ = client.postJson("/v1/rejected/replay", Map.of("ids", ids));
      }
    } catch (CommandException _) {
      // The cluster has no leader or is recovering. The caller tries again.
    }
  }

  private ClusterStatus waitUntilHealthy() {
    long startMillis = LoadClock.getMillis();
    // Until it has caught up, a coordinator counts as the one disk that may be lost.
    cluster
        .getNodeNames(NodeRole.COORDINATOR)
        .forEach(node -> cluster.waitForProbe(node, "/readyz"));
    long previousCheckpointId = cluster.getAdmin().waitForLeader().completedCheckpointId();
    List<String> workers = cluster.getNodeNames(NodeRole.WORKER);
    return cluster
        .getAdmin()
        .waitForStatus(
            "every worker to serve, a new checkpoint and good answers",
            status ->
                status.state() == ClusterStatus.State.RUNNING
                    && status.workers().stream()
                            .filter(worker -> worker.state() == WorkerStatus.State.SERVING)
                            .count()
                        == workers.size()
                    && status.completedCheckpointId() > previousCheckpointId
                    && hasCountedSince(Counter.GOOD_QUERIES, startMillis)
                    && hasCountedSince(Counter.DIRECT_ANSWERS, startMillis));
  }

  private boolean hasCountedSince(Counter counter, long startMillis) {
    return load.getTimeline().getValue(counter, new Interval(startMillis, LoadClock.getMillis()))
        > 0;
  }
}
