package io.keyflow.tests.simulation.cluster;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.tests.simulation.check.WindowChecker;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Advances a simulated cluster until a condition holds. All timeouts are in virtual time. */
public record ClusterDriver(SimulatedCluster cluster) {
  /**
   * Longer than the longest sequence of deliberate delays: restart backoff, incomplete start and
   * eviction.
   */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Duration ORACLE_CHECK_INTERVAL = Duration.ofMillis(300);

  /** Returns the time that it took for {@code condition} to hold. */
  public Duration waitUntil(Supplier<String> description, BooleanSupplier condition) {
    EventQueue events = cluster.getEvents();
    long startNanos = events.getNowNanos();
    while (!condition.getAsBoolean()) {
      if (events.getNowNanos() - startNanos > PROGRESS_TIMEOUT.toNanos()) {
        CompletableFuture<ClusterStatus> status = cluster.getLeader().getOperations().getStatus();
        events.runFor(Duration.ofSeconds(1));
        throw new AssertionError(
            "No progress: waited %s for %s. Status: %s"
                .formatted(
                    PROGRESS_TIMEOUT,
                    description.get(),
                    status.exceptionally(_ -> null).getNow(null)));
      }
      events.runFor(CHECK_INTERVAL);
    }
    return Duration.ofNanos(events.getNowNanos() - startNanos);
  }

  /** Waits until every key group is served in the job's nth assignment or a later one. */
  public Duration waitUntilServing(long assignmentCount) {
    return waitUntil(
        () -> "assignment " + assignmentCount + " to serve",
        () -> cluster.getAssignmentCount() >= assignmentCount && cluster.isServing());
  }

  public Duration waitForCheckpoint() {
    long allocatedId = cluster.getMetadata().getLastCheckpointId();
    return waitUntil(
        () -> "a checkpoint after " + allocatedId,
        () -> MetadataQueries.getDurableCheckpointId(cluster.getMetadata()).value() > allocatedId);
  }

  /** Runs an operation on the leader and returns its result. */
  public <T> T callLeader(Function<CoordinatorOperations, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = operation.apply(cluster.getLeader().getOperations());
    waitUntil(() -> "an operation to finish", result::isDone);
    return result.join();
  }

  public ClusterStatus getStatus() {
    return callLeader(CoordinatorOperations::getStatus);
  }

  /** Ends the input, and waits until every key and both sinks equal the oracle (P3, P6). */
  public void verifyFinalState() {
    InputProducer producer = cluster.getProducer();
    producer.finishInput();
    SimulatedClient client = cluster.getClient();
    waitUntil(
        () ->
            "the state to equal the oracle: "
                + client.queryDifferingKeys().stream().limit(3).toList(),
        () -> {
          cluster.getEvents().runFor(ORACLE_CHECK_INTERVAL);
          return cluster.isServing() && client.queryDifferingKeys().isEmpty();
        });
    waitForCheckpoint();
    waitUntil(
        () -> "a checkpoint without timeouts", () -> !cluster.getTimeChecker().hasPendingTimers());
    waitUntil(() -> "filled indexes without expired keys", cluster.getIndexChecker()::isSettled);
    Set<InputEvent> expectedOutput = producer.computeExpectedOutput();
    long expectedRejectedCount = producer.countMalformedRecords(producer.getEndOffsets());
    Set<InputEvent> output = cluster.getOutputChecker().getPublishedEvents();
    Set<String> rejected = cluster.getDeadLetterSink().getValues();
    waitUntil(
        () ->
            "%d output and %d rejected records, but found %d and %d"
                .formatted(
                    expectedOutput.size(), expectedRejectedCount, output.size(), rejected.size()),
        () -> output.equals(expectedOutput) && rejected.size() == expectedRejectedCount);
    waitUntil(
        () -> "the output of the audit stage",
        cluster.getDeploymentChecker()::isAuditOutputComplete);
    if (cluster.getSpec().job().hasWindows()) {
      waitUntil(
          () -> "a checkpoint without open windows and joins",
          () -> {
            cluster.getEvents().runFor(Duration.ofSeconds(1));
            return WindowChecker.checkIfFinished(
                cluster.getStore().createFaultFreeView(),
                MetadataQueries.getDurableCheckpoint(cluster.getMetadata()));
          });
    }
  }
}
