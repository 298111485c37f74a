package io.keyflow.client.router;

import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import java.util.function.Consumer;

/**
 * The router's requests to nodes. Listeners run on the router's thread, never inside the call that
 * registered them. A listener may never be called: the router has its own timeouts.
 */
public interface QueryTransport {
  /** Sends {@code KF.GET}. The view name and the key are UTF-8. */
  void readKey(Endpoint node, String clusterId, byte[] viewName, byte[] key, ReadListener listener);

  /** Sends {@code KF.WATCH}. Cancelling suppresses only {@link StatusListener#onStatusChanged}. */
  Cancellable watchStatus(Endpoint node, StatusListener listener);

  /** Sends {@code KF.SUBSCRIBE}. Cancelling suppresses all further calls of the listener. */
  default Cancellable subscribeToKey(
      Endpoint node, String clusterId, byte[] viewName, byte[] key, PushListener listener) {
    throw new UnsupportedOperationException("This transport has no subscriptions");
  }

  /** Sends {@code KF.LOCATIONS}. */
  void fetchTable(Endpoint node, TableListener listener);

  /** Sends {@code KF.COORDINATORS}. A failure is not reported, because the router repeats it. */
  default void fetchCoordinators(Endpoint node, Consumer<CoordinatorAddresses> listener) {}

  /** Receives the failure of a request. */
  interface FailureListener {
    /**
     * Ends the request.
     *
     * @param retryable false if repeating cannot help, as with a wrong token or an unknown view
     */
    void onFailure(String cause, boolean retryable);
  }

  /** Receives one reply to {@link #readKey}. */
  interface ReadListener extends FailureListener {
    void onAnswer(Envelope envelope);

    void onRefusal(NodeStatus status);

    /** The worker refuses this read alone, for example because its wait has timed out. */
    default void onPending(String cause) {
      onFailure(cause, true);
    }

    /** The read waits on the worker, which replies to later ones first. This is not its reply. */
    default void onWaiting() {}
  }

  /** Receives a node's current status, then at most one change. */
  interface StatusListener extends FailureListener {
    void onStatus(NodeStatus status);

    void onStatusChanged(NodeStatus status);
  }

  /** Receives the pushes of {@link #subscribeToKey}, until a failure ends the subscription. */
  interface PushListener extends FailureListener {
    void onAnswer(Envelope envelope);

    /** The subscription continues. */
    void onViewFailure(String cause);
  }

  /** Receives one reply to {@link #fetchTable}. */
  interface TableListener extends FailureListener {
    void onTable(LocationTable table);
  }
}
