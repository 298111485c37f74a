package io.keyflow.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.QueryTransport.FailureListener;
import io.keyflow.client.router.QueryTransport.StatusListener;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.NodeStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The status watches of all clients that share a connection. Watches that start while a {@code
 * KF.WATCH} is in flight share its reply, and all share one push message.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class StatusSubscriptions implements FailureListener {
  private static final byte[] WATCH = "KF.WATCH".getBytes(US_ASCII);
  private static final byte[] JOINING = "KF.JOINING".getBytes(US_ASCII);

  private final NodeConnection connection;
  private final Set<Subscription> awaitingStatus = new LinkedHashSet<>();
  private final Set<Subscription> awaitingChange = new LinkedHashSet<>();

  private final Consumer<Endpoint> joinListener;
  private NodeStatus watchedStatus = NodeStatus.ISOLATED;

  /** {@code joinListener} receives each worker that is about to get its first key groups. */
  StatusSubscriptions(NodeConnection connection, Consumer<Endpoint> joinListener) {
    this.joinListener = joinListener;
    this.connection = connection;
  }

  Cancellable addListener(StatusListener listener) {
    if (awaitingStatus.isEmpty()) {
      connection.sendCommand(new ReplyHandler(this::onStatus, this), WATCH);
    }
    var subscription = new Subscription(listener);
    awaitingStatus.add(subscription);
    return subscription;
  }

  void onPush(Reply push) {
    NodeStatus status = NodeStatus.parse(push.getText());
    if (status.equals(watchedStatus)) {
      connection.sendCommand(
          new ReplyHandler(this::onJoiningWorkers, (cause, retryable) -> {}), JOINING);
    }
    removeAll(awaitingChange)
        .forEach(subscription -> subscription.listener.onStatusChanged(status));
  }

  @Override
  public void onFailure(String cause, boolean retryable) {
    List<Subscription> failed = removeAll(awaitingStatus);
    failed.addAll(removeAll(awaitingChange));
    failed.forEach(subscription -> subscription.listener.onFailure(cause, retryable));
  }

  private void onJoiningWorkers(Reply reply) {
    Stream.of(reply.getText().split(" "))
        .filter(address -> !address.isEmpty())
        .map(Endpoint::parse)
        .forEach(joinListener);
  }

  private void onStatus(Reply reply) {
    NodeStatus status = NodeStatus.parse(reply.getText());
    watchedStatus = status;
    for (Subscription subscription : removeAll(awaitingStatus)) {
      if (!subscription.cancelled) {
        awaitingChange.add(subscription);
      }
      subscription.listener.onStatus(status);
    }
  }

  private static List<Subscription> removeAll(Set<Subscription> subscriptions) {
    List<Subscription> removed = new ArrayList<>(subscriptions);
    subscriptions.clear();
    return removed;
  }

  private final class Subscription implements Cancellable {
    private final StatusListener listener;
    private boolean cancelled;

    Subscription(StatusListener listener) {
      this.listener = listener;
    }

    @Override
    public void cancel() {
      cancelled = true;
      awaitingChange.remove(this);
    }
  }
}
