package io.keyflow.coordinator.session;

import io.keyflow.coordinator.attempt.AttemptController;
import io.keyflow.coordinator.attempt.RecoveryTracker;
import io.keyflow.coordinator.balance.LoadMonitor;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.checkpoint.CheckpointRetention;
import io.keyflow.coordinator.checkpoint.ClusterBootstrap;
import io.keyflow.coordinator.checkpoint.ImportCanceller;
import io.keyflow.coordinator.control.ControlServer;
import io.keyflow.coordinator.control.WorkerConnection;
import io.keyflow.coordinator.deployment.DeploymentController;
import io.keyflow.coordinator.diagnosis.LoadDiagnosis;
import io.keyflow.coordinator.handoff.HandoffController;
import io.keyflow.coordinator.health.CoordinatorReachability;
import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.health.LeadershipTransfer;
import io.keyflow.coordinator.health.SourceAccess;
import io.keyflow.coordinator.held.HeldEventController;
import io.keyflow.coordinator.history.HistoryRecorder;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.LogKeepAlive;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.lease.LeaseMonitor;
import io.keyflow.coordinator.level.FeatureLevelController;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.ownership.AssignmentSender;
import io.keyflow.coordinator.ownership.LocationRegistrar;
import io.keyflow.coordinator.ownership.PreviewSender;
import io.keyflow.coordinator.ownership.WorkerNotifier;
import io.keyflow.coordinator.reconfiguration.Reconfiguration;
import io.keyflow.coordinator.rejected.RejectionRateMonitor;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.coordinator.source.SplitDiscoveries;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.coordinator.store.StoreOwnership;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All leader memory of one term. A later term starts from the replicated state and the workers'
 * reports alone.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class LeaderSession implements ControlServer.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSession.class);
  private static final Duration WAIT_REPORT_INTERVAL = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final LeaderService service;
  private final Membership membership;
  private final WorkerNotifier notifier;
  private final CheckpointController checkpoints;
  private final OperatorCommands commands;
  private final StoreOwnership storeOwnership;
  private final HeldEventController heldEvents;
  private final DeploymentController deployments;
  private final Reconfiguration reconfiguration;
  private final FeatureLevelController featureLevels;
  private final StatusReporter statusReporter;
  private final HistoryRecorder history;
  private final List<LeaderComponent> components = new ArrayList<>();
  private Set<WaitReason.Code> reportedWaitCodes = Set.of();
  private long lastWaitReportNanos;

  /** {@code context} must hold the state after every entry of earlier terms. */
  public LeaderSession(
      LeaderContext context,
      CoordinatorGroup group,
      CoordinatorReachability reachability,
      LeaderService service,
      Supplier<StoredHistory> storedHistory) {
    this.context = context;
    this.service = service;
    storeOwnership = new StoreOwnership(context);
    membership = new Membership(context, reachability.getFailureDetector());
    var leases = new LeaseMonitor(context, membership);
    var sourceAccess = new SourceAccess(context, membership);
    var load = new LoadMonitor(context, membership, sourceAccess::getExcludedIncarnations);
    var backups = new BackupController(context, membership, load);
    checkpoints = new CheckpointController(context, membership, backups);
    CheckpointRetention retention =
        new CheckpointRetention(context, checkpoints::listKeptObjectNames);
    commands = new OperatorCommands(context, membership, load, checkpoints, retention);
    heldEvents = new HeldEventController(context, membership);
    deployments = new DeploymentController(context, membership, checkpoints);
    reconfiguration = new Reconfiguration(context, group);
    featureLevels = new FeatureLevelController(context, membership, group);
    var followerViews = new FollowerViews(context, membership, group, reachability);
    HealthMonitor health = new HealthMonitor(context, membership, checkpoints, followerViews);
    RecoveryTracker tracker = new RecoveryTracker(context, membership, leases);
    var sources = new SplitDiscoveries(context, checkpoints);
    List<SplitDiscovery> discoveries = sources.getView();
    var handoffs = new HandoffController(context, membership, checkpoints, backups, health);
    var previews = new PreviewSender(context, membership);
    AttemptController attempts =
        new AttemptController(
            context,
            membership,
            health,
            followerViews,
            sourceAccess,
            load,
            backups,
            handoffs,
            tracker,
            previews,
            deployments,
            discoveries,
            checkpoints::isCommittingReplication,
            commands::isImporting);
    var redundancy = new RedundancyMonitor(context, membership, followerViews, backups);
    notifier =
        new WorkerNotifier(
            context,
            membership,
            leases,
            attempts::isDrainBlocked,
            handoffs::getProgressCount,
            redundancy::isRestartSafe);
    var diagnosis = new LoadDiagnosis(context, membership, health);
    statusReporter =
        new StatusReporter(
            context, membership, redundancy, load, health, tracker, checkpoints, diagnosis);
    history =
        new HistoryRecorder(
            context, membership, health, deployments, storedHistory, this::getStatus);

    components.addAll(
        List.of(
            storeOwnership,
            membership,
            tracker,
            leases,
            new AssignmentSender(context, membership, previews, deployments::findPreparation),
            notifier,
            redundancy,
            new LogKeepAlive(context, history),
            new LocationRegistrar(context, membership),
            checkpoints.getLifecycle(),
            backups,
            checkpoints,
            commands,
            health,
            followerViews,
            new LeadershipTransfer(context, membership, group, reachability, followerViews),
            sourceAccess,
            load,
            handoffs,
            deployments,
            attempts,
            retention,
            new ImportCanceller(context, commands::isImporting),
            heldEvents,
            reconfiguration,
            featureLevels,
            new RejectionRateMonitor(context, membership),
            new ClusterBootstrap(context, discoveries)));
    components.addAll(List.of(sources, diagnosis, history));
    components.sort(Comparator.comparing(LeaderComponent::getStepPhase));
    context.recordEvent(
        "leader_elected",
        Map.of(
            "cluster_id",
            context.getMetadata().getClusterId(),
            "attempt",
            context.getAttemptNumber().value(),
            "replicated_checkpoint_id",
            context.getMetadata().getReplicatedCheckpoint().getCheckpointId(),
            "completed_checkpoint_id",
            MetadataQueries.getDurableCheckpointId(context.getMetadata()).value()));
    recordLatestRestore();
  }

  /** The previous leader may have been lost between the commit of a restore and its event. */
  private void recordLatestRestore() {
    if (context.getMetadata().getCheckpointsCount() == 0) {
      return;
    }
    var checkpoint = MetadataQueries.getDurableCheckpoint(context.getMetadata());
    if (checkpoint.hasSourceCheckpointId()) {
      context.recordEvent(
          "state_restored",
          Map.of(
              "checkpoint_id",
              checkpoint.getCheckpointId(),
              "source_checkpoint_id",
              checkpoint.getSourceCheckpointId()));
    }
  }

  public LeaderContext getContext() {
    return context;
  }

  public OperatorCommands getCommands() {
    return commands;
  }

  public HeldEventController getHeldEvents() {
    return heldEvents;
  }

  public DeploymentController getDeployments() {
    return deployments;
  }

  public Reconfiguration getReconfiguration() {
    return reconfiguration;
  }

  public FeatureLevelController getFeatureLevels() {
    return featureLevels;
  }

  public StoreOwnership getStoreOwnership() {
    return storeOwnership;
  }

  public ClusterStatus getStatus() {
    return statusReporter.createStatus(
        getWaitReasons(), deployments.findOpenStatus(), history.listOpenIncidents());
  }

  public StoredHistory getHistory() {
    return history.getHistory();
  }

  public List<CheckpointStatus> getCheckpoints() {
    return checkpoints.getHistory();
  }

  /** Runs one step of every component on {@code metadata}, in the order of {@link StepPhase}. */
  public void advance(ClusterMetadata metadata) {
    context.setMetadata(metadata);

    components.forEach(LeaderComponent::advance);
    if (context.isStoreOwner()) {
      service.advance(metadata);
    }
    if (context.getLoop().hasElapsed(lastWaitReportNanos, WAIT_REPORT_INTERVAL)) {
      logNewWaitReasons();
    }
  }

  public void close() {
    context.getLoop().stop();
    components.forEach(LeaderComponent::close);
    service.close();
    context.recordEvent("leader_deposed", Map.of());
  }

  @Override
  public void onConnected(WorkerConnection connection) {
    membership.addConnection(connection);
    context.getLoop().requestBatchedStep();
  }

  @Override
  public void onMessage(WorkerConnection connection, WorkerMessage message) {
    membership
        .findSession(connection.getIncarnation())
        .ifPresent(
            worker -> {
              switch (message.getBodyCase()) {
                case REPORT -> recordReport(worker, message.getReport());
                case REPLICATION_ACKNOWLEDGEMENT,
                    CHECKPOINT_ACKNOWLEDGEMENT,
                    CHECKPOINT_PROGRESS,
                    CHECKPOINT_DECLINE ->
                    checkpoints.recordMessage(worker, message);
                case HELD_EVENTS_RESPONSE ->
                    heldEvents.recordResponse(worker, message.getHeldEventsResponse());
                case HELLO, LEASE_REQUEST, PING, BODY_NOT_SET -> connection.close();
              }
            });
  }

  @Override
  public void onDisconnected() {
    context.getLoop().requestStep();
  }

  private void recordReport(WorkerSession worker, WorkerReport report) {
    if (membership.recordReport(worker, report)) {
      context.getLoop().requestBatchedStep();
    }
    notifier.recordReport(worker);
  }

  private List<WaitReason> getWaitReasons() {
    List<WaitReason> reasons = new ArrayList<>();
    components.forEach(component -> component.collectWaitReasons(reasons));
    reasons.addAll(service.getWaitReasons());
    return reasons;
  }

  private void logNewWaitReasons() {
    lastWaitReportNanos = context.getNowNanos();
    Set<WaitReason.Code> codes = EnumSet.noneOf(WaitReason.Code.class);
    for (WaitReason reason : getWaitReasons()) {
      if (codes.add(reason.code()) && !reportedWaitCodes.contains(reason.code())) {
        LOG.info("{}: {}", reason.code(), reason.message());
      }
    }
    reportedWaitCodes = codes;
  }
}
