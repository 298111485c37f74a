package io.keyflow.coordinator.ownership;

import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.lease.LeaseMonitor;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.DrainState;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.RetainedWorker;
import io.keyflow.protocol.rejected.Resubmission;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Sends each worker the cluster state. */
public final class WorkerNotifier implements LeaderComponent {
  /** An unchanged state is repeated, because it shows a worker that there is a leader. */
  private static final Duration REPETITION_INTERVAL = Duration.ofMillis(250);

  /** The least time between two steps that look for workers with an outdated state. */
  private static final Duration STATE_CHECK_INTERVAL = Duration.ofMillis(50);

  /** Bounds the size of the state that every worker receives. */
  private static final int MAX_PAUSED_MEMBER_COUNT = 64;

  /** The fields in which the states of two workers can differ. */
  private record OwnFields(
      DrainState drainState,
      long drainProgress,
      long handoffEpoch,
      List<Resubmission> resubmissions) {}

  /** {@code sharedVersion} changes with the other fields that a worker must learn at once. */
  private record SentState(long sharedVersion, OwnFields own, int connectionCount) {}

  private final LeaderContext context;
  private final Membership membership;
  private final LeaseMonitor leases;
  private final BooleanSupplier isDrainBlocked;
  private final LongSupplier drainProgress;
  private final BooleanSupplier isRestartSafe;
  private final Set<WorkerSession> workersAwaitingReply = new LinkedHashSet<>();
  private final Map<WorkerSession, SentState> sentStates = new HashMap<>();

  private ClusterState urgentSharedFields = ClusterState.getDefaultInstance();
  private long sharedVersion;
  private long repetitionNanos;
  private long nextStateCheckNanos;
  private long maxResidentBytes;
  private ClusterMetadata notified;
  private boolean isRestored;
  private int restoringWorkerCount;

  /**
   * {@code isDrainBlocked} tells whether the remaining workers cannot take the draining members'
   * key groups.
   */
  public WorkerNotifier(
      LeaderContext context,
      Membership membership,
      LeaseMonitor leases,
      BooleanSupplier isDrainBlocked,
      LongSupplier drainProgress,
      BooleanSupplier isRestartSafe) {
    this.context = context;
    this.membership = membership;
    this.leases = leases;
    this.isDrainBlocked = isDrainBlocked;
    this.drainProgress = drainProgress;
    this.isRestartSafe = isRestartSafe;
    this.notified = context.getMetadata();
  }

  /** Makes the next step answer the worker's report. */
  public void recordReport(WorkerSession worker) {
    workersAwaitingReply.add(worker);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.NOTIFY;
  }

  @Override
  public void advance() {
    ClusterMetadata metadata = context.getMetadata();
    boolean isNewAttempt = notified.getAttempt().getNumber() != context.getAttemptNumber().value();

    boolean wasRestored = isRestored && !isNewAttempt;
    restoringWorkerCount =
        (int) membership.getMembers().stream().filter(member -> !member.isProcessing()).count();
    isRestored = restoringWorkerCount == 0;
    boolean concernsAllWorkers =
        (isRestored && !wasRestored)
            || metadata.getHandoff().getEpoch() != notified.getHandoff().getEpoch()
            || (MetadataQueries.isServing(metadata) && !MetadataQueries.isServing(notified))
            || !MetadataQueries.getDurableCheckpointId(metadata)
                .equals(MetadataQueries.getDurableCheckpointId(notified));
    notified = metadata;
    if (context.getNowNanos() >= repetitionNanos) {
      repetitionNanos = context.getNowNanos() + REPETITION_INTERVAL.toNanos();
      sentStates.clear();
      maxResidentBytes = computeMaxResidentBytes();
    }
    if (context.getNowNanos() >= nextStateCheckNanos) {
      nextStateCheckNanos = context.getNowNanos() + STATE_CHECK_INTERVAL.toNanos();
      membership.getWorkers().stream()
          .filter(worker -> !worker.isSuspected())
          .forEach(workersAwaitingReply::add);
    }
    sendClusterState(
        concernsAllWorkers ? membership.getWorkers() : List.copyOf(workersAwaitingReply));
    workersAwaitingReply.clear();
  }

  private void sendClusterState(List<WorkerSession> recipients) {
    if (recipients.isEmpty()) {
      return;
    }
    ClusterMetadata metadata = context.getMetadata();
    ClusterState shared =
        ClusterState.newBuilder()
            .setAttempt(context.getAttemptNumber().value())
            .setActivated(leases.isActivated())
            .setDurableCheckpointId(
                Math.max(0, MetadataQueries.getDurableCheckpointId(metadata).value()))
            .setReplicatedCheckpointId(metadata.getReplicatedCheckpoint().getCheckpointId())
            .setSnapshotCheckpointId(
                Math.max(0, MetadataQueries.getLatestSnapshotId(metadata).value()))
            .setSnapshotManifestName(MetadataQueries.getLatestSnapshotManifestName(metadata))
            .setLogEnabled(context.getConfig().checkpoint().isLogEnabled())
            .setRegistry(metadata.getRegistry())
            .setRestored(isRestored)
            .setRestoringWorkerCount(restoringWorkerCount)
            .addAllPausedIncarnations(listPausedMembers())
            .setQueueLimitBytes(selectQueueLimitBytes())
            .setMaxResidentBytes(maxResidentBytes)
            .setSuspended(metadata.getSuspended())
            .setReplaced(context.isReplaced())
            .setRestartSafe(isRestartSafe.getAsBoolean())
            .build();
    // The next trigger or repetition is early enough for the cleared fields.
    ClusterState urgent =
        shared.toBuilder()
            .clearReplicatedCheckpointId()
            .clearRestoringWorkerCount()
            .clearReplaced()
            .clearMaxResidentBytes()
            .build();
    if (!urgent.equals(urgentSharedFields)) {
      urgentSharedFields = urgent;
      sharedVersion++;
    }
    Map<OwnFields, ClusterState> states = new HashMap<>();
    for (WorkerSession worker : recipients) {
      var sent = new SentState(sharedVersion, getOwnFields(worker), worker.getConnectionCount());
      if (worker.isConnected() && !sent.equals(sentStates.put(worker, sent))) {
        worker.sendMessage(
            CoordinatorMessage.newBuilder()
                .setClusterState(
                    states.computeIfAbsent(sent.own(), own -> addFields(shared, own))));
      }
    }
  }

  private OwnFields getOwnFields(WorkerSession worker) {
    ClusterMetadata metadata = context.getMetadata();
    DrainState drainState = getDrainState(worker);
    boolean isFirstOwner =
        context.getAssignment().getWorkersCount() > 0
            && context.getAssignment().getWorkers(0).getWorker().getIncarnation()
                == worker.getIncarnation();
    // A retained worker runs its tasks, and so keeps its output, for as long as it is in its
    // handoff.
    long handoffEpoch =
        MetadataQueries.findRetainedWorker(metadata, worker.getIncarnation())
            .map(RetainedWorker::getHandoffEpoch)
            .orElse(metadata.getHandoff().getEpoch());
    return new OwnFields(
        drainState,
        drainState == DrainState.DRAIN_STATE_IN_PROGRESS ? drainProgress.getAsLong() : 0,
        handoffEpoch,
        isFirstOwner ? OutputQueries.listPendingResubmissions(metadata) : List.of());
  }

  private static ClusterState addFields(ClusterState shared, OwnFields own) {
    return shared.toBuilder()
        .setDrainState(own.drainState())
        .setDrainProgress(own.drainProgress())
        .setHandoffEpoch(own.handoffEpoch())
        .addAllResubmissions(own.resubmissions())
        .build();
  }

  private DrainState getDrainState(WorkerSession worker) {
    if (!membership.isDraining(worker)) {
      return DrainState.DRAIN_STATE_NONE;
    }
    if (membership.isMember(worker) || membership.getJoiners().contains(worker)) {
      return isDrainBlocked.getAsBoolean()
          ? DrainState.DRAIN_STATE_BLOCKED
          : DrainState.DRAIN_STATE_IN_PROGRESS;
    }
    boolean hasReleasedLease =
        worker.getReport().getAttempt() == context.getAttemptNumber().value();
    return hasReleasedLease ? DrainState.DRAIN_STATE_COMPLETED : DrainState.DRAIN_STATE_IN_PROGRESS;
  }

  private long selectQueueLimitBytes() {
    return membership.getMembers().stream()
        .mapToLong(member -> member.getReport().getQueueLimitBytes())
        .filter(limitBytes -> limitBytes > 0)
        .min()
        .orElse(0);
  }

  private long computeMaxResidentBytes() {
    return context.getConfig().checkpoint().backups()
        ? ResidentLimit.computeLimitBytes(
            membership.getMembers().stream().map(ResidentLimit.Worker::of).toList(),
            context.getConfig().checkpoint().backupCount())
        : ResidentLimit.NONE;
  }

  private List<Long> listPausedMembers() {
    return membership.getSuspects().stream()
        .filter(suspect -> suspect.getLiveness().isPaused())
        .limit(MAX_PAUSED_MEMBER_COUNT)
        .map(WorkerSession::getIncarnation)
        .toList();
  }
}
