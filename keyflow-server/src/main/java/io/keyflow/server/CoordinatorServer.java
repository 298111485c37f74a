package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.CoordinatorNode;
import io.keyflow.coordinator.CoordinatorNodeConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.dashboard.Dashboard;
import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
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
            new JobDeployment(
                context.job().graph(),
                context.computeFingerprint(),
                sources,
                context.createSinks(),
                store,
                location),
            context::createStore,
            HeldEventScanner::new);
    try {
      startQueryServer(context, node);
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private static void startQueryServer(NodeContext context, CoordinatorNode node)
      throws IOException {
    KeyflowConfig config = context.config();
    var routes = new ArrayList<>(Dashboard.createRoutes());
    routes.add(createJobRoute(context));
    routes.addAll(node.getAdminRoutes());
    var backend =
        new RegistryBackend(
            context.job().graph().getViewNames(),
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

  private static HttpRoute createJobRoute(NodeContext context) {
    var description =
        new JobDescription(
            context.config().kafka().getOrDefault("bootstrap.servers", ""),
            context.bindings().getInputTopic(),
            context.job().graph().getViewNames(),
            context.job().graph().stages().stream()
                .collect(
                    Collectors.toMap(
                        stage -> stage.name(),
                        stage -> stage.views().stream().map(view -> view.name()).toList())));
    ApiResponse response = ApiResponse.ofJson(200, Json.MAPPER.writeValueAsBytes(description));
    return HttpRoute.get(
        JobDescription.PATH, Permission.READ, _ -> CompletableFuture.completedFuture(response));
  }
}
