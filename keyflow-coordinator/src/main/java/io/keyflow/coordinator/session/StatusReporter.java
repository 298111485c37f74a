package io.keyflow.coordinator.session;

import io.keyflow.coordinator.attempt.RecoveryTracker;
import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.diagnosis.LoadDiagnosis;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.history.IncidentKind;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.coordinator.status.CheckpointKind;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.coordinator.status.Incident;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.coordinator.status.ZoneStatus;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.runtime.SafeText;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Builds {@link ClusterStatus} from the leader's components. Confined to the control thread. */
final class StatusReporter {
  /** Conditions that do not stop a recovery in progress. */
  private static final Set<WaitReason.Code> NON_BLOCKING_CODES =
      EnumSet.of(
          WaitReason.Code.DEGRADED_MACHINE,
          WaitReason.Code.LEASE_EXPIRY,
          WaitReason.Code.SOURCE_LAG,
          WaitReason.Code.HELD_EVENTS,
          WaitReason.Code.HELD_EVENTS_FULL,
          WaitReason.Code.THREADS_ABANDONED,
          WaitReason.Code.PLANNED_MOVE,
          WaitReason.Code.COORDINATOR_CHANGE,
          WaitReason.Code.SLOW_VIEW,
          WaitReason.Code.INDEX_FAILING,
          WaitReason.Code.CALLS_DELAYED,
          WaitReason.Code.CERTIFICATE_EXPIRING,
          WaitReason.Code.CREDENTIALS_INVALID,
          WaitReason.Code.UNHEALTHY_WORKER,
          WaitReason.Code.UNHEALTHY_COORDINATOR,
          WaitReason.Code.CHECKPOINT_FAILING,
          WaitReason.Code.CHECKPOINT_DELAYED,
          WaitReason.Code.INPUT_REJECTED,
          WaitReason.Code.SINK_UNAVAILABLE);

  /** The limit on a key's wait while a machine is degraded. */
  private static final long MAX_STALL_MILLIS = 1000;

  private final LeaderContext context;
  private final Membership membership;
  private final RedundancyMonitor redundancy;
  private final LoadMonitor load;
  private final HealthMonitor health;
  private final RecoveryTracker tracker;
  private final CheckpointController checkpoints;
  private final LoadDiagnosis diagnosis;

  StatusReporter(
      LeaderContext context,
      Membership membership,
      RedundancyMonitor redundancy,
      LoadMonitor load,
      HealthMonitor health,
      RecoveryTracker tracker,
      CheckpointController checkpoints,
      LoadDiagnosis diagnosis) {
    this.diagnosis = diagnosis;
    this.context = context;
    this.membership = membership;
    this.redundancy = redundancy;
    this.load = load;
    this.health = health;
    this.tracker = tracker;
    this.checkpoints = checkpoints;
  }

  ClusterStatus createStatus(
      List<WaitReason> waitReasons,
      Optional<DeploymentStatus> deployment,
      List<Incident> incidents) {
    ClusterMetadata metadata = context.getMetadata();
    boolean hasCheckpoint = metadata.getCheckpointsCount() > 0;
    CompletedCheckpoint latest =
        hasCheckpoint
            ? MetadataQueries.getDurableCheckpoint(metadata)
            : CompletedCheckpoint.getDefaultInstance();
    ReplicatedCheckpoint replicated = metadata.getReplicatedCheckpoint();
    List<WorkerStatus> workers =
        membership.getWorkers().stream().map(this::createWorkerStatus).toList();
    List<CoordinatorStatus> coordinators = redundancy.listCoordinators();
    ClusterStatus.State state = getClusterState(waitReasons);
    LoadDiagnosis.Result diagnosed = diagnosis.diagnoseLoad();
    return new ClusterStatus(
        state,
        getHealth(state, waitReasons, incidents),
        context.getConfig().name(),
        context.getTerm(),
        metadata.getClusterId(),
        metadata.getJob().getName(),
        metadata.getJob().getFingerprint(),
        describeJob(metadata.getJob()),
        deployment
            .map(
                open ->
                    new ClusterStatus.DeploymentSummary(
                        open.id(), open.phase().name(), SafeText.escapeLine(open.message())))
            .orElse(null),
        context.getAttemptNumber().value(),
        context.getEpoch().value(),
        metadata.hasHandoff()
            ? new ClusterStatus.HandoffSummary(
                metadata.getHandoff().getEpoch(),
                metadata.getHandoff().getPhase().name().replace("PHASE_", ""),
                metadata.getHandoff().getCause())
            : null,
        MetadataQueries.getRestoredCheckpointId(metadata).value(),
        CheckpointKind.getRestoredKind(metadata.getAttempt()),
        latest.getCheckpointId(),
        hasCheckpoint ? Math.max(0, context.getWallMillis() - latest.getTriggerTimeMillis()) : 0,
        replicated.getCheckpointId(),
        checkpoints.getReplicatedCheckpointAgeMillis(),
        redundancy.countUnprotectedKeyGroups(),
        redundancy.countUnderprotectedKeyGroups(),
        checkpoints.getSkippedReplicationCount(),
        MetadataQueries.getUnpublishedCheckpoints(metadata).stream()
            .mapToLong(checkpoint -> OutputQueries.countUnpublishedRecords(metadata, checkpoint))
            .sum(),
        hasCheckpoint && isFinished(metadata),
        load.getSourceLagRecords(),
        isSourceLagOutdated(),
        membership.getJobLagMillis(),
        countRejectedRecords(latest),
        sumRate(WorkerRates::sourceRecordsPerSecond),
        sumRate(WorkerRates::queriesPerSecond),
        sumStatistic(WorkerStatistics::getStateBytes),
        sumStatistic(WorkerStatistics::getKeyCount),
        sumStatistic(sample -> sample.getHeld().getKeyCount()),
        sumStatistic(sample -> sample.getHeld().getSizeBytes()),
        membership.getNeedlessRollbackCount(),
        membership.getMachineLossTimeout().toMillis(),
        load.getStatus(),
        diagnosed.operators(),
        diagnosed.bottleneck(),
        diagnosed.slowestWorker(),
        diagnosed.hotKeys(),
        incidents,
        waitReasons,
        redundancy.describeGaps(),
        coordinators,
        ZoneStatus.summarizeZones(workers, coordinators),
        workers,
        tracker.getTimelines());
  }

  private boolean isFinished(ClusterMetadata metadata) {
    return MetadataQueries.getUnpublishedCheckpoints(metadata).isEmpty()
        && context
            .getJobs()
            .findJob(metadata.getJob())
            .filter(job -> job.fingerprint().equals(metadata.getJob().getFingerprint()))
            .filter(job -> InputBounds.isFinished(job.graph(), metadata.getInput()))
            .isPresent();
  }

  /** Omits samples that precede {@code latest}, because it can contain the same records. */
  private long countRejectedRecords(CompletedCheckpoint latest) {
    return latest.getRejectedRecordCount()
        + sumStatistic(
            sample ->
                sample.getDurableCheckpointId() == latest.getCheckpointId()
                    ? sample.getUncommittedRejectedRecordCount()
                    : 0);
  }

  private long sumStatistic(ToLongFunction<WorkerStatistics> statistic) {
    return membership.getMembers().stream()
        .map(WorkerSession::getStatistics)
        .mapToLong(statistic)
        .sum();
  }

  private double sumRate(ToDoubleFunction<WorkerRates> rate) {
    return membership.getMembers().stream()
        .map(StatusReporter::getCurrentRates)
        .mapToDouble(rate)
        .sum();
  }

  private static WorkerRates getCurrentRates(WorkerSession worker) {
    return worker.hasCurrentStatistics() ? worker.getRates() : WorkerRates.ZERO;
  }

  private boolean isSourceLagOutdated() {
    return membership.getMembers().isEmpty()
        || membership.getMembers().stream()
            .anyMatch(
                member ->
                    !member.hasCurrentStatistics()
                        || member.getStatistics().getSourceLagOutdated());
  }

  private ClusterStatus.State getClusterState(List<WaitReason> waitReasons) {
    if (context.getMetadata().getSuspended()) {
      return ClusterStatus.State.SUSPENDED;
    }
    if (MetadataQueries.isServing(context.getMetadata())
        && membership.getMembers().stream()
            .allMatch(
                member -> member.isProcessing() && (holdsLease(member) || isStalled(member)))) {
      return ClusterStatus.State.RUNNING;
    }
    boolean isFirstStart = context.getAttemptNumber().value() == 0;
    if (waitReasons.stream()
        .map(WaitReason::code)
        .anyMatch(
            code ->
                !NON_BLOCKING_CODES.contains(code)
                    && !(isFirstStart && code == WaitReason.Code.WORKERS_JOINING))) {
      return ClusterStatus.State.WAITING;
    }
    return isFirstStart ? ClusterStatus.State.STARTING : ClusterStatus.State.RECOVERING;
  }

  private static ClusterStatus.Health getHealth(
      ClusterStatus.State state, List<WaitReason> waitReasons, List<Incident> incidents) {
    if (state != ClusterStatus.State.RUNNING) {
      return ClusterStatus.Health.UNAVAILABLE;
    }
    return waitReasons.isEmpty() && incidents.stream().noneMatch(IncidentKind::isImpairment)
        ? ClusterStatus.Health.HEALTHY
        : ClusterStatus.Health.DEGRADED;
  }

  private static boolean holdsLease(WorkerSession member) {
    return !member.isSuspected() && member.getAttemptReport().getLeaseHeld();
  }

  /**
   * The stalls of a degraded machine start no recovery (S4), and a short one only delays answers.
   */
  private boolean isStalled(WorkerSession member) {
    return (!member.isSuspected() || member.getLiveness().isPaused())
        && health.isOnStallingMachine(member)
        && context.getMillisSince(member.getLastContactNanos()) < MAX_STALL_MILLIS
        && (member.getAttemptReport().getLeaseHeld()
            || context.getMillisSince(member.getLeaseLossNanos()) < MAX_STALL_MILLIS);
  }

  private WorkerStatus createWorkerStatus(WorkerSession worker) {
    WorkerAssignment owned = membership.getAssignment(worker);
    WorkerStatistics statistics = worker.getStatistics();
    WorkerRates rates = getCurrentRates(worker);
    BitSet keyGroups = KeyGroupSets.decode(owned.getKeyGroups());
    return new WorkerStatus(
        worker.getName(),
        worker.formatIncarnation(),
        worker.getAddress(),
        worker.getDescriptor().getMachine(),
        worker.getDescriptor().getZone(),
        getWorkerState(worker),
        keyGroups.cardinality(),
        KeyGroupRange.fromBitSet(keyGroups).stream()
            .map(range -> new WorkerStatus.KeyGroupRange(range.start(), range.end() - 1))
            .toList(),
        owned.getSplitsCount(),
        context.getMillisSince(worker.getLastContactNanos()),
        worker.getStatisticsAgeMillis(),
        worker.hasCurrentStatistics() && worker.hasCompleteStatistics(),
        load.getLoad(worker),
        rates.recordsPerSecond(),
        rates.sourceRecordsPerSecond(),
        rates.queriesPerSecond(),
        rates.nanosPerRecord(),
        statistics.getStateBytes(),
        worker.getStateCapacityBytes(),
        statistics.getKeyCount(),
        statistics.getColdState().getKeyCount(),
        statistics.getColdState().getLiveBytes(),
        statistics.getSegmentCache().getCachedBytes(),
        statistics.getSegmentCache().getMissingBytes(),
        statistics.getSegmentCache().getDownloadSeconds(),
        statistics.getBufferedBytes(),
        statistics.getSourceLagRecords(),
        statistics.getHotKeysList().stream()
            .filter(_ -> worker.hasCurrentStatistics())
            .map(
                key ->
                    new WorkerStatus.HotKey(
                        key.getStage(),
                        key.getKey(),
                        key.getTruncated(),
                        key.getRecordFraction(),
                        key.getRecordsPerSecond()))
            .toList());
  }

  private WorkerStatus.State getWorkerState(WorkerSession worker) {
    if (worker.isSuspected()) {
      return WorkerStatus.State.SUSPECTED;
    }
    if (membership.isDraining(worker)) {
      return membership.isMember(worker) ? WorkerStatus.State.DRAINING : WorkerStatus.State.DRAINED;
    }
    if (!membership.isOwner(worker)) {
      return health.isQuarantined(worker)
          ? WorkerStatus.State.QUARANTINED
          : WorkerStatus.State.STANDBY;
    }
    if (!worker.isProcessing()) {
      return WorkerStatus.State.RESTORING;
    }
    boolean isServing =
        worker.getAttemptReport().getPhase() == WorkerPhase.WORKER_PHASE_CAUGHT_UP
            && worker.getAttemptReport().getLeaseHeld();
    return isServing ? WorkerStatus.State.SERVING : WorkerStatus.State.CATCHING_UP;
  }

  private ClusterStatus.JobSummary describeJob(JobDescriptor job) {
    JobCode code = job.getCode();
    return job.hasCode()
        ? new ClusterStatus.JobSummary(
            code.getClassName(),
            code.getJarSha256(),
            code.getDeploymentId(),
            code.getRequestTimeMillis())
        : new ClusterStatus.JobSummary(
            context.getJobs().getConfiguredJob().code().getClassName(), null, null, null);
  }
}
