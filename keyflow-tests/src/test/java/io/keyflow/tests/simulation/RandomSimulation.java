package io.keyflow.tests.simulation;

import io.keyflow.tests.simulation.check.DeploymentChecker;
import io.keyflow.tests.simulation.check.IndexChecker;
import io.keyflow.tests.simulation.check.ReplicationCase;
import io.keyflow.tests.simulation.check.TimeChecker;
import io.keyflow.tests.simulation.cluster.ClusterDriver;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SegmentChecker;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedMemberOperator;
import io.keyflow.tests.simulation.cluster.SimulatedOperator;
import io.keyflow.tests.simulation.fault.DiskFaults;
import io.keyflow.tests.simulation.fault.FaultSchedule;
import io.keyflow.tests.simulation.fault.HandoffFaults;
import io.keyflow.tests.simulation.workload.CallService;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * One run: a random cluster, job and configuration under random faults, followed by a comparison
 * with the oracle.
 *
 * @param workerCount 0 to let the seed choose a small cluster
 */
public record RandomSimulation(long seed, int workerCount) {
  /** From this seed to {@link #FIRST_DEPLOYMENT_SEED}, savepoints are frequent. */
  public static final int FIRST_SAVEPOINT_SEED = 999_000_000;

  /** From this seed on, an operator also deploys changed jobs. */
  public static final int FIRST_DEPLOYMENT_SEED = 1_000_000_000;

  /** For a billion seeds from this one, most keys are cold, and the workers' disks fail too. */
  public static final int FIRST_COLD_SEED = 2_000_000_000;

  /**
   * From this seed on, a billion runs have indexes, three in four deployments, and a third cold
   * keys.
   */
  public static final long FIRST_INDEX_SEED = 3_000_000_000L;

  /**
   * From this seed on, a billion runs have a {@code mapAsync} stage, and half of them deployments.
   */
  public static final long FIRST_ASYNC_SEED = 4_000_000_000L;

  /**
   * From this seed on, a billion runs have windows and joins, half of them deployments, and a
   * quarter cold keys.
   */
  public static final long FIRST_WINDOW_SEED = 5_000_000_000L;

  /** A billion runs from this seed are like those with cold keys, and some keys have long lists. */
  public static final long FIRST_LIST_SEED = 8_000_000_000L;

  /** A billion runs from this seed start with a period of {@link HandoffFaults}. */
  public static final long FIRST_HANDOFF_SEED = 9_000_000_000L;

  private static final Duration HANDOFF_FAULT_PERIOD = Duration.ofSeconds(20);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(10);

  /** What one or several runs have exercised. */
  public record Coverage(
      long runCount,
      long faultCount,
      long attemptCount,
      long startedHandoffCount,
      long switchedHandoffCount,
      long voterChangeCount,
      long checkpointCount,
      long requestedSavepointCount,
      long savepointCount,
      long answerCount,
      long earlyAnswerCount,
      long eventCount,
      long simulatedSeconds,
      Map<ReplicationCase, Long> replicationCounts,
      Map<TimeChecker.Case, Long> timeCounts,
      Map<DeploymentChecker.Case, Long> deploymentCounts,
      Map<IndexChecker.Case, Long> indexCounts) {
    static final Coverage NONE =
        new Coverage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of(), Map.of(), Map.of(), Map.of());

    Coverage add(Coverage other) {
      return new Coverage(
          runCount + other.runCount,
          faultCount + other.faultCount,
          attemptCount + other.attemptCount,
          startedHandoffCount + other.startedHandoffCount,
          switchedHandoffCount + other.switchedHandoffCount,
          voterChangeCount + other.voterChangeCount,
          checkpointCount + other.checkpointCount,
          requestedSavepointCount + other.requestedSavepointCount,
          savepointCount + other.savepointCount,
          answerCount + other.answerCount,
          earlyAnswerCount + other.earlyAnswerCount,
          eventCount + other.eventCount,
          simulatedSeconds + other.simulatedSeconds,
          addCounts(replicationCounts, other.replicationCounts),
          addCounts(timeCounts, other.timeCounts),
          addCounts(deploymentCounts, other.deploymentCounts),
          addCounts(indexCounts, other.indexCounts));
    }

    private static <K> Map<K, Long> addCounts(Map<K, Long> left, Map<K, Long> right) {
      Map<K, Long> sums = new TreeMap<>(left);
      right.forEach((key, count) -> sums.merge(key, count, Long::sum));
      return sums;
    }
  }

  /** Runs the simulation. A violation is an {@link AssertionError} that names the seed. */
  public Coverage runSimulation(Consumer<String> trace) {
    return runSimulation(trace, _ -> () -> {});
  }

  /** {@code workload} starts further clients, and returns their check of the final state. */
  Coverage runSimulation(Consumer<String> trace, Function<SimulatedCluster, Runnable> workload) {
    EventQueue events = new EventQueue(seed, trace);
    ClusterSpec spec = drawSpec(events);
    events.writeTrace(spec.toString());
    try (SimulatedCluster cluster = new SimulatedCluster(events, spec)) {
      ClusterDriver driver = new ClusterDriver(cluster);
      Runnable finalCheck = workload.apply(cluster);
      if (events.drawBoolean(0.8)) {
        driver.waitUntilServing(1);
      }
      if (hasHandoffFaults()) {
        new HandoffFaults(cluster).runFaults(HANDOFF_FAULT_PERIOD);
      }
      var schedule = new FaultSchedule(cluster, hasFrequentMoves());
      if (hasColdKeys()
          ? seed % 5 == 1
          : seed >= FIRST_SAVEPOINT_SEED && seed < FIRST_DEPLOYMENT_SEED) {
        schedule.addSavepoints();
      }
      if (seed % 11 > 8) {
        schedule.startMemberChanges();
      }
      if (hasDeployments()) {
        schedule.startDeployments();
      }
      if (hasColdKeys() && events.drawBoolean(0.7)) {
        new DiskFaults(cluster).startRandomFaults(FAULT_PERIOD);
      }
      if (hasCalls()) {
        startCallFaults(cluster);
      }
      int faultCount = schedule.runFaults(FAULT_PERIOD);
      events.scheduleRepeatedly(
          () -> Duration.ofSeconds(5), new SimulatedOperator(cluster)::retryTimedOutEvents);
      driver.waitUntil(() -> "the deployment to end", () -> !schedule.isDeploying());
      driver.verifyFinalState();
      finalCheck.run();
      new SimulatedMemberOperator(cluster).waitUntilChangeEnds();
      if (hasColdKeys() && seed % 8 == 0) {
        var segments = new SegmentChecker(cluster);
        segments.waitUntilMostKeysAreCold();
        events.runFor(Duration.ofSeconds(30)); // A worker keeps its predecessor's files for 80 s.
        segments.waitUntilGarbageIsBounded(3);
      }
      return new Coverage(
          1,
          faultCount,
          cluster.getMetadata().getAttempt().getNumber(),
          cluster.getEventCount("handoff_started"),
          cluster.getEventCount("handoff_switched"),
          cluster.getMetadata().getCoordinators().getId(),
          cluster.getCheckpointChecker().getCompletedCount(),
          cluster.getCheckpointChecker().getRequestedSavepointCount(),
          cluster.getCheckpointChecker().getSavepointCount(),
          cluster.getAnswerChecker().getAnswerCount(),
          cluster.getAnswerChecker().getEarlyAnswerCount(),
          events.getEventCount(),
          TimeUnit.NANOSECONDS.toSeconds(events.getNowNanos()),
          cluster.getReplicationChecker().getCaseCounts(),
          cluster.getTimeChecker().getCaseCounts(),
          cluster.getDeploymentChecker().getCaseCounts(),
          cluster.getIndexChecker().getCaseCounts());
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "Seed %d (worker count argument %d) failed: %s"
              .formatted(seed, workerCount, e.getMessage()),
          e);
    }
  }

  private boolean hasHandoffFaults() {
    return seed / 1_000_000_000 == FIRST_HANDOFF_SEED / 1_000_000_000;
  }

  private boolean hasWindows() {
    return seed / 1_000_000_000 == FIRST_WINDOW_SEED / 1_000_000_000;
  }

  private void startCallFaults(SimulatedCluster cluster) {
    EventQueue events = cluster.getEvents();
    CallService service = cluster.getProducer().getCallService();
    service.setFaultProbability(events.drawElement(List.of(0.0, 0.01, 0.05)));
    service.setMaxDelay(Duration.ofMillis(events.drawElement(List.of(10, 80, 500))));
    if (events.drawBoolean(0.2)) {
      events.schedule(
          events.drawMillis(0, 6000),
          () -> service.getOutage().activateFor(events.drawMillis(100, 4000)));
    }
    events.schedule(
        FAULT_PERIOD,
        () -> {
          service.setFaultProbability(0);
          service.setMaxDelay(Duration.ofMillis(20));
        });
  }

  private boolean hasCalls() {
    return seed / 1_000_000_000 == FIRST_ASYNC_SEED / 1_000_000_000;
  }

  private boolean hasDeployments() {
    if (hasHandoffFaults()) {
      return false;
    }
    if (hasCalls() || hasWindows()) {
      return seed / 2 % 2 == 0;
    }
    if (hasIndexes()) {
      return seed % 4 != 0;
    }
    return hasColdKeys() ? seed / 3 % 3 == 0 : seed >= FIRST_DEPLOYMENT_SEED;
  }

  private boolean hasColdKeys() {
    if (hasWindows()) {
      return seed / 4 % 4 == 2;
    }
    if (hasIndexes()) {
      return seed / 4 % 3 == 2;
    }
    return hasLongLists() || (seed >= FIRST_COLD_SEED && seed - FIRST_COLD_SEED < 1_000_000_000);
  }

  private boolean hasLongLists() {
    return seed / 1_000_000_000 == FIRST_LIST_SEED / 1_000_000_000;
  }

  private boolean hasIndexes() {
    return seed / 1_000_000_000 == FIRST_INDEX_SEED / 1_000_000_000;
  }

  private boolean hasFrequentMoves() {
    return seed % 3 == 0 || hasHandoffFaults();
  }

  private JobShape drawShape(RandomGenerator random) {
    var shape =
        new JobShape(
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean(),
            seed % 17 < 9,
            hasIndexes());
    if (hasLongLists()) {
      return shape.withLongLists();
    }
    return hasCalls() ? shape.withCalls() : shape;
  }

  private ClusterSpec drawSpec(EventQueue events) {
    Map<String, String> settings = new TreeMap<>();
    BiConsumer<String, List<String>> drawSetting =
        (key, values) -> settings.put(key, events.drawElement(values));
    drawSetting.accept(
        "checkpoint.interval", workerCount == 0 ? List.of("300ms", "1s", "3s") : List.of("3s"));
    drawSetting.accept("checkpoint.timeout", List.of("1s", "5s", "60s"));
    drawSetting.accept("checkpoint.retained-count", List.of("1", "3"));
    drawSetting.accept("checkpoint.split-discovery-interval", List.of("1s", "5s"));
    drawSetting.accept(
        "recovery.join-delay", hasFrequentMoves() ? List.of("100ms") : List.of("500ms", "3s"));
    drawSetting.accept("recovery.unhealthy-timeout", List.of("2s", "5s"));
    drawSetting.accept("recovery.quarantine-duration", List.of("2s", "60s"));
    drawSetting.accept("recovery.majority-eviction-timeout", List.of("3s", "10s"));
    drawSetting.accept("worker.keyed-task-count", List.of("1", "2", "3"));
    drawSetting.accept("worker.source-task-count", List.of("1", "2"));
    drawSetting.accept(
        "shuffle.exchange",
        workerCount == 0 ? List.of("mesh", "two-hop", "gateway") : List.of("auto"));
    drawSetting.accept("shuffle.buffer-size", List.of("1KiB", "8KiB", "4MiB"));
    drawSetting.accept("shuffle.output-buffer-size", List.of("8KiB", "64MiB", "64MiB"));
    drawSetting.accept("worker.function-timeout", List.of("500ms", "10s"));
    drawSetting.accept("source.hold-delay", List.of("200ms", "10s"));
    drawSetting.accept("source.max-held-size", List.of("0B", "4KiB", "2MiB"));
    drawSetting.accept("source.replay-buffer-size", List.of("0B", "2KiB", "256MiB"));

    drawSetting.accept(
        "checkpoint.replication-interval",
        workerCount == 0 ? List.of("50ms", "250ms", "250ms") : List.of("250ms"));
    // The first two allow only 1 and 3 writers, and the last disables the checkpoint log.
    settings.put(
        "checkpoint.save-interval",
        workerCount == 0 ? List.of("100ms", "250ms", "1s", "1h").get((int) (seed / 7 % 4)) : "1s");
    settings.put("checkpoint.backups", Boolean.toString(seed % 5 != 4));
    settings.put("checkpoint.backup-count", seed % 19 < 7 ? "2" : "1");
    settings.put("source.serve-while-behind", Boolean.toString(seed % 2 == 1));
    if (seed % 17 < 2) {
      settings.put("source.max-timer-delay", "3s");
    }
    if (seed % 13 < 3) {
      settings.put("cluster.coordinators", ClusterSpec.FIVE_COORDINATORS);
    }
    if (hasColdKeys()) {
      settings.putAll(ClusterSpec.COLD_KEYS);
    }
    RandomGenerator random = events.getRandom();
    if (hasHandoffFaults()) {
      settings.put("checkpoint.backups", "true");
      drawSetting.accept("checkpoint.save-interval", List.of("125ms", "250ms", "1s"));
      // A worker without a sink or a split has no output, so it leaves before that is saved.
      var shape = new JobShape(random.nextBoolean(), random.nextBoolean(), seed % 3 == 0);
      return new ClusterSpec(
          random.nextInt(3, 6), random.nextInt(1, 3), random.nextInt(1, 3), shape, settings);
    }
    return new ClusterSpec(
        workerCount == 0 ? events.drawElement(List.of(1, 2, 3, 3, 4, 4, 5, 7)) : workerCount,
        random.nextInt(1, 4),
        random.nextInt(1, Math.max(5, workerCount)),
        hasWindows() ? JobShape.ofWindows() : drawShape(random),
        settings,
        seed % 7 < 3);
  }
}
