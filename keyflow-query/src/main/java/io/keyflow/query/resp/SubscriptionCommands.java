package io.keyflow.query.resp;

import io.keyflow.http.ApiResponse;
import io.keyflow.query.execution.AnswerEncoder;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.subscription.PushWriter;
import io.keyflow.query.subscription.Subscriber;
import io.keyflow.query.subscription.Subscription;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One connection's subscription commands and their pushes: Redis's sharded channels, each of which
 * is a key of the default view, and the Java client's subscriptions to any view.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class SubscriptionCommands implements PushWriter {
  private static final int ID_INDEX = 4;
  private static final int MAX_ID_BYTES = 20;

  /** Limits the rate at which a client reconnects while its subscriptions are refused. */
  private static final long CLOSE_DELAY_MILLIS = 1_000;

  private final Channel channel;
  private final SubscriptionRegistry registry;
  private final RespConnection connection;
  private final RespWriter writer;
  private final Subscriber subscriber;
  private boolean usesShardChannels;
  private boolean isCloseScheduled;
  private boolean expectsRemainingKeys;

  /** The key at which the first {@code SSUBSCRIBE} failed, until a later command confirms it. */
  private @Nullable String refusedFirstKey;

  SubscriptionCommands(
      Channel channel,
      RespConnection connection,
      RespWriter writer,
      SubscriptionRegistry registry) {
    this.channel = channel;
    this.registry = registry;
    this.connection = connection;
    this.writer = writer;
    subscriber = registry.createSubscriber(channel, connection, this);
  }

  boolean hasSubscriptions() {
    return subscriber.getSubscriptionCount() > 0;
  }

  /**
   * {@code SSUBSCRIBE key...}. It confirms all keys, or changes nothing.
   *
   * <p>After a reconnection, Lettuce sends all of its channels in one command, and only logs an
   * error. So the keys may be of several slots, and such a key that this node cannot serve is
   * confirmed and ended at once. So is any key while the node has no location table.
   */
  void executeShardSubscribe(RespRequest request) {
    boolean isFirstCommand = !usesShardChannels;
    usesShardChannels = true;
    // An error cannot answer only a part of a command.
    boolean isPart = expectsRemainingKeys || request.hasRemainingKeys();
    expectsRemainingKeys = request.hasRemainingKeys();
    boolean hasOneSlot = ReadCommands.hasOneKeyGroup(request);
    Set<String> refusedNames = new LinkedHashSet<>();
    List<String> names = listKeys(request);
    var counts = new int[names.size()];
    List<String> addedNames = new ArrayList<>();
    var query = new Query();
    for (int index = 0; index < names.size(); index++) {
      query.setTarget(
          QueryExecutor.DEFAULT_VIEW_INDEX,
          request.getBuffer(),
          request.getOffset(index + 1),
          request.getLength(index + 1));
      int previousCount = subscriber.getSubscriptionCount();
      QueryResult refusal = subscriber.subscribe(names.get(index), query);
      if (refusal != null) {
        Outcome outcome = refusal.getOutcome();
        if (!isPart
            && (outcome == Outcome.INVALID || (hasOneSlot && outcome != Outcome.ISOLATED))) {
          ReadReplies.writeError(query, refusal, writer);
          addedNames.forEach(subscriber::unsubscribe);
          if (isFirstCommand && outcome != Outcome.INVALID) {
            refusedFirstKey = names.get(index);
            scheduleOwnershipCheck(query);
          }
          return;
        }
        refusedNames.add(names.get(index));
      } else if (subscriber.getSubscriptionCount() > previousCount) {
        addedNames.add(names.get(index));
      }
      counts[index] = subscriber.getSubscriptionCount() + refusedNames.size();
    }
    for (int index = 0; index < names.size(); index++) {
      startPush("ssubscribe", names.get(index)).writeInteger(counts[index]);
    }
    if (refusedFirstKey != null && names.contains(refusedFirstKey)) {
      refusedFirstKey = null;
    }
    refusedNames.forEach(subscriber::unsubscribe);
    int remainingCount = subscriber.getSubscriptionCount() + refusedNames.size();
    for (String name : refusedNames) {
      startPush("sunsubscribe", name).writeInteger(--remainingCount);
      closeIfNoNodeServes();
    }
    if (expectsRemainingKeys) {
      request.requeueRemainingKeys();
    }
  }

  /** {@code SUNSUBSCRIBE [key...]}. */
  void executeShardUnsubscribe(RespRequest request) {
    List<String> names =
        request.getArgumentCount() > 1 ? listKeys(request) : subscriber.listNames();
    if (names.isEmpty()) {
      writer.startPush(3).writeBulkString("sunsubscribe").writeNull().writeInteger(0);
    }
    for (String name : names) {
      subscriber.unsubscribe(name);
      startPush("sunsubscribe", name).writeInteger(subscriber.getSubscriptionCount());
    }
  }

  /** {@code KF.SUBSCRIBE key view cluster-id id}. Its pushes name {@code id} as their channel. */
  void executeSubscribe(RespRequest request, ReadCommands readCommands) {
    if (request.getLength(ID_INDEX) > MAX_ID_BYTES) {
      writer.writeError("ERR", "The ID exceeds the limit of " + MAX_ID_BYTES + " bytes.");
    } else if (!readCommands.isForThisCluster(request)) {
      writer.writeError("CLUSTERDOWN", "This node does not belong to the requested cluster.");
    } else {
      var query = new Query();
      readCommands.setTarget(query, request);
      if (trySubscribe(request.getText(ID_INDEX), query)) {
        writer.writeSimpleString("OK");
      }
    }
  }

  /** {@code KF.UNSUBSCRIBE id}. */
  void executeUnsubscribe(RespRequest request) {
    subscriber.unsubscribe(request.getText(1));
    writer.writeSimpleString("OK");
  }

  @Override
  public void writeAnswer(Subscription subscription, AnswerEncoder envelope) {
    startMessage(subscription).writeEnvelope(envelope);
  }

  @Override
  public void startAnswer(Subscription subscription, int envelopeBytes) {
    startMessage(subscription).startBulkString(envelopeBytes);
  }

  @Override
  public void writeFailure(Subscription subscription, String message) {
    startMessage(subscription).writeBulkBytes(ApiResponse.encodeError(message));
  }

  /** Redis also sends {@code sunsubscribe} by itself when a slot has moved. */
  @Override
  public void sendEnd(Subscription subscription) {
    String name = subscription.getName();
    int remainingCount = subscriber.getSubscriptionCount();
    connection.sendPush(
        output ->
            output
                .startPush(3)
                .writeBulkString("sunsubscribe")
                .writeBulkString(name)
                .writeInteger(remainingCount));
    closeIfNoNodeServes();
  }

  /**
   * The connection's first {@code SSUBSCRIBE} may be a resubscription, whose error Lettuce only
   * logs. It repeats the command only on a new connection, so this one is closed once this node
   * owns the key of {@code query}. Jedis would take a push after the error for its next reply.
   */
  private void scheduleOwnershipCheck(Query query) {
    Runnable check =
        () -> {
          if (!channel.isActive() || refusedFirstKey == null) {
            return;
          }
          if (registry.isOwner(query)) {
            connection.closeAfterReplies();
          } else {
            scheduleOwnershipCheck(query);
          }
        };
    var _ = channel.eventLoop().schedule(check, CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** ioredis subscribes again only after a change of the slots or the loss of its connection. */
  private void closeIfNoNodeServes() {
    if (usesShardChannels && !isCloseScheduled && registry.getTableOfRunningJob() == null) {
      isCloseScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(connection::closeAfterReplies, CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static List<String> listKeys(RespRequest request) {
    return IntStream.range(1, request.getArgumentCount()).mapToObj(request::getText).toList();
  }

  /** Returns false after writing an error. */
  private boolean trySubscribe(String name, Query query) {
    QueryResult refusal = subscriber.subscribe(name, query);
    if (refusal != null) {
      ReadReplies.writeError(query, refusal, writer);
    }
    return refusal == null;
  }

  private RespWriter startMessage(Subscription subscription) {
    return startPush("smessage", subscription.getName());
  }

  private RespWriter startPush(String kind, String name) {
    return writer.startPush(3).writeBulkString(kind).writeBulkString(name);
  }
}
