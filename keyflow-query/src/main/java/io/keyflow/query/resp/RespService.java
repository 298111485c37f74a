package io.keyflow.query.resp;

import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.limits.ConnectionSlot;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.keyflow.runtime.security.Permission;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Dispatches the RESP commands of one event loop's connections.
 *
 * <p>Thread ownership: confined to that event loop.
 */
public final class RespService {
  private static final int MAX_ECHOED_NAME_CHARS = 64;

  private final ConnectionScheduler scheduler;
  private final ReadCommands readCommands;
  private final ClusterCommands clusterCommands;
  private final StatusWatchers watchers;
  private final MigrationNotifier migrations;
  private final SubscriptionRegistry subscriptionRegistry;
  private final Function<String, Permission> authenticator;
  private final Supplier<List<String>> jobRecords;

  /** The reply to {@code KF.RECORDS}, by which each of these clients decodes its answers. */
  private final Map<Channel, Set<String>> listedRecordsByChannel = new HashMap<>();

  public RespService(
      ConnectionScheduler scheduler,
      LocationService locations,
      SubscriptionRegistry subscriptionRegistry,
      Function<String, Permission> authenticator,
      Supplier<List<String>> jobRecords,
      ScheduledExecutorService eventLoop) {
    this.scheduler = scheduler;
    this.readCommands = new ReadCommands(scheduler.getExecutor(), locations);
    this.clusterCommands = new ClusterCommands(locations);
    this.watchers = new StatusWatchers(locations, eventLoop);
    this.migrations = new MigrationNotifier(locations);
    this.subscriptionRegistry = subscriptionRegistry;
    this.authenticator = authenticator;
    this.jobRecords = jobRecords;
  }

  /** Returns the reply for a connection that is refused because of {@code reason}. */
  public static String formatRefusal(String reason) {
    return "-TRYAGAIN " + reason + "\r\n";
  }

  /** Serves RESP on {@code channel}, which must complete each request within the timeout. */
  public void addConnection(Channel channel, Duration requestTimeout) {
    var writer = new RespWriter(channel.alloc());
    ConnectionSlot slot = ConnectionSlot.getSlot(channel);
    var session =
        new Session(
            authenticator,
            writer,
            token -> {
              slot.bindToken(token);
              slot.recordAuthentication();
            });
    var connection =
        new RespConnection(
            channel,
            writer,
            scheduler,
            subscriptionRegistry,
            (request, batch) ->
                session.isAuthenticated() && readCommands.collectQuery(request, batch),
            (source, request) -> dispatchRequest(channel, source, session, request, writer));
    channel.pipeline().addLast(connection);
    connection.startProgressChecks(requestTimeout);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  listedRecordsByChannel.remove(channel);
                  watchers.removeWatcher(connection);
                  migrations.removeConnection(connection);
                });
  }

  /**
   * Closes the connections whose reply to {@code KF.RECORDS} a newly loaded job has outdated. Their
   * clients ask again on the next one, and repeat their reads there.
   */
  public void closeConnectionsWithOutdatedRecords() {
    Set<String> records = Set.copyOf(jobRecords.get());
    listedRecordsByChannel.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(records))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            channel -> {
              var _ = channel.close();
            });
  }

  /** Notifies watching clients if the node's status has changed. */
  public void publishStatusChange() {
    watchers.publishChange();
    migrations.publishChange();
  }

  private void dispatchRequest(
      Channel channel,
      RespConnection connection,
      Session session,
      RespRequest request,
      RespWriter writer) {
    Command command = Command.find(request);
    if (command == null) {
      rejectUnknownCommand(connection, request.getText(0), writer);
    } else if (!command.acceptsArgumentCount(request.getArgumentCount())) {
      writer.writeError(
          "ERR", "wrong number of arguments for '" + command.getWireName() + "' command");
    } else if (!session.isAuthenticated() && command.requiresAuthentication()) {
      session.writeAuthenticationRequired();
      if (request.hasRemainingKeys()) {
        connection.closeAfterReplies();
      }
    } else if (!command.requiresOneKeyGroup() || ReadCommands.checkSameKeyGroup(request, writer)) {
      switch (command) {
        case GET, HGET ->
            throw new IllegalStateException(command + " must be collected as a query");
        case KF_GET -> readCommands.refuseOtherCluster(writer);
        case MGET, EXISTS -> connection.startMultiKeyRead(command);
        case SSUBSCRIBE -> connection.getSubscriptions().executeShardSubscribe(request);
        case SUNSUBSCRIBE -> connection.getSubscriptions().executeShardUnsubscribe(request);
        case KF_SUBSCRIBE -> connection.getSubscriptions().executeSubscribe(request, readCommands);
        case KF_UNSUBSCRIBE -> connection.getSubscriptions().executeUnsubscribe(request);
        case KF_WATCH -> executeWatch(connection, writer);
        case KF_JOINING -> clusterCommands.executeJoining(writer);
        case KF_WITNESS -> executeWitness(connection, request, writer);
        case KF_LOCATIONS -> clusterCommands.executeLocations(writer);
        case KF_COORDINATORS -> clusterCommands.executeCoordinators(writer);
        case KF_RECORDS -> {
          List<String> records = jobRecords.get();
          listedRecordsByChannel.put(channel, Set.copyOf(records));
          writer.writeBulkString(String.join(" ", records));
        }
        case KF_UNORDERED -> {
          connection.acceptUnorderedReplies();
          writer.writeSimpleString("OK");
        }
        case CLUSTER -> clusterCommands.executeCluster(request, writer);
        case PING -> session.executePing(request, connection.isInResp2SubscriberMode());
        case ECHO -> writer.writeArgument(request, 1);
        case HELLO -> session.executeHello(request);
        case AUTH -> session.executeAuth(request);
        case CLIENT -> {
          if (request.getKeyword(1).equals("MAINT_NOTIFICATIONS")) {
            migrations.executeCommand(connection, request, writer);
          } else {
            session.executeClient(request);
          }
        }
        case INFO -> session.executeInfo();
        case COMMAND -> session.executeCommand(request);
        case SELECT -> session.executeSelect(request);
        case READONLY, READWRITE -> writer.writeSimpleString("OK");
        case QUIT -> {
          writer.writeSimpleString("OK");
          connection.closeAfterReplies();
        }
      }
    }
  }

  /** {@code KF.WITNESS boot-id clock}. */
  private static void executeWitness(
      RespConnection connection, RespRequest request, RespWriter writer) {
    if (request.hasBinaryLong(1) && request.hasBinaryLong(2)) {
      boolean isWitness =
          connection.registerWitness(request.getBinaryLong(1), request.getBinaryLong(2));
      writer.writeInteger(isWitness ? 1 : 0);
    } else {
      writer.writeError("ERR", "syntax error; expected KF.WITNESS boot-id clock, of 8 bytes each");
    }
  }

  private void executeWatch(RespConnection connection, RespWriter writer) {
    if (writer.isResp3()) {
      writer.writeSimpleString(watchers.addWatcher(connection).toString());
    } else {
      writer.writeError("ERR", "KF.WATCH sends a push message, which requires HELLO 3");
    }
  }

  private static void rejectUnknownCommand(
      RespConnection connection, String name, RespWriter writer) {
    if (name.equalsIgnoreCase("POST") || name.equalsIgnoreCase("Host:")) {
      writer.writeError("ERR", "This is the RESP port. HTTP is served on the next port.");
      connection.closeAfterReplies();
    } else {
      writer.writeError(
          "ERR",
          "unknown command '%s'. Keyflow is read-only: use GET key, HGET key view, MGET, EXISTS or SSUBSCRIBE."
              .formatted(name.substring(0, Math.min(name.length(), MAX_ECHOED_NAME_CHARS))));
    }
  }
}
