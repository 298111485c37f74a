package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.CoordinatorNode;
import io.keyflow.coordinator.CoordinatorNodeConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.dashboard.Dashboard;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.query.QueryServer;
import io.keyflow.runtime.security.Permission;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.worker.restore.HeldEventScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Wires a coordinator, and the query server for its admin API, dashboard and location table. */
public final class CoordinatorServer {
  private CoordinatorServer() {}

  /** Binds the node's four ports and returns, without waiting for the other coordinators. */
  public static void start(NodeContext context, boolean acceptsDisk) throws IOException {
    KeyflowConfig config = context.config();
    // Each of the node's threads inherits it, and Kafka's client finds the job's plug-ins through
    // it.
    Thread.currentThread().setContextClassLoader(context.job().classLoader());
    context.environment().setBlockingClassLoader(context.job().classLoader());
    context.startCredentialMonitor(/* isCoordinator= */ true);
    CheckpointStore store = context.createStore(config.checkpoint().uri());
    ClusterLocation location =
        ClusterLocation.newBuilder()
            .addAllCoordinators(
                config.cluster().coordinators().stream().map(Object::toString).toList())
            .setStore(store.toString())
            .build();
    Map<String, Source> sources = context.createSources();
    context.job().graph().tables().forEach(table -> sources.remove(table.getName()));
    CoordinatorNode node =
        CoordinatorNode.start(
            new CoordinatorNodeConfig(
                config.node(),
                config.cluster(),
                context.security(),
                config.lease(),
                config.checkpoint(),
                config.recovery(),
                acceptsDisk),
            context.environment(),
            new LoadedJobs(
                new JobDeployment(
                    context.job().graph(),
                    context.computeFingerprint(),
                    describeConfiguredCode(context),
                    sources,
                    context.createSinks(),
                    store,
                    location),
                new CoordinatorJobLoader(
                    config, new JobRepository(store, config.node().dataDirectory()))),
            context::createStore,
            HeldEventScanner::new);
    try {
      startQueryServer(context, node);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns what the first deployment keeps, unless its request changes it. */
  private static JobCode describeConfiguredCode(NodeContext context) {
    return JobCode.newBuilder()
        .setClassName(context.config().job().className())
        .putAllParameters(context.config().job().parameters())
        .putAllSourceUris(context.bindings().sourceUris())
        .putAllSinkUris(context.bindings().sinkUris())
        .removeSinkUris(OutputRecords.REJECTED_SINK)
        .build();
  }

  private static void startQueryServer(NodeContext context, CoordinatorNode node)
      throws IOException {
    KeyflowConfig config = context.config();
    var routes = new ArrayList<>(Dashboard.createRoutes());
    routes.add(
        HttpRoute.get(
            JobDescription.PATH,
            Permission.READ,
            _ -> CompletableFuture.completedFuture(describeJob(config, node.getCurrentJob()))));
    routes.addAll(node.getAdminRoutes());
    var backend =
        new RegistryBackend(
            () -> node.getCurrentJob().graph().getViewNames(),
            context.environment().getClock(),
            config.lease().getContactTimeout(),
            node::getCoordinators);
    QueryServer server =
        QueryServer.start(
            config.query(),
            config.node(),
            context.security(),
            context.environment().getMeterRegistry(),
            backend,
            routes);
    node.addMetadataObserver(
        (caughtUp, metadata) -> {
          if (backend.refreshStatus(caughtUp, metadata)) {
            server.notifyStatusChanged();
          }
        });
  }

  private static ApiResponse describeJob(KeyflowConfig config, JobDeployment job) {
    var description =
        new JobDescription(
            job.fingerprint(),
            config.kafka().getOrDefault("bootstrap.servers", ""),
            ConnectorBindings.of(job.graph(), job.code()).getInputTopic(),
            job.graph().getViewNames(),
            job.graph().stages().stream()
                .collect(
                    Collectors.toMap(
                        stage -> stage.name(),
                        stage -> stage.views().stream().map(view -> view.name()).toList())));
    return ApiResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(description));
  }
}
