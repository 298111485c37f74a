package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.memory.OffloadPolicy;
import io.keyflow.worker.memory.OffloadSettings;
import io.keyflow.worker.shuffle.EpochChannels;
import io.keyflow.worker.shuffle.Exchange;
import io.keyflow.worker.shuffle.PauseRequest;
import io.keyflow.worker.shuffle.WorkerRoutes;
import io.keyflow.worker.task.BackupFeed;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.SplitCatalog;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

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

  private JobRuntime job;
  private MemoryQuota latestMemoryQuota;
  private @Nullable WorkerRoutes latestRoutes;

  /** The splits of the assignment of {@link #latestRoutes}. */
  private SplitCatalog latestSplits = new SplitCatalog(Assignment.getDefaultInstance());

  EpochFactory(
      DataflowSettings settings,
      Clock clock,
      Executor controlExecutor,
      Exchange exchange,
      JobRuntime job,
      MemoryQuota initialMemoryQuota) {
    this.settings = settings;
    this.clock = clock;
    this.controlExecutor = controlExecutor;
    this.exchange = exchange;
    this.job = job;
    latestMemoryQuota = initialMemoryQuota;
  }

  Exchange getExchange() {
    return exchange;
  }

  void setJob(JobRuntime nextJob) {
    job = nextJob;
  }

  DataflowAttempt createAttempt(DataflowPlan plan, BackupFeed backups) {
    var outputQuota = new OutputQuota(settings.shuffle().outputBufferSize().bytes());
    return new DataflowAttempt(
        plan.attempt(),
        new SnapshotCollector(job.getCode().graph(), plan, outputQuota, clock),
        outputQuota,
        backups);
  }

  /**
   * Returns the routes of {@code assignment}, and keeps them and its splits' numbers for {@link
   * #createEpoch}.
   */
  WorkerRoutes prepareRoutes(Assignment assignment) {
    if (latestRoutes == null || !latestRoutes.getAssignment().equals(assignment)) {
      latestRoutes =
          new WorkerRoutes(
              assignment,
              AssignmentUpdates.findWorkerIndex(assignment, settings.incarnation()),
              settings.shuffle());
      var splits = new SplitCatalog(assignment);
      // Tasks compare the catalogs again, which is immediate for the same instance.
      latestSplits = splits.hasSameNumbers(latestSplits) ? latestSplits : splits;
    }
    return latestRoutes;
  }

  /** Creates the channels of {@code plan}, which the caller then gives to the exchange. */
  DataflowEpoch createEpoch(
      DataflowAttempt attempt,
      DataflowPlan plan,
      boolean isRecovery,
      boolean readsResubmissions,
      DataflowListener epochListener,
      Runnable onConnected) {

    Tasks tasks = job.getTasks();
    WorkerRoutes routes = prepareRoutes(plan.assignment());
    int workerIndex = routes.getWorkerIndex();
    int keyedTaskCount = tasks.listKeyedTasks().size();
    MemoryQuota memoryQuota = latestMemoryQuota.createSuccessor(keyedTaskCount);
    latestMemoryQuota = memoryQuota;
    // The state of a warm-up is discarded, and must not reach the store.
    var offloadPolicy =
        new OffloadPolicy(
            plan.isWarmUp() ? OffloadSettings.DISABLED : settings.offload(),
            memoryQuota,
            plan.assignment());
    var tracker =
        new EpochTracker(
            plan.attempt(), tasks, attempt.snapshots(), controlExecutor, epochListener);
    EpochChannels channels =
        exchange.createChannels(
            new EpochChannels.Membership(plan.epoch(), routes, tracker::onFailure, onConnected));
    if (isRecovery && plan.input().getAwaitsMemoryCheck()) {
      channels.setInitialPauseRequest(PauseRequest.NEW_INPUT);
    }
    BitSet ownedKeyGroups =
        KeyGroupSets.decode(plan.assignment().getWorkers(workerIndex).getKeyGroups());
    var jobClock = new JobClock();
    // In a handoff, the barrier or the key groups bring the time to the keyed tasks.
    if (isRecovery || ownedKeyGroups.isEmpty()) {
      jobClock.startOnce(plan.input().getJobTimeMillis(), clock.getElapsedNanos());
    }
    var launcher =
        new TaskLauncher(
            tasks,
            readsResubmissions ? job.getResubmissionTask() : null,
            plan,
            ownedKeyGroups,
            new TaskEpoch(
                attempt.number(),
                latestSplits,
                jobClock,
                attempt.outputQuota(),
                memoryQuota,
                offloadPolicy,
                attempt.backups(),
                tracker,
                isRecovery,
                computeReadUpToMillisByStage(plan)));
    launcher.connectTasks(channels);
    return new DataflowEpoch(
        plan.epoch(), tracker, channels, launcher, memoryQuota, offloadPolicy, readsResubmissions);
  }

  /**
   * A stage also lacks what earlier stages hold or have not finished. A checkpoint of release 0.2.0
   * does not say since when.
   */
  private List<Long> computeReadUpToMillisByStage(DataflowPlan plan) {
    List<Long> millisByStage = new ArrayList<>();
    long millis =
        Math.min(
            plan.readUpToMillis(),
            clock.getClusterMillis() - settings.source().catchUpLag().toMillis());
    for (List<KeyedTask<?>> stageTasks : job.getTasks().stages()) {
      millisByStage.add(millis);
      String stageName = stageTasks.getFirst().getDefinition().stage().name();
      for (StageWatermark clocks : plan.input().getWatermarksList()) {
        if (clocks.getStage().equals(stageName)
            && (!clocks.hasSnapshotTimes() || clocks.getSnapshotTimes().hasHeldReadUpToMillis())) {
          millis = Math.min(millis, clocks.getSnapshotTimes().getHeldReadUpToMillis());
        }
        if (clocks.getStage().equals(stageName)
            && clocks.getSnapshotTimes().hasFinishedReadUpToMillis()) {
          millis = Math.min(millis, clocks.getSnapshotTimes().getFinishedReadUpToMillis());
        }
      }
    }
    return millisByStage;
  }
}
