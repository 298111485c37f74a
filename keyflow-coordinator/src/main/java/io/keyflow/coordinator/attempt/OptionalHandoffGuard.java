package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.handoff.HandoffController;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.protocol.metadata.Handoff;

/**
 * Cancels the preparation of a handoff in which no owner leaves if members become suspected,
 * because its work may be what silences them (S3). Evictions have their own log writer, and do not
 * wait.
 *
 * <p>Each successive cancellation needs one more suspect, so a worker that often pauses cannot
 * prevent every join.
 */
public final class OptionalHandoffGuard implements LeaderComponent {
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
        && membership.getSuspects().size() > cancellationCount
        && handoffs.keepsAllOwners()) {
      handoffs.cancelPreparation(
          "suspected %s during its preparation"
              .formatted(AttemptCause.formatNames(membership.getSuspects())),
          () -> cancellationCount++);
    }
  }
}
