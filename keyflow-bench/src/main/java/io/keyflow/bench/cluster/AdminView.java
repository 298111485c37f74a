package io.keyflow.bench.cluster;

import io.keyflow.bench.Json;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.routing.KeyGroups;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Typed reads of the admin API, and waits that outlast a leader change. Thread-safe. */
public final class AdminView {
  /** Bounds every wait for the cluster. It detects a hang and is not a performance requirement. */
  public static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  /** An earlier release lacks some fields. */
  private static final ObjectReader READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);

  private static final long MAX_STABLE_LAG_MILLIS = 1000;

  /** A new segment is missing from a backup's disk for a moment. */
  private static final double MAX_MISSING_SHARE = 0.001;

  private final AdminClient client;

  public AdminView(AdminClient client) {
    this.client = client;
  }

  /** Throws {@link CommandException} if there is no leader. */
  public ClusterStatus getStatus() {
    return READER.treeToValue(client.getStatus(), ClusterStatus.class);
  }

  /**
   * Returns the recent checkpoints, oldest first. Throws {@link CommandException} if there is no
   * leader.
   */
  public List<CheckpointStatus> getCheckpoints() {
    return List.of(
        READER.treeToValue(client.getCheckpoints().path("checkpoints"), CheckpointStatus[].class));
  }

  /** Returns the first status that satisfies {@code condition}, which {@code description} names. */
  public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
    return waitForValue(description, this::getStatus, condition);
  }

  public ClusterStatus waitForLeader() {
    return waitForStatus("a leader", _ -> true);
  }

  /** Like {@link #getCheckpoints}, but waits for a leader. */
  public List<CheckpointStatus> waitForCheckpoints() {
    return waitForValue("a leader", this::getCheckpoints, _ -> true);
  }

  /**
   * Waits until all of {@code workers} serve fresh answers, and every key group has its backups.
   *
   * @param requiresBackups false also accepts a cluster that has no backup at all
   */
  public void waitUntilStable(List<String> workers, boolean requiresBackups) {
    waitForValue(
        "a stable cluster of " + workers,
        client::getStatus,
        status -> {
          int unprotectedCount =
              Math.max(
                  status.path("unprotected_key_group_count").asInt(0),
                  status.path("underprotected_key_group_count").asInt(0));
          return (unprotectedCount == 0
                  || (!requiresBackups && unprotectedCount == KeyGroups.COUNT))
              && isServing(READER.treeToValue(status, ClusterStatus.class), workers);
        });
  }

  /** Returns whether the job runs, and every key group has all its backups and segment files. */
  static boolean isProtected(ClusterStatus status) {
    return status.state() == ClusterStatus.State.RUNNING
        && status.unprotectedKeyGroupCount() + status.underprotectedKeyGroupCount() == 0
        && hasSegments(status);
  }

  private static boolean hasSegments(ClusterStatus status) {
    return status.workers().stream()
        .allMatch(
            worker ->
                worker.missingSegmentBytes() <= MAX_MISSING_SHARE * worker.cachedSegmentBytes());
  }

  private static boolean isServing(ClusterStatus status, List<String> workers) {
    return status.state() == ClusterStatus.State.RUNNING
        && status.handoff() == null
        && hasSegments(status)
        && status.lagMs() < MAX_STABLE_LAG_MILLIS
        && status.workers().stream()
            .filter(worker -> worker.state() == WorkerStatus.State.SERVING)
            .map(WorkerStatus::name)
            .toList()
            .containsAll(workers);
  }

  /** Waits until a checkpoint is triggered after this call, and returns it. */
  public CheckpointStatus waitForCheckpointTrigger() {
    long previousId = getLastId(waitForCheckpoints());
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
