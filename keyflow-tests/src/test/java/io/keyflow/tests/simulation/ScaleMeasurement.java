package io.keyflow.tests.simulation;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.tests.simulation.cluster.ClusterDriver;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.testsupport.runtime.Timing;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * Prints what the production code costs each thread of a simulated cluster, in the steady state and
 * in recoveries. Each task takes as much virtual time as it really runs, as if every thread had a
 * core of its own. See docs/performance.md.
 */
public final class ScaleMeasurement {
  private static final int WORKERS_PER_MACHINE = 20;
  private static final int SPLIT_COUNT = 200;
  private static final int LOSS_COUNT = 5;
  private static final int MAX_LINE_LENGTH = 300;
  private static final Duration STEADY_DURATION = Duration.ofSeconds(4);

  private final EventQueue events = new EventQueue(1, Timing.JITTER, this::recordTrace);
  private final Map<String, LongSummaryStatistics> nanosByThread = new TreeMap<>();
  private final SimulatedCluster cluster;
  private final ClusterDriver driver;
  private final int workerCount;

  private ScaleMeasurement(int workerCount) {
    this.workerCount = workerCount;
    cluster =
        new SimulatedCluster(
            events,
            new ClusterSpec(
                workerCount,
                WORKERS_PER_MACHINE,
                SPLIT_COUNT,
                new JobShape(false, false, true),
                Map.of()));
    driver = new ClusterDriver(cluster);
  }

  /** The only argument is the worker count. */
  public static void main(String[] arguments) {
    new ScaleMeasurement(Integer.parseInt(arguments[0])).measureCluster();
  }

  private void measureCluster() {
    driver.waitUntilServing(1);
    driver.callLeader(CoordinatorOperations::takeCheckpoint).close();
    waitUntilProtected();
    cluster.getProducer().raiseRate();
    events.runFor(Duration.ofSeconds(1));
    chargeRealTime("leader", cluster.getLeader().getProcess());
    cluster.getWorkers().forEach(worker -> chargeRealTime("worker", worker.getProcess()));

    long checkpointCount = cluster.getEventCount("checkpoint_replicated");
    events.runFor(STEADY_DURATION);
    printCosts(
        "Steady state, %d replicated checkpoints"
            .formatted(cluster.getEventCount("checkpoint_replicated") - checkpointCount),
        STEADY_DURATION);
    for (int lossIndex = 0; lossIndex < LOSS_COUNT; lossIndex++) {
      long assignmentCount = cluster.getAssignmentCount();
      loseMachine(1 + lossIndex);
      Duration duration = driver.waitUntilServing(assignmentCount + 1);
      printCosts("Recovery", duration);
      waitUntilProtected();
      events.runFor(Duration.ofSeconds(1));
      nanosByThread.clear();
    }
  }

  private void recordTrace(String line) {
    if (line.contains(" attempt_started ") || line.contains(" attempt_failed ")) {
      System.out.println(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)));
    }
  }

  private void waitUntilProtected() {
    driver.waitUntil(
        () -> "all backups",
        () -> {
          events.runFor(Duration.ofMillis(250));
          return driver.getStatus().unprotectedKeyGroupCount() == 0;
        });
  }

  private void loseMachine(int machineIndex) {
    cluster.getWorkers().stream()
        .filter(worker -> worker.getMachineIndex() == machineIndex)
        .forEach(worker -> worker.getProcess().loseMachine());
  }

  private void chargeRealTime(String role, SimulatedProcess process) {
    Map<String, String> labels = new TreeMap<>();
    process
        .getClock()
        .chargeRealTime(
            (thread, nanos) ->
                nanosByThread
                    .computeIfAbsent(
                        labels.computeIfAbsent(thread, _ -> role + " " + thread),
                        _ -> new LongSummaryStatistics())
                    .accept(nanos));
  }

  private void printCosts(String title, Duration duration) {
    System.out.printf("%s: %d ms%n", title, duration.toMillis());
    nanosByThread.forEach(
        (thread, nanos) -> {
          int processCount = thread.startsWith("worker") ? workerCount : 1;
          System.out.printf(
              "  %-32s %8.1f ms in %7d tasks, longest %6.1f ms%n",
              thread,
              nanos.getSum() / 1e6 / processCount,
              nanos.getCount() / processCount,
              nanos.getMax() / 1e6);
        });
    nanosByThread.clear();
  }
}
