package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.history.IncidentKind;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.runtime.Clock;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the cluster's status as gauges. On a follower they are NaN, so aggregating over all
 * coordinators with {@code max} gives the leader's value.
 *
 * <p>Thread ownership: thread-safe. A scrape reads the latest sample and never waits for the
 * control thread.
 */
public final class ClusterMetrics {
  private static final double MILLIS_PER_SECOND = 1000;

  /** An older sample means that the control thread hangs. */
  private static final long MAX_SAMPLE_AGE_NANOS = 3_000_000_000L;

  private record Sample(
      long requestNanos, ClusterStatus status, List<CheckpointStatus> checkpoints) {}

  private final CoordinatorOperations coordinator;
  private final MeterRegistry registry;
  private final Clock clock;
  private final OperatorMetrics operatorMetrics;
  private volatile @Nullable Sample latestSample;

  public ClusterMetrics(CoordinatorOperations coordinator, MeterRegistry registry, Clock clock) {
    this.clock = clock;
    this.coordinator = coordinator;
    this.registry = registry;
    Gauge.builder("keyflow.coordinator.leader", () -> getCurrentSample() == null ? 0 : 1)
        .description("1 if this coordinator is the leader")
        .register(registry);
    operatorMetrics =
        new OperatorMetrics(
            registry, () -> Optional.ofNullable(getCurrentSample()).map(Sample::status));
    registerStatusGauges();
    registerCheckpointGauges();
    registerReplicationGauges();
    registerConditionGauges();
  }

  /** Requests a new sample, without blocking. */
  public void refreshSample() {
    operatorMetrics.updateOperators();
    long requestNanos = clock.getElapsedNanos();
    var _ =
        coordinator
            .getStatus()
            .thenCombine(
                coordinator.getCheckpoints(),
                (status, checkpoints) -> new Sample(requestNanos, status, checkpoints))
            .whenComplete((sample, _) -> latestSample = sample);
  }

  private @Nullable Sample getCurrentSample() {
    Sample sample = latestSample;
    return sample != null && clock.getElapsedNanos() - sample.requestNanos() <= MAX_SAMPLE_AGE_NANOS
        ? sample
        : null;
  }

  private void registerStatusGauges() {
    registerGauge("attempt", "The current attempt", sample -> sample.status().attempt());
    registerGauge("keys", "Keys that have state", sample -> sample.status().keyCount());
    registerGauge(
        "held.keys", "Keys that have held events", sample -> sample.status().heldKeyCount());
    registerGauge("held.bytes", "Size of the held events", sample -> sample.status().heldBytes());
    registerGauge("state.bytes", "Size of all keyed state", sample -> sample.status().stateBytes());
    registerGauge(
        "lag.records",
        "Unread input records",
        sample ->
            sample.status().sourceLagOutdated() ? Double.NaN : sample.status().sourceLagRecords());
    registerGauge(
        "lag.seconds",
        "How far the job is behind its input",
        sample -> sample.status().lagMs() / MILLIS_PER_SECOND);
    registerGauge(
        "rejected.records",
        "Records that the job has rejected",
        sample -> sample.status().rejectedRecordCount());
    registerGauge(
        "unpublished.records",
        "Checkpointed output that has not reached its sink",
        sample -> sample.status().unpublishedRecordCount());
    registerGauge(
        "needless.rollbacks",
        "This leader's attempts whose evicted workers all returned",
        sample -> sample.status().needlessRollbackCount());
    registerGauge(
        "machine.loss.timeout.seconds",
        "The longest silence that a member's machine needs to count as lost",
        sample -> sample.status().machineLossTimeoutMs() / MILLIS_PER_SECOND);
    registerGauge(
        "recovery.seconds",
        "Duration of the latest finished recovery or move",
        ClusterMetrics::getRecoverySeconds);
  }

  private void registerReplicationGauges() {
    registerGauge(
        "replicated.checkpoint.id",
        "The latest replicated checkpoint",
        sample -> sample.status().replicatedCheckpointId());
    registerGauge(
        "replicated.checkpoint.age.seconds",
        "Age of the latest replicated checkpoint",
        sample ->
            sample.status().replicatedCheckpointId() == 0
                ? Double.NaN
                : sample.status().replicatedCheckpointAgeMs() / MILLIS_PER_SECOND);
    registerGauge(
        "unprotected.key.groups",
        "Key groups without a backup",
        sample -> sample.status().unprotectedKeyGroupCount());
    registerGauge(
        "underprotected.key.groups",
        "Key groups with fewer backups than checkpoint.backup-count",
        sample -> sample.status().underprotectedKeyGroupCount());
    registerGauge(
        "skipped.replications",
        "Replicated checkpoints that this leader has skipped",
        sample -> sample.status().skippedReplicationCount());
  }

  private void registerCheckpointGauges() {
    registerGauge(
        "checkpoint.id",
        "The latest completed checkpoint",
        sample -> sample.status().completedCheckpointId());
    registerGauge(
        "checkpoint.age.seconds",
        "Age of the latest completed checkpoint",
        sample -> sample.status().checkpointAgeMs() / MILLIS_PER_SECOND);
    registerGauge(
        "checkpoint.duration.seconds",
        "Duration of the latest completed checkpoint",
        sample -> readLatestCompleted(sample, CheckpointStatus::durationMs) / MILLIS_PER_SECOND);
    registerGauge(
        "checkpoint.size.bytes",
        "Bytes written for the latest completed checkpoint",
        sample -> readLatestCompleted(sample, CheckpointStatus::sizeBytes));
    registerGauge(
        "checkpoint.consecutive.failures",
        "Checkpoints aborted since the latest completed one",
        ClusterMetrics::countConsecutiveFailures);
  }

  private void registerConditionGauges() {
    for (ClusterStatus.Health health : ClusterStatus.Health.values()) {
      registerGauge(
          "health",
          "1 for the job's current health",
          sample -> sample.status().health() == health ? 1 : 0,
          "health",
          health.name());
    }
    for (IncidentKind kind : IncidentKind.values()) {
      registerGauge(
          "incidents",
          "Open incidents, apart from the wait reasons",
          sample ->
              sample.status().incidents().stream()
                  .filter(incident -> incident.kind().equals(kind.name()))
                  .count(),
          "kind",
          kind.name());
    }
    registerGauge(
        "redundancy.gaps",
        "Reasons why the loss of one machine could need the store or end the quorum",
        sample -> sample.status().redundancyGaps().size());
    registerGauge(
        "zones",
        "Zones that have a responsive worker",
        sample -> sample.status().zones().stream().filter(zone -> zone.workerCount() > 0).count());
    for (CoordinatorStatus.State state : CoordinatorStatus.State.values()) {
      registerGauge(
          "coordinators",
          "Coordinators by state",
          sample ->
              sample.status().coordinators().stream()
                  .filter(member -> member.state() == state)
                  .count(),
          "state",
          state.name());
    }
    for (ClusterStatus.State state : ClusterStatus.State.values()) {
      registerGauge(
          "state",
          "1 for the job's current state",
          sample -> sample.status().state() == state ? 1 : 0,
          "state",
          state.name());
    }
    for (WorkerStatus.State state : WorkerStatus.State.values()) {
      registerGauge(
          "workers",
          "Workers by state",
          sample ->
              sample.status().workers().stream().filter(worker -> worker.state() == state).count(),
          "state",
          state.name());
    }
    for (WaitReason.Code code : WaitReason.Code.values()) {
      registerGauge(
          "wait.reasons",
          "Conditions that the cluster waits for",
          sample ->
              sample.status().waitReasons().stream()
                  .filter(reason -> reason.code() == code)
                  .count(),
          "code",
          code.name());
    }
  }

  private void registerGauge(
      String name, String description, ToDoubleFunction<Sample> reader, String... tags) {
    Supplier<Number> value =
        () -> {
          Sample sample = getCurrentSample();
          return sample == null ? Double.NaN : reader.applyAsDouble(sample);
        };
    Gauge.builder("keyflow.cluster." + name, value)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private static double getRecoverySeconds(Sample sample) {
    for (RecoveryTimeline recovery : sample.status().recoveries().reversed()) {
      if (recovery.servingMs() != null) {
        return recovery.servingMs() / MILLIS_PER_SECOND;
      }
    }
    return Double.NaN;
  }

  private static double readLatestCompleted(
      Sample sample, ToDoubleFunction<CheckpointStatus> reader) {
    return sample.checkpoints().reversed().stream()
        .filter(checkpoint -> checkpoint.status() == CheckpointStatus.Outcome.COMPLETED)
        .mapToDouble(reader)
        .findFirst()
        .orElse(Double.NaN);
  }

  private static long countConsecutiveFailures(Sample sample) {
    return sample.checkpoints().reversed().stream()
        .map(CheckpointStatus::status)
        .takeWhile(outcome -> outcome != CheckpointStatus.Outcome.COMPLETED)
        .filter(outcome -> outcome == CheckpointStatus.Outcome.ABORTED)
        .count();
  }
}
