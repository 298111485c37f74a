package io.keyflow.coordinator.ownership;

import com.google.protobuf.ByteString;
import io.keyflow.coordinator.deployment.PreparedJob;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.OwnershipUpdate;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Brings each worker to the current attempt and ownership epoch, by a difference where it has the
 * previous assignment, and by a reference where it has a preview.
 *
 * <p>Thread ownership: the control thread.
 */
public final class AssignmentSender implements LeaderComponent {
  private final LeaderContext context;
  private final Membership membership;
  private final PreviewSender previews;
  private final JobPlanSender jobPlans;

  /** The serialized updates to the current assignment. The base epoch of the whole one is NONE. */
  private final Map<OwnershipEpoch, ByteString> updatesByBaseEpoch = new HashMap<>();

  private AttemptPlans plans;
  private ClusterMetadata observed;

  public AssignmentSender(
      LeaderContext context,
      Membership membership,
      PreviewSender previews,
      Supplier<Optional<PreparedJob>> preparation) {
    jobPlans = new JobPlanSender(context, membership, preparation);
    this.context = context;
    this.membership = membership;
    this.previews = previews;
    observed = context.getMetadata();
    plans = new AttemptPlans(context, membership);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.ACTIVATE;
  }

  @Override
  public void advance() {
    applyChangesSince(observed);
    observed = context.getMetadata();
    jobPlans.sendPlans();
    membership.getWorkers().forEach(this::sendAssignmentIfMissing);
  }

  private void applyChangesSince(ClusterMetadata previous) {
    if (previous.getAttempt().getNumber() != context.getAttemptNumber().value()) {
      plans = new AttemptPlans(context, membership);
    }
    OwnershipEpoch previousEpoch = MetadataQueries.getEpoch(previous);
    if (!previousEpoch.equals(context.getEpoch())) {
      previews.discardUnlessCommitted();
      updatesByBaseEpoch.clear();
      updatesByBaseEpoch.put(
          previousEpoch,
          AssignmentUpdates.createUpdate(
                  previousEpoch.value(),
                  previous.getAttempt().getAssignment(),
                  context.getAssignment())
              .toByteString());
    }
  }

  private void sendAssignmentIfMissing(WorkerSession worker) {
    if (!worker.isConnected() || !worker.getDeliveredEpoch().isBefore(context.getEpoch())) {
      return;
    }
    ByteString update = updatesByBaseEpoch.get(worker.getDeliveredEpoch());
    if (update == null) {
      update =
          updatesByBaseEpoch.computeIfAbsent(
              OwnershipEpoch.NONE,
              _ -> AssignmentUpdates.createFullUpdate(context.getAssignment()).toByteString());
    }
    CoordinatorMessage.Builder message = CoordinatorMessage.newBuilder();
    if (worker.getDeliveredAttempt().equals(context.getAttemptNumber())) {
      message.setOwnershipUpdate(
          OwnershipUpdate.newBuilder()
              .setAttempt(context.getAttemptNumber().value())
              .setEpoch(context.getEpoch().value())
              .setUnknownFields(
                  SharedFields.encodeField(OwnershipUpdate.ASSIGNMENT_FIELD_NUMBER, update)));
    } else {
      AttemptPlan.Builder plan = plans.createPlan(worker);
      OptionalLong previewId = previews.findCommittedPreviewId(worker);
      message.setAttemptPlan(
          previewId.isPresent()
              ? plan.setPreviewId(previewId.getAsLong())
              : plan.setUnknownFields(
                  SharedFields.encodeField(AttemptPlan.ASSIGNMENT_FIELD_NUMBER, update)));
    }
    worker.sendMessage(message);
  }
}
