package io.keyflow.coordinator;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.coordinator.admin.AdminApi;
import io.keyflow.coordinator.admin.BackgroundOperations;
import io.keyflow.coordinator.admin.ClusterMetrics;
import io.keyflow.coordinator.admin.DeploymentApi;
import io.keyflow.coordinator.admin.HistoryApi;
import io.keyflow.coordinator.admin.LeaderLocator;
import io.keyflow.coordinator.admin.LeaderRoutes;
import io.keyflow.coordinator.admin.MembershipApi;
import io.keyflow.coordinator.admin.RejectedRecordApi;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.SinkLookup;
import io.keyflow.coordinator.deployment.JarUploads;
import io.keyflow.coordinator.deployment.JobFollower;
import io.keyflow.coordinator.health.DependencyProbes;
import io.keyflow.coordinator.held.HeldEventRecords;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.output.OutputPublisher;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.raft.RatisLog;
import io.keyflow.coordinator.rejected.HeldRecords;
import io.keyflow.coordinator.rejected.LatestRecordReader;
import io.keyflow.coordinator.rejected.RejectedRecordService;
import io.keyflow.coordinator.restore.InitialRestore;
import io.keyflow.coordinator.restore.RestoreProcedure;
import io.keyflow.coordinator.savepoint.SavepointProcedure;
import io.keyflow.coordinator.store.RecordedMembers;
import io.keyflow.coordinator.warmup.LeaderWarmUp;
import io.keyflow.http.HttpRoute;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.process.FatalErrors;
import io.keyflow.runtime.security.TlsCredentials;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A coordinator process: connects the {@link Coordinator} logic to the Raft log, the sinks and the
 * admin API. The caller serves {@link #getAdminRoutes} and the location table.
 */
public final class CoordinatorNode implements Closeable {
  /** Receives this coordinator's copy of the replicated state. */
  @FunctionalInterface
  public interface MetadataObserver {
    /** {@code caughtUp} is {@link Coordinator#isReady} before {@code metadata} was read. */
    void observeMetadata(boolean caughtUp, ClusterMetadata metadata);
  }

  private static final Duration READINESS_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration METRICS_INTERVAL = Duration.ofSeconds(1);

  private final CoordinatorNodeConfig config;
  private final NodeEnvironment environment;
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final RefusedOutput refusedOutput = new RefusedOutput();
  private final RecordedMembers recordedMembers;
  private final RatisLog log;
  private final Scheduler scheduler;
  private final List<HttpRoute> adminRoutes = new ArrayList<>();
  private BooleanSupplier isReady = () -> false;
  private Supplier<JobDeployment> currentJob;

  private CoordinatorNode(
      CoordinatorNodeConfig config, NodeEnvironment environment, LoadedJobs jobs)
      throws IOException {
    this.currentJob = jobs::getConfiguredJob;
    this.config = config;
    this.environment = environment;
    config.security().getCredentials().ifPresent(TlsCredentials::checkCoordinatorRole);
    stateMachine.addListener(metadata -> environment.bindCluster(metadata.getClusterId()));
    this.scheduler = environment.createScheduler("status");
    this.recordedMembers =
        new RecordedMembers(
            environment,
            scheduler,
            jobs.getConfiguredJob().store(),
            jobs.getConfiguredJob().location(),
            config.node().getAdvertisedAddress(),
            stateMachine::getMetadata);
    this.log =
        new RatisLog(
            config.createRaftConfig(), stateMachine, recordedMembers, FatalErrors::haltProcess);
  }

  /**
   * Binds the node's control and Raft ports and returns, without waiting for the other
   * coordinators.
   *
   * @param storeFactory opens the URI of a savepoint
   */
  public static CoordinatorNode start(
      CoordinatorNodeConfig config,
      NodeEnvironment environment,
      LoadedJobs jobs,
      Function<String, CheckpointStore> storeFactory,
      Function<CheckpointReader, HeldEventReader> heldEventReaderFactory)
      throws IOException {
    CoordinatorConfig coordinatorConfig = config.createCoordinatorConfig();
    JobDeployment deployment = jobs.getConfiguredJob();
    var uploads = new JarUploads(config.node().dataDirectory().resolve("uploads"), storeFactory);
    Function<CoordinatorOperations, RestoreProcedure> restoreFactory =
        operations ->
            new RestoreProcedure(
                operations,
                jobs,
                config.checkpoint().interval(),
                storeFactory,
                heldEventReaderFactory,
                environment);
    var node = new CoordinatorNode(config, environment, jobs);
    try {
      node.recordedMembers.startLookups(
          new RecordedMembers.Member(
              () -> node.log.getGroup().getMemberName().isEmpty(),
              node.log::isCaughtUp,
              node.log::setDiscoveredSeeds));
      var coordinator =
          new Coordinator(
              coordinatorConfig,
              environment,
              jobs,
              node.stateMachine,
              node.log,
              node.log.getGroup(),
              node.createProbes(deployment),
              node.createLeaderServices(
                  deployment.store(),
                  jobs.createSinkLookup(() -> node.stateMachine.getMetadata().getJob()),
                  restoreFactory));
      JobFollower jobFollower = coordinator.getJobFollower();
      jobFollower.addListener(job -> coordinator.setDependencyProbes(node.createProbes(job)));
      node.currentJob = jobFollower::getCurrentJob;
      coordinator.start();
      coordinator.startOwnerMonitor();

      node.isReady = coordinator::isReady;
      node.log.setLeadershipListener(coordinator);
      new LeaderWarmUp(coordinatorConfig, environment, deployment, coordinator::getMetadata)
          .start(node.scheduler);
      var metrics =
          new ClusterMetrics(coordinator, environment.getMeterRegistry(), environment.getClock());
      node.scheduler.scheduleRepeatedly(METRICS_INTERVAL, metrics::refreshSample);
      var operations = new BackgroundOperations(environment.getBlockingExecutor());
      var adminApi =
          new AdminApi(
              coordinator,
              new SavepointProcedure(coordinator, deployment.store(), storeFactory, environment),
              restoreFactory.apply(coordinator),
              operations);
      List<HeldRecords> heldRecords =
          List.of(new HeldEventRecords(coordinator), node.refusedOutput.createView(coordinator));
      var rejectedApi =
          new RejectedRecordApi(
              coordinator,
              new RejectedRecordService(
                  coordinator,
                  deployment.store(),
                  environment,
                  () -> jobs.getSinkUris(coordinator.getMetadata().getJob()),
                  heldRecords),
              new LatestRecordReader(deployment.store(), environment),
              operations,
              environment.getBlockingExecutor());
      var locator = new LeaderLocator(node.log);
      var leaderRoutes = new LeaderRoutes(locator, environment.getBlockingExecutor());
      node.adminRoutes.addAll(adminApi.createRoutes(leaderRoutes));
      node.adminRoutes.add(new HistoryApi(coordinator).createRoute(leaderRoutes));
      node.adminRoutes.addAll(new MembershipApi(coordinator).createRoutes(leaderRoutes));
      node.adminRoutes.addAll(
          new DeploymentApi(coordinator, uploads, environment.getBlockingExecutor())
              .createRoutes(leaderRoutes));
      node.adminRoutes.addAll(rejectedApi.createRoutes(leaderRoutes));
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns the newest configuration that this coordinator knows. Does not block. */
  public CoordinatorConfiguration getCoordinators() {
    return log.getGroup().getConfiguration();
  }

  /** See {@link JobFollower#getCurrentJob}. */
  public JobDeployment getCurrentJob() {
    return currentJob.get();
  }

  public List<HttpRoute> getAdminRoutes() {
    return List.copyOf(adminRoutes);
  }

  /** Calls {@code observer} on one thread: after each change of the metadata, and periodically. */
  public void addMetadataObserver(MetadataObserver observer) {
    Runnable refresh =
        () -> observer.observeMetadata(isReady.getAsBoolean(), stateMachine.getMetadata());
    stateMachine.addListener(_ -> scheduler.execute(refresh));
    scheduler.scheduleRepeatedly(READINESS_CHECK_INTERVAL, refresh);
  }

  /** Stops the Raft member. The environment's owner stops its threads. */
  @Override
  public void close() throws IOException {
    log.close();
  }

  private Map<String, AccessProbe> createProbes(JobDeployment job) {
    return DependencyProbes.createProbes(
        job.sources(),
        job.sinks().getSinks(),
        DependencyProbes.createStoreProbe(job.store(), stateMachine::getMetadata));
  }

  private LeaderService.Factory createLeaderServices(
      CheckpointStore store,
      SinkLookup sinks,
      Function<CoordinatorOperations, RestoreProcedure> restoreFactory) {
    LeaderService.Factory publishers =
        OutputPublisher.createFactory(environment, store, sinks, refusedOutput);
    String savepointUri = config.checkpoint().initialSavepoint();
    if (savepointUri.isEmpty()) {
      return publishers;
    }
    return (operations, executor) ->
        new InitialRestore(
            publishers.createService(operations, executor),
            savepointUri,
            restoreFactory.apply(operations),
            store,
            environment,
            executor);
  }
}
