package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.handoff.HandoffController;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.metadata.Handoff;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Cancels the preparation of a handoff in which no owner leaves if members become suspected,
 * because its work may be what silences them (S3). Evictions have their own log writer, and do not
 * wait.
 *
 * <p>Only a silence of {@code recovery.suspicion-timeout} counts, on a machine that is not known to
 * be degraded. Each successive cancellation needs one more such machine, so a machine that often
 * pauses cannot prevent every join.
 */
public final class OptionalHandoffGuard implements LeaderComponent {
  /** In a large cluster, some machine is often silent without any handoff. */
  private static final int MACHINES_PER_TOLERATED_SILENCE = 20;

  private final LeaderContext context;
  private final Membership membership;
  private final HandoffController handoffs;
  private int cancellationCount;

  public OptionalHandoffGuard(
      LeaderContext context, Membership membership, HandoffController handoffs) {
    this.context = context;
    this.membership = membership;
    this.handoffs = handoffs;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  public void advance() {
    Handoff handoff = context.getMetadata().getHandoff();
    if (handoff.getPhase() == Handoff.Phase.PHASE_SWITCHED) {
      cancellationCount = 0;
    }
    if (handoff.getPhase() == Handoff.Phase.PHASE_PREPARING
        && !membership.getSuspects().isEmpty()
        && countSilentMachines()
            > cancellationCount
                + countMachines(membership.getMembers().stream()) / MACHINES_PER_TOLERATED_SILENCE
        && handoffs.keepsAllOwners()) {
      handoffs.cancelPreparation(
          "suspected %s during its preparation"
              .formatted(AttemptCause.formatNames(membership.getSuspects())),
          () -> cancellationCount++);
    }
  }

  private long countSilentMachines() {
    Duration timeout = context.getConfig().recovery().suspicionTimeout();
    return countMachines(
        membership.getSuspects().stream()
            .filter(suspect -> !membership.isDegraded(suspect))
            .filter(
                suspect -> context.getLoop().hasElapsed(suspect.getSilenceStartNanos(), timeout)));
  }

  private static long countMachines(Stream<WorkerSession> workers) {
    return workers.map(WorkerSession::getMachine).distinct().count();
  }
}
