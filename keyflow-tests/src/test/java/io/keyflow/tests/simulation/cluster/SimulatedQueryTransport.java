package io.keyflow.tests.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.Envelope;
import io.keyflow.client.router.QueryTransport;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.execution.LocationService;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.runtime.Scheduler;
import io.keyflow.testsupport.runtime.Pipe;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Carries a production router's requests over the simulated network. */
final class SimulatedQueryTransport implements QueryTransport {
  /**
   * Handles a request on the server's thread. Tasks given to {@code replies} run on the client's
   * thread.
   */
  private interface RequestHandler {
    void handleRequest(SimulatedQueryServer server, Executor replies);
  }

  private record Link(Pipe requests, Pipe replies) {}

  private final SimulatedCluster cluster;
  private final String host;
  private final Scheduler thread;
  private final Map<Endpoint, Link> links = new HashMap<>();

  SimulatedQueryTransport(SimulatedCluster cluster, String host, Scheduler thread) {
    this.cluster = cluster;
    this.host = host;
    this.thread = thread;
  }

  @Override
  public void readKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, ReadListener listener) {
    String keyText = new String(key, UTF_8);
    // Every second worker sees a client that offers no clock, as stock and released ones do.
    SimulatedQuery query =
        cluster
            .getClient()
            .createQuery(
                host,
                node.host(),
                new String(viewName, UTF_8),
                keyText,
                node.host().hashCode() % 2 == 0);
    sendRequest(
        node,
        listener,
        (server, replies) ->
            server.readKey(
                query,
                outcome -> {
                  Optional<Envelope> answer =
                      outcome.map(result -> createEnvelope(keyText, result));
                  NodeStatus status = server.getLocations().getStatus();
                  replies.execute(
                      () ->
                          answer.ifPresentOrElse(
                              listener::onAnswer, () -> listener.onRefusal(status)));
                }));
  }

  @Override
  public Cancellable watchStatus(Endpoint node, StatusListener listener) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    sendRequest(
        node,
        listener,
        (server, replies) -> {
          NodeStatus status = server.getLocations().getStatus();
          replies.execute(() -> listener.onStatus(status));
          server.watchStatus(
              status,
              changed ->
                  replies.execute(
                      () -> {
                        if (!isCancelled.get()) {
                          listener.onStatusChanged(changed);
                        }
                      }));
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public void fetchTable(Endpoint node, TableListener listener) {
    sendRequest(
        node,
        listener,
        (server, replies) -> {
          LocationTable table = server.getLocations().lookUpTable();
          replies.execute(
              table == null
                  ? () -> listener.onFailure(LocationService.ISOLATED_MESSAGE, true)
                  : () -> listener.onTable(table));
        });
  }

  @Override
  public void fetchCoordinators(Endpoint node, Consumer<CoordinatorAddresses> listener) {
    sendRequest(
        node,
        (_, _) -> {},
        (server, replies) -> {
          CoordinatorAddresses coordinators = server.getLocations().getCoordinators();
          if (coordinators != null) {
            replies.execute(() -> listener.accept(coordinators));
          }
        });
  }

  private static Envelope createEnvelope(String key, ReadResult result) {
    return Envelope.parse(
        ("{\"key\":\""
                + key
                + "\",\"attempt\":"
                + result.getAttempt()
                + ",\"version\":"
                + result.getVersion()
                + ",\"lag_ms\":"
                + result.getLagMillis()
                + ",\"value\":"
                + new String(result.getJson(), 0, result.getJsonLength(), UTF_8)
                + "}")
            .getBytes(UTF_8));
  }

  private void sendRequest(Endpoint node, FailureListener listener, RequestHandler handler) {
    SimulatedNetwork network = cluster.getNetwork();
    Link link =
        links.computeIfAbsent(
            node,
            _ ->
                new Link(
                    network.createPipe(host, node.host()), network.createPipe(node.host(), host)));
    Executor replies = reply -> link.replies().sendPacket(() -> thread.execute(reply));
    link.requests()
        .sendPacket(
            () -> {
              SimulatedQueryServer server = cluster.getQueryServer(node.host());
              if (server.getProcess().isAlive()) {
                server.getThread().execute(() -> handler.handleRequest(server, replies));
              } else {
                replies.execute(() -> listener.onFailure("connection refused", true));
              }
            });
  }
}
