package io.keyflow.worker.control;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.restore.KeyGroupLoader;
import io.keyflow.worker.serving.ServingState;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/**
 * Carries out this worker's part in each attempt: starts the dataflow, restores the state, and
 * takes the {@link AttemptLifecycle} through its phases as the dataflow reports progress.
 *
 * <p>Thread ownership: the control thread.
 */
final class AttemptRunner {
  /**
   * Unless completed checkpoints were lost, later stages wait this long for repeated calls (R2).
   */
  private static final Duration MAX_CALL_WAIT = Duration.ofSeconds(5);

  /** A shorter replay is no reason for the status to name a partition. */
  private static final long ORDINARY_REPLAY_NANOS = 2_000_000_000;

  /**
   * A recovery from backups usually ends within this time. Its queries wait that long before they
   * are refused, because refusals and retries would take CPU time from the replay and a round trip
   * after it.
   */
  private static final Duration MAX_QUERY_WAIT = Duration.ofMillis(300);

  /**
   * A deployment has lost no worker, so its queries wait for as long as the query server allows.
   */
  private static final Duration MAX_DEPLOYMENT_QUERY_WAIT = Duration.ofSeconds(2);

  private final ControlSettings settings;
  private final Scheduler scheduler;
  private final Clock clock;
  private final CoordinatorLink link;
  private final ReportSender reports;
  private final ServingState serving;
  private final AttemptLifecycle lifecycle;
  private final Dataflow dataflow;
  private final KeyGroupLoader loader;
  private final StandbyWarmUp warmUp;
  private final PeerDeathMonitor deathMonitor;
  private final CatchUpGate catchUpGate;
  private List<SplitPosition> warmUpSplits = List.of();
  private Scheduler.Cancellable queryWaitTimer = () -> {};

  AttemptRunner(
      ControlContext context,
      KeyGroupLoader loader,
      StandbyWarmUp warmUp,
      PeerDeathMonitor deathMonitor) {
    this.settings = context.settings();
    this.scheduler = context.scheduler();
    this.clock = context.environment().getClock();
    this.link = context.link();
    this.reports = context.reports();
    this.serving = context.serving();
    this.lifecycle = context.lifecycle();
    this.dataflow = context.dataflow();
    this.loader = loader;
    this.warmUp = warmUp;
    this.deathMonitor = deathMonitor;
    catchUpGate = new CatchUpGate(context, this::finishCatchUp);
    loader.setStatusListener(reports::requestReport);
  }

  void startAttempt(AttemptPlan plan, Assignment assignment, DataflowPlan.JobChange jobChange) {
    if (lifecycle.getProgress().phase == WorkerPhase.WORKER_PHASE_CAUGHT_UP) {
      // Handoffs may have changed them since the loader's latest attempt.
      loader.assumeKeyGroups(lifecycle.getProgress().ownedKeyGroups);
    }
    lifecycle.enterAttempt(plan, assignment);
    AttemptProgress progress = lifecycle.getProgress();
    // Every worker's next lease waits for this, and the rest is slow on a saturated machine.
    link.sendRelease(progress);
    dataflow.startAttempt(
        new DataflowPlan(
            progress.attempt,
            progress.epoch,
            progress.assignment,
            new CheckpointId(plan.getRestoreCheckpoint().getCheckpointId()),
            plan.getReplicatedRestore(),
            plan.getInput(),
            plan.getReadUpToMillis(),
            jobChange));
    lifecycle.finishLaunch();
    queryWaitTimer.cancel();
    queryWaitTimer =
        scheduler.schedule(
            jobChange.startsPreparedJob() ? MAX_DEPLOYMENT_QUERY_WAIT : MAX_QUERY_WAIT,
            () -> serving.setRecoveringKeyGroups(new BitSet()));
    warmUp.onAttemptStarted(progress, plan.getInput());
    warmUpSplits = plan.getWarmUpSplitsList();
    if (plan.hasReplicatedRestore()) {
      loader.assumeKeyGroups(progress.ownedKeyGroups);
    }
    loader.startAttempt(
        progress.attempt,
        plan.getRestoreCheckpoint(),
        progress.ownedKeyGroups,
        progress.assignment.getWorkersCount());
    deathMonitor.startAttempt(progress);
    if (progress.workerIndex >= 0) {
      catchUpGate.startAttempt(
          plan.getHasCatchUpOffsets(), jobChange.startsPreparedJob() && servesUnchangedKeys(plan));
    } else {
      catchUpGate.cancelWait();
    }
    serving.setRestoredReadUpToNanos(
        Math.min(
            clock.convertToElapsedNanos(plan.getReadUpToMillis()),
            progress.startNanos - settings.source().catchUpLag().toNanos()));
    serving.setCallWaitEndNanos(
        plan.getHasCatchUpOffsets() || !settings.source().serveWhileBehind()
            ? Long.MAX_VALUE
            : progress.startNanos + MAX_CALL_WAIT.toNanos());
    // Another job can change any key when it processes the input again.
    if (servesUnchangedKeys(plan) && !jobChange.startsPreparedJob() && progress.workerIndex >= 0) {
      serving.startServingUnchangedKeys(progress.attempt.value(), progress.ownedKeyGroups);
    }

    reports.requestReport();
  }

  /** Applies what the leader knows about the other members' progress in the current attempt. */
  void applyClusterState(ClusterState state) {
    dataflow.setQueueLimit(state.getQueueLimitBytes());
    dataflow.setMaxResidentBytes(state.getMaxResidentBytes());
    dataflow.getBackups().recordPausedPeers(state.getPausedIncarnationsList());
    loader.setRestoringWorkerCount(state.getRestoringWorkerCount());
    if (state.getRestored()) {
      catchUpGate.onJobRestored();
    }
    if (state.getActivated()) {
      deathMonitor.onAttemptActivated();
      if (state.getRegistry().getUnregisteredWorkers().isEmpty()) {
        warmUp.startIfNeeded(lifecycle.getProgress(), reports::requestReport);
      }
    }
  }

  void onRolledBack(List<BitSet> missingKeyGroups) {
    lifecycle.finishRollback();
    serving.onMoreKeysAvailable();
    loader.restoreKeyGroups(missingKeyGroups);
  }

  void onRestored() {
    lifecycle.finishRestore();
    reports.requestReport();
  }

  void onSourcesPositioned() {
    lifecycle.finishSeek();
  }

  void onCatchUpMarkers() {
    lifecycle.recordMarkers();
    catchUpGate.onCatchUpMarkers();
  }

  void onLagDropped() {
    catchUpGate.onLagDropped();
    serving.onMoreKeysAvailable();
  }

  void failAttempt(AttemptFailure failure) {
    lifecycle.failAttempt(failure);
    if (failure.getPeerIncarnation() != 0) {
      deathMonitor.probeWorker(failure.getPeerIncarnation());
    }
    reports.requestReport();
  }

  void addReport(WorkerReport.Builder report) {
    AttemptProgress progress = lifecycle.getProgress();
    report
        .setAttempt(progress.attempt.value())
        .setEpoch(progress.epoch.value())
        .setWarmUpPending(warmUp.isPending())
        .setPhase(progress.phase)
        .setPhaseTimes(progress.phaseTimes)
        .addAllWaitConditions(
            dataflow.getWaitConditions(
                progress.phase == WorkerPhase.WORKER_PHASE_CATCHING_UP
                    && clock.getElapsedNanos() - progress.startNanos >= ORDINARY_REPLAY_NANOS))
        .setQueueLimitBytes(dataflow.checkQueues())
        .setCheckpointRequested(dataflow.isCheckpointRequested())
        .addAllDeadIncarnations(deathMonitor.findDeadIncarnations(clock.getElapsedNanos()))
        .setLagMillis(dataflow.getLagMillis());
    if (progress.failure != null) {
      report.setFailure(progress.failure);
    }
    if (progress.phase == WorkerPhase.WORKER_PHASE_RESTORING && !loader.getError().isEmpty()) {
      report.addWaitConditions(
          WaitCondition.newBuilder().setKind(loader.getErrorKind()).setMessage(loader.getError()));
    }
  }

  void stop() {
    catchUpGate.cancelWait();
    loader.cancelLoading();
  }

  /** Catch-up offsets mean that even an unchanged key may lack a completed checkpoint's input. */
  private boolean servesUnchangedKeys(AttemptPlan plan) {
    return plan.hasReplicatedRestore()
        && !plan.getHasCatchUpOffsets()
        && settings.source().serveWhileBehind();
  }

  private void finishCatchUp() {
    lifecycle.finishCatchUp(dataflow.sampleCatchUp().backlogReadNanos());
    if (settings.warmUpDuration().isPositive()) {
      dataflow.warmUpSources(warmUpSplits, settings.warmUpDuration());
    }
    reports.requestReport();
  }
}
