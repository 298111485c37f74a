package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.backup.BackupService;
import io.keyflow.worker.backup.BackupStages;
import io.keyflow.worker.backup.PromotedCopies;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Completes the restore of a replicated checkpoint with the key groups and the output that this
 * worker holds as a backup (M3, M4).
 *
 * <p>Invariant: the listener learns of no progress after the rollback until they are adopted, so no
 * barrier precedes them.
 *
 * <p>It has no lambdas, because linking one takes about 0.4 ms of a worker's first recovery.
 *
 * <p>Thread ownership: the control thread.
 */
final class Promotion implements DataflowListener {
  /** The parts of the dataflow that a promotion uses. */
  record Host(
      Tasks tasks,
      BackupStages stages,
      BackupService backups,
      SnapshotCollector snapshots,
      Executor controlExecutor) {}

  private final Host host;
  private final DataflowPlan plan;
  private final DataflowListener listener;
  private boolean isAdopted;
  private boolean isRestored;
  private boolean isCaughtUp;
  private boolean isAbandoned;

  Promotion(Host host, DataflowPlan plan, DataflowListener listener) {
    this.host = host;
    this.plan = plan;
    this.listener = listener;
  }

  /** Returns any copies that still arrive to the backup service, because the attempt has ended. */
  void abandon() {
    isAbandoned = true;
  }

  @Override
  public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {
    isAdopted = plan.replicatedRestore().getOutputOriginsCount() == 0;
    List<BitSet> keyGroupsToLoad = new ArrayList<>();
    for (BitSet missing : missingKeyGroups) {
      isAdopted &= missing.isEmpty();
      keyGroupsToLoad.add(new BitSet());
    }
    if (!isAdopted) {
      new CopyRequest(missingKeyGroups).submit();
    }
    listener.onRolledBack(attempt, keyGroupsToLoad);
  }

  @Override
  public void onJobChanged(JobStages job) {
    listener.onJobChanged(job);
  }

  @Override
  public void onRestored(AttemptId attempt) {
    isRestored = true;
    if (isAdopted) {
      listener.onRestored(attempt);
    }
  }

  @Override
  public void onSourcesPositioned(AttemptId attempt) {
    listener.onSourcesPositioned(attempt);
  }

  @Override
  public void onCaughtUp(AttemptId attempt) {
    isCaughtUp = true;
    if (isAdopted) {
      listener.onCaughtUp(attempt);
    }
  }

  @Override
  public void onLagDropped(AttemptId attempt) {
    listener.onLagDropped(attempt);
  }

  @Override
  public void onSnapshot(WorkerSnapshot snapshot) {
    listener.onSnapshot(snapshot);
  }

  @Override
  public void onFailure(AttemptId attempt, AttemptFailure failure) {
    listener.onFailure(attempt, failure);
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
    if (isRestored) {
      listener.onRestored(plan.attempt());
    }
    if (isCaughtUp) {
      listener.onCaughtUp(plan.attempt());
    }
  }

  /** Receives the copies on the transfer thread, and then runs on the control thread. */
  private final class CopyRequest implements Consumer<Optional<PromotedCopies>>, Runnable {
    private final List<BitSet> keyGroups;
    private Optional<PromotedCopies> result = Optional.empty();
    private boolean isRepeated;

    CopyRequest(List<BitSet> keyGroups) {
      this.keyGroups = keyGroups;
    }

    void submit() {
      host.backups()
          .takeCopies(
              plan.attempt(), keyGroups, plan.replicatedRestore().getOutputOriginsList(), this);
    }

    @Override
    public void accept(Optional<PromotedCopies> copies) {
      result = copies;
      host.controlExecutor().execute(this);
    }

    @Override
    public void run() {
      if (isAbandoned) {
        if (result.isPresent()) {
          host.backups().returnCopies(plan.getRestoreCheckpointId(), host.stages(), result.get());
        }
      } else if (result.isPresent()) {
        adoptCopies(result.get());
      } else if (isRepeated) {
        reportMissingCopy();
      } else {
        // An earlier attempt may have taken the copies. Its result precedes this one, and returns
        // them.
        isRepeated = true;
        submit();
      }
    }
  }
}
