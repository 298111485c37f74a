package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.lease.LeaseMonitor;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.protocol.control.Heartbeat;
import io.keyflow.protocol.control.PhaseTimes;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Records each attempt's events and the timeline of its recovery. */
public final class RecoveryTracker implements LeaderComponent {
  private static final int MAX_TIMELINE_COUNT = 20;

  private final LeaderContext context;
  private final Membership membership;
  private final LeaseMonitor leases;
  private final Deque<RecoveryTimeline> timelines = new ArrayDeque<>();
  private ClusterMetadata observed;
  private @Nullable AttemptCause proposedCause;
  private long originNanos;
  private boolean isServing;

  public RecoveryTracker(LeaderContext context, Membership membership, LeaseMonitor leases) {
    this.leases = leases;
    this.isServing = MetadataQueries.isServing(context.getMetadata());
    this.context = context;
    this.membership = membership;
    this.observed = context.getMetadata();
  }

  /** Returns the timelines of the recent attempts that this leader started, oldest first. */
  public List<RecoveryTimeline> getTimelines() {
    return List.copyOf(timelines);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.RECORD;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    Attempt attempt = metadata.getAttempt();
    boolean isNewAttempt = attempt.getNumber() != observed.getAttempt().getNumber();
    if (isNewAttempt) {
      recordStart(attempt);
    }
    if (isNewAttempt || !isServing) {
      isServing = MetadataQueries.isServing(metadata) && leases.isActivated();
      if (!timelines.isEmpty() && timelines.getLast().attempt() == attempt.getNumber()) {
        timelines.addLast(updateTimeline(timelines.removeLast()));
      }
      if (isServing) {
        context.recordEvent("attempt_serving", Map.of("attempt", attempt.getNumber()));
      }
    }
    observed = metadata;
  }

  void recordProposal(AttemptCause cause) {
    proposedCause = cause;
  }

  private void recordStart(Attempt attempt) {
    CheckpointId checkpointId = MetadataQueries.getRestoredCheckpointId(context.getMetadata());
    context.recordEvent(
        "attempt_started",
        Map.of(
            "attempt",
            attempt.getNumber(),
            "restored_checkpoint_id",
            checkpointId.value(),
            "restored_checkpoint_kind",
            CheckpointKind.getRestoredKind(attempt).name(),
            "durable_checkpoint_id",
            attempt.getRestoreCheckpoint().getCheckpointId(),
            "cause",
            attempt.getCause(),
            "workers",
            membership.getMembers().stream().map(WorkerSession::getName).toList()));
    if (proposedCause == null || membership.getMembers().isEmpty()) {
      return;
    }
    originNanos = proposedCause.originNanos();
    long commitMillis = context.getMillisSince(originNanos);
    timelines.addLast(
        new RecoveryTimeline(
            attempt.getNumber(),
            attempt.getCause(),
            checkpointId.value(),
            CheckpointKind.getRestoredKind(attempt),
            context.getWallMillis() - commitMillis,
            TimeUnit.NANOSECONDS.toMillis(proposedCause.detectionNanos() - originNanos),
            null,
            commitMillis,
            null,
            null,
            null,
            null,
            null,
            null));
    if (timelines.size() > MAX_TIMELINE_COUNT) {
      timelines.removeFirst();
    }
  }

  private RecoveryTimeline updateTimeline(RecoveryTimeline timeline) {
    Long nowMillis = context.getMillisSince(originNanos);
    Long activationMillis =
        timeline.activationMs() == null && leases.isActivated()
            ? nowMillis
            : timeline.activationMs();
    return new RecoveryTimeline(
        timeline.attempt(),
        timeline.cause(),
        timeline.restoredCheckpointId(),
        timeline.restoredCheckpointKind(),
        timeline.originTimeMs(),
        timeline.detectionMs(),
        timeline.prefetchMs(),
        timeline.commitMs(),
        findPhaseEndMillis(timeline, PhaseTimes::getRollbackMicros),
        findPhaseEndMillis(timeline, PhaseTimes::getRestoreMicros),
        findPhaseEndMillis(timeline, PhaseTimes::getSeekMicros),
        findPhaseEndMillis(timeline, PhaseTimes::getCatchUpMicros),
        activationMillis,
        isServing ? nowMillis : null);
  }

  /** Returns when the slowest member ended a phase, or null while any member may still be in it. */
  private @Nullable Long findPhaseEndMillis(
      RecoveryTimeline timeline, ToLongFunction<PhaseTimes> phase) {
    long maxMicros = 0;
    for (WorkerSession member : membership.getMembers()) {
      Heartbeat report = member.getAttemptReport();
      long micros = phase.applyAsLong(report.getPhaseTimes());
      if (micros == 0 && report.getPhase() != WorkerPhase.WORKER_PHASE_CAUGHT_UP) {
        return null;
      }
      maxMicros = Math.max(maxMicros, micros);
    }
    return timeline.commitMs() + TimeUnit.MICROSECONDS.toMillis(maxMicros);
  }
}
