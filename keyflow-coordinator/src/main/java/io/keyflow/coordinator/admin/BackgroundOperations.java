package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs savepoints, restores and commands on rejected records, one at a time, and keeps the recent
 * outcomes for clients that poll. They are in this coordinator's memory only.
 *
 * <p>Thread ownership: thread-safe.
 */
public final class BackgroundOperations {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundOperations.class);
  private static final int MAX_RETAINED_COUNT = 32;

  enum State {
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  /** The response to a request that starts or polls an operation. */
  record Status(
      String id,
      State state,
      String phase,
      long processedBytes,
      @Nullable Object result,
      @Nullable String error) {}

  /** Blocks, and returns the result of an operation. */
  @FunctionalInterface
  interface Procedure {
    Object runProcedure(OperationProgress progress) throws IOException, InterruptedException;
  }

  private record Operation(
      State state, OperationProgress progress, @Nullable Object result, @Nullable String error) {}

  private final Executor executor;
  private final LinkedHashMap<String, Operation> operations = new LinkedHashMap<>();

  public BackgroundOperations(Executor executor) {
    this.executor = executor;
  }

  synchronized Status startOperation(Procedure procedure) {
    var latest = operations.lastEntry();
    if (latest != null && latest.getValue().state() == State.RUNNING) {
      throw new OperationException(
          OperationException.Reason.REJECTED,
          "A savepoint, a restore or a command on rejected records is in progress: operation "
              + latest.getKey());
    }
    if (operations.size() == MAX_RETAINED_COUNT) {
      operations.pollFirstEntry();
    }
    String id = UUID.randomUUID().toString();
    var progress = new OperationProgress();
    operations.put(id, new Operation(State.RUNNING, progress, null, null));
    executor.execute(() -> recordOutcome(id, runToCompletion(procedure, progress)));
    return getStatus(id);
  }

  synchronized Status getStatus(String id) {
    Operation operation = operations.get(id);
    if (operation == null) {
      throw new OperationException(
          OperationException.Reason.NOT_FOUND,
          "This coordinator has no operation %s. If the leader has changed, the outcome is unknown: check `keyflow status`."
              .formatted(id));
    }
    OperationProgress progress = operation.progress();
    return new Status(
        id,
        operation.state(),
        progress.getPhase(),
        progress.getProcessedBytes(),
        operation.result(),
        operation.error());
  }

  private synchronized void recordOutcome(String id, Operation outcome) {
    operations.put(id, outcome);
  }

  private static Operation runToCompletion(Procedure procedure, OperationProgress progress) {
    try {
      return new Operation(State.SUCCEEDED, progress, procedure.runProcedure(progress), null);
    } catch (IOException | InterruptedException | RuntimeException e) {

      LOG.warn("An operation failed while {}", progress.getPhase(), e);

      return new Operation(State.FAILED, progress, null, Failures.describeFailure(e));
    }
  }
}
