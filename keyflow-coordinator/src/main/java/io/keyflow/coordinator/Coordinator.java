package io.keyflow.coordinator;

import static io.keyflow.protocol.CoordinatorConfigurations.listVoterNames;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.control.ControlServer;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.deployment.JarSource;
import io.keyflow.coordinator.deployment.JobFollower;
import io.keyflow.coordinator.health.ControlThreadMonitor;
import io.keyflow.coordinator.health.CoordinatorReachability;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.lease.HeartbeatServer;
import io.keyflow.coordinator.lease.LeaseGrantor;
import io.keyflow.coordinator.level.FeatureLevelStatus;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.LeadershipListener;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.CheckpointImporter;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.operation.Takeover;
import io.keyflow.coordinator.reconfiguration.Reconfiguration;
import io.keyflow.coordinator.session.LeaderSession;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterHistory;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.store.OwnerMonitor;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.runtime.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic logic of one coordinator: accepts workers, grants leases, and runs a {@link
 * LeaderSession} while it leads.
 *
 * <p>Thread ownership: public methods may be called from any thread. All state belongs to the
 * control thread, except for heartbeats and leases, which have the liveness thread (S1).
 */
public final class Coordinator implements CoordinatorOperations, LeadershipListener {
  private final CoordinatorConfig config;
  private final NodeEnvironment environment;
  private final LoadedJobs jobs;
  private final JobFollower jobFollower;
  private final MetadataStateMachine stateMachine;
  private final ReplicatedLog log;
  private final LeaderService.Factory serviceFactory;
  private final Scheduler scheduler;
  private final Scheduler leaseScheduler;
  private final LeaseGrantor leaseGrantor;
  private final ControlServer server;
  private final ControlThreadMonitor controlMonitor;
  private final CoordinatorGroup group;
  private final CoordinatorReachability reachability;
  private final Map<Long, CompletableFuture<?>> pendingOperations = new LinkedHashMap<>();
  private long lastOperationId;
  private @Nullable LeaderSession session;

  public Coordinator(
      CoordinatorConfig config,
      NodeEnvironment environment,
      LoadedJobs jobs,
      MetadataStateMachine stateMachine,
      ReplicatedLog log,
      CoordinatorGroup group,
      Map<String, AccessProbe> dependencyProbes,
      LeaderService.Factory serviceFactory) {
    this.config = config;
    this.environment = environment;
    this.jobs = jobs;
    this.stateMachine = stateMachine;
    this.log = log;
    this.serviceFactory = serviceFactory;
    Transport transport = environment.createControlTransport("control-io");
    DatagramTransport datagrams = environment.createDatagramTransport("liveness");
    this.scheduler = environment.createScheduler("control");
    this.leaseScheduler = datagrams.getScheduler();
    this.controlMonitor =
        new ControlThreadMonitor(environment, group, config.recovery().unhealthyTimeout());
    this.leaseGrantor =
        new LeaseGrantor(
            config.lease(),
            environment.getClock(),
            leaseScheduler,
            new LeaseGrantor.LogView(
                stateMachine::getMetadata, log::isCaughtUp, group::getMemberName));
    var detector =
        new FailureDetector(
            environment,
            transport,
            scheduler,
            config.recovery(),
            config.lease().renewalInterval(),
            this::requestStep);
    var heartbeats =
        new HeartbeatServer(datagrams, environment.getClock(), leaseGrantor, config.lease());
    this.server =
        new ControlServer(transport, scheduler, heartbeats, environment.getRandom(), detector);
    this.group = group;
    this.jobFollower = new JobFollower(jobs, environment, scheduler, stateMachine::getMetadata);
    this.reachability =
        new CoordinatorReachability(environment, scheduler, detector, dependencyProbes);
  }

  /** Binds the control port. */
  public void start() {
    stateMachine.addListener(_ -> leaseScheduler.execute(leaseGrantor::applyMetadata));
    leaseScheduler.execute(leaseGrantor::applyMetadata);
    stateMachine.addListener(_ -> scheduler.execute(this::requestStep));
    stateMachine.addListener(_ -> scheduler.execute(this::followLog));
    scheduler.execute(this::followLog);
    server.listen(config.controlPort());
    controlMonitor.startMonitoring(scheduler, leaseScheduler);
    reachability.startProbing(group);
    group.setViewSupplier(
        () ->
            CompletableFuture.supplyAsync(
                () ->
                    reachability.createView().toBuilder()
                        .setNode(config.node())
                        .setReady(isReady())
                        .setConfigurationId(leaseGrantor.getConfigurationId())
                        .setVersion(FeatureLevels.getLocalVersion())
                        .build()
                        .toByteArray(),
                scheduler));
  }

  /**
   * Starts the {@link OwnerMonitor}, which reads the store while this coordinator does not lead.
   */
  public void startOwnerMonitor() {
    new OwnerMonitor(
            environment,
            scheduler,
            jobs.getConfiguredJob().store(),
            jobs.getConfiguredJob().location(),
            stateMachine::getMetadata,
            () ->
                session == null
                    && leaseGrantor.hasStarted()
                    && listVoterNames(group.getConfiguration()).contains(group.getMemberName()),
            isReplaced -> leaseScheduler.execute(() -> leaseGrantor.setReplaced(isReplaced)))
        .scheduleCheck();
  }

  /** Returns whether this coordinator has caught up (C6) and takes part in leases (L3). */
  public boolean isReady() {
    return leaseGrantor.hasStarted() && log.isCaughtUp() && !controlMonitor.isStuck();
  }

  @Override
  public void onLeadershipAcquired(long term) {
    controlMonitor.setLeader(true);
    scheduler.execute(() -> startSession(term));
  }

  @Override
  public void onLeadershipLost() {
    controlMonitor.setLeader(false);
    scheduler.execute(this::endSession);
  }

  @Override
  public ClusterMetadata getMetadata() {
    return stateMachine.getMetadata();
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return callLeader(leader -> CompletableFuture.completedFuture(leader.getStatus()));
  }

  @Override
  public CompletableFuture<List<CheckpointStatus>> getCheckpoints() {
    return callLeader(leader -> CompletableFuture.completedFuture(leader.getCheckpoints()));
  }

  @Override
  public CompletableFuture<Void> drainWorker(String worker) {
    return callLeader(leader -> leader.getCommands().drainWorker(worker));
  }

  @Override
  public CompletableFuture<List<String>> drainMachine(String machine) {
    return callLeader(leader -> leader.getCommands().drainMachine(machine));
  }

  @Override
  public CompletableFuture<PinnedCheckpoint> takeCheckpoint() {
    return callLeader(leader -> leader.getCommands().takeCheckpoint());
  }

  @Override
  public CompletableFuture<PinnedCheckpoint> pinCheckpoint(long checkpointId) {
    return callLeader(leader -> leader.getCommands().pinCheckpoint(checkpointId));
  }

  @Override
  public CompletableFuture<PinnedCheckpoint> suspendJob() {
    var result = new CompletableFuture<PinnedCheckpoint>();
    return callLeader(leader -> leader.getCommands().suspendJob(result::isCancelled), result);
  }

  @Override
  public CompletableFuture<Void> claimStore(boolean isTakeover) {
    return callLeader(
        leader -> leader.getStoreOwnership().claimStore(isTakeover, Takeover.NO_CHANGES));
  }

  @Override
  public CompletableFuture<Void> takeOverStore(Takeover takeover) {
    return callLeader(leader -> leader.getStoreOwnership().claimStore(true, takeover));
  }

  @Override
  public CompletableFuture<FeatureLevelStatus> getFeatureLevel() {
    return callLeader(leader -> leader.getFeatureLevels().fetchStatus());
  }

  @Override
  public CompletableFuture<FeatureLevelStatus> raiseFeatureLevel() {
    return callLeader(leader -> leader.getFeatureLevels().raiseLevel());
  }

  @Override
  public CompletableFuture<Void> resumeJob() {
    return callLeader(leader -> leader.getCommands().resumeJob());
  }

  @Override
  public CompletableFuture<CompletedCheckpoint> importCheckpoint(
      long minimumCheckpointId, CheckpointImporter importer) {
    return callLeader(
        leader -> leader.getCommands().importCheckpoint(minimumCheckpointId, importer));
  }

  @Override
  public CompletableFuture<Void> markPublished(long checkpointId) {
    return callLeader(leader -> leader.getCommands().markPublished(checkpointId));
  }

  @Override
  public CompletableFuture<ClusterMetadata> updateOutput(
      OutputCommand command, Predicate<ClusterMetadata> isSettled) {
    return callLeader(leader -> leader.getCommands().updateOutput(command, isSettled));
  }

  @Override
  public CompletableFuture<List<HeldEvent>> submitHeldEventsRequest(HeldEventsRequest request) {
    return callLeader(leader -> leader.getHeldEvents().submitRequest(request));
  }

  /** Returns the load and the incidents between two times of the wall clock. */
  public CompletableFuture<ClusterHistory> getHistory(long sinceMillis, long untilMillis) {
    return callLeader(leader -> CompletableFuture.completedFuture(leader.getHistory()))
        .thenApplyAsync(
            stored ->
                ClusterHistory.selectRange(
                    stored, environment.getClock().getWallMillis(), sinceMillis, untilMillis),
            environment.getBlockingExecutor());
  }

  public JobFollower getJobFollower() {
    return jobFollower;
  }

  /** Replaces the probes that the constructor got. */
  public void setDependencyProbes(Map<String, AccessProbe> probes) {
    scheduler.execute(() -> reachability.replaceProbes(probes));
  }

  /** Completes once the deployment has started. {@link #getDeployment} follows it from there. */
  public CompletableFuture<DeploymentStatus> deployJob(DeploymentRequest request, JarSource jar) {
    return callLeader(
        leader ->
            CompletableFuture.completedFuture(
                leader.getDeployments().startDeployment(request, jar)));
  }

  /** See {@link DeploymentController#findStatus}. */
  public CompletableFuture<Optional<DeploymentStatus>> getDeployment(String id) {
    return callLeader(
        leader -> CompletableFuture.completedFuture(leader.getDeployments().findStatus(id)));
  }

  public CompletableFuture<Reconfiguration.State> getCoordinators() {
    return callLeader(
        leader -> CompletableFuture.completedFuture(leader.getReconfiguration().getState()));
  }

  /** Completes once the addition has started. It ends when the configuration has no change. */
  public CompletableFuture<CoordinatorConfiguration> addCoordinator(NodeAddress address) {
    return callLeader(leader -> leader.getReconfiguration().addMember(address));
  }

  /** Completes once the removal has started. It ends when the configuration has no change. */
  public CompletableFuture<CoordinatorConfiguration> removeCoordinator(NodeAddress address) {
    return callLeader(leader -> leader.getReconfiguration().removeMember(address));
  }

  /**
   * An outdated configuration does no harm, so a coordinator need not have caught up. The addresses
   * in the log can be those of the cluster from which this one's disks were copied.
   */
  private void announceCoordinators() {
    ClusterMetadata metadata = getMetadata();
    if (metadata.hasCoordinators() && !metadata.getClusterId().isEmpty()) {
      server.announceCoordinators(
          CoordinatorAnnouncement.newBuilder()
              .setClusterId(metadata.getClusterId())
              .setMemberName(group.getMemberName())
              .setConfiguration(group.getConfiguration())
              .build());
    }
  }

  private void followLog() {
    announceCoordinators();
    jobFollower.followLog();
  }

  private void requestStep() {
    if (session != null) {
      session.getContext().getLoop().requestStep();
    }
  }

  private void startSession(long term) {
    if (session != null && session.getContext().getTerm() >= term) {
      return;
    }
    endSession();
    LeaderContext context =
        new LeaderContext(
            term, config.withName(group.getMemberName()), jobs, environment, log, scheduler);
    context.setMetadata(getMetadata());
    LeaderSession started =
        new LeaderSession(
            context,
            group,
            reachability,
            serviceFactory.createService(this, context.getLoop()),
            stateMachine::getHistory);
    session = started;
    server.setListener(started);
    context
        .getLoop()
        .start(
            () -> {
              ClusterMetadata metadata = getMetadata();
              if (metadata.getTerm() > term) {
                // A successor's decisions must not be mistaken for the results of this term's
                // proposals.
                endSession();
              } else {
                started.advance(metadata);
              }
            });
  }

  private void endSession() {
    if (session != null) {
      server.clearListener();
      session.close();
      session = null;
      List<CompletableFuture<?>> abandoned = List.copyOf(pendingOperations.values());
      pendingOperations.clear();
      abandoned.forEach(operation -> operation.completeExceptionally(createNotLeaderException()));
    }
  }

  private <T> CompletableFuture<T> callLeader(
      Function<LeaderSession, CompletableFuture<T>> operation) {
    return callLeader(operation, new CompletableFuture<>());
  }

  private <T> CompletableFuture<T> callLeader(
      Function<LeaderSession, CompletableFuture<T>> operation, CompletableFuture<T> result) {
    scheduler.execute(
        () -> {
          if (session == null) {
            result.completeExceptionally(createNotLeaderException());
            return;
          }
          long operationId = ++lastOperationId;
          pendingOperations.put(operationId, result);
          var _ =
              CompletableFuture.completedFuture(session)
                  .thenCompose(operation)
                  .whenComplete(
                      (value, failure) -> {
                        pendingOperations.keySet().remove(operationId);
                        if (failure != null) {
                          result.completeExceptionally(
                              Objects.requireNonNullElse(failure.getCause(), failure));
                        } else if (!result.complete(value)
                            && value instanceof PinnedCheckpoint pin) {
                          // The caller has timed out and will never release the pin.
                          pin.close();
                        }
                      });
        });
    return result;
  }

  private OperationException createNotLeaderException() {
    return new OperationException(
        OperationException.Reason.NOT_LEADER, config.name() + " is not the leader");
  }
}
