package io.keyflow.coordinator.session;

import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.checkpoint.CheckpointImport;
import io.keyflow.coordinator.checkpoint.CheckpointRetention;
import io.keyflow.coordinator.checkpoint.DeploymentSaver;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.DrainWorkers;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.rejected.OutputCommand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries out the {@link CoordinatorOperations} that take several steps. */
public final class OperatorCommands implements LeaderComponent {
  private record Waiter(BooleanSupplier condition, CompletableFuture<Void> future) {}

  private final LeaderContext context;
  private final Membership membership;
  private final LoadMonitor load;
  private final CheckpointController checkpoints;
  private final CheckpointRetention retention;
  private final List<Waiter> waiters = new ArrayList<>();

  /** The workers of accepted drains that the log does not have yet. */
  private final Set<WorkerSession> acceptedDrains = new HashSet<>();

  private @Nullable CheckpointImport currentImport;
  private boolean isImportAdmitted;

  OperatorCommands(
      LeaderContext context,
      Membership membership,
      LoadMonitor load,
      CheckpointController checkpoints,
      CheckpointRetention retention) {
    this.context = context;
    this.membership = membership;
    this.load = load;
    this.checkpoints = checkpoints;
    this.retention = retention;
  }

  public CompletableFuture<Void> drainWorker(String nameOrAddress) {
    return drainWorkers(Set.of(findWorker(nameOrAddress)), nameOrAddress);
  }

  /** Returns the names of the machine's workers once they are drained. */
  public CompletableFuture<List<String>> drainMachine(String machine) {
    List<WorkerSession> workers = membership.listMachineWorkers(machine);
    if (workers.isEmpty()) {
      throw new OperationException(
          OperationException.Reason.NOT_FOUND,
          "No worker is on the machine '%s'. `keyflow status` lists the machines."
              .formatted(machine));
    }
    return drainWorkers(Set.copyOf(workers), "machine " + machine)
        .thenApply(_ -> workers.stream().map(WorkerSession::getName).toList());
  }

  private CompletableFuture<Void> drainWorkers(Set<WorkerSession> workers, String description) {
    List<Long> incarnations = workers.stream().map(WorkerSession::getIncarnation).sorted().toList();
    List<WorkerSession> others =
        membership.getWorkers().stream()
            .filter(
                other ->
                    !workers.contains(other)
                        && !acceptedDrains.contains(other)
                        && !other.isSuspected()
                        && !membership.isDraining(other))
            .toList();
    if (workers.stream().anyMatch(membership::isMember) && !canHoldState(others)) {
      throw new OperationException(
          OperationException.Reason.REJECTED,
          "Cannot drain %s: the %d other workers cannot hold the job's state. Add a worker first."
              .formatted(description, others.size()));
    }
    acceptedDrains.addAll(workers);
    return commitCommand(
            MetadataCommand.newBuilder()
                .setDrainWorkers(DrainWorkers.newBuilder().addAllIncarnations(incarnations)),
            metadata -> metadata.getDrainedIncarnationsList().containsAll(incarnations))
        .thenCompose(
            _ -> {
              acceptedDrains.removeAll(workers);
              return waitUntil(
                  () ->
                      workers.stream().noneMatch(membership::isMember)
                          && (membership.getMembers().isEmpty()
                              || MetadataQueries.isServing(context.getMetadata())));
            });
  }

  public CompletableFuture<PinnedCheckpoint> takeCheckpoint() {
    if (context.getMetadata().getSuspended()) {
      return pinFinalCheckpoint();
    }
    return checkpoints
        .requestCheckpoint()
        .thenCompose(checkpoint -> pinCheckpoint(checkpoint.getCheckpointId()));
  }

  public CompletableFuture<PinnedCheckpoint> pinCheckpoint(long checkpointId) {
    return CompletableFuture.completedFuture(
        retention.pinCheckpoint(new CheckpointId(checkpointId)));
  }

  /**
   * A job that cannot take a checkpoint stops at its latest one, from which its input is replayed.
   */
  public CompletableFuture<PinnedCheckpoint> suspendJob(BooleanSupplier isCancelled) {
    if (context.getMetadata().getCheckpointsCount() == 0) {
      throw new OperationException(
          OperationException.Reason.REJECTED, "Cannot stop the job: it has not started");
    }
    CompletableFuture<?> finalCheckpoint =
        checkpoints.canTrigger() && !context.getMetadata().getSuspended()
            ? checkpoints.requestCheckpoint()
            : CompletableFuture.allOf();
    return finalCheckpoint
        .thenCompose(
            _ ->
                isCancelled.getAsBoolean()
                    ? CompletableFuture.failedFuture(new CancellationException())
                    : setSuspended(true))
        .thenCompose(_ -> pinFinalCheckpoint());
  }

  public CompletableFuture<Void> resumeJob() {
    return setSuspended(false);
  }

  public CompletableFuture<CompletedCheckpoint> importCheckpoint(
      long minimumCheckpointId, CheckpointImporter importer) {
    if (isImporting()) {
      throw new OperationException(
          OperationException.Reason.REJECTED, "Another restore is in progress");
    }
    if (!importer.isStillValid(context.getTerm(), context.getMetadata())) {
      throw new OperationException(
          OperationException.Reason.REJECTED,
          "The restore changed nothing, because an election, a deployment or another restore came first. Check `keyflow status` before you repeat it.");
    }
    isImportAdmitted = false;
    currentImport = new CheckpointImport(context, minimumCheckpointId, importer);
    return currentImport.getResult();
  }

  public CompletableFuture<Void> markPublished(long checkpointId) {
    if (checkpointId > MetadataQueries.getDurableCheckpointId(context.getMetadata()).value()) {
      throw new OperationException(
          OperationException.Reason.NOT_FOUND,
          "Checkpoint %d has not completed".formatted(checkpointId));
    }
    return commitCommand(
        MetadataCommand.newBuilder().setPublishedCheckpointId(checkpointId),
        metadata -> metadata.getPublishedCheckpointId() >= checkpointId);
  }

  public CompletableFuture<ClusterMetadata> updateOutput(
      OutputCommand command, Predicate<ClusterMetadata> isSettled) {
    return commitCommand(MetadataCommand.newBuilder().setOutput(command), isSettled)
        .thenApply(_ -> context.getMetadata());
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.DIAGNOSE;
  }

  @Override
  @SuppressWarnings("NullAway") // Null is the only value of a CompletableFuture<Void>.
  public void advance() {
    // Both allocate a checkpoint of the stopped job, so they take turns.
    DeploymentSaver saver = checkpoints.getDeploymentSaver();
    if (!isImporting() || !isImportAdmitted) {
      saver.advance(isImporting());
    }
    if (currentImport != null && isImporting()) {
      isImportAdmitted |= saver.admitsImport();
      if (isImportAdmitted) {
        currentImport.advance();
      }
    }
    // Completing a future can add a waiter.
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.condition().getAsBoolean()) {
        waiters.remove(waiter);
        waiter.future().complete(null);
      }
    }
  }

  boolean isImporting() {
    return currentImport != null && !currentImport.getResult().isDone();
  }

  private WorkerSession findWorker(String nameOrAddress) {
    List<WorkerSession> matches =
        membership.getWorkers().stream()
            .filter(
                worker ->
                    worker.getTerminationEvidence().isEmpty()
                        && (worker.getName().equals(nameOrAddress)
                            || worker.getAddress().equals(nameOrAddress)))
            .toList();
    if (matches.size() != 1) {
      throw new OperationException(
          matches.isEmpty()
              ? OperationException.Reason.NOT_FOUND
              : OperationException.Reason.REJECTED,
          "%d workers have the name or address '%s', expected 1. `keyflow status` lists the workers."
              .formatted(matches.size(), nameOrAddress));
    }
    return matches.getFirst();
  }

  private boolean canHoldState(List<WorkerSession> workers) {
    return load.createPlanner(workers)
        .planAssignment(workers.stream().map(WorkerSession::getDescriptor).toList(), List.of())
        .isPresent();
  }

  private CompletableFuture<PinnedCheckpoint> pinFinalCheckpoint() {
    return waitUntil(
            () ->
                membership.getMembers().isEmpty() && checkpoints.getDeploymentSaver().isJobSaved())
        .thenCompose(
            _ ->
                pinCheckpoint(
                    MetadataQueries.getDurableCheckpointId(context.getMetadata()).value()));
  }

  private CompletableFuture<Void> setSuspended(boolean suspended) {
    return commitCommand(
        MetadataCommand.newBuilder().setSuspended(suspended),
        metadata -> metadata.getSuspended() == suspended);
  }

  /** Proposes {@code command} until the replicated state shows its effect. */
  private CompletableFuture<Void> commitCommand(
      MetadataCommand.Builder command, Predicate<ClusterMetadata> hasEffect) {
    CommandWriter writer = new CommandWriter(context);
    return waitUntil(
        () -> {
          if (hasEffect.test(context.getMetadata())) {
            return true;
          }
          writer.proposeCommand(command);
          return false;
        });
  }

  private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    Waiter waiter = new Waiter(condition, new CompletableFuture<>());
    waiters.add(waiter);
    context.getLoop().requestStep();
    return waiter.future();
  }
}
