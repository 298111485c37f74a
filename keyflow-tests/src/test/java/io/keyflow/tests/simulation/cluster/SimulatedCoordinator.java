package io.keyflow.tests.simulation.cluster;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.config.ConnectorUris;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.JobLoader;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.health.DependencyProbes;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.output.OutputPublisher;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.status.ClusterHistory;
import io.keyflow.coordinator.warmup.LeaderWarmUp;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.server.RegistryBackend;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One coordinator process: the production logic, output publisher and location table on the
 * simulated log.
 */
public final class SimulatedCoordinator {
  private final SimulatedProcess process;
  private final RefusedOutput refusedOutput = new RefusedOutput();
  private final Coordinator coordinator;
  private final LeaderWarmUp warmUp;
  private final SimulatedQueryServer queryServer;
  private final SimulatedStore store;
  private final FaultPeriod sourceOutage;
  private final FaultPeriod sinkOutage;

  SimulatedCoordinator(
      SimulatedCluster cluster, SimulatedProcess process, ClusterSpec.Sections sections) {
    this.process = process;

    JobGraph graph =
        JobBuilder.buildGraph(new CountingJob(cluster.getSpec().job(), JobRevision.CONFIGURED));
    MetadataStateMachine stateMachine = new MetadataStateMachine();
    SimulatedConsensus.Member log = cluster.getConsensus().new Member(process, stateMachine);
    int controlPort =
        new NodeAddress(process.getHost(), SimulatedCluster.NODE_PORT).getInternalEndpoint().port();
    store = cluster.getStore().createNodeView();
    sourceOutage = new FaultPeriod(cluster.getEvents());
    sinkOutage = new FaultPeriod(cluster.getEvents());
    Map<String, Source> sources =
        Map.of(CountingJob.SOURCE, cluster.getSource().createNodeView(sourceOutage));
    Map<String, Sink> sinks =
        Map.of(
            CountingJob.SINK,
            cluster.getSink().createNodeView(sinkOutage),
            OutputRecords.REJECTED_SINK,
            cluster.getDeadLetterSink().createNodeView(sinkOutage));
    JobCode code =
        JobCode.newBuilder()
            .putAllSourceUris(ConnectorUris.bindSources(graph, Map.of(), Map.of()))
            .putAllSinkUris(ConnectorUris.bindSinks(graph, Map.of(), Map.of()))
            .build();
    var bindings =
        new SinkBindings(
            Map.of(),
            Map.of(
                CountingJob.SINK,
                ConnectorUris.KAFKA_PREFIX + CountingJob.SINK,
                OutputRecords.REJECTED_SINK,
                OutputRecords.REJECTED_SINK),
            uri ->
                uri.endsWith(AuditStage.NAME)
                    ? cluster.getAuditSink().createNodeView(sinkOutage)
                    : sinks.get(uri.replace(ConnectorUris.KAFKA_PREFIX, "")));
    var config =
        new CoordinatorConfig(
            process.getHost(),
            controlPort,
            sections.lease(),
            sections.checkpoint(),
            sections.recovery(),
            cluster.getSpec().getKeyGroupCount());
    var deployment =
        new JobDeployment(
            graph,
            cluster.getJobFingerprint(),
            code,
            sources,
            bindings,
            store,
            ClusterLocation.newBuilder()
                .addAllCoordinators(
                    sections.cluster().coordinators().stream().map(Object::toString).toList())
                .setStore("simulated")
                .build());
    var jobs =
        new LoadedJobs(
            deployment, new SimulatedJobLoader(cluster, sources.get(CountingJob.SOURCE)));
    warmUp = new LeaderWarmUp(config, process, deployment, stateMachine::getMetadata);
    coordinator =
        new Coordinator(
            config,
            process,
            jobs,
            stateMachine,
            log,
            log,
            DependencyProbes.createProbes(sources, sinks, store::checkAccess),
            OutputPublisher.createFactory(process, store, bindings, refusedOutput));
    coordinator.start();
    RegistryBackend backend =
        new RegistryBackend(
            () -> coordinator.getJobFollower().getCurrentJob().graph().getViewNames(),
            process.getClock(),
            sections.lease().getContactTimeout(),
            log::getConfiguration);
    queryServer =
        new SimulatedQueryServer(
            cluster, process, process.getHost().hashCode(), backend, _ -> Optional.empty());
    log.joinGroup(
        coordinator,
        () -> backend.refreshStatus(coordinator.isReady(), stateMachine.getMetadata()));
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedStore getStore() {
    return store;
  }

  public FaultPeriod getSourceOutage() {
    return sourceOutage;
  }

  public FaultPeriod getSinkOutage() {
    return sinkOutage;
  }

  public RefusedOutput getRefusedOutput() {
    return refusedOutput;
  }

  /** Returns the warm-up, which the simulation does not start. */
  public LeaderWarmUp getWarmUp() {
    return warmUp;
  }

  /** Starts the checks of the store's owner, which only the scenarios of a takeover need. */
  public void startOwnerMonitor() {
    coordinator.startOwnerMonitor();
  }

  public CoordinatorOperations getOperations() {
    return coordinator;
  }

  public CompletableFuture<ClusterHistory> getHistory() {
    return coordinator.getHistory(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  Coordinator getCoordinator() {
    return coordinator;
  }

  SimulatedQueryServer getQueryServer() {
    return queryServer;
  }

  private final class SimulatedJobLoader implements JobLoader {
    private final SimulatedCluster cluster;
    private final Source source;

    SimulatedJobLoader(SimulatedCluster cluster, Source source) {
      this.cluster = cluster;
      this.source = source;
    }

    @Override
    public LoadedGraph loadGraph(JobDescriptor job) throws IOException {
      JobJars.readJar(store, job.getCode(), OutputStream.nullOutputStream());
      return new LoadedGraph(
          JobBuilder.buildGraph(new CountingJob(cluster.getSpec().job(), JobRevision.of(job))),
          () -> {});
    }

    @Override
    public Source createSource(String uri) {
      return uri.endsWith(CountingJob.HISTORY_SOURCE)
          ? cluster.getHistorySource().createNodeView(new FaultPeriod(cluster.getEvents()))
          : source;
    }
  }
}
