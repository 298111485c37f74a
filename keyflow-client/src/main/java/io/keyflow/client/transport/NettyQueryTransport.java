package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.QueryTransport;
import io.keyflow.client.router.Timers;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections, at most one per node, opened on first use and shared by all routers
 * on that loop.
 *
 * <p>Thread ownership: confined to the event loop.
 */
public final class NettyQueryTransport implements QueryTransport, Timers {
  private static final byte[] GET = "KF.GET".getBytes(UTF_8);
  private static final byte[] LOCATIONS = "KF.LOCATIONS".getBytes(UTF_8);
  private static final byte[] COORDINATORS = "KF.COORDINATORS".getBytes(UTF_8);
  private static final long CONNECT_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private final EventLoop eventLoop;
  private final Connector connector;
  private final Map<Endpoint, NodeConnection> connections = new HashMap<>();

  /** Routers that fetch the same table share one decoded copy. */
  private @Nullable LocationTable lastTable;

  private byte[] lastEncodedTable = {};

  public NettyQueryTransport(EventLoop eventLoop, Connector connector) {
    this.eventLoop = eventLoop;
    this.connector = connector;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> timer = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void readKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, ReadListener listener) {
    NodeConnection connection = getConnection(node);
    var handler =
        new ReplyHandler(reply -> deliverReadReply(connection, reply, listener), listener);
    byte[] encodedClusterId = clusterId.getBytes(UTF_8);
    if (connection.isWitness()) {
      byte[] reading = CommandEncoder.encodeLong(System.nanoTime());
      connection.sendCommand(handler, GET, key, viewName, encodedClusterId, reading);
    } else {
      connection.sendCommand(handler, GET, key, viewName, encodedClusterId);
    }
  }

  @Override
  public Cancellable watchStatus(Endpoint node, StatusListener listener) {
    return getConnection(node).getSubscriptions().addListener(listener);
  }

  @Override
  public Cancellable subscribeToKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, PushListener listener) {
    return getConnection(node)
        .getKeySubscriptions()
        .subscribe(key, viewName, clusterId.getBytes(UTF_8), listener);
  }

  @Override
  public void fetchTable(Endpoint node, TableListener listener) {
    var handler =
        new ReplyHandler(reply -> listener.onTable(decodeTable(reply.getPayload())), listener);
    getConnection(node).sendCommand(handler, LOCATIONS);
  }

  @Override
  public void fetchCoordinators(Endpoint node, Consumer<CoordinatorAddresses> listener) {
    var handler =
        new ReplyHandler(
            reply -> listener.accept(CoordinatorAddresses.parse(reply.getText())),
            (cause, retryable) -> {});
    getConnection(node).sendCommand(handler, COORDINATORS);
  }

  private static void deliverReadReply(
      NodeConnection connection, Reply reply, ReadListener listener) {
    if (reply.getType() == Reply.BULK_STRING) {
      listener.onAnswer(connection.parseEnvelope(reply.getPayload()));
    } else if (reply.getType() == Reply.INTEGER) {
      connection.awaitDetachedReply(
          reply.getText(),
          new ReplyHandler(later -> deliverReadReply(connection, later, listener), listener));
      listener.onWaiting();
    } else if (reply.getType() == Reply.ERROR) {
      listener.onPending(reply.getText().substring(Reply.PENDING_PREFIX.length()));
    } else {
      listener.onRefusal(NodeStatus.parse(reply.getText()));
    }
  }

  private LocationTable decodeTable(byte[] encoded) {
    if (lastTable == null || !Arrays.equals(encoded, lastEncodedTable)) {
      lastTable = LocationTable.decode(encoded);
      lastEncodedTable = encoded;
    }
    return lastTable;
  }

  /**
   * Keeps the handshake with a joining worker out of its first reads. A client that uses few of the
   * workers would seldom need that connection.
   */
  private void connectAhead(Endpoint worker) {
    if (lastTable != null && 2 * connections.size() >= lastTable.getWorkers().size()) {
      schedule(
          ThreadLocalRandom.current().nextLong(CONNECT_SPREAD_NANOS), () -> getConnection(worker));
    }
  }

  private NodeConnection getConnection(Endpoint node) {
    NodeConnection connection = connections.get(node);
    if (connection == null) {
      connection =
          new NodeConnection(eventLoop, () -> connections.remove(node), this::connectAhead);
      connections.put(node, connection);
      connection.open(node, connector);
    }
    return connection;
  }
}
