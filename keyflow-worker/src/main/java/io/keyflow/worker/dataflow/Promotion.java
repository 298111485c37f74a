package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.backup.BackupService;
import io.keyflow.worker.backup.PromotedCopies;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Completes the restore of a replicated checkpoint with the key groups and the output that this
 * worker holds as a backup (M3, M4).
 *
 * <p>Invariant: the listener learns of no progress after the rollback until they are adopted, so no
 * barrier precedes them.
 *
 * <p>Thread ownership: the control thread.
 */
final class Promotion implements DataflowListener {
  /** The parts of the dataflow that a promotion uses. */
  record Host(
      Tasks tasks,
      BackupService backups,
      SnapshotCollector snapshots,
      Executor controlExecutor,
      BooleanSupplier isAttemptCurrent) {}

  private final Host host;
  private final DataflowPlan plan;
  private final DataflowListener listener;
  private final List<Runnable> deferredReports = new ArrayList<>();
  private boolean isAdopted;

  Promotion(Host host, DataflowPlan plan, DataflowListener listener) {
    this.host = host;
    this.plan = plan;
    this.listener = listener;
  }

  @Override
  public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {
    // An earlier attempt may have taken the copies. Its result precedes this one, and returns them.
    takeCopies(missingKeyGroups, () -> takeCopies(missingKeyGroups, this::reportMissingCopy));
    listener.onRolledBack(attempt, missingKeyGroups.stream().map(_ -> new BitSet()).toList());
  }

  @Override
  public void onRestored(AttemptId attempt) {
    reportAfterAdoption(() -> listener.onRestored(attempt));
  }

  @Override
  public void onSourcesPositioned(AttemptId attempt) {
    listener.onSourcesPositioned(attempt);
  }

  @Override
  public void onCaughtUp(AttemptId attempt) {
    reportAfterAdoption(() -> listener.onCaughtUp(attempt));
  }

  @Override
  public void onSnapshot(WorkerSnapshot snapshot) {
    listener.onSnapshot(snapshot);
  }

  @Override
  public void onFailure(AttemptId attempt, AttemptFailure failure) {
    listener.onFailure(attempt, failure);
  }

  private void takeCopies(List<BitSet> keyGroups, Runnable onMissing) {
    host.backups()
        .takeCopies(
            plan.attempt(),
            keyGroups,
            plan.replicatedRestore().getOutputOriginsList(),
            result -> host.controlExecutor().execute(() -> receiveCopies(result, onMissing)));
  }

  private void receiveCopies(Optional<PromotedCopies> result, Runnable onMissing) {
    if (host.isAttemptCurrent().getAsBoolean()) {
      result.ifPresentOrElse(this::adoptCopies, onMissing);
    } else {
      result.ifPresent(
          copies -> host.backups().returnCopies(plan.getRestoreCheckpointId(), copies));
    }
  }

  private void reportMissingCopy() {
    listener.onFailure(
        plan.attempt(),
        AttemptFailure.newBuilder()
            .setKind(AttemptFailure.Kind.KIND_COPY_MISSING)
            .setMessage(
                "The worker no longer holds its part of replicated checkpoint "
                    + plan.getRestoreCheckpointId().value())
            .build());
  }

  private void adoptCopies(PromotedCopies copies) {
    for (int stageIndex = 0; stageIndex < copies.keyGroupsByStage().size(); stageIndex++) {
      host.tasks()
          .distributeKeyGroups(
              stageIndex, copies.keyGroupsByStage().get(stageIndex), KeyedTask::adoptBackups);
    }
    host.snapshots().adoptOutput(copies.outputs());
    isAdopted = true;
    deferredReports.forEach(Runnable::run);
  }

  private void reportAfterAdoption(Runnable report) {
    if (isAdopted) {
      report.run();
    } else {
      deferredReports.add(report);
    }
  }
}
