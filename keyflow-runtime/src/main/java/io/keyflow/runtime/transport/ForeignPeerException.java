package io.keyflow.runtime.transport;

import java.io.IOException;

/** The node at the other end of a connection belongs to another cluster. */
public final class ForeignPeerException extends IOException {
  public ForeignPeerException(String peerClusterId, String localClusterId) {
    super(
        "The peer belongs to cluster %s, expected %s. Check cluster.coordinators in both clusters."
            .formatted(peerClusterId, localClusterId));
  }
}
