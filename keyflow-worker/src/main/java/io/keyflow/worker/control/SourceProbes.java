package io.keyflow.worker.control;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.health.AccessReport;
import io.keyflow.runtime.AccessMonitor;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.task.JobEnvironment;
import io.keyflow.worker.task.WorkerJob;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Tests whether this worker reaches the job's sources, whatever splits it has: at start-up, while a
 * reader fails and while the leader asks. For a handoff it also tests the checkpoint store.
 * Confined to the control thread.
 */
final class SourceProbes {
  /** Several times the interval at which the leader repeats its request. */
  private static final Duration REQUEST_DURATION = Duration.ofSeconds(4);

  private static final String UNUSED_PREFIX = "access-probe/";

  private final NodeEnvironment environment;
  private final Executor controlThread;
  private final Clock clock;
  private final Map<String, AccessMonitor> monitors = new TreeMap<>();
  private final AccessMonitor storeMonitor;
  private long requestEndNanos;

  SourceProbes(
      NodeEnvironment environment, Executor controlThread, WorkerJob job, CheckpointStore store) {
    storeMonitor =
        new AccessMonitor(
            environment,
            controlThread,
            "store",
            () -> store.listObjects(UNUSED_PREFIX, null),
            () -> {});
    clock = environment.getClock();
    this.environment = environment;
    this.controlThread = controlThread;
    setJob(job);
  }

  /** Closes the probes of the previous job. */
  void setJob(WorkerJob job) {
    monitors.values().forEach(AccessMonitor::close);
    monitors.clear();
    var jobEnvironment = new JobEnvironment(environment, job.classLoader());
    new TreeMap<>(job.sources())
        .forEach(
            (name, source) -> {
              AccessProbe probe = source.createProbe();
              monitors.put(
                  name,
                  new AccessMonitor(
                      jobEnvironment,
                      controlThread,
                      name,
                      probe::checkAccess,
                      probe::closeConnections));
            });
  }

  void requestProbes() {
    requestEndNanos = clock.getElapsedNanos() + REQUEST_DURATION.toNanos();
  }

  /**
   * Returns whether a recent probe has reached the source. Without one, it requests probes.
   *
   * @param isJoining whether this worker is new, and so may be too busy to finish a probe in time
   */
  Optional<Boolean> findRecentOutcome(String source, boolean isJoining) {
    requestProbes();
    return findRecentOutcome(requireNonNull(monitors.get(source)), isJoining);
  }

  /** Like {@link #findRecentOutcome(String, boolean)}, for the checkpoint store. */
  Optional<Boolean> findRecentStoreOutcome(boolean isJoining) {
    storeMonitor.advance(true);
    return findRecentOutcome(storeMonitor, isJoining);
  }

  private static Optional<Boolean> findRecentOutcome(AccessMonitor monitor, boolean isJoining) {
    return monitor
        .createReport()
        .filter(_ -> !(isJoining && monitor.isTimeoutInconclusive()))
        .filter(
            report ->
                report.getOutcome() != AccessReport.Outcome.OUTCOME_PENDING
                    && report.getLastProbeAgeMillis() < REQUEST_DURATION.toMillis())
        .map(report -> report.getOutcome() == AccessReport.Outcome.OUTCOME_SUCCESS);
  }

  /** Starts the probes that are due, and adds the outcomes so far to {@code report}. */
  void addReports(WorkerReport.Builder report) {
    if (report.getWaitConditionsList().stream()
        .anyMatch(condition -> condition.getKind() == WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)) {
      requestProbes();
    }
    for (AccessMonitor monitor : monitors.values()) {
      monitor.advance(clock.getElapsedNanos() < requestEndNanos);
      monitor.createReport().ifPresent(report::addSourceAccess);
    }
  }
}
