package io.keyflow.bench.cluster;

import io.keyflow.bench.Json;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Typed reads of the admin API, and waits that outlast a leader change. Thread-safe. */
public final class AdminView {
  /** Bounds every wait for the cluster. It detects a hang and is not a performance requirement. */
  public static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  private final AdminClient client;

  public AdminView(AdminClient client) {
    this.client = client;
  }

  /** Throws {@link CommandException} if there is no leader. */
  public ClusterStatus getStatus() {
    return Json.MAPPER.treeToValue(client.getStatus(), ClusterStatus.class);
  }

  /**
   * Returns the recent checkpoints, oldest first. Throws {@link CommandException} if there is no
   * leader.
   */
  public List<CheckpointStatus> getCheckpoints() {
    return List.of(
        Json.MAPPER.treeToValue(
            client.getCheckpoints().path("checkpoints"), CheckpointStatus[].class));
  }

  /** Returns the first status that satisfies {@code condition}, which {@code description} names. */
  public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
    return waitForValue(description, this::getStatus, condition);
  }

  public ClusterStatus waitForLeader() {
    return waitForStatus("a leader", _ -> true);
  }

  /** Waits until a checkpoint is triggered after this call, and returns it. */
  public CheckpointStatus waitForCheckpointTrigger() {
    long previousId = getLastId(waitForValue("a leader", this::getCheckpoints, _ -> true));
    return waitForValue(
            "a checkpoint after " + previousId,
            this::getCheckpoints,
            checkpoints -> getLastId(checkpoints) > previousId)
        .getLast();
  }

  /** Waits for a completed checkpoint of everything that the job applied before this call. */
  public ClusterStatus waitForNewCheckpoint() {
    long id = waitForCheckpointTrigger().id();
    return waitForStatus(
        "completion of checkpoint " + id, status -> status.completedCheckpointId() >= id);
  }

  private static long getLastId(List<CheckpointStatus> checkpoints) {
    return checkpoints.isEmpty() ? -1 : checkpoints.getLast().id();
  }

  private static <T> T waitForValue(
      String description, Supplier<T> reader, Predicate<T> condition) {
    AtomicReference<@Nullable T> lastValue = new AtomicReference<>();
    AtomicReference<@Nullable CommandException> lastFailure = new AtomicReference<>();
    boolean isSatisfied =
        Polling.waitUntil(
            WAIT_TIMEOUT,
            () -> {
              T value;
              try {
                value = reader.get();
              } catch (CommandException exception) {
                lastFailure.set(exception);
                return false;
              }
              lastValue.set(value);
              lastFailure.set(null);
              return condition.test(value);
            });
    if (!isSatisfied) {
      CommandException failure = lastFailure.get();
      throw new CommandException(
          "Timed out after %d s waiting for %s. The last reply was: %s"
              .formatted(
                  WAIT_TIMEOUT.toSeconds(),
                  description,
                  failure == null ? lastValue.get() : failure.getMessage()));
    }
    return Objects.requireNonNull(lastValue.get());
  }
}
