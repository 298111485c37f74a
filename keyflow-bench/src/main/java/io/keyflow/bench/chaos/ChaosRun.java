package io.keyflow.bench.chaos;

import io.keyflow.bench.StepLog;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.bench.load.LoadGenerator;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.report.Interval;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Executes a schedule against a cluster under load. After each step the cluster must, without help,
 * serve from every worker again and complete a new checkpoint.
 */
public final class ChaosRun {
  /**
   * Shorter intervals and backoffs make each step cover more protocol. Leases keep their defaults.
   */
  public static final Map<String, String> SETTINGS =
      Map.of(
          "checkpoint.interval", "500ms",
          "recovery.join-delay", "300ms",
          "recovery.max-restart-backoff", "2s",
          "recovery.unhealthy-timeout", "2s",
          "recovery.quarantine-duration", "1s");

  private final TestCluster cluster;
  private final ChaosEnvironment environment;
  private final LoadGenerator load;

  public ChaosRun(TestCluster cluster, ChaosEnvironment environment, LoadGenerator load) {
    this.cluster = cluster;
    this.environment = environment;
    this.load = load;
  }

  /** Stops at the first violation, and returns the number of faults that were injected. */
  public int executeSchedule(List<ChaosStep> steps) throws IOException, InterruptedException {
    int faultCount = 0;
    waitUntilHealthy();
    for (ChaosStep step : steps) {
      StepLog.printStep("Fault %d at %d: %s", faultCount + 1, LoadClock.getMillis(), step.faults());
      var injector = new ChaosInjector(cluster, environment, new Random(step.seed()));
      try {
        for (ChaosStep.TimedFault timedFault : step.faults()) {
          injector.injectFault(timedFault.fault());
          faultCount++;
          Thread.sleep(timedFault.duration());
        }
      } finally {
        injector.undoFaults();
      }
      long undoneMillis = LoadClock.getMillis();
      ClusterStatus status = waitUntilHealthy();
      StepLog.printStep(
          "  on %s; healthy after %.1f s in attempt %d, term %d",
          injector.getAffectedNodes(),
          (LoadClock.getMillis() - undoneMillis) / 1e3,
          status.attempt(),
          status.term());
      if (load.getViolations().countAll() > 0) {
        break;
      }
    }
    return faultCount;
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
                workers.stream().allMatch(worker -> cluster.passesProbe(worker, "/readyz"))
                    && status.state() == ClusterStatus.State.RUNNING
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
