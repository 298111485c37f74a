package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.backup.BackupService;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.shuffle.EpochChannels;
import io.keyflow.worker.shuffle.Exchange;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.SplitCatalog;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.replay.ReplayTask;
import java.util.concurrent.Executor;

/**
 * Creates what a worker's tasks share in an attempt and in each of its ownership epochs.
 *
 * <p>Thread ownership: the control thread.
 */
final class EpochFactory {
  private final DataflowSettings settings;
  private final Clock clock;
  private final Executor controlExecutor;
  private final Exchange exchange;
  private final BackupService backups;
  private final Tasks tasks;
  private final ReplayTask replayTask;
  private MemoryQuota latestMemoryQuota;

  EpochFactory(
      DataflowSettings settings,
      Clock clock,
      Executor controlExecutor,
      Exchange exchange,
      BackupService backups,
      Tasks tasks,
      ReplayTask replayTask,
      MemoryQuota initialMemoryQuota) {
    this.settings = settings;
    this.clock = clock;
    this.controlExecutor = controlExecutor;
    this.exchange = exchange;
    this.backups = backups;
    this.tasks = tasks;
    this.replayTask = replayTask;
    latestMemoryQuota = initialMemoryQuota;
  }

  DataflowAttempt createAttempt(DataflowPlan plan) {
    var outputQuota = new OutputQuota(settings.shuffle().outputBufferSize().bytes());
    return new DataflowAttempt(
        plan.attempt(),
        new SnapshotCollector(plan, outputQuota, clock),
        outputQuota,
        new JobClock(plan.input().getJobTimeMillis(), clock.getElapsedNanos()),
        backups.createFeed(plan.attempt()));
  }

  /** Creates the channels of {@code plan}, which the caller then gives to the exchange. */
  DataflowEpoch createEpoch(
      DataflowAttempt attempt,
      DataflowPlan plan,
      boolean isRecovery,
      boolean readsReplays,
      DataflowListener epochListener,
      Runnable onConnected) {

    int workerIndex = plan.findWorkerIndex(settings.incarnation());
    int keyedTaskCount = tasks.listKeyedTasks().size();
    MemoryQuota memoryQuota = latestMemoryQuota.createSuccessor(keyedTaskCount);
    latestMemoryQuota = memoryQuota;
    var tracker =
        new EpochTracker(
            plan.attempt(), tasks, attempt.snapshots(), controlExecutor, epochListener);
    EpochChannels channels =
        exchange.createChannels(
            new EpochChannels.Membership(
                plan.epoch(), plan.assignment(), workerIndex, tracker::onFailure, onConnected));
    var launcher =
        new TaskLauncher(
            tasks,
            readsReplays ? replayTask : null,
            plan,
            KeyGroupSets.decode(plan.assignment().getWorkers(workerIndex).getKeyGroups()),
            new TaskEpoch(
                new SplitCatalog(plan.assignment()),
                attempt.jobClock(),
                attempt.outputQuota(),
                memoryQuota,
                attempt.backups(),
                tracker,
                isRecovery));
    launcher.connectTasks(channels);
    return new DataflowEpoch(plan.epoch(), tracker, channels, launcher, memoryQuota, readsReplays);
  }
}
