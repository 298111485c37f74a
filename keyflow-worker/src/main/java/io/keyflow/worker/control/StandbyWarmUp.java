package io.keyflow.worker.control;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.CheckpointReference;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.runtime.NodeEnvironment;
import io.keyflow.protocol.runtime.Scheduler;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.task.RollbackMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Compiles a new worker's event path before its first key groups arrive. Interpreted code cannot
 * keep up with the input, and every worker refuses queries until the slowest has caught up.
 *
 * <p>During its first prefetch, a standby processes a member's share of the splits on empty state
 * and discards the results. It reports the prefetch as complete only afterwards.
 *
 * <p>Thread ownership: the control thread.
 */
final class StandbyWarmUp {
  /** No attempt restores this ID, so the warm-up's state can never be rolled back into one. */
  private static final long NO_CHECKPOINT_ID = -1;

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final ControlSettings settings;
  private final CheckpointStore store;
  private final Dataflow dataflow;
  private boolean isNeeded;
  private boolean isRunning;

  StandbyWarmUp(
      NodeEnvironment environment,
      Scheduler scheduler,
      ControlSettings settings,
      CheckpointStore store,
      Dataflow dataflow) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.settings = settings;
    this.store = store;
    this.dataflow = dataflow;
    isNeeded = settings.warmUpDuration().isPositive();
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Records that an attempt has replaced whatever the dataflow was running. */
  void onAttemptStarted(AttemptProgress progress) {
    isRunning = false;
    isNeeded &= progress.workerIndex < 0;
  }

  /** Starts the warm-up, unless this process has had one or has been a member. */
  void startIfNeeded(
      AttemptProgress progress, CheckpointReference checkpoint, Runnable onFinished) {
    if (!isNeeded || progress.assignment.getWorkersCount() == 0) {
      return;
    }
    isNeeded = false;
    isRunning = true;
    environment.callBlocking(
        () -> new ManifestStore(store).readManifest(checkpoint.getManifestName()),
        scheduler,
        manifest -> {
          if (isRunning) {
            dataflow.startWarmUp(createPlan(progress, manifest.getInput()));
          }
        },
        _ -> {}); // The prefetch reports an unreadable checkpoint.
    scheduler.schedule(
        settings.warmUpDuration(),
        () -> {
          if (isRunning) {
            isRunning = false;
            dataflow.stopWarmUp(progress.attempt);
            onFinished.run();
          }
        });
  }

  private DataflowPlan createPlan(AttemptProgress progress, InputPosition input) {
    List<SplitPosition> shuffled = new ArrayList<>(input.getSplitsList());
    Collections.shuffle(shuffled, environment.getRandom());
    List<SplitPosition> splits =
        shuffled.subList(0, Math.ceilDiv(shuffled.size(), progress.assignment.getWorkersCount()));
    var keyGroups = new BitSet();
    progress
        .assignment
        .getWorkersList()
        .forEach(member -> keyGroups.or(KeyGroupSets.decode(member.getKeyGroups())));
    Assignment assignment =
        Assignment.newBuilder()
            .addWorkers(
                WorkerAssignment.newBuilder()
                    .setWorker(settings.descriptor())
                    .setKeyGroups(KeyGroupSets.encode(keyGroups))
                    .addAllSplits(splits.stream().map(SplitPosition::getId).toList()))
            .build();
    return new DataflowPlan(
        progress.attempt,
        assignment,
        NO_CHECKPOINT_ID,
        input.toBuilder().clearSplits().addAllSplits(splits).build(),
        RollbackMode.RESTORE);
  }
}
