package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides when an attempt that a member reported as failed is restarted. Confined to the control
 * thread.
 */
final class RestartPolicy {
  private static final Duration INITIAL_DELAY = Duration.ofSeconds(1);

  /**
   * A persistent channel failure ends with an eviction, so its restarts need not slow down further.
   */
  private static final Backoff CHANNEL_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(1));

  /** The first failure reported in an attempt, and the delay before its restart. */
  record Failure(
      AttemptId attempt,
      String workerName,
      String message,
      long reportNanos,
      Duration delay,
      AttemptFailure.Kind kind) {
    boolean isOutOfMemory() {
      return kind == AttemptFailure.Kind.KIND_OUT_OF_MEMORY;
    }

    boolean isCopyMissing() {
      return kind == AttemptFailure.Kind.KIND_COPY_MISSING;
    }
  }

  private final LeaderContext context;
  private final Membership membership;
  private Optional<Failure> failure = Optional.empty();
  private int channelFailureCount;
  private int otherFailureCount;

  RestartPolicy(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Returns the failure of the current attempt. Call it in every step. */
  Optional<Failure> detectFailure() {
    failure = failure.filter(known -> known.attempt().equals(context.getAttemptNumber()));
    // A missing copy also fails the channels of other members, which may report that first.
    if (failure.filter(Failure::isCopyMissing).isEmpty()) {
      failure =
          findReporter(kind -> kind == AttemptFailure.Kind.KIND_COPY_MISSING)
              .map(this::recordFailure)
              .or(() -> failure)
              .or(() -> findReporter(_ -> true).map(this::recordFailure));
    }
    ClusterMetadata metadata = context.getMetadata();
    if (failure.isEmpty()
        && MetadataQueries.isServing(metadata)
        && MetadataQueries.getLatestSnapshot(metadata).getAttempt()
            == context.getAttemptNumber().value()) {
      channelFailureCount = 0;
      otherFailureCount = 0;
    }
    return failure;
  }

  private Optional<WorkerSession> findReporter(Predicate<AttemptFailure.Kind> condition) {
    return membership.getMembers().stream()
        .filter(
            member ->
                member.getAttemptReport().hasFailure()
                    && condition.test(member.getAttemptReport().getFailure().getKind()))
        .findFirst();
  }

  /**
   * A channel fails when its peer dies, so the restart also waits until every member has shown that
   * it is alive.
   */
  boolean isRestartDue(Failure current) {
    return context.getLoop().hasElapsed(current.reportNanos(), current.delay())
        && (current.isCopyMissing()
            || membership.getMembers().stream()
                .allMatch(member -> member.getLastContactNanos() >= current.reportNanos()));
  }

  private Duration selectDelay(AttemptFailure.Kind kind) {
    // The next attempt restores the durable checkpoint, so this failure cannot recur (M4).
    if (kind == AttemptFailure.Kind.KIND_COPY_MISSING
        && context.getMetadata().getAttempt().getReplicatedCheckpointId() != 0) {
      return Duration.ZERO;
    }
    return kind == AttemptFailure.Kind.KIND_CHANNEL
        ? CHANNEL_BACKOFF.getDelay(channelFailureCount++)
        : new Backoff(INITIAL_DELAY, context.getConfig().recovery().maxRestartBackoff())
            .getDelay(otherFailureCount++);
  }

  private Failure recordFailure(WorkerSession reporter) {
    AttemptFailure reported = reporter.getAttemptReport().getFailure();
    Duration delay = selectDelay(reported.getKind());
    context.recordEvent(
        "attempt_failed",
        Map.of(
            "attempt",
            context.getAttemptNumber().value(),
            "worker",
            reporter.getName(),
            "cause",
            reported.getMessage(),
            "restart_delay_ms",
            delay.toMillis()));
    return new Failure(
        context.getAttemptNumber(),
        reporter.getName(),
        reported.getMessage(),
        reporter.getLastReportNanos(),
        delay,
        reported.getKind());
  }
}
