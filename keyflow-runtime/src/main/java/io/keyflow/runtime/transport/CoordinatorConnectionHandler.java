package io.keyflow.runtime.transport;

/**
 * Handles a connection to a coordinator. The transport refuses a peer with a worker's certificate.
 */
public interface CoordinatorConnectionHandler extends ConnectionHandler {
  /** Precedes {@link #onClosed} if the peer belongs to another cluster. */
  void onForeignPeer(ForeignPeerException mismatch);
}
