package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.lease.LeaseMonitor;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.protocol.control.PhaseTimes;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RecoveryRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records each attempt's events and the timeline of its recovery. Timelines go to the log, so they
 * survive a change of the leader.
 */
public final class RecoveryTracker implements LeaderComponent {
  /** Keeps the write of an unfinished timeline out of a fast recovery. */
  private static final Duration UNFINISHED_WRITE_DELAY = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final Membership membership;
  private final LeaseMonitor leases;
  private final CommandWriter writer;

  /** The timelines that the log may lack, followed by the latest one. */
  private final Deque<RecoveryRecord.Builder> timelines = new ArrayDeque<>();

  private ClusterMetadata observed;
  private @Nullable AttemptCause proposedCause;
  private List<WorkerSession> previousMembers = List.of();
  private long originNanos;
  private boolean isServing;

  public RecoveryTracker(LeaderContext context, Membership membership, LeaseMonitor leases) {
    this.leases = leases;
    this.isServing = MetadataQueries.isServing(context.getMetadata());
    this.context = context;
    this.membership = membership;
    this.observed = context.getMetadata();
    this.writer = new CommandWriter(context);
    resumeTimeline();
  }

  /** Returns the timelines of the recent attempts, oldest first. */
  public List<RecoveryTimeline> getTimelines() {
    Map<Long, RecoveryRecord> recordsByAttempt = new TreeMap<>();
    context
        .getMetadata()
        .getRecoveriesList()
        .forEach(logged -> recordsByAttempt.put(logged.getAttempt(), logged));
    timelines.forEach(timeline -> recordsByAttempt.put(timeline.getAttempt(), timeline.build()));
    return recordsByAttempt.values().stream().map(RecoveryTimeline::fromRecord).toList();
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
      if (!timelines.isEmpty() && timelines.getLast().getAttempt() == attempt.getNumber()) {
        updateTimeline(timelines.getLast());
      }
      if (isServing) {
        context.recordEvent("attempt_serving", Map.of("attempt", attempt.getNumber()));
      }
    }
    observed = metadata;
    previousMembers = membership.getMembers();
    writeOldestTimeline();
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
    if (membership.getMembers().isEmpty()) {
      return;
    }
    recordEvictions(attempt);
    RecoveryRecord.Builder timeline = createTimeline();
    originNanos = context.getNowNanos();
    if (proposedCause != null) {
      originNanos = proposedCause.originNanos();
      long commitMillis = context.getMillisSince(originNanos);
      timeline
          .setOriginTimeMillis(context.getWallMillis() - commitMillis)
          .setDetectionMillis(
              TimeUnit.NANOSECONDS.toMillis(proposedCause.detectionNanos() - originNanos))
          .setCommitMillis(commitMillis);
    }
    timelines.addLast(timeline);
  }

  private void recordEvictions(Attempt attempt) {
    for (WorkerSession worker : previousMembers) {
      if (!membership.isMember(worker)) {
        context.recordEvent(
            "worker_evicted",
            Map.of(
                "worker",
                worker.getName(),
                "machine",
                worker.getDescriptor().getMachine(),
                "attempt",
                attempt.getNumber(),
                "cause",
                attempt.getCause()));
      }
    }
  }

  private RecoveryRecord.Builder createTimeline() {
    Attempt attempt = context.getMetadata().getAttempt();
    return RecoveryRecord.newBuilder()
        .setAttempt(attempt.getNumber())
        .setCause(attempt.getCause())
        .setRestoredCheckpointId(
            MetadataQueries.getRestoredCheckpointId(context.getMetadata()).value())
        .setRestoredFromBackups(
            CheckpointKind.getRestoredKind(attempt) == CheckpointKind.REPLICATED)
        .setOriginTimeMillis(attempt.getStartTimeMillis());
  }

  /** Continues the timeline of the attempt that an earlier leader started, by the wall clock. */
  private void resumeTimeline() {
    if (context.getAssignment().getWorkersCount() == 0) {
      return;
    }
    RecoveryRecord.Builder timeline = createTimeline();
    for (RecoveryRecord logged : context.getMetadata().getRecoveriesList()) {
      if (logged.getAttempt() == timeline.getAttempt()) {
        timeline.mergeFrom(logged);
      }
    }
    long ageMillis =
        Math.max(
            timeline.getCommitMillis(), context.getWallMillis() - timeline.getOriginTimeMillis());
    originNanos = context.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    timelines.addLast(timeline);
  }

  private void writeOldestTimeline() {
    if (timelines.isEmpty()
        || (!isServing
            && timelines.size() == 1
            && !context.getLoop().hasElapsed(originNanos, UNFINISHED_WRITE_DELAY))) {
      return;
    }
    RecoveryRecord oldest = timelines.getFirst().build();
    if (!context.getMetadata().getRecoveriesList().contains(oldest)) {
      writer.proposeCommand(MetadataCommand.newBuilder().setRecordRecovery(oldest));
    } else if (timelines.size() > 1) {
      timelines.removeFirst();
    }
  }

  private void updateTimeline(RecoveryRecord.Builder timeline) {
    long nowMillis = context.getMillisSince(originNanos);
    if (!timeline.hasActivationMillis() && leases.isActivated()) {
      timeline.setActivationMillis(nowMillis);
    }
    if (isServing) {
      timeline.setServingMillis(nowMillis);
    }
    long commitMillis = timeline.getCommitMillis();
    findPhaseEndMillis(commitMillis, PhaseTimes::getRollbackMicros)
        .ifPresent(timeline::setRollbackMillis);
    findPhaseEndMillis(commitMillis, PhaseTimes::getRestoreMicros)
        .ifPresent(timeline::setRestoreMillis);
    findPhaseEndMillis(commitMillis, PhaseTimes::getSeekMicros).ifPresent(timeline::setSeekMillis);
    findPhaseEndMillis(commitMillis, PhaseTimes::getCatchUpMicros)
        .ifPresent(timeline::setReplayMillis);
  }

  /**
   * Returns when the slowest member ended a phase, or empty while any member may still be in it.
   */
  private OptionalLong findPhaseEndMillis(long commitMillis, ToLongFunction<PhaseTimes> phase) {
    long maxMicros = 0;
    for (WorkerSession member : membership.getMembers()) {
      WorkerReport report = member.getAttemptReport();
      long micros = phase.applyAsLong(report.getPhaseTimes());
      if (micros == 0 && report.getPhase() != WorkerPhase.WORKER_PHASE_CAUGHT_UP) {
        return OptionalLong.empty();
      }
      maxMicros = Math.max(maxMicros, micros);
    }
    return OptionalLong.of(commitMillis + TimeUnit.MICROSECONDS.toMillis(maxMicros));
  }
}
