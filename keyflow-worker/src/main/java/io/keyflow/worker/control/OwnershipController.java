package io.keyflow.worker.control;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.LocationTables;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AssignmentUpdate;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.HandoffPlan;
import io.keyflow.protocol.control.OwnershipUpdate;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.serving.ServingState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the assignment within an attempt: runs this worker's part in each handoff, and publishes
 * the location table.
 *
 * <p>Thread ownership: the control thread.
 */
final class OwnershipController {
  private final Clock clock;
  private final CoordinatorLink link;
  private final ReportSender reports;
  private final ServingState serving;
  private final AttemptLifecycle lifecycle;
  private final Dataflow dataflow;
  private final StandbyWarmUp warmUp;
  private final SourceProbes sourceProbes;
  private final PeerDeathMonitor deathMonitor;
  private final Consumer<AttemptFailure> failureHandler;
  private Registry publishedRegistry = Registry.getDefaultInstance();
  private @Nullable PreparedAttempt prepared;
  private OwnershipEpoch lastHandoffEpoch = OwnershipEpoch.NONE;
  private @Nullable HandoffLifecycle handoff;

  /** {@code failureHandler} receives the failure of a handoff that can no longer be cancelled. */
  OwnershipController(
      ControlContext context,
      StandbyWarmUp warmUp,
      SourceProbes sourceProbes,
      PeerDeathMonitor deathMonitor,
      Consumer<AttemptFailure> failureHandler) {
    this.clock = context.environment().getClock();
    this.link = context.link();
    this.reports = context.reports();
    this.serving = context.serving();
    this.lifecycle = context.lifecycle();
    this.dataflow = context.dataflow();
    this.warmUp = warmUp;
    this.sourceProbes = sourceProbes;
    this.deathMonitor = deathMonitor;
    this.failureHandler = failureHandler;
  }

  /** Returns empty, and asks for the whole assignment, if the update has another base. */
  Optional<Assignment> resolveAssignment(AssignmentUpdate update) {
    AttemptProgress progress = lifecycle.getProgress();
    Optional<Assignment> assignment =
        AssignmentUpdates.applyUpdate(progress.epoch.value(), progress.assignment, update);
    if (assignment.isEmpty()) {
      link.reconnectToLeader();
    }
    return assignment;
  }

  /** Prepares the attempt of {@code preview}, without any effect on the present one. */
  void prepareAttempt(AttemptPreview preview) {
    prepared = null;
    Assignment assignment = resolveAssignment(preview.getAssignment()).orElse(null);
    if (assignment != null) {
      dataflow.prepareAttempt(assignment, preview.getSplitsList());
      prepared = PreparedAttempt.create(link.getClusterId(), preview, assignment);
    }
  }

  /** Like {@link #resolveAssignment}, for a plan that may refer to a preview. */
  Optional<Assignment> resolvePlannedAssignment(AttemptPlan plan) {
    if (plan.getPreviewId() == 0) {
      prepared = null;
      return resolveAssignment(plan.getAssignment());
    }
    if (prepared == null || prepared.previewId() != plan.getPreviewId()) {
      link.reconnectToLeader();
      return Optional.empty();
    }
    return Optional.of(prepared.assignment());
  }

  /** Forgets the handoff, whose dataflow the new attempt has replaced. */
  void onAttemptStarted() {
    serving.setJoiningWorkers(List.of());
    handoff = null;
    if (prepared == null) {
      publishLocationTable(Registry.getDefaultInstance());
    } else {
      publishedRegistry = prepared.registry();
      setLocationTable(prepared.table());
      prepared = null;
    }
  }

  void startHandoff(HandoffPlan plan) {
    if (plan.getAttempt() != lifecycle.getProgress().attempt.value()
        || plan.getEpoch() <= lastHandoffEpoch.value()) {
      return;
    }
    resolveAssignment(plan.getTarget())
        .ifPresent(
            target -> {
              endHandoffOtherThan(new OwnershipEpoch(plan.getEpoch()));
              lastHandoffEpoch = new OwnershipEpoch(plan.getEpoch());
              warmUp.cancelWarmUp();
              serving.setJoiningWorkers(listJoiningWorkers(target));
              if (lifecycle.getProgress().workerIndex < 0) {
                serving.setRestoredReadUpToNanos(
                    clock.convertToElapsedNanos(plan.getReadUpToMillis()));
              }
              handoff =
                  new HandoffLifecycle(
                      plan,
                      target,
                      lifecycle,
                      dataflow,
                      sourceProbes,
                      reports::requestReport,
                      failureHandler);
              reports.requestReport();
            });
  }

  void sendBarrier(TriggerCheckpoint trigger) {
    if (handoff != null && handoff.getEpoch().value() == trigger.getHandoffEpoch()) {
      handoff.sendBarrier(trigger);
    }
  }

  void applyOwnership(OwnershipUpdate update) {
    AttemptProgress progress = lifecycle.getProgress();
    if (update.getAttempt() != progress.attempt.value()
        || update.getEpoch() <= progress.epoch.value()) {
      return;
    }
    resolveAssignment(update.getAssignment())
        .ifPresent(
            assignment -> {
              // A worker that has left stays in its handoff until its output is saved (H4).
              boolean hasLeft =
                  handoff != null
                      && progress.workerIndex < 0
                      && !progress.epoch.isBefore(handoff.getEpoch());
              if (!hasLeft) {
                endHandoffOtherThan(new OwnershipEpoch(update.getEpoch()));
              }
              progress.setAssignment(new OwnershipEpoch(update.getEpoch()), assignment);
              // First the table, so that a query that is refused can be redirected.
              publishLocationTable(Registry.getDefaultInstance());
              if (handoff != null && !hasLeft) {
                handoff.switchOwnership();
              }
              deathMonitor.startAttempt(progress);
              reports.requestReport();
            });
  }

  void applyRegistry(Registry registry) {
    if (registry.getVersion() > publishedRegistry.getVersion()
        && !registry.getUnregisteredWorkers().equals(publishedRegistry.getUnregisteredWorkers())) {
      publishLocationTable(registry);
    }
  }

  void endHandoffOtherThan(OwnershipEpoch epoch) {
    if (handoff != null && !handoff.getEpoch().equals(epoch)) {
      handoff.close();
      serving.setJoiningWorkers(List.of());
      handoff = null;
      reports.requestReport();
    }
  }

  void addReport(WorkerReport.Builder report) {
    if (handoff != null) {
      handoff.pollPreparation();
      report.setHandoff(handoff.createStatus());
    }
  }

  private List<Endpoint> listJoiningWorkers(Assignment target) {
    Set<Long> members =
        AssignmentUpdates.indexByIncarnation(lifecycle.getProgress().assignment).keySet();
    return target.getWorkersList().stream()
        .map(WorkerAssignment::getWorker)
        .filter(worker -> !members.contains(worker.getIncarnation()))
        .map(worker -> LocationTables.getClientAddress(worker).getRespEndpoint())
        .toList();
  }

  private void publishLocationTable(Registry registry) {
    AttemptProgress progress = lifecycle.getProgress();
    publishedRegistry = registry;
    if (progress.assignment.getWorkersCount() > 0) {
      setLocationTable(
          LocationTables.createTable(
              link.getClusterId(), progress.epoch.value(), progress.assignment, registry));
    }
  }

  private void setLocationTable(LocationTable table) {
    AttemptProgress progress = lifecycle.getProgress();
    serving.setInternalTable(LocationTables.convertToInternalTable(table, progress.assignment));
    serving.setLocationTable(progress.attempt.value(), table);
  }
}
